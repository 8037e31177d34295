// What a device's page and a unit's both do with maydays.

import { AlreadySaved, get, isConflict } from "./api.js";
import { h, quoted } from "./dom.js";
import { HOLD_S } from "./feed.js";
import { ago } from "./words.js";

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
 * Each radio's calls, newest first. A radio that was replaced is not the one that has its name now.
 * @param {Mayday[]} maydays
 */
export function byCaller(maydays) {
  /** @type {Map<string, [Mayday, ...Mayday[]]>} */
  const all = new Map();
  for (const call of maydays) {
    const radio = `${Boolean(call.revoked)} ${call.device}`;
    if (!all.get(radio)?.push(call)) all.set(radio, [call]);
  }
  const age = (/** @type {Mayday} */ call) => call.age_ms ?? Number.MAX_VALUE;
  return [...all.values()].map((calls) => calls.sort((a, b) => age(a) - age(b)));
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
  h("p", {}, h("b", {}, ago(at.aged(age_ms))), text && [" · ", quoted(text)]);

/**
 * @param {import("./api.js").Writer} writer
 * @param {Mayday[]} maydays Only those that the reader was shown.
 * @param {string} text
 */
export async function clear(writer, maydays, text) {
  for (const { id } of maydays) {
    await writer.post(`/v1/maydays/${encodeURIComponent(id)}/clear`, { text }).catch((error) => {
      // An earlier try, or someone else, has cleared it meanwhile.
      if (!(error instanceof AlreadySaved || isConflict(error))) throw error;
    });
  }
}
