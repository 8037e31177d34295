// Reads that repeat for as long as the page is open.

import { Refusal } from "./api.js";
import { redraw } from "./dom.js";

/** A read may be held this many seconds. Browsers allow six connections to a host, and an order must get one soon. */
export const HOLD_S = "2";
/** Each of a leader's reads of the unit takes air, so those are held for longer. */
export const HOLD_BY_AIR_S = "10";
export const LOST_AFTER_MS = 4000;
const RETRY_MS = 1000;

/** A moment, by two clocks: one stops while the machine sleeps, and the other can be set back. */
export class Moment {
  #running = performance.now();
  #wall = Date.now();

  get elapsed() {
    return Math.max(performance.now() - this.#running, Date.now() - this.#wall);
  }

  /** @param {number | null | undefined} age As it was at this moment. */
  aged(age) {
    return age == null ? null : age + this.elapsed;
  }
}

/** @template T */
export class Feed {
  /** @type {Set<Feed<unknown>>} */
  static all = new Set();

  /** @type {T | undefined} */
  value;
  /** When the value came. */
  at = new Moment();
  /** @type {unknown} Why the last read failed, if it did. */
  error;
  /** Whether its first read has ended. */
  hasRead = false;
  /** @type {Moment | undefined} */
  #failingSince;
  #isWanted = false;
  #wake = () => {};

  /**
   * @param {(last: T | undefined) => Promise<T | undefined>} read
   * @param {(value: T | undefined) => number} pauseMs
   */
  constructor(read, pauseMs) {
    Feed.all.add(this);
    queueMicrotask(() => this.#run(read, pauseMs));
  }

  /** Reads again without waiting out the pause. */
  refresh() {
    this.#isWanted = true;
    this.#wake();
  }

  /**
   * @param {(last: T | undefined) => Promise<T | undefined>} read
   * @param {(value: T | undefined) => number} pauseMs
   */
  async #run(read, pauseMs) {
    for (;;) {
      this.#isWanted = false;
      try {
        const value = await read(this.value);
        if (value !== this.value) [this.value, this.at] = [value, new Moment()];
        this.error = this.#failingSince = undefined;
      } catch (error) {
        this.error = error;
        this.#failingSince ??= new Moment();
      }
      this.hasRead = true;
      redraw();
      const pause = this.error ? RETRY_MS : pauseMs(this.value);
      // Browsers slow the timers of hidden tabs, so a held read goes round without one.
      if (pause > 0 && !this.#isWanted) {
        await new Promise((resolve) => {
          this.#wake = () => resolve(undefined);
          setTimeout(resolve, pause);
        });
      }
    }
  }

  /** Why a feed is not updating: a refusal, or any other failure that has gone on for a while. */
  static trouble() {
    const isFailing = (/** @type {Feed<unknown>} */ feed) =>
      feed.error instanceof Refusal || (feed.#failingSince?.elapsed ?? 0) > LOST_AFTER_MS;
    return [...Feed.all].find(isFailing)?.error;
  }

  static refreshAll() {
    for (const feed of Feed.all) feed.refresh();
  }
}

document.addEventListener("visibilitychange", Feed.refreshAll);
