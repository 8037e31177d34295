// A command post changes the tree from its page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, json, open, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";

useIncident();

/** @param {string} unit */
const parentOf = (unit) => json("units").units.find((/** @type {{name: string}} */ { name }) => name === unit)?.parent;

test("a unit is added, has a crew moved into it, and is retired with that crew", async () => {
  const ic = await open("ic");
  await find(ic, "Alpha");
  await button(ic, "Add a unit").click();
  await ic.getByLabel("Name").fill("valley");
  await ic.getByLabel("Address of its relay").fill(`127.64.${(process.pid >> 8) & 255}.${process.pid & 255}:21900`);
  await button(ic, "Add the unit").click();
  await see(ic, /Refused: .* is the name of a strike team already/);
  await ic.getByLabel("Name").fill("Hotshots");
  await button(ic, "Add the unit").click();
  await see(ic, /Refused: .* is the name of a crew already/);
  await ic.getByLabel("Name").fill("S/T 9");
  await button(ic, "Add the unit").click();
  await until(() => parentOf("S/T 9") === "Alpha");
  rig.run("unit", "replace", "S/T 9");

  await find(ic, "S/T 9");
  await find(ic, "Hotshots");
  await button(ic, "Transfer it").click();
  await ic.getByLabel("New strike team").selectOption("S/T 9");
  await button(ic, "Move the unit").click();
  await until(() => json("status", "Hotshots").parent === "S/T 9");
  assert.equal(json("order", "notice", "S/T 9", "Check", "--wait").applied, 1);

  await find(ic, "S/T 9");
  await see(ic, "1 of 1 present");
  await button(ic, "Retire it").click();
  await assertAccessible(ic);
  await ic.getByLabel("Its radios").selectOption("may still be on");
  await button(ic, "Retire the unit and 1 device").click();
  await until(() => !parentOf("S/T 9") && !parentOf("Hotshots"));
  await find(ic, "Alpha");
  await see(ic, "2 of 2 present");
});

test("a dozer is enrolled directly in a division, and is shown there", async () => {
  const ic = await open("ic");
  await find(ic, "Alpha");
  await button(ic, "Enrol a device").click();
  await ic.getByLabel("Call sign").fill("DZ40");
  await button(ic, "Enrol the device").click();
  await see(ic, "2 of 3 present");
  await find(ic, "DZ40");
  assert.equal(json("roster").members.find((/** @type {{device: string}} */ it) => it.device === "DZ40").crew, "Alpha");
});

test("only a command post offers to change the tree", async () => {
  const division = await open("Alpha");
  await see(division, /of \d present/);
  assert.equal(await button(division, /Add a unit|Retire it/).count(), 0);
});

test("a wall map shows the incident, and can change nothing", async () => {
  const wall = await rig.open(rig.run("console", "--read-only"));
  await see(wall, /of \d present/);
  await see(wall, "view only");
  assert.equal(await button(wall, /^Evacuate/).count(), 0);
  await button(wall, "Add a unit").click();
  await wall.getByLabel("Name").fill("Bravo");
  await wall.getByLabel("Address of its relay").fill("127.0.0.1:21901");
  await button(wall, "Add the unit").click();
  await see(wall, "this token only reads");
  assert.equal(parentOf("Bravo"), undefined);
});
