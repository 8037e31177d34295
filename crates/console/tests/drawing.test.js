// What the reader is pressing, or has the focus on, stays theirs while the page changes round it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { open, useIncident } from "./incident.js";
import { nextFrame } from "./pace.js";
import { button, see } from "./rig.js";

/** @import { Changes } from "./incident.js" */

useIncident();

/** @type {(device: string, fields?: object) => object} */
const call = (device, fields) => ({ id: device, device, text: "", age_ms: 1, position: null, crew: "", ...fields });
/** @type {(...maydays: object[]) => object} */
const listOf = (...maydays) => ({ maydays, total: maydays.length });

test("a button keeps the focus when another comes in before it, and when its card moves", async () => {
  /** @type {Changes} */
  const changes = { "/v1/maydays": listOf(call("Chen"), call("Baker")) };
  const ic = await open("ic", changes);
  const card = ic.getByRole("article", { name: "Mayday from Baker" });
  const hasFocus = () => button(card, "Clear").evaluate((it) => it === document.activeElement);
  await button(card, "Clear").focus();
  changes["/v1/maydays"] = listOf(call("Chen"), call("Baker", { position: { lat: 39.7, lon: -121.5 } }));
  await button(card, "Nearest help").waitFor();
  assert.ok(await hasFocus(), "the focus is on another button");
  changes["/v1/maydays"] = listOf(call("Baker"), call("Chen"));
  await see(ic.getByRole("article").first(), "Baker");
  assert.ok(await hasFocus(), "the focus is lost");
});

test("a press is not lost to a banner that would move its button, and one that goes on does not stop the page", async () => {
  /** @type {Changes} */
  const changes = { "/v1/status": {} };
  const ic = await open("ic", changes);
  // The timer that a press starts is the test's to end, so no slow machine can make a press a long one.
  await ic.evaluate(`const later = setTimeout;
    setTimeout = (end, ms) => (event?.type === "pointerdown" ? ((globalThis.endWait = end), -1) : later(end, ms)); 0`);
  await ic.getByRole("tab", { name: "Links" }).hover();
  await ic.mouse.down();
  changes["/v1/status"] = { cannot_save: true };
  await ic.waitForResponse(async (it) => it.url().includes("v1/status") && (await it.json()).cannot_save === true);
  await ic.waitForRequest(/v1\/status/);
  await nextFrame(ic);
  await ic.mouse.up();
  await see(ic, "disk is failing");
  assert.equal(await ic.getByRole("tab", { selected: true }).innerText(), "Links");

  await ic.getByRole("tab", { name: "Orders" }).hover();
  await ic.mouse.down();
  changes["/v1/status"] = { clashes: ["Chen"] };
  await ic.evaluate("endWait()");
  await see(ic.locator(".banner"), "two radios");
});
