// No page leads its reader to an order that another has replaced.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, json, open, rig, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";

/** @import { Changes } from "./incident.js" */

useIncident();

/** @type {(id: string, fields: object) => Changes} */
const changing = (id, fields) => ({
  "/v1/tallies": ({ tallies }) => ({
    tallies: tallies.map((/** @type {{id: string}} */ it) => (it.id === id ? { ...it, ...fields } : it)),
  }),
});

test("a reassignment that another move has overruled is struck out, and says where the radio is", async () => {
  const { id } = json("order", "reassign", "Ortiz", "Join them", "--to", "Hotshots", "--wait");
  const ortiz = await open("Ortiz");
  const card = ortiz.getByRole("article").filter({ hasText: "Join them" });
  await button(card, "Accepted").waitFor();
  await assertUnsaid(ortiz, /Overruled|doubt/);
  rig.run("move", "Engine 7", "--node", "Ortiz");
  await see(card, "Overruled: Reassign to Hotshots");
  await see(card, "do not go to Hotshots. This radio's crew is Engine 7");
  assert.equal(await button(card, "Accepted").count(), 0);
  await assertAccessible(ortiz);
  for (const verb of [["inbox"], ["orders"], ["orders", id]]) {
    assert.match(rig.run(...verb, "--node", "Ortiz"), /Join them.*do not go to Hotshots/);
  }

  const unsure = await open("Ortiz", changing(id, { unmoved: "undecided", note: "Ask first." }));
  await see(unsure, "In doubt: Reassign to Hotshots");
  await see(unsure, "Ask first.");
  rig.run("cancel", id, "--wait");
});

test("an order whose place among its issuer's is a guess says so on every page", async () => {
  const { id } = json("order", "evacuate", "ic", "North", "--wait");
  const changes = changing(id, { unordered: true });
  const [alpha, ortiz] = [await open("Alpha", changes), await open("Ortiz", changes)];
  for (const part of [alpha.locator(".banner"), button(alpha, /North/), ortiz.locator("article.evacuate")]) {
    await see(part, "Another order from ic may be later than this one");
  }
  await assertAccessible(alpha);
  rig.run("cancel", id, "--wait");
});

test("no list of a roll call is said to be empty for good while someone is pending", async () => {
  json("order", "evacuate", "ic", "Some lack it", "--wait");
  /** @type {Changes} */
  const changes = { "/v1/commands/[^/]+": {} };
  const ic = await open("ic", changes);
  await button(ic, /Some lack it/).click();
  await button(ic, "0 Unable").click();
  await ic.getByRole("button", { name: "0 Unable", pressed: true }).waitFor();
  await see(ic.locator("#tab-panel .empty"), /^No answer of “unable” has reached this node\.$/);
  await button(ic, "0 Moved away").click();
  await see(ic, "No one moved away before it came");
  changes["/v1/commands/[^/]+"] = { applied: 2, pending: ["Chen"], next: "pending" };
  await button(ic, "1 Missing it").waitFor();
  await assertUnsaid(ic, /No one moved away/);
});

test("an answer from a radio that has not moved does not lower the count of those with no answer", async () => {
  const { id } = json("order", "reassign", "Engine 7", "Both of you", "--to", "Hotshots", "--wait");
  // Ortiz has moved and not answered. Baker has answered, and is made out to have stayed.
  const ic = await open("ic", {
    "/v1/commands/[^/]+": ({ applied_names }) => ({
      applied: 1,
      applied_names: applied_names && ["Ortiz"],
      unable: ["Baker"],
      left: ["Baker"],
    }),
  });
  await button(ic, /Both of you/).click();
  assert.match(await button(ic, "No answer").innerText(), /^1\s/);
  rig.run("cancel", id, "--wait");
});
