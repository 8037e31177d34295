// A warning to a crew, a reason for an answer, and the nearest help.

import assert from "node:assert/strict";
import { test } from "node:test";
import { json, open, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, DESK, PHONE, see } from "./rig.js";

useIncident(`division,strike_team,crew,device,kind,medic
Alpha,Valley,Engine 7,Ortiz,lookout,
Alpha,Valley,Engine 7,Baker,sawyer,
Alpha,Valley,Hotshots,Chen,paramedic,1
`);

test("a lookout warns the crew and learns that all have it, and word goes up to command", async () => {
  const [ortiz, baker, ic] = [await open("Ortiz"), await open("Baker", {}, PHONE), await open("ic")];
  for (const [to, text] of Object.entries({ "Engine 7": "Spot fire <b>below</b> you", ic: "The road is cut" })) {
    await button(ortiz, "Send a message").click();
    await ortiz.getByRole("textbox").fill(text);
    await ortiz.getByRole("combobox").selectOption(to);
    await button(ortiz, "Send the message").click();
    await see(ortiz, `${to} has it`);
  }
  await see(ortiz, "Every radio of Engine 7 has it");
  await see(baker, "Spot fire <b>below</b> you");
  await see(ic, "New: Message from Ortiz");
  await button(ic, "Show").first().click();
  await see(ic.getByRole("tabpanel"), "The road is cut");
  for (const page of [ortiz, baker, ic]) await assertAccessible(page);
});

test("one who is unable says why, and command reads it in the roll call", async () => {
  rig.run("order", "evacuate", "Engine 7", "Go south");
  const [ortiz, ic] = [await open("Ortiz"), await open("ic")];
  await button(ortiz, "Unable").press("Enter");
  await button(ortiz, "Say why").click();
  await ortiz.getByLabel("Your reason").fill("A tree is across the road");
  await button(ortiz, "Send the reason").click();
  await button(ic, /Go south/).click();
  await button(ic, "1 Unable").click();
  await see(ic.getByRole("list", { name: "Reasons" }), "Ortiz: A tree is across the road");
});

test("one press on a mayday lists the nearest medics, and a radio shows its crew", async () => {
  for (const [node, lat] of Object.entries({ Ortiz: 39.5, Baker: 39.501, Chen: 39.48 })) {
    rig.run("emit", "--node", node, "--position", `${lat},-120.2`);
  }
  rig.run("emit", "--node", "Ortiz", "--kind", "mayday", "--text", "Hurt");
  await until(() => json("positions").features.length === 3);
  for (const screen of [DESK, PHONE]) {
    const ic = await open("ic", {}, screen);
    await see(ic, "of 3 present");
    await button(ic, "Nearest help").click();
    const list = ic.getByRole("dialog");
    await see(list, /Chen · 2.2 km S, at 180°/);
    assert.equal(await list.getByRole("listitem").count(), 1);
    await list.getByLabel("Who has").selectOption("Anyone");
    await see(list, /Baker · 11\d m N/);
    await assertAccessible(ic);
  }
  const baker = await open("Baker", {}, PHONE);
  await baker.getByText("Where my crew is").click();
  await see(baker, /Ortiz · 11\d m S/);
});
