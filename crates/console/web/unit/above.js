// What other units have ordered, and how evacuations have ended. The reader did not do it, and must not have to look for it.

import { commandPath, get } from "../api.js";
import { formerUnit, superiors } from "../chain.js";
import { keyedBanner } from "../contact.js";
import { button, h, quoted } from "../dom.js";
import { doubtKey, doubtsOf, doubtWords, unorderedNote } from "../doubt.js";
import { endBesideLive, headline } from "../news.js";
import { inTab } from "../storage.js";
import { addressee, count, giver } from "../words.js";

/** @import { Story } from "../news.js" */
/** @import { Command, Doubt, Status, Tally } from "../types.js" */
/** @import { Desk } from "./desk.js" */

export const BANNERS_MAX = 3;
/** An order that so many lists have lacked, with no move in the status, has ended unseen. */
const MISSES_MAX = 60;

/**
 * What a unit must be told of an order as it is now, if anything.
 * @param {Tally} order
 * @param {"above" | "here" | "elsewhere"} from Where its issuer is.
 * @returns {Story | undefined}
 */
export function storyOf(order, from) {
  const { id, kind, state, to, text, clears, pending, left, replaces, rivals } = order;
  const story = { key: `${id} ${state}`, words: text, isGrave: kind === "evacuate" };
  const name = {
    evacuate: `Evacuate ${addressee(order)}`,
    reassign: `Reassign ${addressee(order)} to ${to}`,
    notice: `Notice to ${addressee(order)}`,
  }[kind];
  if (kind === "evacuate" && state === "expired" && pending + left > 0) {
    return { ...story, title: `Expired with ${count(pending + left, "device")} missing it: ${name}` };
  }
  if (state === "standing" && rivals)
    return { ...story, key: `${id} rivals ${rivals}`, title: `Two routes stand: ${name}, from ${giver(order)}` };
  if (clears || (from !== "above" && kind !== "evacuate")) return undefined;
  if (state === "standing")
    return from === "here"
      ? undefined
      : { ...story, title: `${replaces ? "Route changed: " : ""}${name}, from ${giver(order)}` };
  if (state === "cancelled" && rivals) return { ...story, ...endBesideLive(order) };
  if (state === "cancelled") return { ...story, title: `Cancelled: ${name}` };
  return kind === "evacuate" && state === "expired" && from === "above"
    ? { ...story, title: `Expired: ${name}` }
    : undefined;
}

/** @param {Desk} desk */
export function evacuationsFromAbove(desk) {
  const more = desk.fromAbove.length - BANNERS_MAX;
  const banner = (/** @type {Tally} */ order, /** @type {number} */ place) => {
    const story = storyOf(order, "above");
    return h(
      "div.banner.grave",
      { key: order.id, role: "alert" },
      h("strong", story && headline(story), order.replaces && "Route changed: ", "Evacuate ", quoted(addressee(order))),
      button("small", "Roll call", () => desk.showOrder(order.id)),
      more > 0 && place === BANNERS_MAX - 1 && h("b", {}, `${count(more, "more evacuation")} under Orders`),
      unorderedNote(order),
      h("p.words", { tabindex: 0 }, "From ", quoted(giver(order)), order.text && [": ", quoted(order.text)]),
      doubtsOf(order),
    );
  };
  const banners = desk.fromAbove.slice(0, BANNERS_MAX).map(banner);
  return h("div.warnings.evacuations", {}, banners, desk.contact.doubtedEvacuations.map(doubtedBanner));
}

/** A unit that is moved stops listing its former superiors' evacuations, though it may still be on their ground. */
export class FormerEvacuations {
  /** @type {Map<string, {order: Command, misses: number, isForPart?: boolean, isDismissed?: boolean}>} Those that have bound this unit or a part of it, and were not seen to end. */
  #bound;
  /** @type {Command[]} */
  #left = [];
  #turn = 0;
  #slot;

  /** @param {Status} status */
  constructor({ fingerprint, node }) {
    this.#slot = `echelon evacuations ${fingerprint} ${node}`;
    this.#bound = new Map(JSON.parse(inTab.recall(this.#slot) ?? "[]"));
  }

  /**
   * @param {Tally[]} orders All that are listed now.
   * @param {Status} status
   * @param {Command[]} former Those that the node holds from before a move, which this page may never have seen.
   */
  note(orders, status, former = []) {
    const above = superiors(status);
    const isLeft = (/** @type {{order: Command, isForPart?: boolean}} */ { order, isForPart }) =>
      isForPart ? !above.includes(order.issuer) : formerUnit(order, status);
    for (const [id, held] of this.#bound) {
      if (!isLeft(held) && ++held.misses > MISSES_MAX) this.#bound.delete(id);
    }
    for (const order of orders) {
      // One that has been for the whole unit does not become a part's when the unit leaves its target.
      const { isForPart } = this.#bound.get(order.id) ?? { isForPart: Boolean(formerUnit(order, status)) };
      const held = { order, misses: 0, isForPart };
      if (order.state !== "standing") this.#bound.delete(order.id);
      else if (order.kind === "evacuate" && !isLeft(held)) this.#bound.set(order.id, held);
    }
    for (const order of former) if (!this.#bound.has(order.id)) this.#bound.set(order.id, { order, misses: 0 });
    this.#left = [...this.#bound.values()].filter(isLeft).map(({ order }) => order);
    inTab.keep(this.#slot, JSON.stringify([...this.#bound]));
  }

  /** The node may yet hear of the end of one, though it no longer lists it. They take turns. */
  async askOfOne() {
    const order = this.#left[this.#turn++ % this.#left.length];
    const call = order && (await get(commandPath(order.id), { stale: "ok" }).catch(() => undefined));
    if (call && call.state !== "standing") this.#bound.delete(call.id);
  }

  view() {
    const banner = (/** @type {Command} */ order) =>
      keyedBanner(`former ${order.id}`, "warn", `Your former unit's: Evacuate ${addressee(order)}`, [
        ...["From ", quoted(order.issuer), order.text && ": ", quoted(order.text)],
        " · It stood when this unit was moved, and this node may not hear of its end. If you are still there, ask by voice. ",
        button("small", "Dismiss", () => Object.assign(this.#bound.get(order.id) ?? {}, { isDismissed: true })),
      ]);
    return this.#left.filter(({ id }) => this.#bound.has(id) && !this.#bound.get(id)?.isDismissed).map(banner);
  }
}

/** @param {Doubt} doubt */
function doubtedBanner(doubt) {
  const [key, title] = [doubtKey(doubt), "Evacuation in doubt"];
  return h(
    "div.banner.grave",
    { key, role: "alert" },
    h("strong", headline({ key, title, words: doubt.text, isGrave: true, mayRecur: true }), title),
    h("p.words", { tabindex: 0 }, doubtWords(doubt)),
  );
}
