// The screens that the console is made for, and what a person can see on one without scrolling.

import assert from "node:assert/strict";
import { until } from "./incident.js";

/** @import { Page } from "playwright-core" */

/** @type {(width: number, height: number, hasTouch?: boolean) => {viewport: {width: number, height: number}, hasTouch: boolean}} */
export const screen = (width, height, hasTouch = false) => ({ viewport: { width, height }, hasTouch });

export const SMALL_PHONE = screen(320, 568, true);
export const PHONES = [SMALL_PHONE, screen(390, 844, true), screen(568, 320, true), screen(844, 390, true)];
export const LAPTOP = screen(1366, 650);
export const SMALL_LAPTOP = screen(1024, 768);

/** Near the most that an order may say, over several lines. */
export const LONG = `Leave now.\n${"Take the south road to drop point 4, and stay off the ridge.\n".repeat(14)}`.trim();

/**
 * Whether these words are somewhere on the screen, with neither end cut off or covered.
 * @param {Page} page
 * @param {RegExp} words Within one piece of text.
 * @param {string} within A selector.
 */
export const isInView = (page, words, within = "body") =>
  page.evaluate(
    ([words, within]) =>
      [...document.querySelectorAll(within)].some((root) => {
        const texts = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
        for (let text = texts.nextNode(); text; text = texts.nextNode()) {
          const [found, holder] = [words.exec(text.nodeValue ?? ""), text.parentElement];
          if (!found || !holder) continue;
          const node = text;
          const shows = (/** @type {number} */ at) => {
            const letter = new Range();
            letter.setStart(node, at);
            letter.setEnd(node, at + 1);
            const { x, y, width, height } = letter.getBoundingClientRect();
            const stack = document.elementsFromPoint(x + width / 2, y + height / 2);
            // A row of news lies under its own clear button.
            return stack.includes(holder) && (stack[0] === holder || stack[0]?.closest(".story")?.contains(holder));
          };
          if (shows(found.index) && shows(found.index + found[0].length - 1)) return true;
        }
        return false;
      }),
    /** @type {const} */ ([words, within]),
  );

/** @type {(...args: Parameters<typeof isInView>) => Promise<void>} */
export const seeInView = (page, words, within) =>
  until(() => isInView(page, words, within)).catch((cause) =>
    assert.fail(new Error(`${words} is not in view at ${JSON.stringify(page.viewportSize())}`, { cause })),
  );
