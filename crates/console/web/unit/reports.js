// The latest critical events, each in full. Choosing one goes to its device.

import { button, h, quoted } from "../dom.js";
import { ago, label, place, reading } from "../words.js";

/** @import { Moment } from "../feed.js" */
/** @import { Report } from "../types.js" */
/** @import { Desk } from "./desk.js" */

/** @param {Desk} desk */
export function reports(desk) {
  const all = desk.reports.value;
  if (!all?.length)
    return [h("p.empty", { key: "quiet" }, all ? "No critical report has reached this node" : "Looking for reports…")];
  const cards = all.map((report) => card(desk, report));
  return [h("div.scroll", { key: "reports" }, cards)];
}

/**
 * @param {Desk} desk
 * @param {Report & {at: Moment}} report
 */
function card(desk, { id, origin, kind, text, position, readings, age_ms, at }) {
  const title =
    kind?.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "") === "mayday"
      ? h("b.kind.mayday", {}, "▲ mayday")
      : h("b.kind", {}, quoted(label(kind ?? "report")));
  const figures = Object.entries(readings).map(([name, value]) => `${label(name)} ${reading(value)}`);
  const lines = [
    h("span", {}, title, " ", quoted(origin)),
    text && h("span.words", {}, quoted(text)),
    figures.length > 0 && h("span", {}, figures.join(" · ")),
    h("small", {}, position && `${place(position)} · `, ago(at.aged(age_ms))),
  ];
  return button("order report", lines, () => desk.choose(origin), { key: id });
}
