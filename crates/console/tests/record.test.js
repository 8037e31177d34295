// The record of an order or a device, on the page and as a file.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { find, json, open, rig, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";

useIncident();

const TEXT = '=1+1, <b>"Cañón"</b>';

/** @param {import("playwright-core").Page} page */
async function downloaded(page) {
  const [file] = await Promise.all([page.waitForEvent("download"), button(page, "Download CSV").click()]);
  return readFileSync(await file.path(), "utf8").trim();
}

test("the record of an order, and of a device, is shown and downloaded as the command line prints it", async () => {
  const { id } = json("order", "evacuate", "Engine 7", TEXT, "--wait");
  const ic = await open("ic");
  await ic.getByText(TEXT).first().click();
  await button(ic, "Record…").click();
  await see(ic, /^5 lines/);
  await ic.getByRole("row", { name: /received Baker/ }).waitFor();
  await see(ic.getByRole("dialog"), TEXT);
  await assertAccessible(ic);
  assert.equal(await downloaded(ic), rig.run("record", "--id", id));
  await button(ic.getByRole("dialog"), "Close").click();

  await find(ic, "Ortiz");
  await button(ic.getByLabel("Chosen device"), "Record…").click();
  await ic.getByRole("row", { name: /received Ortiz/ }).waitFor();
  assert.doesNotMatch(await ic.getByRole("dialog").innerText(), /Baker/);
  assert.equal(await downloaded(ic), rig.run("record", "--device", "Ortiz"));
});

test("a record that breaks off is not shown as whole", async () => {
  const ic = await open("ic", { "/v1/record/lines": { next: "no cursor" } });
  await ic.route(/after=no/, (route) => route.abort());
  await find(ic, "Ortiz");
  await button(ic, "Record…").click();
  await see(ic, "These lines are not all.");
});
