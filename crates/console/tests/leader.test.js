// A supervisor on foot evacuates a division, changes its route and counts it, by the pages alone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, find, json, open, ROSTER, rig, sendBehindRidge, until, useIncident } from "./incident.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";
import { seeInView } from "./screens.js";

useIncident(`${ROSTER}Alpha,Ridge,Dozers,Diaz\n`, () => {}, true);

test("a post names a leader, who evacuates, changes the route, hears of a mayday and accounts for the rest", async () => {
  const [ic, ortiz, diaz] = [await open("ic"), await open("Ortiz"), await open("Diaz", {}, PHONE)];
  await see(ortiz, "No standing orders");
  assert.equal(await button(ortiz, /^Evacuate/).count(), 0);
  await find(ic, "Alpha");
  await button(ic, "Leaders…").click();
  await ic.getByLabel("Call sign 1").fill("Ortiz");
  await button(ic, "Save the leaders").click();

  await button(ortiz, "Evacuate Alpha…").tap();
  await ortiz.getByLabel("Instructions").fill("South road");
  await assertAccessible(ortiz);
  await button(ortiz, "Send evacuation").tap();
  await see(ortiz, "Given: your evacuation");
  await see(diaz.locator("article.evacuate"), "From Ortiz (leader of Alpha)");
  await see(ic.locator(".story.grave"), "Evacuate Alpha, from Ortiz (leader of Alpha)");
  const unit = ortiz.getByRole("region", { name: "Your unit" });
  await see(unit, "4 of 4 not safe");

  await button(unit, "Change route…").tap();
  await ortiz.getByLabel("The new route").fill("North road");
  await button(ortiz, "Send the new route").tap();
  await see(diaz.locator("article.evacuate"), "North road");
  await see(unit, "North road");
  await button(diaz, "Unable").tap();
  await see(unit.getByRole("listitem").first(), /Diaz\s+Unable/);
  await assertAccessible(ortiz);

  const { id } = json("mayday", "Trapped", "--node", "Diaz");
  await seeInView(ortiz, /1 in Alpha calling mayday/);
  await see(unit.getByRole("listitem").first(), /Diaz\s+▲ Mayday/);
  rig.run("clear", id, "--node", "Diaz");
  await ortiz.getByText("calling mayday").waitFor({ state: "detached" });
  await see(unit.getByRole("listitem").first(), /Diaz\s+Unable/);
  await button(unit, "Account for…").tap();
  await button(ortiz, "Tick all 4").tap();
  await ortiz.getByLabel("How you know").fill("I see them");
  await button(ortiz, "Account for 4").tap();
  await see(unit, "0 of 4 not safe");
  await until(() => json("orders", json("orders").commands[0].id).accounted?.[0]?.by === "Ortiz");

  await button(unit, "Cancel order…").tap();
  await button(ortiz, "Cancel the order").tap();
  await see(diaz, "Cancelled: Evacuate");
});

test("out of the relay's reach, what was known stays, and a request is no order until the path is back", async () => {
  const ortiz = await open("Ortiz");
  json("order", "evacuate", "Alpha", "Count us", "--node", "Alpha", "--wait");
  rig.run("mayday", "Pinned", "--node", "Diaz");
  const unit = ortiz.getByRole("region", { name: "Your unit" });
  await unit.getByText("is not safe").tap();
  await Promise.all([see(unit, "4 of 4 not safe"), see(ortiz, "Pinned")]);
  const field = await sendBehindRidge("Valley", "Ortiz");
  await see(unit, "This is not updating");
  await see(ortiz, "these may have been cleared");
  for (const words of ["4 of 4 not safe", "Pinned"]) await see(ortiz, words);
  await button(ortiz, "Evacuate Alpha…").tap();
  await ortiz.getByLabel("Instructions").fill("Behind the ridge");
  await button(ortiz, "Send evacuation").tap();
  await ortiz.getByRole("dialog").waitFor({ state: "detached" });
  await seeInView(ortiz, /(NOT|MAY NOT BE) SENT: your evacuation/);
  await see(ortiz, "Give it by voice");
  await unit.getByText("is not safe").tap();
  await assertAccessible(ortiz);
  assert.equal(await ortiz.locator("article.evacuate", { hasText: "Behind the ridge" }).count(), 0);
  await button(field, "Bring back").click();
  await see(ortiz.locator("article.evacuate"), "Behind the ridge");
  await see(ortiz.locator("article.request", { hasText: "Behind the ridge" }), "Given:");
  await assertUnsaid(ortiz, /Give it by voice/);
  await see(unit, "Behind the ridge");
});

test("a request that was tried for minutes is said to be given when it is", async () => {
  const request = { id: "R", unit: "Alpha", kind: "evacuate", text: "At last", age_ms: 200_000 };
  const changes = { "/v1/status": { requests: [{ ...request, state: "unknown", trying: true }] } };
  const ortiz = await open("Ortiz", changes);
  await see(ortiz, "MAY NOT BE SENT: your evacuation");
  changes["/v1/status"] = { requests: [{ ...request, state: "given", trying: false }] };
  await see(ortiz.locator("article.request", { hasText: "At last" }), "Given:");
});
