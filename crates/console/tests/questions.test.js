// Each question can be reached, and says what is then done.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { assertUnsaid, find, json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { keepAt, signal } from "./nodes.js";
import { assertAccessible, button, see } from "./rig.js";
import { LAPTOP, SMALL_LAPTOP, screen, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */

useIncident(`${ROSTER}Bravo,Ridge,Dozers,Diaz\nBravo,Ridge,Dozers,Evans\n`, () => {}, true);

const PLACES = { Ortiz: 39.5, Baker: 39.55, Chen: 39.45, Diaz: 39.56, Evans: 39.44 };
const TRIANGLE = /** @type {const} */ ([
  [-40, -25],
  [40, -25],
  [0, 25],
]);

/**
 * @param {Page} page
 * @param {readonly (readonly [number, number])[]} corners From the map's middle.
 */
async function draw(page, corners) {
  await button(page, "Draw an area").click();
  await see(page, "0 corners so far");
  const map = page.getByRole("application");
  const { width, height } = (await map.boundingBox()) ?? assert.fail("no map");
  for (const [x, y] of corners) await map.click({ position: { x: width / 2 + x, y: height / 2 + y } });
}

/** @type {(page: Page, target: string, opener?: string) => Promise<import("playwright-core").Locator>} */
async function askWithOthers(page, target, opener = "Evacuate") {
  await find(page, target);
  await button(page, `${opener} ${target}…`).click();
  await page.getByText("Include other units").click();
  return page.getByLabel("Another unit or device");
}

test("a name that is typed under the other units is counted before the order goes", async () => {
  for (const key of ["Enter", "Tab"]) {
    const ic = await open("ic");
    const other = await askWithOthers(ic, "Ortiz");
    await other.fill("Bravo");
    await other.press(key);
    await see(ic.getByRole("dialog"), "It goes to 3 devices");
    await see(ic.getByRole("dialog"), "Evacuate Ortiz, Bravo?");
    await button(ic, "Send evacuation to 3").click();
    await see(ic, "3 of 3 devices have it");
    rig.run("cancel", json("orders").commands[0].id);
  }
});

test("a name that was refused can be corrected", async () => {
  const ic = await open("ic");
  const other = await askWithOthers(ic, "Ortiz");
  await other.fill("Bakr");
  await Promise.all([ic.waitForResponse("**/v1/commands"), button(ic, "Send evacuation").press("Enter")]);
  await see(ic.getByRole("alert"), /Refused: .*Bakr/);
  await other.fill("Baker");
  await button(ic, "Send evacuation").press("Enter");
  await see(ic, "2 of 2 devices have it");
  rig.run("cancel", json("orders").commands[0].id, "--wait");
});

test("a reassignment offers no list, and its question counts only whom it moves", async () => {
  const ic = await open("ic");
  await (await askWithOthers(ic, "Chen", "Other order to")).fill("Bravo");
  await button(ic, /^Include$/).click();
  await ic.getByLabel("Kind").selectOption("Reassignment");
  await button(ic, "Send reassignment to 1").waitFor();
  await assertUnsaid(ic, /Include other units/);
  await ic.getByLabel("Crew to join").fill("Engine 7");
  await button(ic, "Send reassignment to 1").click();
  await see(ic, "1 of 1 device have moved");
});

test("an area may be closed on its first corner, and an empty one gets a warning", async (t) => {
  await keepAt(t, PLACES);
  const ic = await open("ic");
  await draw(
    ic,
    [...TRIANGLE, /** @type {const} */ ([-38, -29])].map(([x, y]) => [x - 150, y]),
  );
  await see(ic, "It is for about 0 devices");
  await button(ic, "Evacuate this area").click();
  await see(ic.getByRole("dialog"), "No one would get it now");
});

test("a list is counted while an area is drawn, with few calls", async (t) => {
  await keepAt(t, PLACES);
  const ic = await open("ic");
  await draw(ic, TRIANGLE);
  await (await askWithOthers(ic, "Valley")).fill("Bravo");
  await button(ic, /^Include$/).click();
  await see(ic.getByRole("dialog"), "It goes to 5 devices");
  let previews = 0;
  ic.on("request", (request) => {
    previews += Number(request.url().endsWith("/preview"));
  });
  const start = Date.now();
  await setTimeout(2000);
  assert.ok(previews <= 2 + (Date.now() - start) / 1000, `${previews} previews`);
});

test("a question does not say that all were heard in the last minute if one was not", async () => {
  const older = (/** @type {{summaries: object[]}} */ { summaries }) => ({
    summaries: summaries.map((summary) => ({ ...summary, oldest_ms: 61_000 })),
  });
  const ic = await open("ic", { "/v1/summaries": older });
  await button(ic, "Evacuate everyone").click();
  await see(ic.getByRole("dialog"), /5 heard in the last 2 min.*Longest unheard: 6\d s/);
});

test("an area can be sent from a laptop while maydays are open", async (t) => {
  await keepAt(t, PLACES);
  for (const node of ["Baker", "Chen"]) rig.run("mayday", "Trapped", "--node", node);
  for (const laptop of [screen(1366, 768), LAPTOP, SMALL_LAPTOP]) {
    const ic = await open("ic", {}, laptop);
    await see(ic, "2 open maydays");
    await draw(ic, TRIANGLE);
    await seeInView(ic, /Evacuate this area/);
    await seeInView(ic, /2 open maydays/);
    await assertAccessible(ic);
  }
});

test("where warnings and evacuations leave an area no room, its button is scrolled to", async () => {
  const { id } = json("order", "evacuate", "Alpha", "North\nthen\neast\nto the road", "--wait");
  const alpha = await open("Alpha", { "/v1/status": { unheard: ["Valley"], cannot_save: true } }, screen(1024, 530));
  await see(alpha, "2 open maydays");
  await button(alpha, "Draw an area").press("Enter");
  await see(alpha, "0 corners so far");
  const { x, y } = (await alpha.locator(".middle").boundingBox()) ?? assert.fail("no map");
  await alpha.mouse.move(x + 20, y + 10);
  await alpha.mouse.wheel(0, 1000);
  await seeInView(alpha, /Evacuate this area/);
  rig.run("cancel", id, "--wait");
});

test("whoever clears a mayday second is told that their words were not saved", async () => {
  const { id } = json("mayday", "Hurt", "--node", "Diaz");
  const deputy = await open("ic2");
  const card = deputy.getByRole("article", { name: "Mayday from Diaz" });
  await button(card, "Clear").click();
  await deputy.getByLabel("How you know").fill("Flown out");
  await until(() => rig.run("maydays").includes(id));
  rig.run("clear", id, "Walked out");
  await card.waitFor({ state: "detached" });
  await button(deputy, "Clear mayday").click();
  await see(deputy.getByRole("dialog"), /cleared already, by ic.*Your words were not saved/);
});

test("the question of a list says how many are out of contact", async () => {
  signal("Evans", "SIGSTOP");
  await until(() => json("summary").present === 4);
  const ic = await open("ic");
  await (await askWithOthers(ic, "Ridge")).fill("Ortiz");
  await button(ic, /^Include$/).click();
  await see(ic.getByRole("dialog"), "It goes to 3 devices");
  await see(ic.getByRole("dialog"), "1 out of contact");
});

test("a question takes the keys from the moment that it is asked, however long the next frame takes", async () => {
  const page = await open("ic");
  await see(page, /\d of \d present/);
  const focused = await button(page, "Evacuate everyone").evaluate((/** @type {HTMLElement} */ it) => {
    it.click();
    return document.activeElement?.matches("dialog[open] textarea");
  });
  assert.ok(focused);
});
