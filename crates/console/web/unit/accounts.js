// Saying that people are safe when their own radios can't, and taking that back.

import { commandPath, Refusal } from "../api.js";
import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted, redraw } from "../dom.js";
import { count, number } from "../words.js";
import { isLiveEvacuation } from "./safety.js";

/** @import { RollCall } from "../types.js" */
/** @import { Desk } from "./desk.js" */

/** No one checks a longer list by voice. */
const NAMES_MAX = 200;

/** @param {RollCall} call */
const accountPath = ({ id }) => `${commandPath(id)}/accounted`;

/**
 * By name, the reason of each who has answered "unable", or an empty one.
 * @param {RollCall} call
 */
const unableIn = ({ unable, reasons = {} }) =>
  new Map(unable.map((name) => [name, Object.hasOwn(reasons, name) ? (reasons[name] ?? "") : ""]));

/**
 * Among several, no one is ticked at first, so that each is a person's own choice. A tick goes when its person answers "unable"
 * anew, and the node refuses an account that would cover an "unable" which this question has yet to show.
 * @param {RollCall} call
 * @param {string[]} names
 * @param {{by: string, latest: () => RollCall | undefined, picture?: import("./picture.js").Picture, isRelayed?: () => boolean}} page
 */
export function askToAccount(call, names, { by, latest, picture, isRelayed }) {
  const calling = new Set(call.not_safe?.filter(({ why }) => why === "mayday").map(({ device }) => device));
  const offered = [...new Set(names)].filter((name) => !calling.has(name)).slice(0, NAMES_MAX);
  const ticked = new Set(names.length === 1 ? offered : []);
  let [shown, unable] = [call, unableIn(call)];
  const catchUp = () => {
    const now = latest();
    if (now?.id !== call.id || now === shown) return;
    const before = unable;
    [shown, unable] = [now, unableIn(now)];
    for (const [name, why] of unable) if (before.get(name) !== why) ticked.delete(name);
  };
  const tickedUnable = () => [...unable].filter(([name]) => ticked.has(name));
  const { name = [], kind = [] } = picture?.devices ?? {};
  const sought = new Set(names);
  const kinds = names.length > 1 ? [...new Set(kind.filter((it, at) => it && sought.has(name[at] ?? "")))] : [];
  const box = (/** @type {string} */ name) => {
    const onchange = () => {
      if (!ticked.delete(name)) ticked.add(name);
      redraw();
    };
    const why = unable.get(name);
    return h(
      "label",
      { key: JSON.stringify([name, why]), class: why !== undefined && "wide" },
      h("input", { type: "checkbox", checked: ticked.has(name), onchange }),
      h("span", {}, quoted(name), why !== undefined && h("b.problem", {}, " Unable", why && [": ", quoted(why)])),
    );
  };
  const boxes = () => {
    catchUp();
    return offered.map(box);
  };
  const unableNote = () => {
    const names = tickedUnable().map(([name]) => name);
    const words = [quoted(names.join(", ")), " answered Unable. Make sure that they are safe."];
    return names.length > 0 && h("p.problem", { key: "unable" }, words);
  };
  /** @param {(name: string) => boolean} isMeant */
  const tick = (isMeant) => () => {
    document.querySelectorAll(".ticks input").forEach((box, at) => {
      if (box instanceof HTMLInputElement && !box.checked && isMeant(offered[at] ?? "")) box.click();
    });
  };
  const isOfKind = (/** @type {string} */ wanted) => (/** @type {string} */ device) =>
    kind[picture?.devicePlaces.get(device) ?? -1] === wanted;
  const callers = names.filter((name) => calling.has(name)).length;
  ask({
    body: () => [
      heading("Who is safe?"),
      h(
        "p",
        {},
        "They leave the list of those who are not safe. The roll call and the record say that this is ",
        quoted(by),
        "'s word, and not their own.",
      ),
      h("div.ticks", { role: "group", "aria-label": "Those who are safe" }, boxes()),
      unableNote(),
      names.length === 0 &&
        h("p", { key: "none" }, "None of those who are not safe is in the chosen unit. Choose another."),
      offered.length > 1 &&
        h(
          "div.chips",
          { key: "all" },
          button(
            "small",
            `Tick all ${number(offered.length)}`,
            tick(() => true),
          ),
          kinds.map((it) => button("small", ["Each ", quoted(it)], tick(isOfKind(it)))),
        ),
      callers > 0 &&
        h(
          "p.bad",
          { key: "callers" },
          `${count(callers, "device")} with a mayday open can't be accounted for until it is cleared.`,
        ),
      names.length - callers > NAMES_MAX &&
        h("p.note", { key: "more" }, `These are the first ${NAMES_MAX}. Choose a smaller unit for the rest.`),
      textField("How you know", { required: true }),
    ],
    yes: () => `Account for ${number(ticked.size)}`,
    isGrave: true,
    isRelayed,
    act: async (writer, field) => {
      if (ticked.size === 0) throw new Refusal({ code: "bad_request", message: "no one is ticked." });
      const seen_unable = Object.fromEntries(tickedUnable());
      await writer.post(accountPath(call), { names: [...ticked], text: field("text"), seen_unable });
    },
  });
}

/** @type {(desk: Desk, call: RollCall, names: string[]) => void} */
export const askOnDesk = (desk, call, names) =>
  askToAccount(call, names, { by: desk.contact.status.node, latest: () => desk.rollCall, picture: desk.picture.value });

/**
 * For those of the chosen unit.
 * @param {Desk} desk
 * @param {RollCall} call
 */
export function accountButton(desk, call) {
  const open = () => {
    const { unit, me, picture } = desk;
    const isInUnit = (/** @type {string} */ name) => picture.value?.lineage(name).some((it) => it.name === unit);
    askOnDesk(
      desk,
      call,
      (call.not_safe ?? []).map(({ device }) => device).filter((name) => unit === me || isInUnit(name)),
    );
  };
  return Boolean(call.not_safe?.length) && button("small", "Account for…", open, { key: "account" });
}

/**
 * @param {RollCall} call
 * @param {{device: string, by: string, text: string}} account
 * @param {() => boolean} [isRelayed]
 */
export function askToTakeBack(call, { device, by, text }, isRelayed) {
  ask({
    body: () => [
      heading("Take back that ", quoted(device), " is safe?"),
      h("p.reach", {}, quoted(by), " said: ", quoted(text)),
    ],
    yes: () => "Take it back",
    isRelayed,
    act: (writer) => writer.post(accountPath(call), { names: [device], remove: true }),
  });
}

/**
 * For a device's card, while an evacuation's roll call is open.
 * @param {Desk} desk
 * @param {string} name
 */
export function accountButtonOf(desk, name) {
  const call = desk.tab === "orders" ? desk.rollCall : undefined;
  if (!call || !isLiveEvacuation(call)) return null;
  const account = call.accounted?.find(({ device }) => device === name);
  if (account) return button("small", "Not safe after all…", () => askToTakeBack(call, account), { key: "take back" });
  const isSought = call.not_safe?.some(({ device, why }) => device === name && why !== "mayday");
  return (
    isSought &&
    button("small", ["Account for ", quoted(name), "…"], () => askOnDesk(desk, call, [name]), { key: "account" })
  );
}
