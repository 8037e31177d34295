// What a commander or a firefighter would look for, and once could not find or reach.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach, test } from "node:test";
import {
  assertUnsaid,
  cancelAll,
  clearMaydays,
  find,
  json,
  open,
  ROSTER,
  rig,
  until,
  untilPlaced,
  useIncident,
} from "./incident.js";
import { poster, signal } from "./nodes.js";
import { assertAccessible, button, isUncovered, see } from "./rig.js";
import { LAPTOP, SMALL_PHONE, screen, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */

const breakAlarm = () => appendFileSync(join(rig.dir, "incident/nodes/Diaz/node.toml"), 'alarm = "./no-such-buzzer"\n');
useIncident(`${ROSTER}Alpha,Valley,Spare,Diaz\nAlpha,Valley,Pumps,Evans\n`, breakAlarm, true);
afterEach(async () => {
  cancelAll();
  await clearMaydays("Ortiz");
});

/** @type {(node: string, lat: number, readings?: object) => Promise<void>} */
const put = (node, lat, readings = {}) =>
  poster(node)("/v1/events", { class: "telemetry", position: { lat, lon: -121.5 }, readings });

/**
 * Where the map has drawn in this colour, as the middle of those pixels on the screen.
 * @param {Page} page
 * @param {number[]} colour
 */
const paintedAt = (page, colour) =>
  page.getByRole("application").evaluate((/** @type {HTMLCanvasElement} */ canvas, colour) => {
    const { data = [] } = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height) ?? {};
    const [{ left, top }, found] = [canvas.getBoundingClientRect(), { x: 0, y: 0, size: 0 }];
    for (let at = 0; at < data.length / 4; at++) {
      if (colour.some((level, part) => data[4 * at + part] !== level)) continue;
      Object.assign(found, { x: found.x + (at % canvas.width), y: found.y + at / canvas.width, size: found.size + 1 });
    }
    const [x, y] = [left + found.x / found.size, top + found.y / found.size];
    return { size: found.size, isBare: found.size > 0 && document.elementFromPoint(x, y) === canvas };
  }, colour);

test("the tab of faults names each, on the deputy too, and follows the chosen unit", async () => {
  await Promise.all(
    ["Ortiz", "Baker", "Diaz", "Evans"].map((it) => put(it, 39.8, { battery_pct: it === "Baker" ? 9 : 90 })),
  );
  const ic = await open("ic2", {}, LAPTOP);
  await ic.getByRole("tab", { name: "Health" }).click();
  await see(ic, "3 faults among the 5 devices of ic");
  await see(ic.getByRole("option", { name: /Diaz/ }), "Its alarm fails");
  await see(ic.getByRole("option", { name: /Baker/ }), "Its battery is at 9%");
  await see(ic.getByRole("option", { name: /Chen/ }), "no fix");
  await assertAccessible(ic);
  await find(ic, "Pumps");
  await see(ic, "✓ No faults among the 1 device of Pumps");
});

test("a caller is located clear of the card, and a team-mate is told the way", async () => {
  await Promise.all([put("Ortiz", 39.8), put("Baker", 39.805)]);
  await untilPlaced({ Ortiz: 39.8, Baker: 39.805 });
  rig.run("mayday", "Trapped", "--node", "Baker");
  const ic = await open("ic", {}, screen(1366, 768));
  await button(ic, "Locate").click();
  await see(ic.getByRole("region", { name: "Chosen device" }), "battery");
  await until(async () => (await paintedAt(ic, [192, 28, 34])).isBare);

  const ortiz = await open("Ortiz");
  await seeInView(ortiz, /557 m N, at 0° true/, ".team-maydays");
  await ortiz.getByText("Where my crew is").tap();
  await see(ortiz.locator(".nearby li", { hasText: "Baker" }), "Has a mayday open");
});

test("an order to an area comes into view when it is opened, and Escape stops a drawing", async () => {
  const ring = [
    [-120, 41],
    [-119.9, 41],
    [-119.9, 41.1],
    [-120, 41],
  ];
  await poster("ic")("/v1/commands", {
    kind: "evacuate",
    text: "Far away",
    area: { type: "Polygon", coordinates: [ring] },
  });
  const ic = await open("ic", {}, LAPTOP);
  await button(ic, /Far away/).click();
  await until(async () => (await paintedAt(ic, [27, 95, 181])).size > 300);

  await button(ic, "Draw an area").click();
  for (const [x, y] of [
    [60, 60],
    [120, 60],
    [120, 120],
  ])
    await ic.getByRole("application").click({ position: { x: x ?? 0, y: y ?? 0 } });
  await see(ic, "No one was last seen in it");
  await ic.keyboard.press("Escape");
  await button(ic, "Stop drawing").waitFor({ state: "detached" });
});

test("a list may be typed with commas", async () => {
  const ic = await open("ic");
  await find(ic, "Hotshots");
  await button(ic, "Evacuate Hotshots…").click();
  await ic.getByText("Include other units").click();
  await ic.getByLabel("Another unit or device").fill("Ortiz, Pumps,");
  await button(ic, "Send evacuation to 3").click();
  await until(() => json("orders").commands[0]?.target_names.toSorted().join() === "Hotshots,Ortiz,Pumps");
});

test("a call sign that was mistyped on the deputy can be removed, and still has a record", async () => {
  const ic2 = await open("ic2", {}, LAPTOP);
  await find(ic2, "Pumps");
  await until(() => button(ic2, "Enrol a device…").evaluate(isUncovered));
  await button(ic2, "Enrol a device…").click();
  await see(ic2, "echelon enrol NAME --replace --node ic2");
  await ic2.getByLabel("Call sign").fill("Fxo");
  await button(ic2, "Enrol the device").click();
  await find(ic2, "Fxo");
  await button(ic2, "Revoke…").click();
  await ic2.getByLabel("Type its call sign").fill("Evans");
  await button(ic2, "Revoke the radio").click();
  await see(ic2, "that is not Fxo");
  await ic2.getByLabel("Type its call sign").fill("Fxo");
  await button(ic2, "Revoke the radio").click();
  await button(ic2, "Record of a former device…").click();
  await see(ic2.getByRole("dialog"), "revoked");
  await button(ic2, "Close").click();
  await button(ic2, "Record of the unit…").click();
  await see(ic2.getByRole("dialog", { name: "Record of Pumps" }), /\d+ lines?, each/);
});

test("a crew-mate's warning comes above the orders that are over, and every button takes a glove", async () => {
  const ortiz = await open("Ortiz", {}, SMALL_PHONE);
  for (const words of ["One", "Two"])
    rig.run("cancel", json("order", "evacuate", "Ortiz", words, "--wait").id, "--wait");
  await see(ortiz.locator("article.ended"), "Two");
  rig.run("say", "Engine 7", "Spot fire below you", "--node", "Baker");
  await seeInView(ortiz, /Spot fire below you/, "main");
  await ortiz.getByText("Radio links").tap();
  const heights = await ortiz
    .getByRole("button")
    .evaluateAll((all) => all.map((it) => it.getBoundingClientRect().height));
  assert.ok(Math.min(...heights) >= 44, `${heights}`);
});

test("the old answer is never ticked once the radio has the new one", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Leave now.", "--wait");
  rig.run("reply", id, "accepted", "--node", "Ortiz");
  const ortiz = await open("Ortiz");
  await ortiz.getByRole("button", { name: "Accepted", pressed: true }).waitFor();
  await ortiz.route("**/v1/tallies*", () => {});
  await button(ortiz, "Unable").tap();
  await ortiz.getByRole("button", { name: /^Unable$/, pressed: true }).waitFor();
  await see(ortiz, "The node is slow to answer");
  await assertUnsaid(ortiz, /signal timed out/);
});

test("a retired radio's mayday offers no reply, and the banner of a relay that is off can be cleared", async () => {
  rig.run("mayday", "Trapped", "--node", "Diaz");
  const ic = await open("ic");
  await button(ic, "Reply…").waitFor();
  for (const node of ["Diaz", "Spare"]) signal(node, "SIGKILL");
  rig.run("unit", "retire", "Spare");
  await button(ic, "Spare is off…").click();
  await button(ic, "Its radios are all off").click();
  await ic.getByText("The relays of these are out of reach").waitFor({ state: "detached" });
  await ic.getByRole("article", { name: "Mayday from Diaz" }).waitFor();
  assert.equal(await button(ic, "Reply…").count(), 0);
});
