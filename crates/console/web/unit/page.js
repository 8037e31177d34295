// A unit's page: its tree, its map, and its orders.

import { soundSwitch } from "../alarm.js";
import { get, onlyReads } from "../api.js";
import { dialogs } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { doubtsOf } from "../doubt.js";
import { Feed } from "../feed.js";
import { recordButton, recordDialog } from "../record.js";
import { askToSignOut } from "../sign-in.js";
import { count, heard, label, lastSeen, reading, tier, whom } from "../words.js";
import { evacuationsFromAbove } from "./above.js";
import { accountButtonOf } from "./accounts.js";
import { compose } from "./compose.js";
import { Desk } from "./desk.js";
import { Health } from "./health.js";
import { MapView } from "./map.js";
import { maydays } from "./maydays.js";
import { revokeButton, stopWaitingButtons } from "./reshape.js";
import { side } from "./side.js";
import { tree } from "./tree.js";

/** @import { Contact } from "../contact.js" */
/** @import { Doubt } from "../types.js" */
/** @import { Picture } from "./picture.js" */

/** @param {Contact} contact */
export function unitPage(contact) {
  const desk = new Desk(contact);
  const map = new MapView(desk);
  const card = deviceCard(desk);
  const health = new Health(desk);
  return () => {
    const picture = desk.picture.value;
    desk.keepChoices();
    return [
      h(
        "div.unit",
        { class: contact.isLost && "lost" },
        h(
          "header.bar",
          {},
          h("img", { src: "icon.svg", alt: "" }),
          h(
            "div.who",
            {},
            h("h1", {}, quoted(contact.status.node)),
            h("small", {}, tier(contact.status.tier), onlyReads() && " · view only"),
          ),
          contact.badge(),
          reminder(desk),
          h("div.actions", {}, actions(desk)),
          button("quiet", "Sign out", askToSignOut),
        ),
        desk.news.view(desk.unheaded),
        h(
          "div.desk",
          {},
          h(
            "div.warnings",
            { tabindex: 0 },
            contact.warnings("You can still order and count those who are in reach.", (doubt) =>
              stopWaitingButtons(desk, doubt),
            ),
            desk.formerEvacuations.view(),
          ),
          evacuationsFromAbove(desk),
          h(
            "main",
            {},
            picture && tree(desk, picture),
            h("div.middle", {}, maydays(desk), picture && map.view(picture, card(picture))),
            picture && side(desk, picture, health),
          ),
        ),
      ),
      soundSwitch(),
      ...dialogs(desk.news.overQuestion()),
      recordDialog(desk.news.overQuestion()),
    ];
  };
}

/**
 * They are for the chosen unit, whichever device the reader looks at. If it has left, only the reader may widen that.
 * @param {Desk} desk
 */
function actions(desk) {
  const { unit: target, me: wider } = desk;
  if (desk.lacks(target)) {
    return [
      h("p", { role: "status" }, desk.absence(target)),
      button("", ["Choose ", quoted(whom(wider))], () => desk.choose(wider), { key: "widen" }),
    ];
  }
  return [
    desk.device && desk.lacks(desk.device) && h("p", { role: "status" }, desk.absence(desk.device)),
    button("danger", ["Evacuate ", quoted(whom(target)), "…"], () => compose(desk, target, "evacuate")),
    button("", ["Other order to ", quoted(whom(target)), "…"], () => compose(desk, target, "notice")),
  ];
}

/**
 * On a narrow screen the banners and maydays scroll out of sight, and only the bar stays.
 * @param {Desk} desk
 */
function reminder(desk) {
  const { contact, fromAbove, maydays } = desk;
  const open = maydays.value?.total ?? 0;
  const words = [
    contact.isLost && "Not updating",
    contact.getsNoOrders && "Gets no orders",
    contact.isCutOff && "Cut off",
    contact.isStale && "Incomplete",
    contact.status.clashes?.length && "One identity on two radios",
    fromAbove[0] &&
      (desk.bindsAll(fromAbove[0])
        ? "Ordered to evacuate"
        : `${count(fromAbove.length, "evacuation")} within this unit`),
    contact.doubtedEvacuations.length > 0 && "Evacuation in doubt",
    open > 0 && count(open, "mayday"),
  ].filter(Boolean);
  return (
    words.length > 0 &&
    button("small reminder", `⚠ ${words.join(" · ")}`, () => document.querySelector(".desk")?.scrollTo(0, 0))
  );
}

/**
 * @typedef {{device: string, capabilities?: Record<string, number>, readings?: Record<string, number>, doubts?: Doubt[]}} Facts
 * @param {Desk} desk
 */
function deviceCard(desk) {
  /** @type {Feed<Facts>} */
  const facts = new Feed(
    async () => {
      const device = desk.picture.value?.device(desk.deviceKey ?? "");
      if (!device) return undefined;
      const query = { unit: device.crew, stale: "ok" };
      /** @type {[{members: Facts[], doubts?: Doubt[]}, {features: {properties: Facts}[]}]} */
      const [{ members, doubts = [] }, { features }] = [
        await get("/v1/roster", query),
        await get("/v1/positions", query),
      ];
      const own = [...members, ...features.map(({ properties }) => properties)].filter(
        (it) => it.device === device.name,
      );
      return Object.assign({}, ...own, { doubts: [...doubts, ...own.flatMap((it) => it.doubts ?? [])] });
    },
    () => 1000,
  );
  return (/** @type {Picture} */ picture) => {
    const device = picture.device(desk.deviceKey ?? "");
    if (!device) return null;
    const known = facts.value?.device === device.name ? facts.value : undefined;
    const chips = Object.entries({ ...known?.capabilities, ...known?.readings }).map(([name, value]) =>
      h("li", {}, label(name), " ", h("b", {}, reading(value))),
    );
    return h(
      "section.card.chosen",
      { "aria-label": "Chosen device" },
      h("h2", {}, quoted(device.name), h("small", {}, "Crew ", quoted(device.crew))),
      device.present ? h("p.good", {}, `✓ Radio ${heard(picture.at)}`) : h("p", {}, h("b.bad", {}, "✕ No contact")),
      device.isOffShift && h("p", {}, h("b", {}, "Off shift")),
      h("p", {}, lastSeen(device), device.position && device.isStale && h("span.tag", {}, "stale")),
      doubtsOf(known),
      h("ul.chips", {}, chips),
      h(
        "footer",
        {},
        accountButtonOf(desk, device.name),
        button("small danger", ["Evacuate ", quoted(device.name), "…"], () => compose(desk, device.name, "evacuate")),
        button("small", ["Other order to ", quoted(device.name), "…"], () => compose(desk, device.name, "notice")),
        recordButton(desk.contact.status, device.name, { device: device.name }),
        revokeButton(desk, device.name),
        button("small", "Close", () => desk.highlight(undefined)),
      ),
    );
  };
}
