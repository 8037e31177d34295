// One who is off shift is marked, listed apart, and still missing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, find, json, open, rig, sendBehindRidge, until, useIncident } from "./incident.js";
import { assertAccessible, button, DESK, PHONE, see } from "./rig.js";

useIncident(`division,strike_team,crew,device,medic
Alpha,Valley,Engine 7,Ortiz,1
Alpha,Valley,Engine 7,Baker,
`);

test("a holder goes off shift, and command and the crew see it", async () => {
  rig.run("emit", "--node", "Ortiz", "--position", "39.5,-120.2");
  const ortiz = await open("Ortiz");
  await button(ortiz, "Go off shift…").click();
  await button(ortiz.getByRole("dialog"), "Go off shift").press("Enter");
  await see(ortiz, "You are off shift");
  await assertAccessible(ortiz);

  const baker = await open("Baker", {}, PHONE);
  await baker.getByText("Where my crew is").click();
  await see(baker, /Ortiz · Off shift/);
  rig.run("emit", "--node", "Baker", "--kind", "mayday", "--position", "39.501,-120.2");
  for (const screen of [DESK, PHONE]) {
    const ic = await open("ic", {}, screen);
    await find(ic, "Ortiz");
    await see(ic.getByLabel("Chosen device"), "Off shift");
    await button(ic, "Nearest help").press("Enter");
    await see(ic.getByRole("dialog"), /Off shift · Engine 7/);
  }
});

test("one who is off shift is listed apart, and is missing an order until it comes", async () => {
  const field = await sendBehindRidge("Valley", "Ortiz");
  const { id } = json("order", "evacuate", "ic", "Go south");
  for (const screen of [DESK, PHONE]) {
    const ic = await open("ic", {}, screen);
    await button(ic, /Go south/).click();
    await see(ic.getByRole("option", { name: /Ortiz/ }), /Lacks the order.*off shift/);
    await button(ic, "2 Missing it").click();
    await ic.getByRole("listbox", { name: "Missing it" }).waitFor();
    const rows = ic.getByRole("listbox").getByRole("option");
    await rows.nth(3).waitFor();
    const listed = (await rows.allTextContents()).join("|");
    assert.match(listed, /^Valley1 device\|Baker[^|]*\|Off shift1 device\|Ortizoff shift/);
    await assertAccessible(ic);
  }

  await button(field, /Bring/).click();
  const ortiz = await open("Ortiz");
  await see(ortiz, "Go south");
  await until(() => json("orders", id).applied === 2);
  await button(ortiz, "Go on shift…").press("Enter");
  await button(ortiz.getByRole("dialog"), "Go on shift").press("Enter");
  await button(ortiz, "Go off shift…").waitFor();
  await assertUnsaid(ortiz, /You are off shift/);
  await until(() => json("orders", id).off_shift === undefined);
});

test("a radio that can't tell offers both answers", async () => {
  const doubts = [{ code: "maybe_off_shift", text: "It can't tell." }];
  const ortiz = await open("Ortiz", { "/v1/status": { doubts } });
  for (const answer of ["Go on shift…", "Go off shift…"]) await button(ortiz, answer).waitFor();
});
