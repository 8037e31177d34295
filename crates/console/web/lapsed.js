// Remembers the orders that left a list while they still mattered, as a node keeps only so many that have ended.

import { Moment } from "./feed.js";

/** @import { Tally } from "./types.js" */

const KEPT_MAX = 200;

export class Lapsed {
  /** @type {Map<string, {order: Tally, at: Moment}>} As each was last read, the latest last. */
  #seen = new Map();
  /** @type {Set<string>} */
  #listed = new Set();
  #matters;

  /** @param {(order: Tally) => boolean} matters */
  constructor(matters) {
    this.#matters = matters;
  }

  /** @param {Tally[]} orders All that are listed now. */
  note(orders) {
    const at = new Moment();
    this.#listed = new Set(orders.map(({ id }) => id));
    for (const order of orders) {
      this.#seen.delete(order.id);
      if (this.#matters(order)) this.#seen.set(order.id, { order, at });
    }
    for (const { order } of this.all.slice(0, -KEPT_MAX)) this.forget(order.id);
  }

  get all() {
    return [...this.#seen.values()].filter(({ order }) => !this.#listed.has(order.id));
  }

  /** @param {string} id */
  forget(id) {
    this.#seen.delete(id);
  }
}
