// Each caller is shown with their own place and their latest words, though several share a radio.

import assert from "node:assert/strict";
import { test } from "node:test";
import { clearMaydays, json, open, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";

useIncident();

/** As a TAK gateway raises the call of a handset that does not give the radio's position. */
const APART = "Diaz is pinned Is at 40.10000, -121.50000 [not followed]. (TAK 0123abcd)";

/** @param {number} total */
const untilOpen = (total) =>
  until(() => ["ic", "Ortiz", "Baker"].every((node) => json("maydays", "--node", node).total === total));

/** @param {string} device */
async function callFromTwoPlaces(device) {
  await clearMaydays("Ortiz", "Baker");
  for (const text of [APART, "Leg broken"]) rig.run("mayday", text, "--node", device);
  rig.run("emit", "--node", device, "--position", "39.7,-121.5");
  await untilOpen(2);
}

test("two callers on one radio each have a card and a point, and are cleared apart", async () => {
  await callFromTwoPlaces("Baker");
  for (const node of ["Ortiz", "ic"]) {
    const page = await open(node);
    const cards = page.getByRole("article", { name: "Mayday from Baker" });
    await see(cards, "Last position: 39.70000");
    assert.equal(await cards.count(), 2);
    assert.match(await cards.filter({ hasText: "Diaz" }).innerText(), /Last position: 40\.10000/);
    assert.match(await cards.filter({ hasText: "Leg broken" }).innerText(), /Last position: 39\.70000/);
    await see(page, /from 2 places/);
    await assertAccessible(page);
  }
  const ic = await open("ic");
  const card = ic.getByRole("article").filter({ hasText: "Diaz" });
  await see(ic, "2 devices with no position");
  await button(card, "Locate").click();
  // Close up, the radio's own mayday is far off the map, and only a mayday is drawn in red.
  await ic.waitForFunction(() => {
    const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector("[role=application]"));
    const pixels = canvas.getContext("2d")?.getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data;
    return pixels && new Uint32Array(pixels.buffer)[0] === 0xff_22_1c_c0;
  });
  await button(card, "Clear").click();
  await ic.getByLabel("How you know").fill("Freed");
  await button(ic, "Clear mayday").click();
  await untilOpen(1);
  assert.equal(json("maydays").maydays[0].text, "Leg broken");
});

test("a lone caller who is apart is not drawn at the radio's newer position", async () => {
  await callFromTwoPlaces("Baker");
  rig.run("clear", json("maydays").maydays[0].id, "Splinted");
  // Ages are only bounds, so the radio's position must be much the newer.
  await until(() => json("maydays").maydays[0].age_ms > 6000);
  rig.run("emit", "--node", "Baker", "--position", "39.71,-121.5");
  await until(() => rig.run("positions").includes("39.71"));
  const ic = await open("ic");
  await see(ic, "2 devices with no position");
  assert.match(await ic.getByRole("article", { name: "Mayday from Baker" }).innerText(), /Last position: 40\.10000/);
});

test("a holder who no longer needs help does not clear the radio's other caller", async () => {
  await callFromTwoPlaces("Ortiz");
  const ortiz = await open("Ortiz");
  await button(ortiz, "Clear my mayday").first().tap();
  const asked = await ortiz.getByRole("dialog").innerText();
  assert.match(asked, /Leg broken/);
  await assertAccessible(ortiz);
  await button(ortiz, "I no longer need help").tap();
  await untilOpen(1);
  assert.equal(json("maydays").maydays[0].text, APART);
});

test("a call of unknown age is not folded away as an earlier one", async () => {
  const call = { device: "Chen", crew: "Hotshots", position: null };
  const trapped = { ...call, id: "new", text: "Trapped", age_ms: null };
  const ankle = { ...call, id: "old", text: "Twisted ankle", age_ms: 70_000 };
  for (const maydays of [
    [trapped, ankle],
    [{ ...ankle, age_ms: null }, trapped],
    // An age is only a bound, and the node knows the order within one start of a radio.
    [{ ...trapped, age_ms: 71_000 }, ankle],
  ]) {
    const ic = await open("ic", { "/v1/maydays": { maydays, total: 2 } });
    assert.match(await ic.getByRole("article", { name: "Mayday from Chen" }).innerText(), /Trapped/);
  }
});

test("no words are folded away while any of the calls may be the last", async () => {
  const call = { device: "Chen", crew: "Hotshots", position: null, age_ms: null };
  const maydays = ["One", "Two", "Three", "Trapped"].map((text) => ({ ...call, id: text, text }));
  const ic = await open("ic", { "/v1/maydays": { maydays, total: 4 } });
  assert.match(await ic.getByRole("article", { name: "Mayday from Chen" }).innerText(), /Trapped/);
  await assertAccessible(ic);
});

test("two handsets with no fix each have a card", async () => {
  const call = { device: "Chen", crew: "Hotshots", position: null, age_ms: 5000 };
  const maydays = ["Ankle (TAK a41c4d81)", "Trapped (TAK de5a3013)"].map((text) => ({ ...call, id: text, text }));
  const ic = await open("ic", { "/v1/maydays": { maydays, total: 2 } });
  await see(ic, "2 open maydays from 1 device");
  assert.equal(await ic.getByRole("article", { name: "Mayday from Chen" }).count(), 2);
});
