// The maydays and answers that the radio has yet to confirm. The browser keeps them, and the page tries them until it does.

import { isConflict, newKey, post, Refusal } from "../api.js";
import { redraw } from "../dom.js";
import { Feed } from "../feed.js";
import { inBrowser } from "../storage.js";

/**
 * @typedef {object} Write
 * @property {string} path
 * @property {{reply?: string, text?: string, people?: number}} fields
 * @property {string} key Every try has it, so the radio saves one at most.
 * @property {number} at When it was tapped, by the phone's clock.
 * @property {string[]} earlier The keys of the answers that this one replaces, which may still be on their way.
 * @property {string[]} [follows] The keys of this page's earlier answers, saved or not.
 * @property {{seen?: string, position?: import("../types.js").Position}} [origin] What the page knew when an answer was tapped.
 * @property {string} [trouble] Why the last try failed.
 * @property {boolean} [isGivenUp] Such an answer is kept only for its keys.
 *
 * @typedef {(write: Write, isRetry: boolean) => object | Promise<object>} Reviser
 */

const RETRY_MS = 1000;
/** After any other refusal the same write may be taken later, as when the disk has room or its holder has signed in again. */
const FINAL = [
  "bad_request",
  "forbidden",
  "not_found",
  "out_of_view",
  "wrong_tier",
  "conflict",
  "too_large",
  "overtaken",
];

/** @param {unknown} error */
const isFinal = (error) => error instanceof Refusal && FINAL.includes(error.code);

export class Unsent {
  #slot;
  #revise;
  #onEnd;
  /** @type {Map<string, Promise<unknown>>} By key, the tries that this page has under way. */
  #out = new Map();

  /**
   * @param {string} kind
   * @param {import("../types.js").Status} status
   * @param {Reviser} revise What a try sends.
   * @param {(write: Write, refusal?: unknown) => void} onEnd
   */
  constructor(kind, { fingerprint, node }, revise, onEnd) {
    this.#slot = `echelon unsent ${kind} ${fingerprint} ${node}`;
    this.#revise = revise;
    this.#onEnd = onEnd;
    new Feed(
      async () => this.#tryAgain(),
      () => RETRY_MS,
    );
  }

  /** @returns {Write[]} */
  get #kept() {
    return JSON.parse(inBrowser.recall(this.#slot) ?? "[]");
  }

  get all() {
    return this.#kept.filter(({ isGivenUp }) => !isGivenUp);
  }

  /** @param {Write[]} writes */
  #keep(writes) {
    inBrowser.keep(this.#slot, writes.length > 0 ? JSON.stringify(writes) : null);
    redraw();
  }

  /**
   * Keeps a write, and tries it once. An answer takes the place of the one before it, and never overtakes that.
   * @param {Pick<Write, "path" | "fields" | "origin" | "follows">} wish
   * @returns {Promise<unknown>} The refusal, if it was refused for good.
   */
  send(wish) {
    const replaced = this.#kept.find(({ path, fields }) => path === wish.path && fields.reply);
    const earlier = replaced ? [...replaced.earlier, replaced.key] : [];
    const follows = [...new Set([...(replaced?.follows ?? []), ...(wish.follows ?? []), ...earlier])];
    const write = { ...wish, key: newKey(), at: Date.now(), earlier, follows };
    this.#keep([...this.#kept.filter(({ key }) => key !== replaced?.key), write]);
    const ahead = this.#out.get(replaced?.key ?? "");
    return this.#start(write.key, Promise.resolve(ahead), false);
  }

  #tryAgain() {
    for (const { key } of this.all) if (!this.#out.has(key)) this.#start(key, Promise.resolve(), true);
  }

  /**
   * @param {string} key
   * @param {Promise<unknown>} turn
   * @param {boolean} isRetry
   */
  #start(key, turn, isRetry) {
    const attempt = turn.then(() => this.#try(key, isRetry)).finally(() => this.#out.delete(key));
    this.#out.set(key, attempt);
    return attempt;
  }

  /**
   * @param {string} key
   * @param {boolean} isRetry
   */
  async #try(key, isRetry) {
    const write = this.all.find((it) => it.key === key);
    if (!write) return undefined;
    /** @param {Partial<Write>} news */
    const note = (news) => this.#keep(this.#kept.map((it) => (it.key === key ? { ...it, ...news } : it)));
    try {
      const fields = await this.#revise(write, isRetry);
      // A key that has been used can't bring an earlier answer in behind this one.
      for (const spent of write.earlier) await post(write.path, fields, spent).catch(unlessConflict);
      await post(write.path, fields, key);
    } catch (error) {
      if (!isFinal(error)) return note({ trouble: error instanceof Refusal ? error.message : "it did not answer" });
      if (write.fields.reply) note({ isGivenUp: true });
      else this.#keep(this.#kept.filter((it) => it.key !== key));
      this.#onEnd(write, error);
      return error;
    }
    const used = [...write.earlier, key];
    const others = this.#kept.filter((it) => it.key !== key);
    this.#keep(others.map((it) => ({ ...it, earlier: it.earlier.filter((spent) => !used.includes(spent)) })));
    return this.#onEnd(write);
  }
}

/** @param {unknown} error */
const unlessConflict = (error) => isConflict(error) || Promise.reject(error);
