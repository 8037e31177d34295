// The last day's messages at this node, with the receipts of its own kept up to date.

import { Alarm } from "./alarm.js";
import { get, isNotFound } from "./api.js";
import { Feed, Moment } from "./feed.js";
import { HOUR_MS } from "./words.js";

/** @import { Message } from "./types.js" */

/**
 * @typedef {Message & {at: Moment}} Dated
 * @typedef {{messages: Message[], next: string, more: boolean}} Page
 */

/** As many as the node gives at once. */
const PAGE = 100;
const EARLIER_PAGES_AT_ONCE = 10;
/** After each read, of those that all have and of the others. */
const RECEIPTS_AT_ONCE = 5;
/** A restart leaves the whole season's messages with no age. So many of those are kept, and as many that were overheard. */
const UNDATED_MAX = 200;

/** @param {Message} message */
export const isDelivered = ({ received, pending, stale }) => received === true && !pending?.length && !stale;

/** @param {Message} message */
const dated = (message) => ({ ...message, at: new Moment() });

/** @param {Dated} message */
const isOld = ({ at, age_ms }) => (at.aged(age_ms) ?? 0) >= 24 * HOUR_MS;

/** @type {(query: Record<string, string>) => Promise<Page>} */
const readPage = (query) => get("/v1/messages", query);

export class MessageLog {
  #alarm = new Alarm();
  /** @type {Map<string, Dated>} Oldest first. */
  #held = new Map();
  #cursor = `recent:${PAGE}`;
  #hasMore = false;
  /** @type {number | undefined} How far back from its end the node's log has been read, until that is far enough. */
  #depth = PAGE;
  /** @type {Dated[]} Newest first. */
  all = [];

  /** @param {import("./contact.js").Contact} contact */
  constructor(contact) {
    this.contact = contact;
    // What has come is shown even if the rest of the read fails.
    new Feed(
      () => this.#read().finally(() => this.#publish()),
      () => (this.#hasMore ? 0 : 1000),
    );
  }

  /** @param {Message} message */
  isOwn({ from }) {
    return from === this.contact.status.node;
  }

  /**
   * A unit can read what those below it say to any other unit.
   * @param {Message} message
   */
  isOverheard(message) {
    return this.contact.status.tier !== "device" && message.to !== this.contact.unit && !this.isOwn(message);
  }

  async #read() {
    await this.#readLater();
    await this.#readEarlier();
    await this.#readReceipts();
  }

  #publish() {
    const all = [...this.#held.values()].reverse();
    const undated = all.filter(({ age_ms }) => age_ms === null);
    const surplus = (/** @type {boolean} */ sort) =>
      undated.filter((message) => this.isOverheard(message) === sort).slice(UNDATED_MAX);
    for (const { id } of all.filter(isOld).concat(surplus(true), surplus(false))) this.#held.delete(id);
    this.all = all.filter(({ id }) => this.#held.has(id));
  }

  async #readLater() {
    const { messages, next, more } = await readPage({ after: this.#cursor });
    this.#alarm.check(messages.filter((it) => !this.isOwn(it) && !this.#held.has(it.id)).map(({ id }) => id));
    for (const message of messages) this.#held.set(message.id, dated(message));
    [this.#cursor, this.#hasMore] = [next, more];
  }

  /** The newest are read first, so that no number of older ones holds them up. */
  async #readEarlier() {
    if (this.#depth === undefined) return;
    const first = await readPage({});
    for (let pages = 0; this.#depth !== undefined && pages < EARLIER_PAGES_AT_ONCE; pages++) {
      /** @type {number} */
      const depth = this.#depth + PAGE;
      const page = await readPage({ after: `recent:${depth}` });
      const messages = page.messages.map(dated);
      this.#held = new Map([...messages, ...this.#held.values()].map((message) => [message.id, message]));
      const isFarEnough = page.next === first.next || (messages.length > 0 && messages.every(isOld));
      this.#depth = isFarEnough ? undefined : depth;
    }
  }

  /** They take turns. One that all have is read again too, as someone may join the unit. */
  async #readReceipts() {
    const own = [...this.#held.values()].filter((it) => this.isOwn(it)).sort((a, b) => b.at.elapsed - a.at.elapsed);
    const due = [false, true].flatMap((sort) =>
      own.filter((message) => isDelivered(message) === sort).slice(0, RECEIPTS_AT_ONCE),
    );
    for (const { id, from, to, text, age_ms, at } of due) {
      /** @type {Message} */
      const again = await get(`/v1/messages/${encodeURIComponent(id)}`).catch((error) => {
        if (!isNotFound(error)) throw error;
        // The node has lost its disk, and the receipt with it.
        return { id, from, to, text, age_ms: at.aged(age_ms) };
      });
      this.#held.set(id, dated(again));
    }
  }
}
