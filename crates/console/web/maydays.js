// What a device's page and a unit's both do with maydays.

import { AlreadySaved, get, isConflict, Refusal } from "./api.js";
import { h, quoted } from "./dom.js";
import { HOLD_S } from "./feed.js";
import { headline } from "./news.js";
import { ago, callersWords } from "./words.js";

/** @import { Moment } from "./feed.js" */
/** @import { Mayday, Maydays } from "./types.js" */

/** A list is read on until it has this many, unless its reader asks for more. */
export const MAYDAYS_AT_ONCE = 1000;

/**
 * @param {Maydays | undefined} last
 * @param {number} wanted
 */
export async function readMaydays(last, wanted = MAYDAYS_AT_ONCE) {
  /** @type {Maydays} */
  const first = await get("/v1/maydays", { after: last?.next ?? "", wait: HOLD_S });
  const all = new Map(first.maydays.map((call) => [call.id, call]));
  for (let { rest } = first; rest && all.size < wanted; ) {
    /** @type {Maydays} */
    const page = await get("/v1/maydays", { from: rest });
    for (const call of page.maydays) all.set(call.id, call);
    rest = page.rest;
  }
  return { ...first, maydays: [...all.values()] };
}

/**
 * A radio that was replaced is not the one that has its name now.
 * @param {Mayday} call
 */
const radioOf = ({ revoked, device }) => `${Boolean(revoked)} ${device}`;

/** @param {Mayday[]} maydays */
export const countRadios = (maydays) => new Set(maydays.map(radioOf)).size;

/** @param {Mayday} call */
const placeOf = (call) => `${radioOf(call)} ${call.last_position?.lat} ${call.last_position?.lon}`;

/** @param {Mayday[]} maydays */
export const countPlaces = (maydays) => new Set(maydays.map(placeOf)).size;

/**
 * A gateway ends the calls of each handset's alert with its own tag.
 * @param {Mayday} call
 */
const alertOf = ({ text }) => /\(TAK [0-9a-f]+\)$/.exec(text)?.[0];

/**
 * The calls from each place and alert, as handsets that share a radio may be far apart or have no fix. They stay in the
 * node's order, which is newest first even where the ages can't show that.
 * @param {Mayday[]} maydays
 */
export function byCaller(maydays) {
  /** @type {Map<string, [Mayday, ...Mayday[]]>} */
  const all = new Map();
  for (const call of maydays) {
    const caller = `${placeOf(call)} ${alertOf(call)}`;
    if (!all.get(caller)?.push(call)) all.set(caller, [call]);
  }
  return [...all.values()];
}

/**
 * @param {Mayday} call
 * @param {Moment} at When it was read.
 */
export const callerPosition = (call, at) =>
  call.last_position
    ? { position: call.last_position, age: at.aged(call.last_position_age_ms) }
    : { position: call.position, age: at.aged(call.age_ms) };

/**
 * @param {Mayday} call
 * @param {Moment} at When it was read.
 */
export const said = ({ text, age_ms }, at) =>
  h("p.words", {}, h("b", {}, ago(at.aged(age_ms))), text && [" · ", quoted(callersWords(text))]);

/**
 * For the heading of a caller's card.
 * @param {Mayday} call The latest.
 */
export const callerHeadline = ({ id, device, text }) =>
  headline({ key: `mayday ${id}`, title: `Mayday from ${device}`, words: callersWords(text), isGrave: true });

/**
 * For the question whether to clear them.
 * @param {Mayday[]} calls
 */
export const wordsOf = (calls) =>
  h(
    "div.reach.calls",
    { tabindex: 0 },
    calls.map(({ text }) => h("p.words", {}, text ? quoted(callersWords(text)) : "(no text)")),
  );

/**
 * @param {import("./api.js").Writer} writer
 * @param {Mayday[]} maydays Only those that the reader was shown.
 * @param {string} text
 */
export async function clear(writer, maydays, text) {
  /** @type {Error[]} Of those that an earlier try, or someone else, has cleared meanwhile. */
  const refusals = [];
  for (const { id } of maydays) {
    await writer.post(`/v1/maydays/${encodeURIComponent(id)}/clear`, { text }).catch((error) => {
      if (!(error instanceof AlreadySaved || isConflict(error))) throw error;
      refusals.push(error);
    });
  }
  if (!text || refusals.length < maydays.length) return;
  const why = refusals[0]?.message || "this mayday has been cleared already, perhaps by your earlier try";
  throw new Refusal({ code: "conflict", message: `${why}. Your words were not saved.` });
}
