// The devices that are nearest to a point, each with its distance and bearing.

import { h, quoted } from "./dom.js";
import { exactly } from "./ground.js";
import { ago, number } from "./words.js";

/**
 * @typedef {{device: string, crew: string, present: boolean, off_shift?: boolean, distance_m: number, bearing_deg: number, age_ms: number | null, amount?: number | null}} Nearby
 * @typedef {{unit: string, devices: Nearby[], unlocated: number} & import("./types.js").Caveats} Nearest
 */

/**
 * @param {Nearby} nearby
 * @param {import("./feed.js").Moment} at When it was read.
 * @param {boolean} isCalling
 */
export function nearbyRow(
  { device, crew, present, off_shift, distance_m, bearing_deg, age_ms, amount },
  at,
  isCalling = false,
) {
  return h(
    "li",
    { key: device },
    h("p", {}, h("b", {}, quoted(device)), ` · ${exactly({ distance_m, bearing_deg })}`),
    h(
      "small",
      {},
      isCalling && h("b.problem", {}, "▲ Has a mayday open · "),
      !present && h("b.bad", {}, "✕ No contact · "),
      off_shift && h("b", {}, "Off shift · "),
      quoted(crew),
      amount != null && amount !== 1 && ` · has ${number(amount)}`,
      ` · seen there ${ago(at.aged(age_ms))}`,
    ),
  );
}
