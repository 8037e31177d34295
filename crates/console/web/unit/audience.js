// Whom an order to an area or a list would be for, by the node's own reckoning.

import { explain, preview } from "../api.js";
import { h, quoted, redraw } from "../dom.js";
import { doubtNote } from "../doubt.js";
import { Moment } from "../feed.js";
import { count, number } from "../words.js";

/** @import { Area, Caveats, Kind } from "../types.js" */

/**
 * @typedef {{kind?: Kind, target?: string, targets?: string[], area?: Area}} Address
 * @typedef {{devices: number, inside: string[], maybe_inside: string[], outside: number, others_inside: string[]} & Caveats} Preview
 */

const NAMES_MAX = 300;
const KEPT_MS = 2000;

/** @type {Map<string, {at?: Moment, value?: Preview, problem?: string}>} By address. With no `at`, a question is out. */
const known = new Map();

/**
 * What is known so far. It asks again for as long as it is called.
 * @param {Address} address
 */
export function audienceOf(address) {
  const key = JSON.stringify(address);
  const last = known.get(key);
  if (!last || (last.at?.elapsed ?? 0) > KEPT_MS) {
    known.set(key, { ...last, at: undefined });
    const keep = (/** @type {{value?: Preview, problem?: string}} */ outcome) => {
      const answer = { at: new Moment(), ...outcome };
      known.set(key, answer);
      // One that is still on show has been asked for again by then.
      setTimeout(() => known.get(key) === answer && known.delete(key), 2 * KEPT_MS);
      redraw();
    };
    preview({ kind: "evacuate", text: "", ...address }).then(
      (value) => keep({ value }),
      (error) => keep({ problem: "code" in error ? explain(error) : "The node did not say whom this is for." }),
    );
  }
  return last ?? {};
}

/**
 * @param {string[]} names
 * @param {string} words
 */
const named = (names, words) =>
  names.length > 0 &&
  h(
    "details",
    { key: words },
    h("summary", {}, h("b", {}, number(names.length)), ` ${words}`),
    h(
      "p.words",
      { tabindex: 0 },
      names.slice(0, NAMES_MAX).flatMap((name, place) => [place > 0 && ", ", quoted(name)]),
      names.length > NAMES_MAX && ` and ${number(names.length - NAMES_MAX)} more`,
    ),
  );

/** @param {string} where */
export const noOne = (where) =>
  h("p.bad", {}, h("b", {}, "⚠ No one would get it now."), ` No device is known to be in ${where}.`);

/** @param {number} amount */
export const outOfContact = (amount) =>
  amount > 0 && h("p.bad", {}, h("b", {}, `✕ ${number(amount)} out of contact`), ", who get it when contact returns");

/**
 * @param {import("./desk.js").Desk} desk
 * @param {Address} address
 */
export function audienceView({ picture: { value: picture } }, address) {
  const { value, problem } = audienceOf(address);
  if (!value) return h("div.reach", { class: problem && "bad" }, problem ?? "Counting…");
  const isAbsent = (/** @type {string} */ name) => !picture?.devices.present[picture.devicePlaces.get(name) ?? -1];
  return h(
    "div.reach",
    {},
    h("p.figure", {}, address.area ? "It is for about " : "It goes to ", h("b", {}, count(value.devices, "device"))),
    value.devices === 0 && noOne(address.area ? "this area" : "these units"),
    address.area &&
      value.devices > 0 &&
      value.inside.length === 0 &&
      h("p.bad", {}, h("b", {}, "⚠ No one was last seen in it."), " All of these only lack a recent position."),
    picture && outOfContact(value.inside.concat(value.maybe_inside).filter(isAbsent).length),
    named(value.inside, address.area ? "last seen in it, or within 100 m" : "by name"),
    named(value.maybe_inside, "with no recent position, who may be in it"),
    named(value.others_inside, "of other units in it, who will NOT get this"),
    address.area && h("p.note", {}, "Each radio decides by its own fix. Whoever enters later gets it then."),
    doubtNote(value, "These counts may be wrong."),
  );
}
