// From "has the order" to "is out", by the pages alone.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  assertUnsaid,
  cancelAll,
  clearMaydays,
  json,
  open,
  rig,
  sendBehindRidge,
  until,
  untilPlaced,
  useIncident,
} from "./incident.js";
import { poster } from "./nodes.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";
import { LAPTOP, SMALL_PHONE, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */

const RIDGE = ["Diaz", "Evans", "Fox", "Gray", "Hill"];
useIncident(`division,strike_team,crew,device
Alpha,Valley,Engine 7,Ortiz
Alpha,Valley,Engine 7,Baker
Alpha,Valley,Hotshots,Chen
${RIDGE.map((name) => `Alpha,Ridge,Dozers,${name}\n`).join("")}`);
afterEach(async () => {
  await clearMaydays("Ortiz");
  cancelAll();
});

/** @type {(node: string, lat: number, lon?: number) => Promise<void>} */
const put = (node, lat, lon = -121.5) => poster(node)("/v1/events", { class: "telemetry", position: { lat, lon } });
/** @type {(page: Page, name: string) => import("playwright-core").Locator} */
const rows = (page, name) => page.getByRole("listbox", { name, exact: true }).getByRole("option");
/** @param {Page} page */
const notSafe = async (page) => (await rows(page, "Not safe").locator("b:first-child").allInnerTexts()).join();

/**
 * @param {string} words
 * @param {string[]} args
 */
async function evacuateAndWatch(words, ...args) {
  const { id } = json("order", "evacuate", ...args, words, "--wait");
  const ic = await open("ic", {}, LAPTOP);
  await button(ic, new RegExp(`^Evacuate.*${words}`)).click();
  return { id, ic };
}

/**
 * @param {Page} phone
 * @param {string} where
 */
async function saySafe(phone, where, people = "") {
  await button(phone, "I am safe…").tap();
  await phone.getByLabel("Where").fill(where);
  await phone.getByLabel("How many people").fill(people);
  await assertAccessible(phone);
  await button(phone.getByRole("dialog"), "I am safe").tap();
}

test("the worst come first, and the all-clear waits for the last of them", async () => {
  const { id, ic } = await evacuateAndWatch("Go west", "Valley");
  await seeInView(ic, /of 3 not safe/);
  const ortiz = await open("Ortiz", {}, SMALL_PHONE);
  await saySafe(ortiz, "Zone 3", "20");
  await see(ortiz, "You said that you are safe: Zone 3 · 20 people");
  rig.run("reply", id, "accepted", "--node", "Baker");
  rig.run("reply", id, "unable", "Road is cut", "--node", "Chen");
  await until(async () => (await notSafe(ic)) === "Chen,Baker");
  await seeInView(ic, /Unable · “Road is cut”/);
  await see(rows(ic, "Not safe").last(), "On the way");
  await assertAccessible(ic);

  await rows(ic, "Not safe").first().click();
  await button(ic, "Account for Chen…").click();
  await ic.getByLabel("How you know").fill("By voice");
  await assertAccessible(ic);
  await button(ic, "Account for 1").click();
  await until(async () => (await notSafe(ic)) === "Baker");
  await assertUnsaid(ic, /Everyone is safe/);
  rig.run("reply", id, "safe", "--node", "Baker");
  await see(ic, "✓ Everyone is safe, or accounted for.");

  await button(ic, "3 Safe").click();
  await see(rows(ic, "Safe").first(), "Accounted for by ic");
  await see(rows(ic, "Safe").filter({ hasText: "Ortiz" }).filter({ hasText: "Zone 3" }), "20 people");
  await button(ic, "Not safe after all…").click();
  await button(ic, "Take it back").click();
  await button(ic, "1 Not safe").click();
  await until(async () => (await notSafe(ic)) === "Chen");
});

test("no one is said to be safe by a roll call that is stale, partial, in doubt, empty or not updating", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Clear or not", "--wait");
  rig.run("reply", id, "safe", "--node", "Ortiz");
  const changes = { "/v1/commands/[^/]+": {} };
  const ic = await open("ic", changes);
  await button(ic, /Clear or not/).click();
  for (const change of [
    { stale: true },
    { partial: { out_of_reach: ["Valley"], absent: 0 } },
    { partial: { whole_on: "ic2", absent: 0 } },
    { doubts: [{ code: "new", text: "Something is in doubt." }] },
    { maybe_targets: ["Late"], next: "joined" },
    { maybe_left: ["Gone"], next: "left" },
    { targets: 0, applied: 0, safe: 0, next: "empty" },
    undefined,
  ]) {
    changes["/v1/commands/[^/]+"] = {};
    await see(ic, "✓ Everyone is safe");
    if (change) changes["/v1/commands/[^/]+"] = change;
    else await ic.route("**/v1/commands/*", (route) => route.abort());
    await see(ic, "This node knows of no one.");
    assert.equal(await ic.locator(".roll-call .good").count(), 0);
  }
});

test("no one with a mayday open can be accounted for, and a notice takes no answer of safe", async () => {
  const { id, ic } = await evacuateAndWatch("Go east", "Valley");
  rig.run("reply", id, "safe", "Zone 3", "--node", "Ortiz");
  rig.run("mayday", "Trapped", "--node", "Ortiz");
  await see(rows(ic, "Not safe").first(), "▲ Mayday");
  const ortiz = await open("Ortiz");
  await ortiz.getByRole("button", { name: "Accepted", pressed: true }).waitFor();
  await assertUnsaid(ortiz, /you are safe|Your reason/);
  await button(ic, "Account for…").click();
  await see(ic, "1 device with a mayday open can't be accounted for");
  await ic.getByLabel("How you know").fill("Counted at the trucks");
  await button(ic, "Account for 0").click();
  await see(ic, "no one is ticked");
  await button(ic, "Tick all 2").click();
  await button(ic, "Account for 2").click();
  await until(async () => (await notSafe(ic)) === "Ortiz");

  json("order", "notice", "Chen", "Lunch is at noon.", "--wait");
  const notice = (await open("Chen", {}, PHONE)).locator("article.notice", { hasText: "Lunch" });
  await button(notice, "Accepted").waitFor();
  assert.equal(await button(notice, /safe/i).count(), 0);
});

test("a safe that waits for the radio outlasts a reload, and is dropped after a mayday", async () => {
  for (const hasCalled of [false, true]) {
    const { id } = json("order", "evacuate", "Ortiz", "Leave now.", "--wait");
    const page = await open("Ortiz");
    await page.route("**/reply", (route) => route.abort());
    await saySafe(page, "Zone 1", "4");
    await see(page, "has not confirmed this answer");
    await page.reload();
    if (hasCalled) rig.run("mayday", "Trapped", "--node", "Ortiz");
    await page.unroute("**/reply");
    if (hasCalled) await see(page, "has said something else since");
    if (!hasCalled) await see(page, "You said that you are safe: Zone 1 · 4 people");
    assert.equal(json("orders", id, "--node", "Ortiz").accepted, hasCalled ? 0 : 1);
    rig.run("cancel", id, "--wait");
    await page.close();
  }
});

test("a route is changed with a zone from the map, and the phone has one card throughout", async () => {
  await Promise.all([put("Ortiz", 39.8), put("Chen", 39.82)]);
  await untilPlaced({ Ortiz: 39.8, Chen: 39.82 });
  const { id, ic } = await evacuateAndWatch("South road", "Valley");
  const ortiz = await open("Ortiz", {}, SMALL_PHONE);
  await button(ortiz.locator("article.evacuate"), "Accepted").tap();
  await until(() => json("orders", id).accepted === 1);
  await ortiz.evaluate(() => {
    const counts = new Set();
    const note = () => counts.add(document.querySelectorAll("article.evacuate").length);
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
    Object.assign(globalThis, { counts });
  });

  await button(ic, "Change route…").click();
  await ic.getByLabel("The new route").fill("North road");
  await ic.getByText("Give a zone").click();
  await button(ic, "Choose on the map").click();
  await seeInView(ic, /The order is not sent yet/);
  await ic.keyboard.press("Escape");
  await button(ic, "Choose on the map").click();
  await ic.getByRole("application").press("Enter");
  assert.equal(await ic.getByLabel("The new route").inputValue(), "North road");
  assert.match(await ic.getByRole("textbox", { name: "Zone" }).inputValue(), /^39\.81\d+, -121\.50*$/);
  await assertAccessible(ic);
  await button(ic, "Send the new route").click();

  await see(ic.locator(".roll-call"), "North road");
  await seeInView(ortiz, /Route changed/);
  await seeInView(ortiz, /1\.1 km N, at 0° true/);
  await ortiz.locator("article.evacuate").getByRole("button", { name: "Accepted", pressed: false }).waitFor();
  await assertUnsaid(ortiz, /South road/);
  await assertAccessible(ortiz);
  assert.deepEqual(await ortiz.evaluate(() => [...Reflect.get(globalThis, "counts")]), [1]);
  await button(ic, "All orders").click();
  await button(ic, /replaced.*South road/i).click();
  await button(ic, "Show the route that replaced it").click();
  await see(ic.locator(".roll-call"), "North road");
});

test("with a team behind a ridge, a laptop shows who is missing, where they were and what to do", async () => {
  await Promise.all([...RIDGE.map((name) => put(name, 39.9)), put("Ortiz", 39.8), put("Chen", 39.891)]);
  await until(() => json("positions").features.length === 7);
  const { id, ic } = await evacuateAndWatch("Leave by the south road", "ic");
  for (const node of ["Ortiz", "Baker", "Chen"]) rig.run("reply", id, "safe", "--node", node);
  const field = await sendBehindRidge("Ridge", "Diaz");

  await seeInView(ic, /5 devices are silent, and not safe/, ".story");
  await seeInView(ic, /is cut off, with 5 not safe/);
  await seeInView(ic, /Last around 39\.90000, -121\.50000/);
  await seeInView(ic, /1\.0 km S of them/);
  await seeInView(ic, /The order keeps trying/);
  for (const name of RIDGE.slice(0, 4)) await seeInView(ic, new RegExp(name), ".side .row");
  await assertAccessible(ic);
  await button(ic.locator(".story", { hasText: "silent" }), "Show").click();
  await ic.getByText("Others may be missing from these lists").click();
  await see(ic.locator(".roll-call"), "This node has no path to Ridge");

  await button(ic, "Account for Ridge").click();
  await button(ic, "Tick all 5").click();
  await ic.getByLabel("How you know").fill("Their boss, by voice");
  await button(ic, "Account for 5").click();
  await see(ic, "0 of 8 not safe, as far as this node knows");
  await assertUnsaid(ic, /Everyone is safe|are silent/);
  await button(field, "Bring back").click();
  await see(ic, "✓ Everyone is safe, or accounted for.");
});
