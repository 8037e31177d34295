// The console in Chromium, against `echelon up`: real processes behind radios that lose 30% of packets.
// The tests run in order on one incident. One strike team is behind a ridge until the last few.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { until } from "./incident.js";
import { loaded } from "./pace.js";
import { assertAccessible, button, explainFailure, isUncovered, PHONE, Rig, see } from "./rig.js";

/** @import { Locator, Page } from "playwright-core" */

const MARKUP = "<img src=x onerror=alert(1)>";
const ORDER = `Leave by the <b>south</b> road ${MARKUP}<script>alert(2)</script>`;
const ROSTER = `division,strike_team,crew,device,medic
Alpha,Valley,Engine 7,Ortiz,1
Alpha,Valley,Engine 7,${MARKUP},
Alpha,<i>Ridge,Hotshots,Núñez,1
Alpha,<i>Ridge,Hotshots,Baker,
`;

/** @type {Rig} */
let rig;
/** @type {Page} */
let field;
/** @type {Page} */
let ic;
/** @type {Page} */
let ortiz;
/** @type {Page} */
let baker;

/** @type {(node: string) => string} */
const link = (node) => rig.run("console", "--node", node);
/** @type {(...args: string[]) => {commands: {text: string, state: string}[], total: number}} */
const json = (...args) => JSON.parse(rig.run(...args, "--json"));

/**
 * @param {Page} page
 * @param {Locator} target
 */
async function tabTo(page, target) {
  await target.waitFor();
  for (let presses = 0; presses < 40; presses++) {
    if (await target.evaluate((element) => element === document.activeElement)) return;
    await page.keyboard.press("Tab");
  }
  assert.fail(`Tab never reaches ${target}`);
}

before(async () => {
  rig = await Rig.launch();
  writeFileSync(join(rig.dir, "roster.csv"), ROSTER);
  rig.run("init", "--roster", "roster.csv");
  const links = (await rig.start(["up", "--no-traffic"], /Ctrl-C/)).match(/http:\S+#token=\w+/g) ?? [];
  [ic, field] = [await rig.open(links[0] ?? ""), await rig.open(links[1] ?? "")];
  [ortiz, baker] = [await rig.open(link("Ortiz"), PHONE), await rig.open(link("Baker"), PHONE)];
  rig.run("emit", "--node", "Ortiz", "--position", "39.7,-121.5");
  rig.run("emit", "--node", "Baker", "--position", "39.71234,-121.54321");
  await see(ic, "4 of 4 present");
  await see(ic, "2 devices with no position");
  await see(baker, "Path to command");
  await button(field.getByRole("region", { name: "<i>Ridge" }), "Send behind a ridge").click();
  await see(field, "▲ Behind a ridge");
  await see(baker, "Cut off from command");
});
afterEach(async (t) => {
  await explainFailure(t, rig);
  assert.deepEqual(rig.mishaps.splice(0), []);
});
after(() => rig.close());

test("a page shows nothing without its node's token, and keeps the token out of its address", async () => {
  const page = await rig.open(new URL(link("ic")).origin);
  for (const node of ["Alpha", "ic"]) {
    await page.getByLabel("Token").click();
    await page.keyboard.insertText(readFileSync(join(rig.dir, "incident/nodes", node, "api.token"), "utf8"));
    await page.keyboard.press("Enter");
    await see(page, node === "ic" ? "Incident command" : "not the one for this address");
  }
  await button(page, "Sign out").click();
  await button(page, "Forget the token").click();
  await see(page, "Sign in to Echelon");
  await assertAccessible(page);
  await page.close();
  assert.doesNotMatch(ic.url(), /token/);
  assert.equal((await fetch(new URL("/v1/field", field.url()))).status, 401);
});

test("the field's page opens a device's page", async () => {
  await field.locator("summary", { hasText: "Engine 7" }).click();
  const [page] = await Promise.all([
    field.context().waitForEvent("page"),
    field.getByRole("link", { name: MARKUP }).click(),
  ]);
  await page.getByRole("heading", { name: MARKUP }).waitFor();
  await see(page, "No standing orders");
  await assertAccessible(field);
  await page.close();
});

test("an evacuation is confirmed with its count, and those who lack it are listed with their last position", async () => {
  await button(ic, "Evacuate everyone").click();
  await see(ic.getByRole("dialog"), "It goes to 4 devices");
  await ic.getByLabel("Instructions").fill(ORDER);
  await assertAccessible(ic);
  await button(ic, "Send evacuation to 4").click();

  await see(ic, "2 of 4 devices have it");
  await button(ic, "2 Missing it").click();
  await ic.getByRole("listbox", { name: "Missing it" }).waitFor();
  const rows = await ic.getByRole("listbox", { name: "Missing it" }).getByRole("option").allTextContents();
  assert.equal(rows.length, 3);
  assert.equal(rows[0], "<i>Ridge2 devices");
  assert.match(rows[2] ?? "", /^Baker.*39\.71234, -121\.54321 · \d+ (s|min) ago/);
  assert.match(rows[1] ?? "", /^Núñez.*No position known/);
});

test("a firefighter answers, and the commander sees the answer apart from the receipt", async () => {
  await see(ic, "0 accepted");
  await button(ortiz, "Unable").tap();
  await button(ic, "1 Unable").click();
  await see(ic.getByRole("listbox", { name: "Unable" }), "Ortiz");
  await button(ortiz, "Accepted").tap();
  await ortiz.getByRole("button", { name: "Accepted", pressed: true }).waitFor();
  await see(ic, "1 accepted");
  await button(ic, "1 No answer").click();
  await see(ic.getByRole("listbox", { name: "No answer" }), MARKUP);
});

test("markup in a call sign or an order stays text, and the browser refuses to make markup of a string", async () => {
  for (const page of [ic, ortiz]) {
    await page.getByText(ORDER, { exact: true }).waitFor();
    assert.equal(await page.locator("body :is(img[src=x], script, i, bdi *)").count(), 0);
  }
  await assert.rejects(ic.evaluate("document.body.insertAdjacentHTML('beforeend', '<p>')"), /TrustedHTML/);
});

test("a mayday stays up through a reload until its device, or a commander, clears it", async () => {
  const mayday = ic.getByRole("article", { name: "Mayday from Ortiz" });
  for (const clearer of [ortiz, ic]) {
    await button(ortiz, /MAYDAY/).tap();
    await ortiz.getByLabel("What is wrong").fill(MARKUP);
    await button(ortiz, "Send mayday").tap();
    await see(ortiz, "Your mayday is up");
    await see(mayday, MARKUP);
    await ic.reload();
    await see(mayday, "39.70000, -121.50000");
    if (clearer === ic) {
      await Promise.all([ic, ortiz].map(assertAccessible));
      await button(mayday, "Clear").click();
      await ic.getByLabel("How you know").fill("Seen at the engine");
      await button(ic, "Clear mayday").click();
    } else {
      await button(ortiz, "Clear my mayday").tap();
      await button(ortiz, "I no longer need help").tap();
    }
    await mayday.waitFor({ state: "detached" });
    await see(ic, "There may be maydays that are not known here. This node has no path to <i>Ridge");
    await ortiz.getByText("Your mayday is up").waitFor({ state: "detached" });
  }
  await see(ortiz, "A mayday of yours was cleared");
  assert.equal(json("maydays", "--node", "Valley").total, 0);
});

test("a report is shown in full, with its own position and readings", async () => {
  const text = `${"Spot fire over the line. ".repeat(20)}Pulling back`;
  const where = ["--position", "39.7,-121.5", "--reading", "wind_kph=70"];
  rig.run("emit", "--node", "Ortiz", "--critical", "--kind", "spot_fire", "--text", text, ...where);
  await ic.getByRole("tab", { name: "Reports" }).click();
  const report = button(ic, /spot fire Ortiz.*wind \(km\/h\) 70.*39\.70000, -121\.50000/);
  const words = report.locator(".words", { hasText: text });
  assert.ok(await words.evaluate((element) => element.scrollHeight <= element.clientHeight), "the text is cut short");
  await assertAccessible(ic);
});

test("an order is sent and cancelled by keyboard alone", async () => {
  await ic.reload();
  await loaded(ic);
  await tabTo(ic, ic.getByRole("tree"));
  for (const key of ["ArrowDown", "ArrowDown"]) await ic.keyboard.press(key);
  await tabTo(ic, button(ic, "Evacuate Valley"));
  await ic.keyboard.press("Enter");
  await see(ic.getByRole("dialog"), "It goes to 2 devices");
  await ic.keyboard.type("By keyboard");
  for (const name of ["Send evacuation", "Cancel order", "Cancel the order"]) {
    await tabTo(ic, button(ic, name));
    if (name === "Cancel order") await see(ortiz, "By keyboard");
    await ic.keyboard.press("Enter");
  }
  await see(ortiz.getByRole("article").filter({ hasText: "By keyboard" }), "Cancelled: Evacuate");
});

test("on a phone, a unit's roll call comes into view when its order is sent, and warnings stay in sight", async () => {
  const page = await rig.open(link("Engine 7"), PHONE);
  await loaded(page);
  await button(page, "Other order").tap();
  await page.getByLabel("Message").fill("From a phone");
  await button(page, "Send notice").tap();
  const count = page.getByText("2 of 2 devices have it");
  await until(
    async () => (await count.evaluate(isUncovered)) && button(page, "Ordered to evacuate").evaluate(isUncovered),
  );
  await assertAccessible(page);
  await page.context().setOffline(true);
  await button(page, "Not updating").tap();
  await until(() => page.locator(".banner").getByText("This page has lost its node").evaluate(isUncovered));
  await page.close();
});

test("an order whose answer was lost is sent once, however often it is tried", async () => {
  await ic.route("**/v1/commands", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await button(ic, "Other order").click();
  await ic.getByLabel("Message").fill("Only once");
  await button(ic, "Send notice").click();
  await see(ic, "may not have been saved");
  await button(ic, "Send notice").click();
  await ic.getByRole("dialog").waitFor({ state: "detached" });
  assert.equal(json("orders").commands.filter(({ text }) => text === "Only once").length, 1);
});

test("a page that can't reach its node says so", async () => {
  await ortiz.context().setOffline(true);
  await see(ortiz, "This page has lost its node");
  assert.equal(await ortiz.getByText("Path to command").count(), 0);
  await ortiz.context().setOffline(false);
  await see(ortiz, "Path to command");
});

test("a page that hears no more positions says so, and shows the last ones as stale", async () => {
  rig.run("emit", "--node", "Ortiz", "--position", "39.705,-121.5");
  const page = await rig.open(link("Valley"));
  /** @param {boolean} isCurrent Only a current position is drawn in blue. */
  const map = (isCurrent) =>
    page.waitForFunction((isCurrent) => {
      const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector("[role=application]"));
      const pixels = canvas?.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data;
      return pixels && new Uint32Array(pixels.buffer).includes(0xff_b5_5f_1b) === isCurrent;
    }, isCurrent);
  await page.getByRole("searchbox").fill("ortiz");
  await page.keyboard.press("Enter");
  const card = page.getByRole("region", { name: "Chosen device" });
  await see(card, "39.70500");
  await map(true);
  assert.equal(await card.getByText("stale").count(), 0);

  await page.route("**/v1/whereabouts*", (route) => route.abort());
  await see(page, "Part of this page is not updating");
  await page.clock.setSystemTime(Date.now() + 5 * 60_000);
  await see(card, /6 min ago.*stale/);
  await map(false);
  await page.close();
});

test("a team behind a ridge knows that it is cut off, and command lists it as missing", async () => {
  await see(baker, "Cut off from command");
  await see(baker, "You reach as far as <i>Ridge");
  await see(baker, "No standing order is known here, but there may be one");
  await button(baker, /MAYDAY/).tap();
  await button(baker, "Send mayday").tap();
  await see(baker, "can't tell whether command has your mayday");
  const mate = await rig.open(link("Núñez"), PHONE);
  await see(mate.getByRole("article", { name: "Mayday from Baker" }), "39.71234, -121.54321");
  await mate.close();

  await ic.reload();
  await ic.getByRole("treeitem", { name: "<i>Ridge, 2 missing" }).click();
  await ic.getByRole("tab", { name: "Missing" }).click();
  await ic.getByRole("option", { name: "Baker" }).filter({ hasText: "no contact" }).click();
  await see(ic.getByRole("region", { name: "Chosen device" }), "39.71234, -121.54321");
  await Promise.all([ic, baker].map(assertAccessible));

  const division = await rig.open(link("Alpha"));
  await see(division.getByRole("alert"), ORDER);
  await division.getByRole("tab", { name: "Links" }).click();
  await see(division.getByRole("row", { name: "<i>Ridge" }), "Down");
  await see(division.getByRole("row", { name: "Valley" }), /\d+% lost[\d.]+ kbps/);
  await assertAccessible(division);
  await division.close();
});

test("when the team comes back it is confirmed, and its mayday arrives", async () => {
  await ic.getByRole("tab", { name: "Orders" }).click();
  await button(ic, "All orders").click();
  await button(ic, /Evacuate everyone.*2 missing it/).click();
  await button(ic, "2 Missing it").click();
  await see(ic.getByRole("listbox", { name: "Missing it" }), "Baker");
  await button(field, "Bring back").click();
  await see(ic, "4 of 4 devices have it");
  await see(ic, "No one is missing this order");
  await ic.getByRole("article", { name: "Mayday from Baker" }).waitFor();
  await see(baker, "Path to command");
  await see(baker, ORDER);
});

test("a cancellation names those behind a ridge, until they are back", async () => {
  await button(field.getByRole("region", { name: "<i>Ridge" }), "Send behind a ridge").click();
  await see(baker, "Cut off from command");
  await button(ic, "Cancel order").click();
  await button(ic, "Cancel the order").click();
  await see(ic, "2 of 4 devices may still obey it");
  await see(ic.getByRole("listbox", { name: "Missing the cancellation" }), "Baker");
  await button(field, "Bring back").click();
  await see(ic, "No one is missing the cancellation");
  await see(baker.getByRole("article").filter({ hasText: ORDER }), "Cancelled: Evacuate");
});
