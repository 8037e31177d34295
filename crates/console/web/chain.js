// Whose orders a node is under now.

import { get } from "./api.js";

/** @import { Command, Status } from "./types.js" */

/**
 * Until a move is saved, more chains bind a node than the one in its status. This adds them, if an order may be of one.
 * @param {Status} status
 * @param {Command[]} orders
 * @returns {Promise<Status>}
 */
export async function withAllChains(status, orders) {
  if (["ic", "division"].includes(status.tier) || !orders.some((order) => formerUnit(order, status))) return status;
  /** @type {{units: {name: string, parent: string | null, also_under?: string[]}[]}} */
  const { units } = await get("/v1/units");
  const names = new Set([status.node, ...status.chain.map(({ unit }) => unit)]);
  const known = names.size;
  for (const name of names) {
    for (const { parent, also_under = [] } of units.filter((unit) => unit.name === name)) {
      for (const above of also_under.concat(parent ?? [])) names.add(above);
    }
  }
  const others = [...names].slice(known).map((unit) => ({ unit, in_reach: false }));
  return { ...status, chain: [...status.chain, ...others] };
}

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

/**
 * The units that a radio leads, but for those that are known to be within another of them.
 * @param {Status} status
 */
export function unitsLed({ leads = [], chain }) {
  const own = chain.map(({ unit }) => unit).filter((unit) => leads.includes(unit));
  return leads.filter((unit) => !own.slice(0, -1).includes(unit));
}
