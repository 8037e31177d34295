// Who of a roll call is reached through a mate, a repeater or another unit's relay.

import { h, quoted } from "../dom.js";
import { count } from "../words.js";
import { remembered } from "./remembered.js";

/** @import { RollCall } from "../types.js" */

const CARRIERS_MAX = 3;

const byDevice = remembered(
  (/** @type {RollCall | undefined} */ call) =>
    new Map(Object.entries(call?.via ?? {}).flatMap(([carrier, names]) => names.map((name) => [name, carrier]))),
);

/**
 * For a row of the roll call that is open.
 * @param {import("./desk.js").Desk} desk
 * @param {string} key A shared name has one that no reply gives, as it could mean either radio.
 */
export function viaNote(desk, key) {
  const carrier = byDevice(desk.rollCall).get(key);
  return carrier !== undefined && h("span.via", {}, "\u00a0· via ", quoted(carrier));
}

/**
 * Those that carry the most come first.
 * @param {RollCall} call
 */
export function carriers({ via = {} }) {
  const all = Object.entries(via).sort(([, one], [, other]) => other.length - one.length);
  const shown = all
    .slice(0, CARRIERS_MAX)
    .flatMap(([carrier, names], place) => [
      place > 0 && "; ",
      names.length === 1 ? quoted(names[0] ?? "") : count(names.length, "device"),
      " via ",
      h("b", {}, quoted(carrier)),
    ]);
  const rest = all.slice(CARRIERS_MAX).flatMap(([, names]) => names).length;
  const more = rest > 0 && `; ${count(rest, "device")} via others`;
  return all.length > 0 && h("p", { key: "via" }, "Reached another way: ", shown, more, ".");
}
