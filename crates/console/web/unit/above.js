// What the units above have ordered, and how evacuations have ended. The reader did not do it, and must not have to look for it.

import { button, h, quoted } from "../dom.js";
import { doubtKey, doubtsOf, doubtWords, unorderedNote } from "../doubt.js";
import { headline } from "../news.js";
import { addressee, count } from "../words.js";

/** @import { Story } from "../news.js" */
/** @import { Doubt, Tally } from "../types.js" */
/** @import { Desk } from "./desk.js" */

export const BANNERS_MAX = 3;

/**
 * What a unit must be told of an order as it is now, if anything.
 * @param {Tally} order
 * @param {boolean} isFromAbove
 * @returns {Story | undefined}
 */
export function storyOf(order, isFromAbove) {
  const { id, kind, state, issuer, to, text, clears, pending, left } = order;
  const story = { key: `${id} ${state}`, words: text, isGrave: kind === "evacuate" };
  const name = {
    evacuate: `Evacuate ${addressee(order)}`,
    reassign: `Reassign ${addressee(order)} to ${to}`,
    notice: `Notice to ${addressee(order)}`,
  }[kind];
  if (kind === "evacuate" && state === "expired" && pending + left > 0) {
    return { ...story, title: `Expired with ${count(pending + left, "device")} missing it: ${name}` };
  }
  if (!isFromAbove || clears) return undefined;
  if (state === "standing") return { ...story, title: `${name}, from ${issuer}` };
  if (state === "cancelled") return { ...story, title: `Cancelled: ${name}` };
  return kind === "evacuate" ? { ...story, title: `Expired: ${name}` } : undefined;
}

/** @param {Desk} desk */
export function evacuationsFromAbove(desk) {
  const more = desk.fromAbove.length - BANNERS_MAX;
  const banner = (/** @type {Tally} */ order, /** @type {number} */ place) => {
    const story = storyOf(order, true);
    return h(
      "div.banner.grave",
      { key: order.id, role: "alert" },
      h("strong", story && headline(story), "Evacuate ", quoted(addressee(order))),
      button("small", "Roll call", () => desk.showOrder(order.id)),
      more > 0 && place === BANNERS_MAX - 1 && h("b", {}, `${count(more, "more evacuation")} under Orders`),
      unorderedNote(order),
      h("p.words", { tabindex: 0 }, "From ", quoted(order.issuer), order.text && [": ", quoted(order.text)]),
      doubtsOf(order),
    );
  };
  const banners = desk.fromAbove.slice(0, BANNERS_MAX).map(banner);
  return h("div.warnings.evacuations", {}, banners, desk.contact.doubtedEvacuations.map(doubtedBanner));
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
