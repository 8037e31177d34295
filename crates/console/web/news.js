// The strip that names whatever is new and out of sight. It has a place of its own in each page's frame, and two rows at
// most, so nothing can push it off the screen and it pushes nothing off.
//
// A part of a page becomes news by putting `headline` on its heading. The strip then names it whenever that heading is not
// in view, be it scrolled away or crowded out, until it has been read.

import { ask, heading } from "./dialog.js";
import { afterEachDrawing, button, h, quoted, redraw } from "./dom.js";
import { inBrowser } from "./storage.js";
import { watchingMoves } from "./taps.js";
import { number } from "./words.js";

/**
 * @typedef {object} Story
 * @property {string} key It changes whenever the reader must look again.
 * @property {string} title
 * @property {string} [words]
 * @property {boolean} [isGrave]
 * @property {boolean} [needsWords] Whether its title could mislead without its words, which then get a line of their own.
 * @property {boolean} [isAside] Whether it was meant for others, and so comes after all else.
 * @property {boolean} [isOld] Whether it ended at an unknown time before the page opened, and so comes after what did not.
 * @property {boolean} [mayRecur] Whether it is new again each time that it comes back, as a warning is.
 *
 * @typedef {Story & {open: () => void}} Item A story, and how to bring it into view.
 */

const READ_KEPT = 2000;

/** @param {Story} story */
export const headline = (story) => ({ "data-news": JSON.stringify(story) });

/**
 * The end of one evacuation, while another stands. It must not read as the end of that one.
 * @param {import("./types.js").Command} order
 */
export const endBesideLive = ({ state, issuer, text }) => ({
  title: `Other order ${state}`,
  words: text || `From ${issuer}`,
  isGrave: false,
  needsWords: true,
});

/**
 * Whether the first line of a heading is on the screen, with nothing over it.
 * @param {Element} element
 */
function isInView(element) {
  const { x, y, width, height } = element.getBoundingClientRect();
  const isOnTop = (/** @type {number} */ down) => element.contains(document.elementFromPoint(x + width / 2, y + down));
  return isOnTop(3) && isOnTop(Math.min(height, 36) - 3);
}

/**
 * A heading whose words are off the screen has told the reader nothing.
 * @param {Element} heading
 */
function isReadable(heading) {
  const words = heading.matches("article.message > *") && heading.parentElement?.querySelector(".words");
  return isInView(heading) && (!words || isInView(words));
}

/** @param {Element} element */
const reveal = (element) =>
  watchingMoves(() => (element.closest("article, .banner") ?? element).scrollIntoView({ block: "start" }));

export class News {
  #slot;
  /** @type {Set<string>} */
  #read;
  /** @type {Set<string>} The stories that may recur, and have been read this time. */
  #readForNow = new Set();
  /** @type {Item[]} The unread headlines, as last drawn. */
  #inView = [];
  /** @type {Item[]} */
  #outOfView = [];
  /** @type {Map<string, number>} When each story was first drawn. */
  #arrivals = new Map();
  /** When the page was last drawn with no question over it. */
  #lastUncovered = 0;
  /** @type {Item | undefined} The newest grave one that has come since. */
  #covered;

  /** @param {import("./types.js").Status} status */
  constructor({ fingerprint, node }) {
    this.#slot = `echelon read ${fingerprint} ${node}`;
    this.#read = new Set(inBrowser.recall(this.#slot)?.split("\n"));
    afterEachDrawing(() => this.#survey());
    // Someone who works the page is looking at it. A page that lies untouched has been read by no one.
    for (const type of ["click", "keydown", "wheel", "touchmove"]) {
      addEventListener(type, () => this.markRead(this.#inView), { passive: true });
    }
    for (const type of ["scroll", "resize"]) addEventListener(type, redraw, { capture: true });
  }

  /** @param {{key: string}} story */
  isUnread({ key }) {
    return !this.#read.has(key) && !this.#readForNow.has(key);
  }

  /** @param {Story[]} stories */
  markRead(stories) {
    if (stories.length === 0) return;
    for (const { key, mayRecur } of stories) (mayRecur ? this.#readForNow : this.#read).add(key);
    this.#keep();
  }

  /** @param {Story[]} stories Those that are over, and are new again if they come back. */
  forget(stories) {
    if (stories.filter(({ key }) => this.#read.delete(key)).length > 0) this.#keep();
  }

  #keep() {
    inBrowser.keep(this.#slot, [...this.#read].slice(-READ_KEPT).join("\n"));
    redraw();
  }

  /** Finds the unread headlines, and returns whether the strip must change. */
  #survey() {
    const state = () => JSON.stringify([this.#inView, this.#outOfView]);
    const before = state();
    const keys = new Set();
    [this.#inView, this.#outOfView] = [[], []];
    for (const element of document.querySelectorAll("[data-news]")) {
      /** @type {Item} */
      const item = { ...JSON.parse(element.getAttribute("data-news") ?? ""), open: () => reveal(element) };
      keys.add(item.key);
      if (element.toggleAttribute("data-unread", this.isUnread(item))) {
        (isReadable(element) ? this.#inView : this.#outOfView).push(item);
      }
    }
    for (const key of this.#readForNow) if (!keys.has(key)) this.#readForNow.delete(key);
    return state() !== before;
  }

  /** @param {Item[]} elsewhere News that has no heading on the page, the newest first. Each waits until it is opened. */
  view(elsewhere = []) {
    const all = [...this.#inView, ...this.#outOfView, ...elsewhere];
    const now = performance.now();
    this.#arrivals = new Map(all.map(({ key, isOld }) => [key, this.#arrivals.get(key) ?? (isOld ? 0 : now)]));
    const arrival = (/** @type {Item} */ { key }) => this.#arrivals.get(key) ?? now;
    const unread = [...this.#outOfView, ...elsewhere].filter((item) => this.isUnread(item));
    const waiting = unread.sort((a, b) => Number(a.isAside ?? 0) - Number(b.isAside ?? 0) || arrival(b) - arrival(a));
    if (!document.querySelector("dialog[open]")) this.#lastUncovered = now;
    this.#covered = waiting.find((item) => item.isGrave && arrival(item) > this.#lastUncovered);
    if (waiting.length === 0) return null;
    const [grave, lesser] = [waiting.filter(({ isGrave }) => isGrave), waiting.filter(({ isGrave }) => !isGrave)];
    // The newest of each has a row, so that neither sort hides the other.
    const shown = [...grave.slice(0, 1), ...lesser.slice(0, 1)];
    const more = waiting.length - shown.length;
    return h(
      "section.news",
      { key: "news", "aria-label": "New", "aria-live": "polite" },
      h(
        "div",
        {},
        shown.map((item) => this.#row(item)),
      ),
      more > 0 &&
        button("", `+${number(more)}`, () => this.#list([...grave, ...lesser]), {
          "aria-label": `${more} more that are new`,
        }),
    );
  }

  /** For inside a question, which covers the strip. It goes by the last `view`. */
  overQuestion() {
    return this.#covered && h("div.over-question", { key: "news", role: "alert" }, this.#row(this.#covered));
  }

  /** @param {Item} item */
  #row(item) {
    const { key, title, words, isGrave, needsWords } = item;
    const show = () => {
      /** @type {HTMLDialogElement | null} */ (document.querySelector("dialog[open]"))?.close();
      this.markRead([item]);
      item.open();
    };
    return h(
      "div.story",
      { key, class: isGrave ? "grave" : needsWords && "two-lines" },
      h(
        "p",
        {},
        h("b", {}, !needsWords && "New: ", quoted(title)),
        words && [needsWords ? h("br") : " · ", quoted(words)],
      ),
      button("small", "Show", show),
    );
  }

  /** @param {Item[]} items What comes while the list is open is not in it, and so is not marked as read. */
  #list(items) {
    ask({
      body: () => [
        heading(`${number(items.length)} new`),
        h(
          "div.stories",
          {},
          items.map((item) => this.#row(item)),
        ),
      ],
      yes: () => "Mark all as read",
      act: async () => this.markRead(items),
    });
  }
}
