// Says when a reply is not the whole truth, beside whatever is shown of it.

import { h, quoted } from "./dom.js";
import { count, number } from "./words.js";

/** @import { Caveats, Doubt, Sight, Tallies, Tally } from "./types.js" */

const NAMES_MAX = 8;
/** The id of an order or an event has a start's eight hex digits. It means nothing to a person. */
const ID = /\.[0-9a-f]{8}\./;

/** @param {string[]} all */
export function names(all, most = NAMES_MAX) {
  const shown = all.slice(0, most).flatMap((name, place) => [place > 0 && ", ", quoted(name)]);
  return [...shown, all.length > most && ` and ${number(all.length - most)} more`];
}

/** @param {Caveats} reply */
export const whyStale = ({ unheard }) =>
  unheard?.length
    ? ["This node has not heard from ", ...names(unheard), " since it started."]
    : ["This node is still catching up."];

/**
 * Only such a reply shows that there is none, or that everyone has it.
 * @param {Caveats} reply
 */
export const isWhole = ({ stale, partial, doubts }) => !stale && !partial && !doubts?.length;

/**
 * Whether a leader's radio has answered a read of this unit by itself, as its relay is out of reach.
 * @param {Caveats} reply
 * @param {string} unit
 */
export const lacksRelay = ({ partial }, unit) => partial?.out_of_reach?.includes(unit) === true;

/**
 * The node's own words, whatever the code is, and then any names that those leave out.
 * @param {Doubt} doubt
 */
export function doubtWords({ text, names: all = [] }) {
  const unnamed = all.filter((name) => !text.includes(name) && !ID.test(name));
  return [quoted(text), ...(unnamed.length > 0 ? [" (", ...names(unnamed), ")"] : [])];
}

/**
 * What the node can't know of these replies or rows, each doubt once. It may go inside a button.
 * @param {({doubts?: Doubt[]} | undefined)[]} holders
 */
export function doubtsOf(...holders) {
  const all = new Map(
    holders.flatMap((it) => it?.doubts ?? []).map((doubt) => [`${doubt.text} ${doubt.names}`, doubt]),
  );
  const line = (/** @type {Doubt} */ doubt) => h("span.doubt", {}, "⚠ ", h("b", {}, "In doubt: "), doubtWords(doubt));
  return all.size > 0 && h("span.doubts", { key: "doubts" }, [...all.values()].map(line));
}

/**
 * Such a doubt in a node's status may be all that its reader is ever shown of that evacuation.
 * @param {Doubt} doubt
 */
export const isOfEvacuation = ({ code }) => code === "withheld_evacuation";

/**
 * It stays the same while figures in its text change.
 * @param {Doubt} doubt
 */
export const doubtKey = ({ code, text, names }) => `doubt ${code} ${names ?? ""} ${text.replace(/\s+|\d+/g, " ")}`;

/** @param {Sight} sight */
const whyPartial = ({ whole_on, out_of_reach = [], behind = [], absent }) => [
  ...(whole_on ? [" This node holds only a part, and ", quoted(whole_on), " holds it all."] : []),
  ...(out_of_reach.length > 0 ? [" This node has no path to ", ...names(out_of_reach), "."] : []),
  ...(behind.length > 0 ? [" This node is still catching up with ", ...names(behind), "."] : []),
  absent > 0 && ` ${count(absent, "device")} out of contact.`,
];

/**
 * All that is wrong with a reply: what it may lack, and its doubts.
 * @param {Caveats | undefined} reply
 * @param {string} meaning What follows for the reader if it lacks something.
 */
export function doubtNote(reply, meaning) {
  if (!reply || isWhole(reply)) return null;
  const { stale, partial } = reply;
  const why = [...(stale ? [" ", ...whyStale(reply)] : []), ...(partial ? whyPartial(partial) : [])];
  const lack = why.length > 0 && h("p.doubt", {}, "⚠ ", h("b", {}, meaning), why);
  return h("div.doubts", { key: "caveats" }, lack, doubtsOf(reply));
}

/**
 * Above a list of who is safe, a note takes one line, or it would leave no room for the people.
 * @param {ReturnType<typeof doubtNote>} note
 */
export const folded = (note) =>
  note && h("details.caveats", { key: "folded" }, h("summary", {}, "⚠ Others may be missing from these lists"), note);

/**
 * What a list of orders had no room for.
 * @param {Tallies} list
 * @param {string} advice
 */
export function unlistedNote({ tallies, total, standing }, advice) {
  if (total <= tallies.length) return null;
  const stand = standing - tallies.filter(({ state }) => state === "standing").length;
  const words = `${count(total - tallies.length, "order")} not shown`;
  return stand > 0
    ? h("p.doubt", { key: "unlisted" }, "⚠ ", h("b", {}, `${words}, ${number(stand)} of them standing.`), ` ${advice}`)
    : h("p.note", { key: "unlisted" }, `${words}, all of them ended.`);
}

/** @param {Tally} order */
export const unorderedNote = ({ unordered, issuer }) =>
  unordered && h("b", { key: "unordered" }, "⚠ Another order from ", quoted(issuer), " may be later than this one.");
