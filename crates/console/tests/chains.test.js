// Pages of those whose place in the tree is unusual, or is changing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { signal } from "./nodes.js";
import { button, PHONE, see } from "./rig.js";

useIncident(`${ROSTER}Alpha,Ridge,Dozers,Diaz
Alpha,Creek,Tenders,Evans
Bravo,Mesa,Fallers,Frank
Bravo,Mesa,Swampers,Gray
Bravo,Mesa,Sawyers,Hill
`);

test("a message keeps its addressee when the chain grows shorter", async () => {
  const frank = await open("Frank", {}, PHONE);
  await button(frank, "Send a message").click();
  await frank.getByRole("combobox").selectOption("ic");
  await frank.getByRole("textbox").fill("Bridge is out");
  rig.run("unit", "move", "Fallers", "--under", "Bravo", "--direct");
  await until(async () => (await frank.locator("option").count()) === 3);
  await button(frank, "Send the message").press("Enter");
  await see(frank.locator("article"), "Bridge is out");
  assert.match(await frank.locator("article.message").innerText(), /To ic/);
});

test("no other addressee takes the place of one that leaves the chain", async () => {
  const hill = await open("Hill", {}, PHONE);
  await button(hill, "Send a message").click();
  await hill.getByRole("combobox").selectOption("Mesa");
  rig.run("unit", "move", "Sawyers", "--under", "Valley");
  await hill.locator("option[value=Valley]").waitFor({ state: "attached" });
  assert.equal(await hill.getByRole("combobox").inputValue(), "Mesa");
});

test("a single resource's crew is those who work directly for the same unit", async () => {
  for (const device of ["Baker", "Chen"]) rig.run("order", "reassign", device, "--to", "Alpha", "--wait");
  const baker = await open("Baker", {}, PHONE);
  await baker.getByText("Where my crew is").click();
  await see(baker.locator(".nearby"), "Chen");
  assert.deepEqual(await baker.locator(".nearby li > b:first-child").allInnerTexts(), ["Chen"]);
});

test("a moved team keeps the old division's evacuation of one of its crews", async () => {
  json("order", "evacuate", "Tenders", "Go north", "--node", "Alpha", "--wait");
  json("order", "evacuate", "Tenders", "Go now", "--wait");
  const creek = await open("Creek");
  for (const words of ["Go north", "Go now"]) await see(creek.locator(".banner.grave"), words);
  await assertUnsaid(creek, /former unit/);
  rig.run("unit", "move", "Creek", "--under", "Bravo");
  await see(creek.locator(".banner", { hasText: "Go north" }), "Your former unit's: Evacuate Tenders");
  assert.equal(await creek.getByText("Your former unit's").count(), 1);
});

test("the old division's evacuation is grave for as long as a move is unsaved", async (t) => {
  const [ridge, diaz] = [await open("Ridge"), await open("Diaz", {}, PHONE)];
  const bravo = signal("Bravo", "SIGSTOP");
  t.after(() => process.kill(bravo, "SIGCONT"));
  rig.run("unit", "move", "Ridge", "--under", "Bravo");
  await until(() => json("status", "Ridge").chain[0].unit === "Bravo");
  json("order", "evacuate", "Ridge", "Go west", "--node", "Alpha");
  await see(diaz.locator("article"), "Go west");
  await assertUnsaid(diaz, /former unit/i);
  await see(ridge.locator(".banner.grave"), "Go west");
  await assertUnsaid(ridge, /former unit/i);
  process.kill(bravo, "SIGCONT");
  await see(ridge, "Your former unit's: Evacuate Ridge");
});

test("the question counts a retired radio that the order will wait for", async (t) => {
  const gray = signal("Gray", "SIGSTOP");
  t.after(() => process.kill(gray, "SIGCONT"));
  rig.run("unit", "retire", "Swampers");
  const ic = await open("ic");
  await see(ic, "7 of 7 present");
  await button(ic, "Evacuate everyone").click();
  await see(ic.getByRole("dialog"), "It goes to 8 devices");
  await see(ic.getByRole("dialog"), "1 out of contact");
  await button(ic, "Send evacuation to 8").click();
  await see(ic, "7 of 8 devices have it");
});
