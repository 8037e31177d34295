// One small incident for all the tests of a file, and pages whose replies a test can change on their way.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { setTimeout } from "node:timers/promises";
import { DESK, PATIENCE_MS, PHONE, Rig, see } from "./rig.js";

/** @import { Page } from "playwright-core" */

export const ROSTER = `division,strike_team,crew,device
Alpha,Valley,Engine 7,Ortiz
Alpha,Valley,Engine 7,Baker
Alpha,Valley,Hotshots,Chen
`;

/** @type {Rig} */
export let rig;
/** Of the page that sends a strike team behind a ridge. */
export let fieldLink = "";

/** @typedef {Record<string, object | ((reply: ReturnType<typeof JSON.parse>) => object)>} Changes By path, fields to lay over its replies. */

/**
 * @param {string} node
 * @param {Changes} changes Read at each reply, so that a test can change them as it goes.
 * @param {import("playwright-core").BrowserContextOptions} screen
 */
export async function open(node, changes = {}, screen = node === "Ortiz" ? PHONE : DESK) {
  const page = await rig.open("about:blank", screen);
  const changeFor = (/** @type {URL} */ url) =>
    Object.entries(changes).find(([path]) => new RegExp(`^${path}$`).test(url.pathname))?.[1];
  await page.route(
    (url) => changeFor(url) !== undefined,
    async (route) => {
      const reply = await (await route.fetch()).json();
      const change = changeFor(new URL(route.request().url()));
      await route.fulfill({ json: { ...reply, ...(typeof change === "function" ? change(reply) : change) } });
    },
  );
  await page.goto(rig.run("console", "--node", node));
  return page;
}

/** @param {string[]} args */
export const json = (...args) => JSON.parse(rig.run(...args, "--json"));

/** It waits for the radios, so that the next test's phone does not open on this test's evacuation. */
export function cancelAll() {
  for (const { id } of json("orders").commands) rig.run("cancel", id, "--wait");
}

/**
 * @param {Page} page
 * @param {RegExp} words
 */
export const assertUnsaid = async (page, words) => assert.doesNotMatch(await page.locator("body").innerText(), words);

/**
 * @param {Page} page
 * @param {string} name
 */
export async function find(page, name) {
  // While a dialog awaits its reply, the page behind it takes no typing.
  await page.locator("dialog:modal").waitFor({ state: "detached" });
  await page.getByRole("searchbox").fill(name);
  await page.getByRole("treeitem", { name }).click();
}

/**
 * Lets a new page draw what earlier tests have left, so that the next thing to happen is its newest news.
 * @param {Page} page
 */
export async function letSettle(page) {
  for (let reads = 0; reads < 3; reads++) await page.waitForResponse(/v1\/status/);
}

/** @param {() => unknown} holds */
export async function until(holds) {
  for (const end = Date.now() + PATIENCE_MS; !(await holds()); await setTimeout(100)) {
    assert.ok(Date.now() < end, `never so: ${holds}`);
  }
}

export function useIncident(roster = ROSTER, beforeItStarts = () => {}, hasDeputy = false) {
  before(async () => {
    rig = await Rig.launch();
    writeFileSync(join(rig.dir, "roster.csv"), roster);
    rig.run("init", "--roster", "roster.csv", ...(hasDeputy ? ["--deputy"] : []));
    beforeItStarts();
    fieldLink = (await rig.start(["up", "--no-traffic"], /Ctrl-C/)).match(/http\S+/g)?.[hasDeputy ? 2 : 1] ?? "";
    await see(await open("ic"), /\b([1-9]\d*) of \1 present/);
  });
  afterEach(async () => {
    for (const context of rig.browser.contexts()) {
      await Promise.all(context.pages().map((page) => page.unrouteAll({ behavior: "ignoreErrors" })));
      await context.close();
    }
    assert.deepEqual(rig.mishaps, []);
  });
  after(() => rig.close());
}
