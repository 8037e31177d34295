// The list of orders, and one order's roll call.

import { commandPath } from "../api.js";
import { ask, heading } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { doubtNote, isWhole, names as someNames, unlistedNote, unorderedNote } from "../doubt.js";
import { ago, count, number, whom } from "../words.js";
import { MOVES_NO_ONE_BACK } from "./compose.js";
import { People } from "./people.js";
import { remembered } from "./remembered.js";

/** @import { Command, RollCall, Tally } from "../types.js" */
/** @import { Desk, Part } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

const BANNERS_MAX = 3;
const people = new People("roll-call");

/** @type {Record<Part, {title: string, none: string}>} */
const PARTS = {
  pending: { title: "Missing it", none: "✓ No one is missing this order." },
  unable: { title: "Unable", none: "No answer of “unable” has reached this node." },
  silent: { title: "No answer", none: "No one has the order without having answered." },
  left: { title: "Moved away", none: "No one moved away before it came." },
};

/** Once an order is cancelled, those pending are those who have not confirmed its end. */
const UNAWARE = { title: "Missing the cancellation", none: "✓ No one is missing the cancellation." };

/** A device can have a reassignment and stay, while it asks its holder or because another move holds. */
const UNMOVED = {
  ...PARTS,
  pending: { title: "Yet to move", none: "✓ No one has yet to move." },
  left: { title: "Overruled", none: "No other move has overruled it." },
};

/**
 * @param {Command} order
 * @param {Part} part
 */
function wordsFor({ kind, state }, part) {
  if (state === "cancelled" && part === "pending") return UNAWARE;
  return (kind === "reassign" ? UNMOVED : PARTS)[part];
}

/**
 * Whether someone may be acting on it.
 * @param {Tally} order
 */
const isLive = ({ state, pending }) => state === "standing" || (state === "cancelled" && pending > 0);

/**
 * Only its issuer and the units above that may cancel an order.
 * @param {Picture} picture
 * @param {Command} order
 */
const mayCancel = (picture, { issuer }) => picture.unit(issuer) !== undefined;

const silent = remembered((/** @type {RollCall} */ call) => {
  const answered = new Set(call.unable.concat(call.accepted_names ?? []));
  return call.applied_names?.filter((name) => !answered.has(name));
});

/** @param {Command} order */
function title(order) {
  const ended = order.state !== "standing" && h("span.tag", {}, order.state);
  const kind = { evacuate: "Evacuate", reassign: "Reassign", notice: "Notice to" }[order.kind];
  const to = order.to === null ? [] : [" to ", quoted(order.to)];
  return [h("b.kind", { class: order.kind }, kind), " ", quoted(whom(order.target)), ...to, " ", ended];
}

/**
 * @param {number} done
 * @param {number} all
 */
function meter(done, all) {
  // However few are missing, the gap shows.
  const share = done === all && done > 0 ? 100 : Math.min(98, (100 * done) / (all || 1));
  return h("span.meter", { "aria-hidden": true }, h("span", { style: `width: ${share}%` }));
}

/**
 * The evacuations that units above have sent. The reader did not send them, and must not have to look for them.
 * @param {Desk} desk
 */
export function evacuationsFromAbove(desk) {
  const more = desk.fromAbove.length - BANNERS_MAX;
  return desk.fromAbove.slice(0, BANNERS_MAX).map((order, place) =>
    h(
      "div.banner.grave",
      { key: order.id, role: "alert" },
      h("strong", {}, "Evacuate ", quoted(whom(order.target))),
      h("span", {}, "From ", quoted(order.issuer), order.text && [": ", quoted(order.text)]),
      unorderedNote(order),
      button("small", "Roll call", () => open(desk, order.id)),
      more > 0 && place === BANNERS_MAX - 1 && h("b", {}, `${count(more, "more evacuation")} under Orders`),
    ),
  );
}

/** @param {Desk} desk */
export function orderList(desk) {
  const { value, at } = desk.orders;
  if (!value) return [];
  const only = value.unit !== desk.me && h("p.note", {}, "Only those that bind ", quoted(value.unit), ".");
  const doubt = doubtNote(value, "Orders may be missing, and counts may be wrong.");
  const lapsed = desk.lapsed.all.map((it) => lapsedCard(desk, it));
  if (value.total === 0 && lapsed.length === 0) return [only, doubt || h("p.empty", { key: "none" }, "No orders")];
  const card = (/** @type {Tally} */ order) => {
    const { id, text, issuer, applied, pending, unable, left, state, note } = order;
    const all = applied + pending + left;
    const [done, gone, awaited] =
      order.kind === "reassign" ? ["have moved", "overruled", "yet to move"] : ["have it", "moved away", "missing it"];
    const progress = h(
      "span.progress",
      {},
      h("span", {}, `${number(applied)} of ${number(all)} ${done}`, order.partial && " here"),
      left > 0 && h("b.bad", {}, `${number(left)} ${gone}`),
      unable > 0 && h("b.bad", {}, `${number(unable)} unable`),
      pending > 0 && h("b.bad", {}, `✕ ${number(pending)} ${awaited}`),
    );
    const label = [
      h("span", {}, title(order)),
      h("span.words", {}, quoted(text)),
      h("small", {}, "From ", quoted(issuer), ` · issued ${ago(at.aged(order.age_ms))}`),
      ...(state === "standing" ? [meter(applied, all), progress] : []),
      state === "cancelled" && pending > 0 && h("b.bad", {}, `✕ ${number(pending)} missing the cancellation`),
      note && h("span", {}, note),
      unorderedNote(order),
    ];
    return button(`order ${state === "standing" ? order.kind : "ended"}`, label, () => open(desk, id), { key: id });
  };
  const orders = value.tallies.toSorted((a, b) => Number(isLive(b)) - Number(isLive(a)));
  const more = unlistedNote(value, "Choose a smaller unit to see them.");
  return [doubt, h("div.scroll", { key: "orders" }, only, more, lapsed, orders.map(card))];
}

/**
 * @param {Desk} desk
 * @param {{order: Tally, at: import("../feed.js").Moment}} lapsed
 */
function lapsedCard(desk, { order, at }) {
  return h(
    "div.doubt",
    { key: `lapsed ${order.id}` },
    h("p", {}, title(order), " ", quoted(order.text)),
    h("p", {}, h("b", {}, `${count(order.pending, "device")} may still obey it.`)),
    h("p", {}, `That was so ${ago(at.elapsed)}, and this node no longer lists it.`),
    button("small", "Dismiss", () => desk.lapsed.forget(order.id)),
  );
}

/**
 * The button that was pressed goes away, so the focus goes to the panel.
 * @param {Desk} desk
 * @param {string | undefined} id
 */
function open(desk, id) {
  desk.openOrder(id);
  document.getElementById("tab-panel")?.focus();
}

/**
 * @param {Desk} desk
 * @param {Picture} picture
 */
export function rollCall(desk, picture) {
  const call = desk.rollCall;
  const back = button("small", "← All orders", () => open(desk, undefined));
  if (!call) return [h("div.roll-call", { key: "call" }, h("nav", {}, back))];
  const { applied, accepted, pending, unable, left } = call;
  const tally = desk.orders.value?.tallies.find(({ id }) => id === call.id);
  const wholeOn = call.partial?.whole_on;
  const sizes = {
    pending: pending.length,
    unable: unable.length,
    silent: silent(call)?.length ?? Math.max(0, applied - accepted - unable.length),
    left: left.length,
  };
  const parts = /** @type {Part[]} */ (Object.keys(PARTS)).map((part) =>
    button(
      sizes[part] > 0 && (part === "pending" || part === "unable") ? "part bad" : "part",
      [h("b", {}, number(sizes[part])), " ", wordsFor(call, part).title],
      () => desk.openOrder(call.id, part),
      { "aria-pressed": desk.part === part },
    ),
  );
  const names = desk.part === "silent" ? silent(call) : call[desk.part];
  const words = wordsFor(call, desk.part);
  // Anyone who is pending may belong in another list, and a cancelled order names no one who has left.
  const isUnsettled = desk.part !== "pending" && (pending.length > 0 || call.state === "cancelled");
  const isCertain = isWhole(call) && !call.maybe_left && call.targets > 0 && !isUnsettled;
  let none = isCertain ? words.none : "This node knows of no one.";
  if (isCertain && words === PARTS.pending && left.length > 0)
    none = "No one else, but those who moved away never got it.";
  if (isCertain && words === UNMOVED.pending && left.length > 0) none = "No one else, but some have not moved.";
  const cancel = () => askToCancel(call, Boolean(tally?.clears));
  return [
    h(
      "div.roll-call",
      { key: "call" },
      h(
        "nav",
        {},
        back,
        mayCancel(picture, call) && call.state === "standing" && button("small", "Cancel order…", cancel),
      ),
      h("h2", {}, title(call)),
      h("p.words", {}, quoted(call.text)),
      h("p.note", {}, "From ", quoted(call.issuer), tally && ` · issued ${ago(desk.orders.at.aged(tally.age_ms))}`),
      call.note && h("p", { key: "note" }, h("b", {}, call.note)),
      figure(call),
      wholeOn &&
        h(
          "p",
          { key: "part" },
          "This counts only ",
          quoted(desk.me),
          ". The whole roll call is on ",
          quoted(wholeOn),
          ".",
        ),
      doubtNote({ stale: call.stale, unheard: call.unheard }, "It may be for others too."),
      call.maybe_left &&
        h("p", { key: "maybe" }, "Moved away, perhaps before it was given: ", ...someNames(call.maybe_left), "."),
      h("p.note", {}, `${number(accepted)} accepted. A device's receipt is not a person's answer.`),
      h("div.parts", { role: "group", "aria-label": "Whom to list" }, parts),
    ),
    names?.length === 0 && h("p.empty", { key: "none" }, none),
    names && names.length > 0 && people.view(desk, picture, words.title, names),
  ];
}

/** @param {RollCall} call */
function figure(call) {
  const { state, targets, applied, pending } = call;
  if (targets === 0 && !isWhole(call)) return [h("p.figure", {}, "This node knows of no device in its target.")];
  if (targets === 0)
    return [h("p.figure.bad", {}, h("b", {}, "No one"), " has it: no device is known to be in its target.")];
  const had = state === "standing" ? "have it" : "had it";
  const [amount, done, words] =
    state === "cancelled"
      ? [pending.length, targets - pending.length, "may still obey it"]
      : [applied, applied, call.kind === "reassign" ? "have moved" : had];
  return [
    h("p.figure", {}, h("b", {}, number(amount)), ` of ${count(targets, "device")} ${words}`, call.partial && " here"),
    meter(done, targets),
  ];
}

/**
 * @param {RollCall} call
 * @param {boolean} clearsMayday
 */
function askToCancel(call, clearsMayday) {
  ask({
    body: () => [
      heading("Cancel this order?"),
      h("div.reach", {}, h("p", {}, title(call)), h("p.words", {}, quoted(call.text))),
      h(
        "p",
        {},
        "Those who have it are told that it is cancelled. Any who are out of contact go on obeying it until contact returns.",
      ),
      call.kind === "reassign" && h("p", {}, h("b", {}, MOVES_NO_ONE_BACK)),
      clearsMayday && h("p", {}, h("b", {}, "The mayday stays cleared.")),
    ],
    yes: () => "Cancel the order",
    isGrave: true,
    act: (writer) => writer.post(`${commandPath(call.id)}/cancel`),
  });
}
