// Which radios a roll call's names mean. A name may be shared, or be that of a radio that has left the roster.

import { keyOf } from "./picture.js";

/** @import { Position, RollCall } from "../types.js" */
/** @import { Picture } from "./picture.js" */

/** @typedef {{crew: string, present: boolean, position: Position | null, age: number | null}} Sighting */

/** In the order of `last_seen`. */
const LISTS = /** @type {const} */ (["unable", "left", "pending"]);

/**
 * Whether the picture alone can't say where they are.
 * @param {RollCall} call
 * @param {Picture | undefined} picture
 */
export const needsSightings = (call, picture) =>
  call.pending.some((name) => !picture?.devicePlaces.has(name)) ||
  call.not_safe?.some(({ device }) => !picture?.devicePlaces.has(device) || picture.isShared(device)) ||
  LISTS.some((list) => call[list].some((name) => !picture || picture.namesakes(name).length > 0));

/**
 * For a list with no sightings. A shared name gets a key that leads to no radio, as it could mean either.
 * @param {Picture} picture
 * @param {string[]} names Or keys.
 */
export const withoutGuesses = (picture, names) =>
  names.map((name, place) => (picture.namesakes(name).length > 0 ? keyOf(name, `unknown ${place}`) : name));

/**
 * How unlike each other two sightings are. They come from two reads, between which a radio may have moved a little.
 * @param {Sighting} one
 * @param {Sighting | undefined} other
 */
function unlikeness(one, other) {
  const [from, to] = [one.position, other?.position];
  const degrees = from && to ? Math.hypot(from.lat - to.lat, from.lon - to.lon) : Number(!from !== !to);
  return 1000 * Number(one.crew !== other?.crew) + degrees + 0.0001 * Number(one.present !== other?.present);
}

/**
 * Which of the radios that share a name a sighting is of.
 * @param {string[]} keys
 * @param {Sighting} sighting
 * @param {Picture | undefined} picture
 */
export function likeliest(keys, sighting, picture) {
  const distance = (/** @type {string} */ key) => unlikeness(sighting, picture?.device(key));
  return keys.toSorted((one, other) => distance(one) - distance(other))[0];
}

/**
 * Gives the keys of those who are sought, and where those of the pending were whom the picture lacks.
 * @param {RollCall} call
 * @param {Picture | undefined} picture
 */
export function identify(call, picture) {
  /** @type {{keys: Partial<Record<string, string[]>>, offRoster: Map<string, Sighting>}} */
  const found = { keys: {}, offRoster: new Map() };
  const [seen, taken] = [call.last_seen, new Set()];
  if (!seen) return found;
  let place = -1;
  for (const list of LISTS) {
    found.keys[list] = call[list].map((name) => {
      place += 1;
      const [crew, lat, lon] = [seen.crews[seen.crew[place] ?? -1], seen.lat[place], seen.lon[place]];
      if (crew === undefined) return name;
      const position = lat == null || lon == null ? null : { lat, lon };
      const sighting = { crew, present: seen.present[place] === true, position, age: seen.age_ms[place] ?? null };
      if (list === "pending" && !picture?.devicePlaces.has(name)) found.offRoster.set(name, sighting);
      const bearers = picture?.namesakes(name).filter((key) => !taken.has(key)) ?? [];
      const key = likeliest(bearers, sighting, picture) ?? name;
      taken.add(key);
      return key;
    });
  }
  return found;
}
