// Saves a person's answers to orders, so that the last one given is the one that stands.

import { commandPath, explain, isConflict, newKey, post } from "../api.js";
import { inBrowser } from "../storage.js";

/** @typedef {{reply: string, text?: string}} Answer */

/**
 * An answer that the node never confirmed may still be on its way, even after a reload, and would undo a later one.
 * So its key is kept, and is used up before the next answer goes.
 * @param {string} id
 * @param {Answer} answer
 */
async function save(id, answer) {
  const path = `${commandPath(id)}/reply`;
  const slot = `echelon unconfirmed ${path}`;
  const unconfirmed = inBrowser.recall(slot);
  if (unconfirmed) await post(path, answer, unconfirmed).catch((error) => isConflict(error) || Promise.reject(error));
  const key = newKey();
  inBrowser.keep(slot, key);
  await post(path, answer, key);
  if (inBrowser.recall(slot) === key) inBrowser.keep(slot, null);
}

export class Answers {
  /** @type {Map<string, Answer>} By order, the last answer given, until the node has dealt with it. */
  #unsaved = new Map();
  /** @type {Map<string, {why: string, answer?: string}>} By order, why its last answer may not have been saved. */
  #problems = new Map();
  #onSaved;

  /** @param {() => void} onSaved */
  constructor(onSaved) {
    this.#onSaved = onSaved;
  }

  /** @param {string} id */
  unsaved(id) {
    return this.#unsaved.get(id)?.reply;
  }

  /**
   * An answer whose reply was lost is no problem once the node shows that it stands.
   * @param {string} id
   * @param {string | undefined} standing
   */
  problem(id, standing) {
    const problem = this.#problems.get(id);
    return standing && problem?.answer === standing ? undefined : problem?.why;
  }

  /**
   * @param {string} id
   * @param {string} why
   */
  refuse(id, why) {
    this.#problems.set(id, { why });
  }

  /**
   * It is sent even if it seems to stand already, as what is on show may be behind. One at a time is out for each
   * order, so that none overtakes another.
   * @param {string} id
   * @param {Answer} answer
   */
  async give(id, answer) {
    const isSending = this.#unsaved.has(id);
    this.#unsaved.set(id, answer);
    if (isSending) return;
    for (let sent; sent !== this.#unsaved.get(id); ) {
      const latest = this.#unsaved.get(id) ?? answer;
      this.#problems.delete(id);
      await save(id, latest).catch((error) => this.#problems.set(id, { why: explain(error), answer: latest.reply }));
      sent = latest;
    }
    this.#unsaved.delete(id);
    this.#onSaved();
  }
}
