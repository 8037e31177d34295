// A real `echelon` in a folder of its own, and a real Chromium. ECHELON and CHROMIUM name the programs.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { atPersonsPace } from "./pace.js";

/** @import { ChildProcess } from "node:child_process" */
/** @import { Browser, BrowserContextOptions, Locator, Page } from "playwright-core" */

const ECHELON = resolve(process.env.ECHELON ?? join(import.meta.dirname, "../../../target/release/echelon"));
/** Beyond every promise's deadline. */
export const PATIENCE_MS = 120_000;

/**
 * For each window Chromium would load two pages of its own, which take more CPU than most tests. It heeds only one such list,
 * so all but the first line repeat Playwright's.
 */
const FEATURES_OFF = [
  "WebUIOmniboxPopup,WebUIOmniboxAimPopup,WebUIOmniboxFullPopup,PreloadTopChromeWebUI,SpareRendererForSitePerProcess",
  "AvoidUnnecessaryBeforeUnloadCheckSync,DestroyProfileOnBrowserClose,HttpsUpgrades,PaintHolding,LensOverlay,MediaRouter",
  "HttpsFirstBalancedModeAutoEnable,OptimizationHints,NetworkTimeServiceQuerying,AimEnabled,PreconnectToSearch",
];

export const DESK = { viewport: { width: 1440, height: 860 } };
export const PHONE = { viewport: { width: 360, height: 720 }, hasTouch: true };

/** @type {(within: Page | Locator, name: string | RegExp) => Locator} */
export const button = (within, name) => within.getByRole("button", { name });
/** @type {(within: Page | Locator, text: string | RegExp) => Promise<void>} */
export const see = (within, text) => within.getByText(text).first().waitFor();

const AXE_OPTIONS = JSON.stringify({ runOnly: ["wcag2a", "wcag2aa"] });

/**
 * Runs in the page, and lets it draw no frame meanwhile. A check that takes many turns then sees one state.
 * @param {() => Promise<unknown>} check
 */
async function whileStill(check) {
  const [real, held] = [requestAnimationFrame, /** @type {FrameRequestCallback[]} */ ([])];
  const lastFrame = new Promise(real);
  globalThis.requestAnimationFrame = (draw) => held.push(draw);
  await lastFrame;
  return check().finally(() => {
    globalThis.requestAnimationFrame = real;
    for (const draw of held) real(draw);
  });
}

/** @param {Page} page */
export async function assertAccessible(page) {
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    /** @type {axe.AxeResults} */
    const { violations } = await page.evaluate(`${axe.source}; (${whileStill})(() => axe.run(${AXE_OPTIONS}))`);
    assert.deepEqual(
      violations.flatMap(({ help, nodes }) => nodes.map(({ html }) => `${help}: ${html}`)),
      [],
    );
  }
}

/** @param {Element} element */
export function isUncovered(element) {
  const { x, y, width, height } = element.getBoundingClientRect();
  return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
}

/**
 * If the test has failed, adds what each open page says to its output.
 * @param {object} test
 * @param {Rig} rig
 */
export async function explainFailure(test, { browser }) {
  if (Reflect.get(test, "passed") !== false) return;
  for (const page of browser.contexts().flatMap((context) => context.pages())) {
    const text = await page.locator("body").innerText({ timeout: 5000 }).catch(String);
    console.log(`A page of ${JSON.stringify(page.viewportSize())}: ${text.replace(/\s*\n\s*/g, " | ").slice(0, 3000)}`);
  }
}

export class Rig {
  dir = mkdtempSync(join(tmpdir(), "echelon-console-"));
  /** @type {string[]} Uncaught errors, native dialogs, and requests to other hosts. */
  mishaps = [];
  /** @type {ChildProcess[]} */
  #children = [];

  /** @param {Browser} browser */
  constructor(browser) {
    this.browser = browser;
  }

  static async launch() {
    const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
    return new Rig(await chromium.launch({ executablePath, args: [`--disable-features=${FEATURES_OFF.join()}`] }));
  }

  /** Of the programs that `start` has started. */
  get pids() {
    return this.#children.map(({ pid }) => pid);
  }

  /** @param {string[]} args */
  run(...args) {
    return execFileSync(ECHELON, args, { cwd: this.dir, encoding: "utf8", maxBuffer: Infinity }).trim();
  }

  /**
   * Starts an `echelon` that goes on running.
   * @param {string[]} args
   * @param {RegExp} ready
   * @returns {Promise<string>} What it has printed, once that matches `ready`.
   */
  start(args, ready) {
    const child = spawn(ECHELON, args, { cwd: this.dir });
    this.#children.push(child);
    return new Promise((resolve, reject) => {
      let output = "";
      for (const stream of [child.stdout, child.stderr]) {
        stream.on("data", (chunk) => {
          output += chunk;
          if (ready.test(output)) resolve(output);
        });
      }
      child.on("exit", () => reject(new Error(`echelon ${args[0]} ended:\n${output}`)));
    });
  }

  /**
   * @param {string} link
   * @param {BrowserContextOptions} screen
   */
  async open(link, screen = DESK) {
    const context = await this.browser.newContext(screen);
    context.setDefaultTimeout(PATIENCE_MS);
    context.on("weberror", (failure) => this.mishaps.push(String(failure.error().stack)));
    context.on("dialog", (dialog) => this.mishaps.push(`a script showed ${dialog.message()}`));
    context.on("request", (request) => {
      if (!new URL(request.url()).hostname.startsWith("127.")) this.mishaps.push(`a request for ${request.url()}`);
    });
    const page = await context.newPage();
    await atPersonsPace(page);
    await page.goto(link);
    return page;
  }

  async close() {
    await this.browser.close();
    const running = this.#children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => child.kill() && once(child, "exit")));
    rmSync(this.dir, { recursive: true });
  }
}
