// What was said earlier undoes nothing that was said later, and no page shows an old count for the present one.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { assertUnsaid, cancelAll, json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";
import { LAPTOP } from "./screens.js";

/** @import { Page, Route } from "playwright-core" */

useIncident(ROSTER, () => {}, true);
afterEach(cancelAll);

const EVERYONE = ["Ortiz", "Baker", "Chen"];

/** @type {(target: string, ...words: string[]) => string} */
const evacuate = (target, ...words) => json("order", "evacuate", target, ...words, "--wait").id;

/** @param {string} id */
function allSaySafe(id) {
  for (const node of EVERYONE) rig.run("reply", id, "safe", "--node", node);
}

/**
 * @param {string} node
 * @param {string} words
 */
async function watch(node, words) {
  const page = await open(node, {}, LAPTOP);
  await button(page, new RegExp(`^Evacuate.*${words}`)).click();
  return page;
}

/** A phone whose answers go as `way.take` says, and fail until that is set. */
async function phoneOutOfReach() {
  const page = await open("Ortiz");
  const way = { take: /** @type {(route: Route) => unknown} */ (route) => route.abort() };
  await page.route("**/reply", (route) => way.take(route));
  return { page, way, card: page.locator("article.evacuate") };
}

/** @type {(page: Page, reply: string) => Promise<unknown>} */
const failureOf = (page, reply) =>
  page.waitForEvent("requestfailed", (it) => it.method() === "POST" && it.postDataJSON().reply === reply);

test("a phone's later answer stands, though the reply to its earlier one was lost", async () => {
  const id = evacuate("Ortiz", "Lost reply");
  const { page, way, card } = await phoneOutOfReach();
  await page.route("**/v1/tallies?*", (route) => route.abort());
  way.take = (route) =>
    route.request().postDataJSON().reply === "unable" ? route.fetch().then(() => route.abort()) : route.abort();
  await Promise.all([failureOf(page, "unable"), button(card, "Unable").press("Enter")]);
  await Promise.all([failureOf(page, "accepted"), button(card, "Accepted").press("Enter")]);
  assert.deepEqual(json("orders", id, "--node", "Ortiz").unable, ["Ortiz"]);
  await page.unroute("**/v1/tallies?*");
  way.take = (route) => route.continue();
  await card
    .getByRole("button", { name: /^Accepted$/, pressed: true })
    .or(card.getByText("Refused"))
    .waitFor();
  assert.equal(json("orders", id, "--node", "Ortiz").accepted, 1);
});

test("a waiting acceptance overrules no answer that is given as its next try is on the way", async () => {
  const id = evacuate("Ortiz", "On the way");
  const { page, way, card } = await phoneOutOfReach();
  await Promise.all([failureOf(page, "accepted"), button(card, "Accepted").press("Enter")]);
  const held = await new Promise((/** @type {(route: Route) => void} */ hold) => {
    way.take = hold;
  });
  way.take = (route) => route.continue();
  rig.run("reply", id, "unable", "--node", "Ortiz");
  await Promise.all([page.waitForResponse("**/reply"), held.continue()]);
  assert.deepEqual(json("orders", id, "--node", "Ortiz").unable, ["Ortiz"]);
  await see(card, "UNABLE stands");
});

test("a reason that is refused after its wait says so", async () => {
  const id = evacuate("Ortiz", "Long reason");
  rig.run("reply", id, "unable", "--node", "Ortiz");
  const { page, way, card } = await phoneOutOfReach();
  await button(card, "Say why…").press("Enter");
  await page.getByLabel("Your reason").fill("x".repeat(220));
  await button(page, "Send the reason").tap();
  await see(card, "has not confirmed this answer");
  way.take = (route) => route.continue();
  await see(card, /Refused: .*220 bytes/);
});

test("an account covers no unable until its question has shown that, and the name is ticked again", async () => {
  const id = evacuate("Valley", "Count them");
  const ic = await watch("ic", "Count them");
  await button(ic, "Account for…").click();
  await button(ic, "Tick all 3").click();
  await ic.getByLabel("How you know").fill("By voice");
  const held = new Promise((/** @type {(route: Route) => void} */ hold) =>
    ic.route("**/accounted", hold, { times: 1 }),
  );
  await button(ic, "Account for 3").click();
  rig.run("reply", id, "unable", "Road is cut", "--node", "Baker");
  await until(() => json("orders", id).reasons.Baker);
  await (await held).continue();
  const question = ic.getByRole("dialog");
  await see(question, /Refused: .*UNABLE of Baker/);
  assert.deepEqual(json("orders", id).accounted, []);

  await button(question, "Account for 2").waitFor();
  await question.getByRole("checkbox", { name: /Baker Unable: .?Road is cut/, checked: false }).click();
  await see(question, "answered Unable. Make sure");
  await assertAccessible(ic);
  await button(question, "Account for 3").click();
  await see(ic, "0 of 3 not safe");
  await button(ic, "3 Safe").click();
  await see(ic.getByRole("option", { name: /Baker/ }), "had answered Unable");
});

test("a roll call that is open follows a change of route, and the old one shows no one as safe", async () => {
  const old = evacuate("ic", "South road");
  allSaySafe(old);
  const pages = [await watch("ic2", "South road"), await watch("Alpha", "South road")];
  for (const page of pages) await see(page, "0 of 3 not safe");
  rig.run("order", "evacuate", "--replaces", old, "North road");
  for (const page of pages) {
    await see(page.locator(".roll-call"), "North road");
    await see(page, "3 of 3 not safe");
    await button(page, "All orders").click();
    await button(page, /replaced.*South road/i).click();
    await see(page, "This is an old route");
    assert.equal(await button(page, /^\d+ (Not safe|Safe)$/).count(), 0);
  }
});

test("a changed route keeps the old zone only if it is told to", async () => {
  evacuate("Valley", "South-west", "--zone", "39.7,-121.6");
  const ic = await watch("ic", "South-west");
  for (const [words, zone] of /** @type {const} */ ([
    ["By the ridge", { lat: 39.7, lon: -121.6 }],
    ["Go north", undefined],
  ])) {
    await button(ic, "Change route…").click();
    await ic.getByLabel("The new route").fill(words);
    if (zone) await ic.getByRole("checkbox", { name: /zone at 39\.70000, -121\.60000 still holds/ }).click();
    await button(ic, "Send the new route").click();
    await see(ic.locator(".roll-call"), words);
    assert.deepEqual(json("orders").commands[0].zone, zone);
  }
});

test("a post does not headline a cancellation above its own evacuation of the same people", async () => {
  const first = evacuate("ic", "First");
  rig.run("cancel", first, "--wait", "--node", "ic2");
  evacuate("ic", "Again");
  const ic = await open("ic");
  await see(ic, "Other order cancelled");
  await assertUnsaid(ic, /Cancelled: Evacuate/);
});

test("a leader's count turns to each new evacuation, and its heading names the unit that it counts", async () => {
  for (const unit of ["Alpha", "Hotshots"]) rig.run("lead", "Chen", "--of", unit);
  const chen = await open("Chen", {}, PHONE);
  const unit = chen.getByRole("region", { name: "Your unit" });
  await button(chen, "Evacuate Hotshots…").tap();
  await chen.getByLabel("Instructions").fill("The crew alone");
  await button(chen, "Send evacuation").tap();
  await see(unit, "1 of 1 not safe");
  const [{ id }] = json("orders", "--node", "Hotshots").commands;
  await until(() => rig.run("inbox", "--node", "Chen").includes(id));
  rig.run("reply", id, "safe", "--node", "Chen");
  await see(unit, "0 of 1 not safe");

  evacuate("ic", "Everyone now");
  await see(unit.locator("p.words"), "Everyone now");
  await see(unit, "3 of 3 not safe");
  await button(chen, "Evacuate Hotshots…").tap();
  await button(chen, "Go back").tap();
  assert.match(await unit.innerText(), /Who in Alpha is not safe.*3 of 3 not safe/s);
});

test("a leader's phone shows the newest maydays while older pages are still on their way", async () => {
  rig.run("lead", "Ortiz", "--of", "Alpha");
  const call = (/** @type {string} */ id) => ({
    id,
    device: id,
    crew: "Far",
    text: `Call ${id}`,
    age_ms: 0,
    position: null,
    last_position: null,
    last_position_age_ms: null,
  });
  const list = { unit: "Alpha", next: "0", total: 30, rest: "more", maydays: [call("First")] };
  const ortiz = await rig.open("about:blank", PHONE);
  await ortiz.route(/v1\/maydays\?.*unit=Alpha/, async (route) => {
    if (route.request().url().includes("from=")) return;
    await setTimeout(200);
    await route.fulfill({ json: list }).catch(() => {});
  });
  await ortiz.goto(rig.run("console", "--node", "Ortiz"));
  await see(ortiz, "Call First");
  await see(ortiz, "29 older maydays not listed");
  Object.assign(list, { total: 31, maydays: [call("Second")] });
  for (const words of ["Call Second", "Call First"]) await see(ortiz, words);
});
