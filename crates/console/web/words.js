// How figures and names are worded.

/** @import { Position } from "./types.js" */

const numbers = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @param {number} value */
export const number = (value) => numbers.format(value);

/**
 * @param {number} amount
 * @param {string} noun
 */
export const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;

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

/** @param {number | null} ms */
export const ago = (ms) => (ms === null ? "time unknown" : `${age(ms)} ago`);

/** @param {Position} position */
export const place = ({ lat, lon }) => `${lat.toFixed(5)}, ${lon.toFixed(5)}`;

/** @type {Record<string, string>} */
const TIERS = { ic: "Incident command", division: "Division", strike: "Strike team", crew: "Crew", device: "Device" };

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
