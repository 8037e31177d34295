// What a leader's radio asks the relays of all the units that it leads.

import { getByAir, getInTurn } from "../api.js";
import { unitsLed } from "../chain.js";
import { lacksRelay } from "../doubt.js";
import { Feed, HOLD_BY_AIR_S, Moment } from "../feed.js";
import { isLiveEvacuation } from "../unit/safety.js";

/** @import { Mayday, Maydays, Tallies } from "../types.js" */

/** More would take the air that the calls themselves need. */
const MAYDAYS_MAX = 50;
const OLDER_EVERY_MS = 15_000;

/** @type {<T extends {id: string}>(all: T[]) => T[]} The first of each id. */
const unique = (all) => all.filter((it, place) => all.findIndex(({ id }) => id === it.id) === place);

/**
 * The evacuations that stand in these units, the newest first.
 * @param {string[]} units
 * @param {(unit: string) => Promise<Tallies>} read
 */
export async function evacuationsIn(units, read) {
  const all = [];
  for (const unit of units) all.push(...(await read(unit)).tallies.filter(isLiveEvacuation));
  return units.length > 1 ? unique(all).sort((a, b) => (a.age_ms ?? Infinity) - (b.age_ms ?? Infinity) || 0) : all;
}

/**
 * @typedef {{call: Mayday, at: Moment}} Dated
 * @typedef {{first?: Maydays, newest: Dated[], older: Dated[], isLost?: boolean}} Calls Those of the first page, and of the others.
 */

/** @type {(page: Maydays) => Dated[]} */
const dated = ({ maydays }) => maydays.map((call) => ({ call, at: new Moment() }));

/** A page takes seconds of air, so the first is on show at once, and the next read of it waits for no other. */
export class UnitMaydays {
  /** @type {Map<string, Calls>} By unit. */
  #units = new Map();
  #contact;

  /**
   * @param {import("../contact.js").Contact} contact
   * @param {() => void} onRead For each first page.
   */
  constructor(contact, onRead) {
    this.#contact = contact;
    new Feed(
      () => this.#readNewest(onRead),
      () => (this.#units.size === 1 && !this.isRelayLost ? 0 : 3000),
    );
    new Feed(
      () => this.#readOlder(),
      (hasRead) => (hasRead ? OLDER_EVERY_MS : 1000),
    );
  }

  get isRelayLost() {
    return [...this.#units.values()].some(({ isLost }) => isLost);
  }

  get units() {
    return [...this.#units.keys()];
  }

  /** How many are open beyond those that it has. */
  get unlisted() {
    const total = [...this.#units.values()].reduce((sum, { first }) => sum + (first?.rest ? first.total : 0), 0);
    return Math.max(0, total - this.asOf(new Moment()).length);
  }

  /** The ids of the calls that are on first pages. */
  get newest() {
    return [...this.#units.values()].flatMap(({ newest }) => newest.map(({ call }) => call.id));
  }

  /**
   * With their ages as they were then.
   * @param {Moment} then
   */
  asOf(then) {
    const aged = (/** @type {Dated} */ { call, at }) => {
      const grown = (/** @type {number | null} */ age) =>
        age === null ? null : age + Math.max(0, at.elapsed - then.elapsed);
      return { ...call, age_ms: grown(call.age_ms), last_position_age_ms: grown(call.last_position_age_ms) };
    };
    return unique([...this.#units.values()].flatMap(({ newest, older }) => [...newest, ...older].map(aged)));
  }

  /** @param {() => void} onRead */
  async #readNewest(onRead) {
    const units = unitsLed(this.#contact.status);
    for (const unit of this.units) if (!units.includes(unit)) this.#units.delete(unit);
    for (const unit of units) {
      const calls = this.#units.get(unit) ?? { newest: [], older: [] };
      // To hold the read of one unit would hold up the next.
      const after = units.length === 1 ? (calls.first?.next ?? "") : "";
      /** @type {Maydays} */
      const first = await getByAir("/v1/maydays", { after, wait: after && HOLD_BY_AIR_S, unit });
      this.#units.set(unit, calls);
      calls.isLost = lacksRelay(first, unit);
      // No call may leave the page just because the relay has, or because newer ones have come.
      if (calls.isLost) continue;
      const isElsewhere = (/** @type {Dated} */ { call }) => !first.maydays.some(({ id }) => id === call.id);
      const older = first.rest ? [...calls.newest, ...calls.older].filter(isElsewhere).slice(0, MAYDAYS_MAX) : [];
      Object.assign(calls, { first, newest: dated(first), older });
      onRead();
    }
  }

  async #readOlder() {
    const paged = [...this.#units].filter(([, { first, isLost }]) => first?.rest && !isLost);
    for (const [unit, calls] of paged) {
      const [found, before] = [/** @type {Dated[]} */ ([]), new Set(calls.older)];
      for (let from = calls.first?.rest; from && calls.newest.length + found.length < MAYDAYS_MAX; ) {
        /** @type {Maydays} */
        const page = await getInTurn("/v1/maydays", { from, unit });
        if (lacksRelay(page, unit)) return true;
        found.push(...dated(page));
        from = page.rest;
      }
      // Those that have left the first page meanwhile stay.
      if (calls.first?.rest) calls.older = [...calls.older.filter((it) => !before.has(it)), ...found];
    }
    return paged.length > 0;
  }
}
