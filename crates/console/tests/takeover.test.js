// Incident command dies, and the deputy's page takes over, on links that lose 30% of their packets.

import { test } from "node:test";
import { json, open, ROSTER, until, useIncident } from "./incident.js";
import { signal } from "./nodes.js";
import { button, see } from "./rig.js";

useIncident(`${ROSTER}Bravo,Ridge,Dozers,Diaz\n`, () => {}, true);

test("when ic is killed, the deputy's page cancels its order, evacuates everyone and clears a mayday", async () => {
  const [ic, deputy, ortiz] = [await open("ic"), await open("ic2"), await open("Ortiz")];
  json("order", "evacuate", "Valley", "Go north", "--wait");
  await button(deputy, /Go north/).waitFor();
  signal("ic", "SIGKILL");
  await see(ic, "This page has lost its node");

  await button(deputy, /Go north/).click();
  await button(deputy, "Cancel order").click();
  await button(deputy, "Cancel the order").click();
  await see(ortiz.locator("article", { hasText: "Go north" }), "Cancelled");

  await button(deputy, "Evacuate everyone").click();
  await deputy.getByLabel("Instructions").fill("Go south");
  await button(deputy, "Send evacuation to 4").click();
  await button(ortiz.locator("article.evacuate", { hasText: "Go south" }), "Accepted").press("Enter");
  await see(deputy, "4 of 4 devices have it");
  await button(deputy, "1 Accepted").click();
  await see(deputy.getByRole("listbox"), "Ortiz");

  await button(ortiz, /MAYDAY/).tap();
  await button(ortiz, "Send mayday").tap();
  await button(deputy.getByRole("article", { name: "Mayday from Ortiz" }), "Clear").click();
  await deputy.getByLabel("How you know").fill("Seen at the engine");
  await button(deputy, "Clear mayday").click();
  await see(ortiz, "A mayday of yours was cleared");

  await until(() => json("status", "ic2").doubts?.[0].code === "post_silent");
  await see(deputy, json("status", "ic2").doubts[0].text.slice(0, 20));
  await see(ortiz, "Path to command");
});
