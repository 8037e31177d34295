// Sounds a leader's phone for each person in the unit who is unable to evacuate, whether or not the roll call is open.

import { Alarm } from "../alarm.js";
import { getInTurn } from "../api.js";
import { Feed } from "../feed.js";
import { Unable } from "../unit/unable.js";
import { evacuationsIn } from "./unit-reads.js";

/** @import { Tally } from "../types.js" */

/** Each read takes air. The counts are short, and the names are read only while someone is unable. */
const COUNTS_EVERY_MS = 10_000;
const NAMES_EVERY_MS = 60_000;

export class UnableInUnit {
  #alarm = new Alarm();
  #unable;
  #leader;

  /**
   * @param {() => string[]} units None while no evacuation is known, which spares the air.
   * @param {import("../news.js").News} news
   * @param {string} leader Their own answer is no news to them.
   */
  constructor(units, news, leader) {
    this.#leader = leader;
    /** @type {Feed<Tally[]>} */
    const counts = new Feed(
      async (last) => {
        if (units().length === 0) return undefined;
        // With no relay in reach, the last stand.
        return evacuationsIn(units(), (unit) => getInTurn("/v1/tallies", { unit, stale: "ok" })).catch(() => last);
      },
      (orders) => (orders ? COUNTS_EVERY_MS : 1000),
    );
    const onChange = (/** @type {import("../news.js").Story[]} */ withdrawn) => {
      news.forget(withdrawn);
      this.#alarm.check(this.stories.filter((it) => news.isUnread(it)).map(({ key }) => key));
    };
    this.#unable = new Unable(() => counts.value ?? [], onChange, { read: getInTurn, rereadMs: NAMES_EVERY_MS });
  }

  get stories() {
    return this.#unable.stories.filter(({ name }) => name !== this.#leader);
  }
}
