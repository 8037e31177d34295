// Open maydays. They are always on show, whatever the reader has chosen.

import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { doubtNote, doubtsOf, isWhole } from "../doubt.js";
import { endingLines, storyOfEnding } from "../ended-maydays.js";
import { callerHeadline, clear, countPlaces, countRadios, said, wordsOf } from "../maydays.js";
import { count, lastSeen, number } from "../words.js";
import { compose } from "./compose.js";
import { showNearestHelp } from "./help.js";

/** @import { Mayday } from "../types.js" */
/** @import { Desk } from "./desk.js" */

/** A page of cards stays quick to draw, however many are open. */
const PAGE = 30;
let shown = PAGE;
/** Someone who keeps pressing the button must not push the next caller out of sight, so more lines than this scroll. */
const LINES_MAX = 4;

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
  const places = countPlaces(list.maydays);
  const sources = count(places, countRadios(list.maydays) < places ? "place" : "device");
  return h(
    "section.maydays",
    { key: "maydays", "aria-label": "Open maydays" },
    h(
      "h2",
      { role: "alert" },
      `▲ ${count(list.total, "open mayday")}`,
      unlisted === 0 && countRadios(list.maydays) < list.total && ` from ${sources}`,
      !isWhole(list) && ", and there may be more",
    ),
    h(
      "div.scroll",
      {},
      cards,
      doubtNote(list, "There may be more."),
      callers.length > shown && button("small", `Show more (${count(callers.length - shown, "caller")})`, showMore),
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
  if (list.stale || list.doubts || list.partial?.whole_on || list.partial?.out_of_reach || list.partial?.behind) {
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
  const [latest] = calls;
  // A call with no words must not hide what is wrong. Without their ages, any of the calls may be the last.
  const isOrdered = calls.every(({ age_ms }) => age_ms !== null);
  const texts = [...new Set(calls.map(({ text }) => text).filter(Boolean))].slice(0, isOrdered ? 1 : undefined);
  const unfolded = new Set([latest, ...texts.flatMap((words) => calls.find(({ text }) => text === words) ?? [])]);
  const folded = calls.filter((call) => !unfolded.has(call));
  const summary = count(folded.length, isOrdered ? "earlier call" : "other call");
  const { device: name, crew, revoked } = latest;
  const isAbsent = desk.picture.value?.device(name)?.present === false;
  const say = (/** @type {Mayday} */ call) => said(call, desk.maydays.at);
  return h(
    "article",
    { key: calls.at(-1)?.id, "aria-label": `Mayday from ${name}` },
    h(
      "div",
      {},
      h(
        "h3",
        callerHeadline(latest),
        quoted(name),
        h("small", {}, quoted(crew)),
        (revoked || isAbsent) && h("b.pill", {}, revoked ? "✕ radio revoked" : "✕ no contact"),
      ),
      unfolded.size > LINES_MAX ? h("div.calls", { tabindex: 0 }, [...unfolded].map(say)) : [...unfolded].map(say),
      folded.length > 0 && h("details", {}, h("summary", {}, summary), folded.map(say)),
      h("small", {}, "Last position: ", lastSeen(desk.locateCaller(latest))),
      doubtsOf(...calls),
    ),
    h(
      "footer",
      {},
      button("small", "Locate", () => desk.chooseCaller(latest)),
      desk.locateCaller(latest).position &&
        button("small", "Nearest…", () => showNearestHelp(desk, latest), { "aria-label": "Nearest help" }),
      !revoked && !desk.lacks(name) && button("small", "Reply…", () => compose(desk, name, "notice")),
      button("small", "Clear…", () => askToClear(name, calls)),
    ),
  );
}

/** @param {import("../ended-maydays.js").Ending} ending */
export function tellOfUnlisted(ending) {
  const body = () => [heading(quoted(storyOfEnding(ending).title)), ...endingLines(ending)];
  ask({ body, yes: () => "Done", act: async () => {} });
}

/**
 * @param {string} name
 * @param {Mayday[]} calls
 */
function askToClear(name, calls) {
  ask({
    body: () => [
      heading(`Clear ${calls.length > 1 ? `${calls.length} maydays` : "the mayday"} of `, quoted(name), "?"),
      wordsOf(calls),
      h("p", {}, "Do this only when you know that they are safe. It clears everywhere as the news spreads."),
      h("p.note", {}, "It can't be undone. Only a new mayday from their device opens one again."),
      textField("How you know", { required: true, autofocus: true }),
    ],
    yes: () => "Clear mayday",
    isGrave: true,
    act: (writer, field) => clear(writer, calls, field("text")),
  });
}
