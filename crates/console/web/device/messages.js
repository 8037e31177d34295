// The messages on a phone. None leaves the page for being read, or for being followed by others.

import { h } from "../dom.js";
import { isDelivered } from "../message-log.js";
import { Messages } from "../messages.js";
import { headline } from "../news.js";
import { watchingMoves } from "../taps.js";

/** @import { Dated } from "../message-log.js" */

/** The rest go at the end of the page, where they are in the way of nothing. */
const LATEST = 5;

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
      latest: [send, ...first, ...rest.slice(0, LATEST)],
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
