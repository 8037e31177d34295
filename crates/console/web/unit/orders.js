// The list of orders, each with its progress.

import { button, h, quoted } from "../dom.js";
import { doubtNote, doubtsOf, isWhole, unlistedNote, unorderedNote } from "../doubt.js";
import { ago, count, giver, number, reasonForClearing } from "../words.js";
import { meter, title } from "./progress.js";

/** @import { Tally } from "../types.js" */
/** @import { Desk } from "./desk.js" */

/**
 * Whether an order has ended badly: someone may still obey it, or never had word to leave.
 * @param {Tally} order
 */
export const endedBadly = ({ kind, state, pending, left }) =>
  state === "cancelled" ? pending > 0 : state === "expired" && kind === "evacuate" && pending + left > 0;

/** @param {Tally} order */
const isLive = (order) => order.state === "standing" || endedBadly(order);

/** @param {Desk} desk */
export function orderList(desk) {
  const { value } = desk.orders;
  if (!value) return [];
  const only = value.unit !== desk.me && h("p.note", {}, "Only those that bind ", quoted(value.unit), ".");
  const doubt = doubtNote(value, "Orders may be missing, and counts may be wrong.");
  const lapsed = desk.lapsed.all.map((it) => lapsedCard(desk, it));
  const none = desk.contact.getsNoOrders ? "No order is known here, but there may be one." : "No orders";
  if (value.total === 0 && lapsed.length === 0) return [only, doubt || h("p.empty", { key: "none" }, none)];
  const orders = value.tallies.toSorted((a, b) => Number(isLive(b)) - Number(isLive(a)));
  const cards = orders.map((order) => card(desk, order));
  const more = unlistedNote(value, "Choose a smaller unit to see them.");
  return [h("div.scroll", { key: "orders", tabindex: 0 }, doubt, only, more, lapsed, cards)];
}

/**
 * @param {Desk} desk
 * @param {Tally} order
 */
function card(desk, order) {
  const { id, text, clears, pending, left, state, note } = order;
  const { value, at, error } = desk.orders;
  const lack =
    state === "cancelled"
      ? `${number(pending)} missing the cancellation`
      : `${number(pending + left)} never confirmed it`;
  const label = [
    h("span", {}, title(order)),
    h("span.words", {}, quoted(clears ? `Mayday cleared. ${reasonForClearing(text)}` : text)),
    h("small", {}, "From ", quoted(giver(order)), ` · issued ${ago(at.aged(order.age_ms))}`),
    ...(state === "standing" ? progress(order, !value?.stale && !error) : []),
    endedBadly(order) && h("b.bad", {}, `✕ ${lack}`),
    order.released ? h("b.bad", {}, `${count(order.released, "radio")} retired or revoked`) : null,
    note && h("span", {}, note),
    unorderedNote(order),
    doubtsOf(order),
  ];
  return button(`order ${state === "standing" ? order.kind : "ended"}`, label, () => desk.showOrder(id), { key: id });
}

/**
 * @param {Tally} order
 * @param {boolean} isCurrent
 */
function progress(order, isCurrent) {
  const { kind, applied, accepted, pending, unable, left, partial, released } = order;
  const all = applied + pending + left;
  const maybe = (order.maybe_left ?? 0) + (order.maybe_targets ?? 0);
  const isSure = isCurrent && isWhole(order) && maybe === 0;
  if (all === 0) return [h("b.bad", {}, "⚠ No device is known to be in its target")];
  const [done, gone, awaited] =
    kind === "reassign" ? ["have moved", "overruled", "yet to move"] : ["have it", "moved away", "missing it"];
  const limit = partial?.whole_on ? " here" : !isSure && ", as far as is known";
  const figures = h(
    "span.progress",
    {},
    h("span", {}, `${number(applied)} of ${number(all)} ${done}`, limit),
    accepted > 0 && h("span", {}, `${number(accepted)} accepted`),
    order.outside ? h("span", {}, `${number(order.outside)} outside`) : null,
    left > 0 && h("b.bad", {}, `${number(left)} ${gone}`, released ? ", retired or revoked" : null),
    unable > 0 && h("b.bad", {}, `${number(unable)} unable`),
    pending > 0 && h("b.bad", {}, `✕ ${number(pending)} ${awaited}`),
    maybe > 0 && h("b.bad", {}, `${number(maybe)} more in doubt`),
  );
  const { safe = 0, accounted = 0, not_safe } = order;
  const safety =
    not_safe !== undefined &&
    h(
      "span.progress",
      {},
      not_safe > 0 && h("b.problem", {}, `${number(not_safe)} not safe`),
      safe + accounted > 0 && h("span", {}, `${number(safe + accounted)} safe or accounted for`),
    );
  return [safety, meter({ all, applied, accepted, unable }, isSure), figures];
}

/**
 * @param {Desk} desk
 * @param {{order: Tally, at: import("../feed.js").Moment}} lapsed
 */
function lapsedCard(desk, { order, at }) {
  const { state, pending, left } = order;
  const lack =
    state === "cancelled"
      ? `${count(pending, "device")} may still obey it.`
      : `${count(pending + left, "device")} never confirmed it.`;
  return h(
    "div.doubt",
    { key: `lapsed ${order.id}` },
    h("p", {}, title(order), " ", quoted(order.text)),
    h("p", {}, h("b", {}, lack)),
    h("p", {}, `That was so ${ago(at.elapsed)}, and this node no longer lists it.`),
    button("small", "Dismiss", () => desk.lapsed.forget(order.id)),
  );
}
