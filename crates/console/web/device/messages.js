// The messages on a phone. None leaves the page for being read, or for being followed by others.

import { h } from "../dom.js";
import { isDelivered } from "../message-log.js";
import { Messages } from "../messages.js";
import { headline } from "../news.js";
import { watchingMoves } from "../taps.js";

/** @import { Dated } from "../message-log.js" */

/** The rest go at the end of the page, where they are in the way of nothing. */
const LATEST = 5;
const NEWS_FOR_MS = 600_000;

export class MessageCards {
  #messages;
  /** @type {string | undefined} The last that was sent from this page. */
  #sent;
  /** @type {string | undefined} */
  #revealed;

  /** @param {import("../contact.js").Contact} contact */
  constructor(contact) {
    this.#messages = new Messages(contact);
  }

  /**
   * Whether someone else's message has come in the last minutes, and since this time.
   * @param {number} since By `performance.now`.
   */
  hasNewsSince(since) {
    const last = this.#messages.all.find((it) => !this.#messages.isOwn(it));
    return (
      (last?.at.aged(last.age_ms) ?? Infinity) < NEWS_FOR_MS && (last?.at.elapsed ?? 0) < performance.now() - since
    );
  }

  /** The holder's own come first while someone lacks them, and the one that was just sent stays there. */
  view() {
    const messages = this.#messages;
    const isFirst = (/** @type {Dated} */ it) => it.id === this.#sent || (messages.isOwn(it) && !isDelivered(it));
    const first = messages.all.filter(isFirst).map((it) => this.#card(it));
    const rest = messages.all.filter((it) => !isFirst(it)).map((it) => this.#card(it));
    const send = messages.sendButton("", ({ id }) => {
      this.#sent = id;
    });
    return {
      send,
      latest: [...first, ...rest.slice(0, LATEST)],
      earlier: [rest.length > LATEST && h("h2", { key: "earlier" }, "Earlier messages"), ...rest.slice(LATEST)],
    };
  }

  /** @param {Dated} message */
  #card(message) {
    const [messages, id] = [this.#messages, `message ${message.id}`];
    if (message.id === this.#sent && message.id !== this.#revealed) {
      this.#revealed = message.id;
      // The card is there once this drawing is done.
      queueMicrotask(() => watchingMoves(() => document.getElementById(id)?.scrollIntoView({ block: "center" })));
    }
    const story = messages.storyOf(message);
    const title = h("h2", story ? headline(story) : {}, messages.title(message));
    return h("article.card.message", { key: message.id, id }, title, messages.lines(message));
  }
}
