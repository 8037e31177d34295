// The second command post's page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { button, see } from "./rig.js";

useIncident(ROSTER, () => {}, true);

test("the deputy cancels an order of ic, evacuates everyone and clears a mayday", async () => {
  const deputy = await open("ic2");
  await see(deputy, "3 of 3 present");
  const { id } = json("order", "evacuate", "Valley", "North", "--wait");
  await button(deputy, /Evacuate Valley/).click();
  await button(deputy, "Cancel order").click();
  await button(deputy, "Cancel the order").click();
  await until(() => json("orders", id).state === "cancelled");

  await button(deputy, "Evacuate everyone").click();
  await deputy.keyboard.type("South");
  await button(deputy, "Send evacuation").click();
  await see(await open("Ortiz"), "South");
  await until(() => json("orders").commands.length === 1);
  assert.equal(json("orders").commands[0].issuer, "ic2");

  rig.run("emit", "--node", "Baker", "--kind", "mayday", "--text", "Trapped");
  await see(deputy, "Trapped");
  await button(deputy, /^Clear/).click();
  await deputy.getByLabel("How you know").fill("Seen at the engine");
  await button(deputy, "Clear mayday").click();
  await until(() => json("maydays", "--node", "Baker").total === 0);
});
