// Retired radios that an order still waits for. They have left the roster, so only the roll call knows where they were.

import { button, h, quoted } from "../dom.js";
import { askToStopWaiting } from "./reshape.js";

/** @import { Position, RollCall } from "../types.js" */
/** @import { Picture } from "./picture.js" */

/** @typedef {{crew: string, position: Position | null, age: number | null}} Sighting */

/**
 * Those who are pending, and are in a crew under this node though the picture lacks them.
 * @param {RollCall} call
 * @param {Picture | undefined} picture
 */
export function offRoster({ unable, left, pending, last_seen: seen }, picture) {
  /** @type {Map<string, Sighting>} */
  const all = new Map();
  if (!seen) return all;
  pending.forEach((name, offset) => {
    const place = unable.length + left.length + offset;
    const [crew, lat, lon] = [seen.crews[seen.crew[place] ?? -1], seen.lat[place], seen.lon[place]];
    if (crew === undefined || picture?.devicePlaces.has(name)) return;
    all.set(name, {
      crew,
      position: lat == null || lon == null ? null : { lat, lon },
      age: seen.age_ms[place] ?? null,
    });
  });
  return all;
}

/**
 * Those that have not confirmed their retirement.
 * @param {import("../types.js").Status} status
 */
export const leaving = ({ doubts }) => new Set(doubts?.find(({ code }) => code === "may_not_know_retired")?.names);

/**
 * Offers a command post to end the wait for each retired crew. One that still serves is never offered, as that would retire it.
 * @param {import("./desk.js").Desk} desk
 */
export function retiredCrews(desk) {
  if (desk.me !== "ic") return [];
  const retired = leaving(desk.contact.status);
  /** @type {Map<string, string[]>} */
  const crews = new Map();
  for (const [name, { crew }] of desk.offRoster.all) {
    if (retired.has(name) && desk.lacks(crew)) crews.set(crew, [...(crews.get(crew) ?? []), name]);
  }
  return [...crews].map(([crew, radios]) =>
    h(
      "p.doubt",
      { key: `retired ${crew}` },
      [quoted(crew), " is retired, but not all of its radios have confirmed that. "],
      button("", ["Stop waiting for ", quoted(crew), "…"], () => askToStopWaiting(crew, radios)),
    ),
  );
}
