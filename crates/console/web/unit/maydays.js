// Open maydays. They are always on show, whatever the reader has chosen.

import { clear } from "../clearing.js";
import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { ago, count, number } from "../words.js";
import { compose } from "./compose.js";
import { lastSeen } from "./people.js";

/** @import { Mayday } from "../types.js" */
/** @import { Desk } from "./desk.js" */

/** A page of cards stays quick to draw, however many are open. */
const PAGE = 30;
let shown = PAGE;

/** @param {Desk} desk */
export function maydays(desk) {
  const list = desk.maydays.value;
  if (!list?.total) {
    const words = !list || list.stale ? "Looking for maydays…" : "No open maydays";
    return h("p.no-maydays", { key: "none" }, words);
  }
  /** @type {Map<string, Mayday[]>} */
  const byDevice = new Map();
  for (const mayday of list.maydays) {
    if (!byDevice.has(mayday.device)) byDevice.set(mayday.device, []);
    byDevice.get(mayday.device)?.push(mayday);
  }
  const cards = [...byDevice].slice(0, shown).map(([device, calls]) => card(desk, device, calls));
  const showMore = () => {
    shown += PAGE;
  };
  const unlisted = list.total - list.maydays.length;
  return h(
    "section.maydays",
    { key: "maydays", "aria-label": "Open maydays" },
    h(
      "h2",
      { role: "alert" },
      `▲ ${count(list.total, "open mayday")}`,
      unlisted === 0 && byDevice.size < list.total && ` from ${count(byDevice.size, "device")}`,
      list.stale && ", and there may be more",
    ),
    h(
      "div.scroll",
      {},
      cards,
      byDevice.size > shown && button("small", `Show more (${number(byDevice.size - shown)} devices)`, showMore),
      unlisted > 0 && h("p", {}, `${number(unlisted)} older ones are listed as these are cleared.`),
    ),
  );
}

/**
 * @param {Desk} desk
 * @param {string} name
 * @param {Mayday[]} arrivals
 */
function card(desk, name, arrivals) {
  const calls = arrivals.toSorted((a, b) => (a.age_ms ?? Number.MAX_VALUE) - (b.age_ms ?? Number.MAX_VALUE));
  // Someone who keeps pressing the button must not push the next caller out of sight.
  const [latest, earlier] = [calls.slice(0, 1), calls.slice(1)];
  const device = desk.picture.value?.device(name);
  const said = (/** @type {Mayday} */ { text, age_ms }) =>
    h("p", {}, h("b", {}, ago(desk.maydays.at.aged(age_ms))), text && [" · ", quoted(text)]);
  return h(
    "article",
    { key: name, "aria-label": `Mayday from ${name}` },
    h(
      "div",
      {},
      h(
        "h3",
        {},
        quoted(name),
        h("small", {}, quoted(calls[0]?.crew ?? "")),
        device?.present === false && h("b.pill", {}, "✕ no contact"),
      ),
      latest.map(said),
      earlier.length > 0 &&
        h("details", {}, h("summary", {}, count(earlier.length, "earlier call")), earlier.map(said)),
      h("small", {}, "Last position: ", lastSeen(desk.locate(name))),
    ),
    button("small", "Locate", () => desk.choose(name)),
    button("small", "Reply…", () => compose(desk, name, "notice")),
    button("small", "Clear…", () => askToClear(name, calls)),
  );
}

/**
 * @param {string} name
 * @param {Mayday[]} calls
 */
function askToClear(name, calls) {
  ask({
    body: () => [
      heading(`Clear ${calls.length > 1 ? `${calls.length} maydays` : "the mayday"} of `, quoted(name), "?"),
      h(
        "div.reach.calls",
        { tabindex: 0 },
        calls.map(({ text }) => h("p", {}, text ? quoted(text) : "(no text)")),
      ),
      h("p", {}, "Do this only when you know that they are safe. It clears at every unit, and their device is told."),
      h("p.note", {}, "To undo it, cancel the notice that this sends."),
      textField("How you know", { required: true, autofocus: true, maxlength: 200 }),
    ],
    yes: () => "Clear mayday",
    isGrave: true,
    act: (writer, field) => clear(writer, calls, field("text")),
  });
}
