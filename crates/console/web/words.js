// How figures and names are worded.

/** @import { Command, Position } from "./types.js" */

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

/** @param {Pick<Command, "kind" | "to">} command */
export function deed({ kind, to }) {
  return { evacuate: "Evacuate", notice: "Notice", reassign: `Reassign to ${to}` }[kind];
}

/**
 * A name from the catalogue.
 * @param {string} name
 */
export const label = (name) => name.replaceAll("_", " ");
