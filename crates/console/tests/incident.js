// One small incident for all the tests of a file, and pages whose replies a test can change on their way.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before } from "node:test";
import { setTimeout } from "node:timers/promises";
import { loaded } from "./pace.js";
import { button, DESK, explainFailure, PATIENCE_MS, PHONE, Rig, see } from "./rig.js";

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
 * Returns once the page has drawn all that its node had.
 * @param {string} node
 * @param {Changes} changes Read at each reply, so that a test can change them as it goes. It must name a path from the start.
 * @param {import("playwright-core").BrowserContextOptions} screen
 */
export async function open(node, changes = {}, screen = node === "Ortiz" ? PHONE : DESK) {
  const page = await rig.open("about:blank", screen);
  const changeFor = (/** @type {URL} */ url) =>
    Object.entries(changes).find(([path]) => new RegExp(`^${path}$`).test(url.pathname))?.[1];
  const relay = async (/** @type {import("playwright-core").Route} */ route) => {
    const response = await route.fetch({ maxRetries: 2 });
    if (!response.ok()) return route.fulfill({ response });
    const [reply, change] = [await response.json(), changeFor(new URL(route.request().url()))];
    await route.fulfill({ json: { ...reply, ...(typeof change === "function" ? change(reply) : change) } });
  };
  // With any route, all of the page's calls wait while this process runs a verb.
  if (Object.keys(changes).length > 0) await page.route((url) => changeFor(url) !== undefined, relay);
  await page.goto(rig.run("console", "--node", node));
  await loaded(page);
  return page;
}

/** @param {string[]} args */
export const json = (...args) => JSON.parse(rig.run(...args, "--json"));

/** It waits for the radios, so that the next test's phone does not open on this test's evacuation. */
export function cancelAll() {
  for (const { id } of json("orders").commands) rig.run("cancel", id, "--wait");
}

/**
 * Clears at `ic` whatever these nodes list, and returns once none of them lists any.
 * @param {string[]} nodes Those that may have called, and those whose pages must not open on the call.
 */
export async function clearMaydays(...nodes) {
  await until(() => {
    // One that has yet to reach `ic` is cleared on a later turn.
    for (const { id } of json("maydays").maydays) rig.run("clear", id, "Over");
    return nodes.every((node) => json("maydays", "--node", node).total === 0);
  });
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
 * Returns once the radios have lost command. The field's page says so a moment before it is so.
 * @param {string} team
 * @param {string} device One of its own.
 */
export async function sendBehindRidge(team, device) {
  const field = (await rig.open(fieldLink)).getByRole("region", { name: team });
  await button(field, "Send behind a ridge").click();
  await until(() => json("status", device).chain.at(-1).in_reach === false);
  return field;
}

/**
 * Waits until `ic` has these positions, and not ones that an earlier test left.
 * @param {Record<string, number>} latitudes By device.
 */
export function untilPlaced(latitudes) {
  const isAt = (/** @type {{properties: {device: string}, geometry: {coordinates: number[]}}} */ it) =>
    Math.abs((it.geometry.coordinates[1] ?? 0) - (latitudes[it.properties.device] ?? 90)) < 1e-4;
  return until(() => json("positions").features.filter(isAt).length === Object.keys(latitudes).length);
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
  afterEach(async (t) => {
    await explainFailure(t, rig);
    for (const context of rig.browser.contexts()) {
      await Promise.all(context.pages().map((page) => page.unrouteAll({ behavior: "ignoreErrors" })));
      await context.close();
    }
    assert.deepEqual(rig.mishaps.splice(0), []);
  });
  after(() => rig.close());
}
