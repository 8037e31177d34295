// Saves a person's answers to orders, so that the last one given is the one that stands.

import { Alarm } from "../alarm.js";
import { commandPath, explain, get } from "../api.js";
import { Unsent } from "./unsent.js";

/** @import { Status, Tally } from "../types.js" */
/** @import { Order } from "./cards.js" */
/** @import { Write } from "./unsent.js" */

/** @param {string} id */
const replyPath = (id) => `${commandPath(id)}/reply`;

/** As many keys as the node takes. */
const FOLLOWS_MAX = 16;
/** An older fix does not show where an answer was given. */
const FIX_LASTS_MS = 10_000;

/** @typedef {{why: string, fields?: Write["fields"]}} Problem */

export class Answers {
  /** @type {Map<string, Problem>} By path, why the last answer was not saved. */
  #problems = new Map();
  /** @type {Map<string, Write["fields"] & {at: number, key: string}>} By path, the last answer that this page has seen saved. */
  #saved = new Map();
  /** @type {Unsent} */
  #unsent;
  #alarm = new Alarm();
  #contact;
  #fix;

  /**
   * @param {import("../contact.js").Contact} contact
   * @param {import("./own-fix.js").OwnFix} fix
   * @param {() => void} onSaved
   */
  constructor(contact, fix, onSaved) {
    this.#contact = contact;
    this.#fix = fix;
    this.#alarm.check([]);
    const withOrigin = this.#withOrigin.bind(this);
    this.#unsent = new Unsent("answers", contact.status, withOrigin, ({ path, fields, key }, refusal) => {
      if (refusal && !this.#unsent.all.some((later) => later.path === path)) {
        this.#problems.set(path, { why: explain(refusal), fields });
        this.#alarm.check([key]);
      }
      if (!refusal) this.#saved.set(path, { ...fields, key, at: performance.now() });
      onSaved();
    });
  }

  /**
   * The radio refuses an answer that would cover up what was said later in another way, as on a handset. A first try waits for no read.
   * @param {Write} write
   * @param {boolean} waited
   */
  async #withOrigin({ fields, at, origin, follows = [] }, waited) {
    const least = Date.now() - at;
    const uptime = waited ? /** @type {Status} */ (await get("/v1/status")).uptime_ms : this.#contact.uptime;
    // If the phone's clock has been set back, the age is unknown.
    const dates = least >= 0 && {
      earliest_ms: Math.floor(uptime - (Date.now() - at)),
      latest_ms: waited ? Math.ceil(uptime - least) : null,
    };
    return { ...fields, given: { ...origin, ...dates, waited, follows: follows.slice(-FOLLOWS_MAX) } };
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
   * An answer whose reply was lost is no problem once the node shows that it stands, with its reason.
   * @param {Order} order
   * @param {string | undefined} standing
   */
  problem(order, standing) {
    const { trouble, fields } = this.#waiting(order.id) ?? {};
    const why = `Your radio has not confirmed this answer: ${trouble}. This page keeps trying.`;
    const problem = this.#problems.get(replyPath(order.id)) ?? (trouble ? { why, fields } : undefined);
    const { reply, text } = problem?.fields ?? {};
    return standing && reply === standing && (!text || text === this.said(order)?.text) ? undefined : problem?.why;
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
  give({ id, answer_mark: seen }, fields) {
    const [path, fix] = [replyPath(id), this.#fix.now];
    const position = (fix?.age ?? Infinity) <= FIX_LASTS_MS ? fix?.position : undefined;
    const last = this.#saved.get(path);
    this.#problems.delete(path);
    return this.#unsent.send({ path, fields, origin: { seen, position }, follows: last ? [last.key] : [] });
  }
}
