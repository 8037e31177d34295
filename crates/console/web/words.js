// How figures and names are worded.

/** @import { Position } from "./types.js" */

export const HOUR_MS = 3_600_000;
/** A node counts a device as present for 53 s after it was heard, which leaves this much of a minute. */
const PRESENCE_SLACK_MS = 7000;

const numbers = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @param {number} value */
export const number = (value) => numbers.format(value);

const readings = new Intl.NumberFormat("en", { maximumSignificantDigits: 12 });

/**
 * In full, as the node has kept it to its resolution.
 * @param {number} value
 */
export const reading = (value) => readings.format(value);

/**
 * As fine as the readings that it is of.
 * @param {{sum: number, count: number, min: number, max: number}} totals
 */
export function mean({ sum, count, min, max }) {
  const decimals = [min, max].map((value) => reading(value).split(".")[1]?.length ?? 0);
  return reading(Number((sum / count).toFixed(Math.max(1, ...decimals))));
}

/**
 * @param {number} amount
 * @param {string} noun
 */
export const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;

/** @param {number} amount */
export const people = (amount) => (amount === 1 ? "1 person" : `${number(amount)} people`);

/**
 * Rounded up, so that nothing looks fresher than it is.
 * @param {number | null} ms
 */
export function age(ms) {
  if (ms === null) return "unknown";
  const seconds = Math.max(1, Math.ceil(ms / 1000));
  const minutes = Math.ceil(seconds / 60);
  if (seconds < 120) return `${seconds} s`;
  return minutes < 120 ? `${minutes} min` : `${Math.ceil(minutes / 60)} h`;
}

/**
 * Rounded down, for a time that is said to have been exceeded.
 * @param {number} ms
 */
export function atLeast(ms) {
  const seconds = Math.floor(ms / 1000);
  const minutes = Math.floor(seconds / 60);
  if (seconds < 120) return `${seconds} s`;
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h`;
}

/** @param {number | null} ms */
export const ago = (ms) => (ms === null ? "at an unknown time" : `${age(ms)} ago`);

/**
 * A mayday's words, without the tag by which a TAK gateway knows it.
 * @param {string} text
 */
export const callersWords = (text) => text.replace(/\s*\(TAK [0-9a-f]+\)$/, "");

/**
 * The reason that a clearing's notice or event gives, without the id by which nodes know the mayday.
 * @param {string} text
 */
export const reasonForClearing = (text) => text.replace(/^Mayday [0-9a-f]+\.\d+ is cleared\.\s*/, "");

/** @param {number} metres */
export const distance = (metres) => (metres < 1000 ? `${metres} m` : `${(metres / 1000).toFixed(1)} km`);

/** @param {Position} position */
export const place = ({ lat, lon }) => `${lat.toFixed(5)}, ${lon.toFixed(5)}`;

/** @param {{position: Position | null, age: number | null} | undefined} device */
export const lastSeen = (device) =>
  device?.position ? `${place(device.position)} · ${ago(device.age)}` : "No position known";

/**
 * All that a node means by `present`. It never knows that anyone is in contact now.
 * @param {{elapsed: number}} at When it said so.
 * @param {number | null} longest How long one of them may have been unheard, by figures that were not new even then.
 */
export function heard({ elapsed }, longest = null) {
  const minutes = Math.ceil(Math.max(60_000 + elapsed - PRESENCE_SLACK_MS, longest ?? 0) / 60_000);
  return `heard in the last ${minutes > 1 ? `${minutes} min` : "minute"}`;
}

/** @type {Record<string, string>} */
const TIERS = {
  ic: "Incident command",
  division: "Division",
  strike: "Strike team",
  crew: "Crew",
  device: "Device",
  repeater: "Repeater",
};

/** @param {string} name */
export const tier = (name) => TIERS[name] ?? name;

/**
 * An order to `ic` is for the whole incident, not for the command post.
 * @param {string} target
 */
export const whom = (target) => (target === "ic" ? "everyone" : target);

/** @type {Record<string, string>} */
const UNITS = { pct: "%", c: "°C", deg: "°", kph: "km/h", l: "L", lpm: "L/min", m: "m", ppm: "ppm" };

/**
 * A name from the catalogue, which often ends in its unit.
 * @param {string} name
 */
export function label(name) {
  const [last = "", ...others] = name.split("_").reverse();
  const hasUnit = others.length > 0 && Object.hasOwn(UNITS, last);
  return hasUnit ? `${others.reverse().join(" ")} (${UNITS[last]})` : name.replaceAll("_", " ");
}

/** In radians, degrees and mils. */
const TURNS = [6.3, 360, 6400];

/**
 * A sum says nothing of directions: that of 350° and 10° gives a mean of 180°. If a reading's name doesn't tell, it may be one
 * whenever its values fit on a circle and span over half of it.
 * @param {string} name
 * @param {number} min
 * @param {number} max
 */
export const mayBeDirection = (name, min, max) =>
  /(?<!\p{L})(deg|degrees|dir|direction|heading|bearing|azimuth|course|aspect)(?!\p{L})/iu.test(name) ||
  (!Object.keys(UNITS).some((unit) => name.toLowerCase().endsWith(`_${unit}`)) &&
    TURNS.some((turn) => min >= -turn / 2 && max <= turn && max - min > turn / 2));

const LISTED_MAX = 4;

/**
 * Whom an order is for.
 * @param {{target: string, target_names?: string[], area?: object}} order
 */
export function addressee({ target, target_names: names, area }) {
  if (area) return target === "ic" ? "an area" : `an area of ${target}`;
  if (!names) return whom(target);
  return (
    names.slice(0, LISTED_MAX).join(", ") + (names.length > LISTED_MAX ? ` and ${names.length - LISTED_MAX} more` : "")
  );
}

/**
 * Who gave an order.
 * @param {{issuer: string, by?: string}} order
 */
export const giver = ({ issuer, by }) => (by ? `${by} (leader of ${issuer})` : issuer);
