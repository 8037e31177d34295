// Whose orders a node is under now.

/** @import { Command, Status } from "./types.js" */

/**
 * The units that can give this node an order.
 * @param {Status} status
 */
export const superiors = ({ node, chain, posts = [] }) =>
  [...chain, ...posts].map(({ unit }) => unit).filter((unit) => unit !== node);

/**
 * If an order that was for this node is of a unit that it has left: that is its issuer, or else all that it names. A
 * reassignment is meant to leave its target behind, and a radio that can't tell which crew it is in takes every order for its own.
 * @param {Command} order
 * @param {Status} status
 * @returns {{target: string, target_names?: string[]} | undefined}
 */
export function formerUnit({ kind, issuer, target, target_names }, status) {
  if (kind === "reassign" || status.maybe_crew) return undefined;
  const own = [status.node, ...superiors(status)];
  if (!(target_names ?? [target]).some((name) => own.includes(name))) return { target, target_names };
  return own.includes(issuer) ? undefined : { target: issuer };
}
