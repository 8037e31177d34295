// Word from the fireline: the messages that this node has had or sent, and writing one.

import { ask, heading, textField } from "./dialog.js";
import { button, h, quoted } from "./dom.js";
import { names } from "./doubt.js";
import { isDelivered, MessageLog } from "./message-log.js";
import { ago } from "./words.js";

/** @import { Dated } from "./message-log.js" */
/** @import { Story } from "./news.js" */
/** @import { Message } from "./types.js" */

/** @param {Message} message */
function receipt(message) {
  const { to, received, pending, stale, partial } = message;
  if (isDelivered(message) && message.direct_only) {
    const rest = h("b", {}, " It does not go to the other radios.");
    return h("span", {}, "✓ ", quoted(to), " has it, and so do those who work directly for it.", rest);
  }
  if (isDelivered(message)) return h("span.good", {}, "✓ ", pending && "Every radio of ", quoted(to), " has it");
  if (received === undefined) return h("b.bad", {}, "This node can't tell who has it. Send it again if it matters.");
  const lacking = [...(received ? [] : [to]), ...(pending ?? [])];
  const unseen = [...(partial?.out_of_reach ?? []), ...(partial?.behind ?? [])];
  return h(
    "b.bad",
    {},
    lacking.length > 0
      ? ["Not yet confirmed by ", ...names(lacking, Infinity), ".", stale && " Others may lack it too."]
      : [quoted(to), " has it, but some of its radios may not."],
    unseen.length > 0 && [" There is no word yet of who is in ", ...names(unseen), "."],
    " Use voice if it can't wait.",
  );
}

export class Messages extends MessageLog {
  /**
   * A node's own message is no news to it.
   * @param {Message} message
   * @returns {Story | undefined}
   */
  storyOf(message) {
    if (this.isOwn(message)) return undefined;
    const { id, from, text } = message;
    return { key: `message ${id}`, title: `Message from ${from}`, words: text, isAside: this.isOverheard(message) };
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

  /**
   * @param {string} classes
   * @param {(message: Message) => void} whenSent
   */
  sendButton(classes, whenSent = () => {}) {
    const { chain, tier, revoked } = this.contact.status;
    if (chain.length === 0 || revoked) return null;
    /** @type {string[]} It stays on offer if it leaves the chain, or the browser would choose another. */
    let chosen = [];
    const onchange = (/** @type {Event} */ event) => {
      chosen = [/** @type {HTMLSelectElement} */ (event.target).value];
    };
    const units = () => new Set([...this.contact.status.chain.map(({ unit }) => unit), ...chosen]);
    const options = () => [...units()].map((unit) => h("option", { value: unit }, unit));
    const write = () =>
      ask({
        body: () => [
          heading("Send a message"),
          textField("Message", { required: true, autofocus: true }),
          h("label", { key: "to" }, "To", h("select", { name: "to", onchange }, options())),
          h(
            "p.note",
            {},
            tier === "device" &&
              "One to your crew, your strike team or a division that you work directly for goes to each of its radios. ",
            "It is not an order, or a mayday.",
          ),
        ],
        yes: () => "Send the message",
        act: async (writer, field) =>
          whenSent(await writer.post("/v1/messages", { to: field("to"), text: field("text") })),
      });
    return button(classes, "Send a message…", write, { key: "send" });
  }
}
