// Word from the fireline: the messages that this node has had or sent, and writing one.

import { Alarm } from "./alarm.js";
import { get } from "./api.js";
import { ask, heading, textField } from "./dialog.js";
import { button, h, quoted } from "./dom.js";
import { names } from "./doubt.js";
import { Feed, Moment } from "./feed.js";
import { ago, HOUR_MS } from "./words.js";

/** @import { Story } from "./news.js" */

/**
 * @typedef {{id: string, from: string, to: string, text: string, age_ms: number | null, received?: boolean, pending?: string[], stale?: boolean}} Message
 * @typedef {Message & {at: Moment}} Dated
 */

const KEPT = 200;
/** So many of its own messages are asked about after each read, until all have them. */
const FOLLOWED_MAX = 3;

/** @param {Message} message */
const isDelivered = ({ received, pending, stale }) => received && !pending?.length && !stale;

/** @param {Message} message */
function receipt(message) {
  const { to, received, pending = [] } = message;
  if (!received) return h("b.bad", {}, "Not yet confirmed by ", quoted(to), ". Use voice if it can't wait.");
  if (pending.length > 0) return h("b.bad", {}, "Not yet confirmed by ", names(pending), ".");
  if (!isDelivered(message)) return h("b.bad", {}, quoted(to), " has it, but some of its radios may not.");
  return h("span.good", {}, "✓ ", message.pending && "Every radio of ", quoted(to), " has it");
}

export class Messages {
  #alarm = new Alarm();
  #cursor = `recent:${KEPT}`;
  /** @type {Feed<Dated[]>} Newest first. */
  #feed = new Feed(
    (last) => this.#read(last ?? []),
    () => 1000,
  );

  /** @param {import("./contact.js").Contact} contact */
  constructor(contact) {
    this.contact = contact;
  }

  /** Those of the last day, and any of unknown age. */
  get all() {
    return (this.#feed.value ?? []).filter(({ at, age_ms }) => (at.aged(age_ms) ?? 0) < 24 * HOUR_MS);
  }

  /** @param {Dated[]} last */
  async #read(last) {
    /** @type {{messages: Message[], next: string}} */
    const page = await get("/v1/messages", { after: this.#cursor });
    const all = new Map(last.toReversed().map((message) => [message.id, message]));
    for (const message of page.messages) all.set(message.id, { ...message, at: new Moment() });
    const awaited = last.filter((message) => !this.storyOf(message) && !isDelivered(message));
    for (const message of awaited.slice(0, FOLLOWED_MAX)) {
      // A node that has lost its disk may not know it.
      const again = await get(`/v1/messages/${encodeURIComponent(message.id)}`).catch(() => undefined);
      if (again) all.set(message.id, { .../** @type {Message} */ (again), at: new Moment() });
    }
    this.#cursor = page.next;
    const kept = [...all.values()].reverse().slice(0, KEPT);
    this.#alarm.check(kept.flatMap((message) => this.storyOf(message)?.key ?? []));
    return kept;
  }

  /**
   * A node's own message is no news to it.
   * @param {Message} message
   * @returns {Story | undefined}
   */
  storyOf({ id, from, text }) {
    if (from === this.contact.status.node) return undefined;
    return { key: `message ${id}`, title: `Message from ${from}`, words: text };
  }

  /**
   * All but its heading.
   * @param {Dated} message
   */
  lines(message) {
    return [
      h("span.words", {}, quoted(message.text)),
      h("small", {}, "To ", quoted(message.to), ` · sent ${ago(message.at.aged(message.age_ms))}`),
      !this.storyOf(message) && receipt(message),
    ];
  }

  /** @param {Message} message */
  title(message) {
    return this.storyOf(message) ? ["Message from ", quoted(message.from)] : ["Your message"];
  }

  /** @param {string} classes */
  sendButton(classes) {
    const { chain, tier, revoked } = this.contact.status;
    if (chain.length === 0 || revoked) return null;
    const options = chain.map(({ unit }) => h("option", { value: unit }, unit));
    const write = () =>
      ask({
        body: () => [
          heading("Send a message"),
          textField("Message", { required: true, autofocus: true }),
          h("label", { key: "to" }, "To", h("select", { name: "to" }, options)),
          h(
            "p.note",
            {},
            tier === "device" && "One to your crew or strike team goes to each of its radios. ",
            "It is not an order, or a mayday.",
          ),
        ],
        yes: () => "Send the message",
        act: (writer, field) => writer.post("/v1/messages", { to: field("to"), text: field("text") }),
      });
    return button(classes, "Send a message…", write, { key: "send" });
  }
}
