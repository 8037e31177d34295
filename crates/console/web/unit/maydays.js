// Open maydays. They are always on show, whatever the reader has chosen.

import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { doubtNote, isWhole } from "../doubt.js";
import { clear, said } from "../maydays.js";
import { count, lastSeen, number } from "../words.js";
import { compose } from "./compose.js";

/** @import { Mayday } from "../types.js" */
/** @import { Desk } from "./desk.js" */

/** A page of cards stays quick to draw, however many are open. */
const PAGE = 30;
let shown = PAGE;

/** @param {Desk} desk */
export function maydays(desk) {
  const list = desk.maydays.value;
  if (!list?.total) return none(desk);
  const { callers } = desk;
  const cards = callers.slice(0, shown).map((calls) => card(desk, calls));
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
      unlisted === 0 && callers.length < list.total && ` from ${count(callers.length, "device")}`,
      !isWhole(list) && ", and there may be more",
    ),
    h(
      "div.scroll",
      {},
      cards,
      doubtNote(list, "There may be more."),
      callers.length > shown && button("small", `Show more (${number(callers.length - shown)} devices)`, showMore),
      unlisted > 0 && button("small", `Read more (${number(unlisted)} not shown)`, () => desk.readMoreMaydays()),
    ),
  );
}

/**
 * An empty list is an all-clear only for those who could have been heard.
 * @param {Desk} desk
 */
function none({ maydays, me, contact }) {
  const line = (/** @type {import("../dom.js").Child[]} */ ...words) => h("p.no-maydays", { key: "none" }, words);
  const list = maydays.value;
  if (!list) return line("Looking for maydays…");
  if (list.stale || list.partial?.whole_on || list.partial?.out_of_reach || list.partial?.behind) {
    return doubtNote(list, "There may be maydays that are not known here.");
  }
  if (maydays.error || contact.isLost) return line("The list of maydays is not updating.");
  const within = me === "ic" ? [] : [" in ", quoted(me)];
  if (!list.partial) return line("No open maydays", ...within);
  const absent = count(list.partial.absent, "device");
  return line("No open maydays among those in contact", ...within, `. ${absent} out of contact may have one.`);
}

/**
 * @param {Desk} desk
 * @param {[Mayday, ...Mayday[]]} calls
 */
function card(desk, calls) {
  // Someone who keeps pressing the button must not push the next caller out of sight.
  const [latest] = calls;
  // Nor may a call with no words hide what is wrong.
  const worded = calls.find(({ text }) => text);
  const earlier = calls.filter((call) => call !== latest && call !== worded);
  const { device: name, crew, revoked } = latest;
  const isAbsent = desk.picture.value?.device(name)?.present === false;
  const say = (/** @type {Mayday} */ call) => said(call, desk.maydays.at);
  return h(
    "article",
    { key: `${revoked} ${name}`, "aria-label": `Mayday from ${name}` },
    h(
      "div",
      {},
      h(
        "h3",
        {},
        quoted(name),
        h("small", {}, quoted(crew)),
        (revoked || isAbsent) && h("b.pill", {}, revoked ? "✕ radio revoked" : "✕ no contact"),
      ),
      say(latest),
      worded && worded !== latest && say(worded),
      earlier.length > 0 && h("details", {}, h("summary", {}, count(earlier.length, "earlier call")), earlier.map(say)),
      h("small", {}, "Last position: ", lastSeen(desk.locateCaller(latest))),
    ),
    button("small", "Locate", () => desk.chooseCaller(latest)),
    !revoked && button("small", "Reply…", () => compose(desk, name, "notice")),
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
      h("p", {}, "Do this only when you know that they are safe. It clears everywhere as the news spreads."),
      h("p.note", {}, "It can't be undone. Only a new mayday from their device opens one again."),
      textField("How you know", { required: true, autofocus: true }),
    ],
    yes: () => "Clear mayday",
    isGrave: true,
    act: (writer, field) => clear(writer, calls, field("text")),
  });
}
