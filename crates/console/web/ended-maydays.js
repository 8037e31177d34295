// What became of the maydays that have left a list. One that was not cleared may have gone with its caller, or with a disk.

import { get } from "./api.js";
import { h, quoted } from "./dom.js";
import { Feed, Moment } from "./feed.js";
import { ago, callersWords, place } from "./words.js";

/** @import { Story } from "./news.js" */
/** @import { Mayday, Maydays } from "./types.js" */

/** @typedef {{call: Mayday, isCleared: boolean, at: Moment}} Ending */

const ASKED_AT_ONCE = 10;

/**
 * @param {Ending} ending
 * @returns {Story}
 */
export const storyOfEnding = ({ call, isCleared }) => ({
  key: `ended ${call.id} ${isCleared}`,
  title: `${isCleared ? "Mayday cleared" : "Mayday may still be open"}: ${call.device}`,
  words: callersWords(call.text),
  isGrave: !isCleared,
});

/** @param {Ending} ending */
export function endingLines({ call, isCleared, at }) {
  const position = call.last_position ?? call.position;
  return [
    call.text && h("p.words", {}, "It said: ", quoted(callersWords(call.text))),
    !isCleared &&
      h(
        "p",
        {},
        "This node no longer lists it, but no clearing has come. Its caller may have moved to another unit. Ask by voice.",
      ),
    h("small", {}, `It left the list ${ago(at.elapsed)}`, position && ` · last position ${place(position)}`),
  ];
}

export class EndedMaydays {
  /** @type {Map<string, Mayday>} */
  #listed = new Map();
  /** @type {Map<string, Mayday>} Those that have left, until the node has been asked why. */
  #unexplained = new Map();
  /** @type {Map<string, Ending>} By id, the latest last. */
  #endings = new Map();
  #turn = 0;
  #feed = new Feed(
    () => this.#explain(),
    () => 1000,
  );

  /** @param {Mayday[]} open */
  note(open) {
    const listed = new Map(open.map((call) => [call.id, call]));
    // A caller's oldest is explained first, so that the words of the latest are kept.
    for (const [id, call] of [...this.#listed].reverse()) if (!listed.has(id)) this.#unexplained.set(id, call);
    for (const id of listed.keys()) this.#endings.delete(id);
    this.#listed = listed;
    if (this.#unexplained.size > 0) this.#feed.refresh();
  }

  /**
   * The latest of each caller and outcome, newest first. A clearing is no news while its caller has another mayday open, and would
   * read as an all-clear.
   */
  get all() {
    const calling = new Set([...this.#listed.values()].map(({ device }) => device));
    const told = new Set();
    return [...this.#endings.values()].reverse().filter(({ call: { device }, isCleared }) => {
      const kind = `${device} ${isCleared}`;
      return !(told.has(kind) || (isCleared && calling.has(device))) && told.add(kind);
    });
  }

  async #explain() {
    for (const [id, call] of [...this.#unexplained].slice(0, ASKED_AT_ONCE)) {
      /** @type {Maydays} */
      const { total, is_cleared: isCleared = false } = await get("/v1/maydays", { id });
      this.#unexplained.delete(id);
      // It is only on a page of the list that has not been read.
      if (total === 0) this.#endings.set(id, { call, isCleared, at: new Moment() });
    }
    // A clearing can come after its caller has left.
    const open = [...this.#endings.values()].filter(({ isCleared }) => !isCleared);
    const ending = open[this.#turn++ % open.length];
    if (ending) ending.isCleared = (await get("/v1/maydays", { id: ending.call.id })).is_cleared === true;
  }
}
