// A script can press before the page has drawn its last press, and quickly enough to be taken for a double tap. Whether it
// does depends on the machine's load. A person does neither, so here a test doesn't.

/** @import { Page } from "playwright-core" */

const ACTIONS = ["click", "tap", "press", "fill", "selectOption"];

/** @param {Page} page */
export const nextFrame = (page) => page.evaluate(() => new Promise(requestAnimationFrame));

/**
 * Waits until the page has drawn the first reply to each of its reads. Whatever happens after that is its newest news.
 * @param {Page} page
 */
export async function loaded(page) {
  await page.locator(".unit, .device").waitFor();
  const feeds = await page.evaluateHandle('import("./feed.js").then(({ Feed }) => Feed.all)');
  await page.waitForFunction((/** @type {{hasRead: boolean}[]} */ all) => [...all].every((it) => it.hasRead), feeds);
  await nextFrame(page);
}

/** Runs in the page. Each press counts as made a second after all that came before it, unless `isHasty` is set. */
function takeTime() {
  // A tab that a link opens runs this twice.
  if (Object.hasOwn(MouseEvent.prototype, "timeStamp")) return;
  let ahead = 0;
  addEventListener("pointerdown", () => (ahead += 1000), { capture: true });
  Object.defineProperty(MouseEvent.prototype, "timeStamp", {
    get() {
      return Reflect.get(Event.prototype, "timeStamp", this) + (Reflect.get(globalThis, "isHasty") ? 0 : ahead);
    },
  });
}

/**
 * Lets the page take these presses at the times that they carry.
 * @param {Page} page
 * @param {() => Promise<unknown>} press
 */
export async function hastily(page, press) {
  await page.evaluate("globalThis.isHasty = true");
  await press();
  await nextFrame(page);
  await nextFrame(page);
  await page.evaluate("globalThis.isHasty = false");
}

let isPatched = false;

/**
 * Each action on a locator then returns only once the page has drawn it.
 * @param {Page} page
 */
export async function atPersonsPace(page) {
  await page.context().addInitScript(takeTime);
  if (isPatched) return;
  isPatched = true;
  const locators = Object.getPrototypeOf(page.locator("body"));
  for (const name of ACTIONS) {
    const act = locators[name];
    locators[name] = async function (/** @type {unknown[]} */ ...args) {
      const result = await act.apply(this, args);
      // The action may have reloaded the page.
      await nextFrame(this.page()).catch(() => {});
      return result;
    };
  }
}
