// Saves a person's answers to orders, so that the last one given is the one that stands.

import { commandPath, explain, get, Refusal } from "../api.js";
import { Unsent } from "./unsent.js";

/** @import { Status, Tallies, Tally } from "../types.js" */
/** @import { Order } from "./cards.js" */
/** @import { Write } from "./unsent.js" */

/** @param {string} id */
const replyPath = (id) => `${commandPath(id)}/reply`;

/**
 * A reassuring answer that has waited must not cover up what was said meanwhile in another way, as on a handset.
 * @param {Write} write
 */
async function unlessOvertaken({ path, fields, answerVersion, at }) {
  if (fields.reply === "unable") return fields;
  /** @type {[Tallies, import("../types.js").Maydays, Status]} */
  const [{ tallies }, { maydays }, { node }] = await Promise.all([
    get("/v1/tallies", { stale: "ok" }),
    get("/v1/maydays"),
    get("/v1/status"),
  ]);
  const order = tallies.find(({ id }) => replyPath(id) === path);
  const hasCalled = maydays.some(({ device, age_ms }) => device === node && (age_ms ?? 0) < Date.now() - at);
  if (!hasCalled && (!order || order.answer_version === answerVersion)) return fields;
  const message = "your answer waited, and this radio has said something else since. Tap again if it still holds.";
  throw new Refusal({ code: "overtaken", message });
}

export class Answers {
  /** @type {Map<string, {why: string, answer?: string}>} By path, why the last answer was not saved. */
  #problems = new Map();
  /** @type {Map<string, Write["fields"] & {at: number}>} By path, the last answer that this page has seen saved. */
  #saved = new Map();
  /** @type {Unsent} */
  #unsent;

  /**
   * @param {Status} status
   * @param {() => void} onSaved
   */
  constructor(status, onSaved) {
    this.#unsent = new Unsent("answers", status, unlessOvertaken, ({ path, fields }, refusal) => {
      if (refusal && !this.#unsent.all.some((later) => later.path === path))
        this.#problems.set(path, { why: explain(refusal), answer: fields.reply });
      if (!refusal) this.#saved.set(path, { ...fields, at: performance.now() });
      onSaved();
    });
  }

  /** @param {string} id */
  #waiting(id) {
    return this.#unsent.all.find(({ path }) => path === replyPath(id));
  }

  /** @param {string} id */
  unsaved(id) {
    return this.#waiting(id)?.fields.reply;
  }

  /**
   * A read that began before the last answer was saved may still show the one before.
   * @param {Order} order
   */
  #justSaved({ id, readAt }) {
    const saved = this.#saved.get(replyPath(id));
    return saved && saved.at > readAt ? saved : undefined;
  }

  /**
   * The answer that the radio has.
   * @param {Order} order
   */
  standing(order) {
    const { safe, accepted, unable } = order;
    return (
      this.#justSaved(order)?.reply ?? (safe ? "safe" : accepted > 0 ? "accepted" : unable > 0 ? "unable" : undefined)
    );
  }

  /**
   * What came with that answer.
   * @param {Order} order
   * @returns {Order["said"]}
   */
  said(order) {
    return this.#justSaved(order) ?? order.said;
  }

  /**
   * An answer replaces the last one's reason, so one that is given again carries it.
   * @param {Order} order
   * @param {string} reply
   */
  tap(order, reply) {
    const last = this.#waiting(order.id)?.fields ?? { ...this.said(order), reply: this.standing(order) };
    return this.give(order, { reply, text: last.reply === reply && this.isGiven(order) ? last.text : undefined });
  }

  /**
   * Whether the holder has answered, though the radio may not have that yet. An `unable` from an earlier route does not count.
   * @param {Order} order
   */
  isGiven(order) {
    return order.answer_version !== undefined || Boolean(this.#justSaved(order) || this.unsaved(order.id));
  }

  /**
   * An answer whose reply was lost is no problem once the node shows that it stands.
   * @param {string} id
   * @param {string | undefined} standing
   */
  problem(id, standing) {
    const { trouble, fields } = this.#waiting(id) ?? {};
    const why = `Your radio has not confirmed this answer: ${trouble}. This page keeps trying.`;
    const problem = this.#problems.get(replyPath(id)) ?? (trouble ? { why, answer: fields?.reply } : undefined);
    return standing && problem?.answer === standing ? undefined : problem?.why;
  }

  /**
   * @param {string} id
   * @param {string} why
   */
  refuse(id, why) {
    this.#problems.set(replyPath(id), { why });
  }

  /**
   * It is sent even if it seems to stand already, as what is on show may be behind.
   * @param {Tally} order
   * @param {Write["fields"]} fields
   */
  give({ id, answer_version: answerVersion }, fields) {
    this.#problems.delete(replyPath(id));
    return this.#unsent.send({ path: replyPath(id), fields, answerVersion });
  }
}
