// Says when a reply is not the whole truth, beside whatever is shown of it.

import { h, quoted } from "./dom.js";
import { count, number } from "./words.js";

/** @import { Doubt, Sight, Tallies, Tally } from "./types.js" */

const NAMES_MAX = 8;

/** @param {string[]} all */
export function names(all) {
  const shown = all.slice(0, NAMES_MAX).flatMap((name, place) => [place > 0 && ", ", quoted(name)]);
  return [...shown, all.length > NAMES_MAX && ` and ${number(all.length - NAMES_MAX)} more`];
}

/** @param {Doubt} reply */
export const whyStale = ({ unheard }) =>
  unheard?.length
    ? ["This node has not heard from ", ...names(unheard), " since it started."]
    : ["This node is still catching up."];

/**
 * Only such a reply shows that there is none, or that everyone has it.
 * @param {Doubt} reply
 */
export const isWhole = ({ stale, partial }) => !stale && !partial;

/** @param {Sight} sight */
const whyPartial = ({ whole_on, out_of_reach = [], behind = [], absent }) => [
  ...(whole_on ? [" This node holds only a part, and ", quoted(whole_on), " holds it all."] : []),
  ...(out_of_reach.length > 0 ? [" This node has no path to ", ...names(out_of_reach), "."] : []),
  ...(behind.length > 0 ? [" This node is still catching up with ", ...names(behind), "."] : []),
  absent > 0 && ` ${count(absent, "device")} out of contact.`,
];

/**
 * @param {Doubt | undefined} reply
 * @param {string} meaning What follows for the reader.
 */
export const doubtNote = (reply, meaning) =>
  reply &&
  !isWhole(reply) &&
  h(
    "p.doubt",
    { key: "doubt" },
    ["⚠ ", h("b", {}, meaning)],
    reply.stale && [" ", ...whyStale(reply)],
    reply.partial && whyPartial(reply.partial),
  );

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
