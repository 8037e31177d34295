// One order's roll call: who has it, who has answered, and who is missing it.

import { commandPath } from "../api.js";
import { ask, heading } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { doubtNote, doubtsOf, folded } from "../doubt.js";
import { recordButton } from "../record.js";
import { ago, count, giver, number, place, reasonForClearing } from "../words.js";
import { accountButton } from "./accounts.js";
import { changeRoute, MOVES_NO_ONE_BACK } from "./compose.js";
import { cutOffUnits } from "./cut-off.js";
import { People } from "./people.js";
import { meter, title } from "./progress.js";
import { remembered } from "./remembered.js";
import { retiredCrews } from "./retired.js";
import {
  countSafe,
  isLiveEvacuation,
  isOldRoute,
  isSurelyWhole,
  notSafeList,
  safeList,
  safetyFigure,
} from "./safety.js";
import { carriers } from "./via.js";
import { zoneOnMap } from "./zone.js";

/** @import { Command, Released, RollCall } from "../types.js" */
/** @import { Desk } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

const people = new People("roll-call");
const REASONS_MAX = 200;
const ROUTE_DOUBTS = ["rival_route", "route_withdrawn"];

/** The lists that every roll call has, and first those of an evacuation. The silent have the order and have not answered. */
const PARTS = {
  not_safe: { title: "Not safe", none: "✓ Everyone is safe, or accounted for." },
  safe: { title: "Safe", none: "No answer of “safe” has reached this node." },
  pending: { title: "Missing it", none: "✓ No one is missing this order." },
  unable: { title: "Unable", none: "No answer of “unable” has reached this node." },
  silent: { title: "No answer", none: "No one has the order without having answered." },
  accepted: { title: "Accepted", none: "No answer of “accepted” has reached this node." },
  left: { title: "Moved away", none: "No one moved away before it came." },
};

/** The lists that are shown only if someone is in them. */
const RARE_PARTS = {
  outside: "Outside the area, by their own fixes",
  released: "Retired, or radio revoked",
  shown_unsaved: "Shown on a radio whose disk failed, and not confirmed",
  maybe_left: "Moved away, perhaps before it was given",
  maybe_targets: "Joined, perhaps after the order expired",
};

/** @typedef {keyof typeof PARTS | keyof typeof RARE_PARTS} Part */

/** Once an order is cancelled, those pending are those who have not confirmed its end. */
const UNAWARE = { title: "Missing the cancellation", none: "✓ No one is missing the cancellation." };

/** A device can have a reassignment and stay, while it asks its holder or because another move holds. */
const UNMOVED = {
  ...PARTS,
  pending: { title: "Yet to move", none: "✓ No one has yet to move." },
  left: { title: "Overruled", none: "No other move has overruled it." },
};
const NO_ONE_KNOWN = "This node knows of no one.";

/**
 * @param {Command} order
 * @param {Part} part
 */
function wordsFor({ kind, state }, part) {
  if (state === "cancelled" && part === "pending") return UNAWARE;
  if (part in RARE_PARTS) return { title: RARE_PARTS[/** @type {keyof RARE_PARTS} */ (part)], none: NO_ONE_KNOWN };
  return (kind === "reassign" ? UNMOVED : PARTS)[/** @type {keyof PARTS} */ (part)];
}

/**
 * Whether a revoked radio never had the last word on this order. No one can tell it now.
 * @param {Command} order
 * @param {Released} radio
 */
const wasUntold = ({ state }, radio) =>
  state === "cancelled" ? !radio.had_cancellation : !radio.had_order && !radio.was_outside;

/**
 * @param {Command} order
 * @param {Released} radio
 */
function fate(order, radio) {
  if (radio.was_outside) return "was outside the area, and is no longer heard";
  if (wasUntold(order, radio)) return order.state === "cancelled" ? "may still obey it" : "never confirmed it";
  return order.state === "cancelled" ? "had the cancellation" : `had it, ${radio.reply ?? "no answer"}`;
}

/** Each list's names, if the reply has them, and what is to be said beside some of those. */
const sorted = remembered((/** @type {RollCall} */ call) => {
  const { released = [], shown_unsaved = [], maybe_left = [], maybe_targets = [] } = call;
  const remarks = new Map(shown_unsaved.map((name) => [name, "Shown, but its disk failed"]));
  for (const radio of released) remarks.set(radio.device, `Retired or revoked: ${fate(call, radio)}`);
  const answered = new Set(call.unable.concat(call.accepted_names ?? []));
  /** @type {Record<Part, string[] | undefined>} */
  const lists = {
    not_safe: call.not_safe?.map(({ device }) => device),
    safe: countSafe(call) === 0 ? [] : undefined,
    pending: call.pending,
    unable: call.unable,
    silent: call.applied_names?.filter((name) => !answered.has(name)),
    accepted: call.accepted_names,
    left: call.left.filter((name) => !remarks.has(name)),
    released: released.map(({ device }) => device),
    outside: call.outside_names,
    shown_unsaved,
    maybe_left,
    maybe_targets,
  };
  return { lists, remarks, untold: released.filter((radio) => wasUntold(call, radio)).length };
});

/**
 * @param {Desk} desk
 * @param {Picture} picture
 */
export function rollCall(desk, picture) {
  const call = desk.rollCall;
  const back = button("small", "← All orders", () => desk.showOrder(undefined));
  const tally = desk.orders.value?.tallies.find(({ id }) => id === desk.order);
  if (!call) return [h("div.roll-call", { key: "call" }, h("nav", {}, back), desk.isRollCallOld && unread(tally))];
  const text = tally?.clears ? `Mayday cleared. ${reasonForClearing(call.text)}` : call.text;
  const { lists, remarks, untold } = sorted(call);
  const isSure = isSurelyWhole(call) && !desk.isRollCallOld;
  const { whole_on, ...sight } = call.partial ?? { absent: 0 };
  const isBlind = sight.out_of_reach || sight.behind || sight.absent > 0;
  // Only its issuer, the units above that and the command posts may cancel an order.
  const mayCancel = (desk.me === "ic" || picture.unit(call.issuer) !== undefined) && call.state === "standing";
  const { part } = desk;
  const [names, isLive] = [lists[part], isLiveEvacuation(call) && call.not_safe !== undefined];
  const isOfSafety = part === "not_safe" || part === "safe";
  // What is in doubt of the route itself is never folded away.
  const [ofRoute, doubts] = [true, false].map((sort) =>
    call.doubts?.filter(({ code }) => ROUTE_DOUBTS.includes(code) === sort),
  );
  const caveats = doubtNote({ ...call, doubts, partial: isBlind ? sight : undefined }, "It may be for others too.");
  const list = () => {
    if (part === "not_safe") return notSafeList(desk, picture, call);
    if (part === "safe") return safeList(desk, picture, call);
    return names && people.view(desk, picture, wordsFor(call, part).title, desk.sought[part] ?? names, remarks);
  };
  return [
    h(
      "div.roll-call",
      { key: "call", class: isLive && "of-safety" },
      h(
        "nav",
        {},
        back,
        recordButton(desk.contact.status, "this order", { id: call.id }),
        isLive && accountButton(desk, call),
        mayCancel &&
          isLive &&
          button(
            "small",
            "Change route…",
            () =>
              changeRoute(call, {
                zone: () => zoneOnMap(desk),
                whenSent: (id) => desk.showOrder(id, "not_safe"),
              }),
            { key: "change" },
          ),
        mayCancel &&
          button(
            "small",
            "Cancel order…",
            () => askToCancel(call, text, { clearedMayday: tally?.clears, news: desk.news }),
            { key: "cancel" },
          ),
      ),
      h(
        "header",
        {},
        h("h2", {}, title(call)),
        h("p.note", {}, "From ", quoted(giver(call)), tally && ` · issued ${ago(desk.orders.at.aged(tally.age_ms))}`),
      ),
      (text || call.zone) &&
        h(
          "p.words",
          { key: "words", tabindex: 0 },
          quoted(text),
          call.zone && h("small", {}, ` (zone at ${place(call.zone)})`),
        ),
      call.note && h("p", { key: "note" }, h("b", {}, call.note)),
      doubtsOf({ doubts: ofRoute }),
      isOldRoute(call) &&
        h("p.problem", { key: "old route" }, h("b", {}, "This is an old route. It does not show who is safe.")),
      call.replaced_by?.map((id) =>
        button("small", "Show the route that replaced it", () => desk.showOrder(id), { key: id }),
      ),
      h("div.figures", {}, isLive && call.targets > 0 && safetyFigure(call, isSure), figure(call, untold, isSure)),
      isSure && call.targets_age_ms !== 0 && asOf(desk.targetsAge),
      whole_on &&
        h(
          "p",
          { key: "part" },
          ["This counts only ", quoted(desk.me), ". "],
          ["The whole roll call is on ", quoted(whole_on), "."],
        ),
      desk.isRollCallOld && h("p.doubt", { key: "old" }, "⚠ ", h("b", {}, "This roll call is not updating.")),
      carriers(call),
      isLive && cutOffUnits(desk, picture, call),
      h("div.parts", { role: "group", "aria-label": "Whom to list" }, partButtons(desk, call)),
      isOfSafety ? folded(caveats) : caveats,
      (part === "pending" || part === "not_safe") && retiredCrews(desk),
    ),
    !isOfSafety && reasons(call, names),
    names?.length === 0 ? h("p.empty", { key: "none" }, whyEmpty(call, part, isSure)) : list(),
  ];
}

/** @param {import("../types.js").Tally | undefined} order As it was last listed. */
const unread = (order) => [
  order && h("h2", {}, title(order)),
  order?.text && h("p.words", { key: "words", tabindex: 0 }, quoted(order.text)),
  h(
    "p.doubt",
    {},
    "⚠ ",
    h("b", {}, "The roll call can't be read."),
    " Anyone may be missing this order. Still trying.",
  ),
];

const reasonsOf = remembered((/** @type {RollCall} */ call, /** @type {string[] | undefined} */ names) => {
  const listed = new Set(names);
  return Object.entries(call.reasons ?? {}).filter(([name]) => listed.has(name));
});

/**
 * In full, as a row of the list has no room for them.
 * @param {RollCall} call
 * @param {string[] | undefined} names
 */
function reasons(call, names) {
  const given = reasonsOf(call, names);
  const rows = given
    .slice(0, REASONS_MAX)
    .map(([name, text]) => h("li", { key: name }, h("b", {}, quoted(name)), ": ", quoted(text)));
  const more =
    given.length > rows.length && h("li", {}, `${count(given.length - rows.length, "more reason")} in the record`);
  return rows.length > 0 && h("ul.reasons", { key: "reasons", tabindex: 0, "aria-label": "Reasons" }, rows, more);
}

/** @param {number | null} age */
function asOf(age) {
  return h(
    "p.note",
    { key: "as of" },
    `Covers all whom their crews had heard as of ${age === null ? "the order's issue" : ago(age)}.`,
  );
}

/**
 * @param {Desk} desk
 * @param {RollCall} call
 */
function partButtons(desk, call) {
  const { lists, untold } = sorted(call);
  const unnamed = {
    silent: Math.max(0, call.applied - call.accepted - call.unable.length),
    accepted: call.accepted,
    safe: countSafe(call),
    outside: call.outside ?? 0,
  };
  return /** @type {Part[]} */ (Object.keys(lists)).map((part) => {
    const isRare = part in RARE_PARTS;
    const size = lists[part]?.length ?? unnamed[/** @type {keyof unnamed} */ (part)];
    if ((isRare && size === 0) || (part.endsWith("safe") && !call.not_safe)) return null;
    const isBad =
      part === "released"
        ? untold > 0
        : size > 0 && ((isRare && part !== "outside") || ["not_safe", "pending", "unable"].includes(part));
    const lack = call.state === "cancelled" ? "may still obey it" : "never confirmed it";
    const label = [wordsFor(call, part).title, part === "released" && untold > 0 && `: ${number(untold)} ${lack}`];
    return button(
      ["part", part, isRare && "rare", isBad && "bad"].filter(Boolean).join(" "),
      [h("b", {}, number(size)), " ", ...label],
      () => desk.openOrder(call.id, part),
      { key: part, "aria-pressed": desk.part === part },
    );
  });
}

/**
 * An empty list is an all-clear only if no one can be missing from it.
 * @param {RollCall} call
 * @param {Part} part
 * @param {boolean} isSure
 */
function whyEmpty(call, part, isSure) {
  const { lists, untold } = sorted(call);
  const words = wordsFor(call, part);
  // Anyone who is pending may belong in another list, and a cancelled order names no one who has left.
  const isUnsettled =
    part !== "pending" && part !== "not_safe" && (call.pending.length > 0 || call.state === "cancelled");
  if (!isSure || call.targets === 0 || isUnsettled) return NO_ONE_KNOWN;
  if (part === "not_safe" && call.state !== "standing") return "No one was left when it ended.";
  if (part !== "pending") return words.none;
  if (untold > 0) return `No one else, but ${count(untold, "retired or revoked radio")} never confirmed it.`;
  const unable = call.state === "standing" ? call.unable.length : 0;
  if (unable > 0 && call.left.length === 0) return `⚠ All have it, but ${number(unable)} answered “unable”.`;
  if (call.left.length === 0) return words.none;
  if (call.kind === "reassign") return "No one else, but some have not moved.";
  return lists.left?.length ? "No one else, but those who moved away never got it." : NO_ONE_KNOWN;
}

/**
 * @param {RollCall} call
 * @param {number} untold
 * @param {boolean} isSure
 */
function figure(call, untold, isSure) {
  const { state, targets, applied, accepted, pending, unable } = call;
  if (targets === 0 && !isSure) return [h("p.figure.bad", {}, "This node knows of no device in its target.")];
  if (targets === 0 && call.outside)
    return [h("p.figure", {}, h("b", {}, "No one"), " says that they are in the area.")];
  if (targets === 0)
    return [h("p.figure.bad", {}, h("b", {}, "No one"), " has it: no device is known to be in its target.")];
  const had = state === "standing" ? "have it" : "had it";
  const unaware = pending.length + untold;
  const [amount, words, counts] =
    state === "cancelled"
      ? [unaware, "may still obey it", { applied: targets - unaware, accepted: 0, unable: 0 }]
      : [applied, call.kind === "reassign" ? "have moved" : had, { applied, accepted, unable: unable.length }];
  const limit = call.partial?.whole_on ? " here" : !isSure && ", as far as this node knows";
  return [
    h("p.figure.reached", {}, h("b", {}, number(amount)), ` of ${count(targets, "device")} ${words}`, limit),
    state !== "replaced" && meter({ all: targets, ...counts }, isSure),
  ];
}

/**
 * @param {RollCall} call
 * @param {string} text
 * @param {{clearedMayday?: string | null, news?: import("../news.js").News, isRelayed?: () => boolean}} page
 */
export function askToCancel(call, text, { clearedMayday, news, isRelayed }) {
  ask({
    body: () => [
      heading("Cancel this order?"),
      h("div.reach", {}, h("p", {}, title(call)), h("p.words", {}, quoted(text))),
      h(
        "p",
        {},
        "Those who have it are told that it is cancelled. Any who are out of contact go on obeying it until contact returns.",
      ),
      call.rivals && h("p", {}, h("b", {}, "Another route stands, so this does not call the evacuation off.")),
      call.replaces &&
        !call.rivals &&
        h("p", {}, h("b", {}, "This calls the evacuation off. The old route does not come back.")),
      call.kind === "reassign" && h("p", {}, h("b", {}, MOVES_NO_ONE_BACK)),
      clearedMayday && h("p", {}, h("b", {}, "The mayday stays cleared.")),
    ],
    yes: () => "Cancel the order",
    isRelayed,
    isGrave: true,
    act: async (writer) => {
      await writer.post(`${commandPath(call.id)}/cancel`);
      news?.markRead([{ key: `${call.id} cancelled`, title: "" }]);
    },
  });
}
