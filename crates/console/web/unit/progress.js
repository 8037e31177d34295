// How an order is named, and how far it has got, in the list and in its roll call alike.

import { h, quoted } from "../dom.js";
import { addressee } from "../words.js";

/** @import { Command } from "../types.js" */

/** @param {Command} order */
export function title(order) {
  const mark = order.state === "standing" ? order.replaces && "changed" : order.state;
  const kind = { evacuate: "Evacuate", reassign: "Reassign", notice: "Notice to" }[order.kind];
  const to = order.to === null ? [] : [" to ", quoted(order.to)];
  return [
    h("b.kind", { class: order.kind }, kind),
    " ",
    quoted(addressee(order)),
    ...to,
    " ",
    mark && h("span.tag", {}, mark),
  ];
}

/**
 * Only a person's acceptance is green. What is left of the bar is those who lack the order, or who may.
 * @param {{all: number, applied: number, accepted: number, unable: number}} counts
 * @param {boolean} isSure Whether these are all of its targets. If not, the bar is never full.
 */
export function meter({ all, applied, ...answers }, isSure) {
  // One who has answered a reassignment may not have moved.
  const unable = Math.min(answers.unable, applied);
  const accepted = Math.min(answers.accepted, applied - unable);
  // However few are missing, the gap shows.
  const full = Math.min(isSure ? (applied === all ? 100 : 98) : 90, (100 * applied) / (all || 1));
  const pieces = Object.entries({ accepted, unable, silent: applied - accepted - unable })
    .filter(([, size]) => size > 0)
    .map(([part, size]) => h("span", { class: part, style: `width: ${(full * size) / applied}%` }));
  return h("span.meter", { "aria-hidden": true }, pieces);
}
