// Who has fallen silent before they were safe. Each evacuation has one story, which names those of whom the reader has not been told.

import { Alarm } from "../alarm.js";
import { commandPath, get } from "../api.js";
import { Feed } from "../feed.js";
import { addressee, count } from "../words.js";
import { isLiveEvacuation } from "./safety.js";

/** @import { News, Story } from "../news.js" */
/** @import { RollCall, Tally } from "../types.js" */

/** @typedef {{told: Set<string>, untold: string[], story?: Story & {id: string}}} Silence */

/**
 * Enough to tell one list of names from the next.
 * @param {string[]} names
 */
const digest = (names) =>
  [...names.join("\n")].reduce((sum, letter) => (Math.imul(sum, 31) + letter.charCodeAt(0)) | 0, 0);

export class Silent {
  /** @type {Map<string, Silence>} By order. */
  #known = new Map();
  #alarm = new Alarm();
  #rows = 0;

  /**
   * @param {() => Tally[]} orders None while everyone is in contact.
   * @param {() => News} news
   */
  constructor(orders, news) {
    // The longer the lists, the less often the node is made to give them.
    new Feed(
      () => this.#read(orders(), news()),
      () => 2000 + this.#rows / 5,
    );
  }

  get stories() {
    return [...this.#known.values()].flatMap(({ story }) => story ?? []);
  }

  /**
   * @param {Tally[]} orders
   * @param {News} news
   */
  async #read(orders, news) {
    const before = this.stories;
    /** @type {Map<string, Silence>} */
    const known = new Map();
    this.#rows = 0;
    for (const order of orders.filter((it) => isLiveEvacuation(it) && it.not_safe)) {
      /** @type {RollCall} */
      const { id, not_safe = [] } = await get(commandPath(order.id), { stale: "ok" });
      this.#rows += not_safe.length;
      const silent = not_safe
        .filter(({ why, silent_ms }) => why === "silent" || silent_ms !== null)
        .map(({ device }) => device);
      const last = this.#known.get(id);
      const hasRead = last?.story && !news.isUnread(last.story);
      const told = new Set([...(last?.told ?? []), ...(hasRead ? last.untold : [])]);
      const untold = silent.filter((name) => !told.has(name));
      known.set(id, { told: new Set(silent.filter((name) => told.has(name))), untold, story: storyOf(order, untold) });
    }
    this.#known = known;
    // Whoever comes back, and falls silent again, is news again.
    news.forget(before.filter(({ key }) => !this.stories.some((story) => story.key === key)));
    const unread = [...known].filter(([, { story }]) => story && news.isUnread(story));
    this.#alarm.check(unread.flatMap(([id, { untold }]) => untold.map((name) => `${id} ${name}`)));
  }
}

/**
 * @param {Tally} order
 * @param {string[]} names
 */
function storyOf({ id }, names) {
  if (names.length === 0) return undefined;
  const title =
    names.length === 1
      ? `${names[0]} is silent, and not safe`
      : `${count(names.length, "device")} are silent, and not safe`;
  const words = names.length > 1 ? addressee({ target: "", target_names: names }) : undefined;
  return { id, key: `${id} silent ${digest(names)}`, title, words, isGrave: true };
}
