// A list hides nothing that matters, and says how far it sees.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";

/** @import { Changes } from "./incident.js" */

useIncident(`${ROSTER}Alpha,Ridge,Dozers,Diaz\nAlpha,Ridge,Dozers,Evans\n`);

/**
 * Writes through the API, which is quicker than a process for each.
 * @param {string} node
 */
function poster(node) {
  const link = new URL(rig.run("console", "--node", node));
  const authorization = `Bearer ${new URLSearchParams(link.hash.slice(1)).get("token")}`;
  return async (/** @type {string} */ path, fields = {}) => {
    const headers = { authorization, "content-type": "application/json" };
    const response = await fetch(new URL(path, link), { method: "POST", headers, body: JSON.stringify(fields) });
    assert.ok(response.ok, path);
    return response.json();
  };
}

/** @type {(id: string) => Changes[string]} */
const without =
  (id) =>
  ({ tallies, total }) => ({
    tallies: tallies.filter((/** @type {{id: string}} */ it) => it.id !== id),
    total: total - 1,
  });

test("an empty list is no all-clear if the node says that it sees only a part", async () => {
  const changes = { "/v1/(maydays|tallies)": { partial: { out_of_reach: ["Ridge"], absent: 0 } } };
  const [alpha, ortiz] = [await open("Alpha", changes), await open("Ortiz", changes)];
  await see(alpha, "5 of 5 present");
  await see(alpha, "not known here. This node has no path to Ridge");
  await see(alpha, "counts may be wrong. This node has no path to Ridge");
  await assertUnsaid(alpha, /No open maydays|No orders/);
  await assertAccessible(alpha);
  await see(ortiz, "No standing order is known here, but there may be one");
  await see(await open("Hotshots"), "No open maydays in Hotshots");
});

test("a roll call is called a part just when the node says that it is one", async () => {
  const { id } = json("order", "notice", "Valley", "Whole or part", "--wait");
  const [valley, crew] = [await open("Valley"), await open("Hotshots")];
  for (const page of [valley, crew]) await button(page, /Whole or part/).click();
  await see(crew, "This counts only Hotshots. The whole roll call is on ic");
  await assertUnsaid(crew, /No one is missing/);
  await see(valley, "No one is missing this order");
  await assertUnsaid(valley, /This counts only|Cancel order/);
  rig.run("cancel", id, "--wait");
});

test("a narrow page says that its unit is to evacuate only if all of it is", async () => {
  const one = json("order", "evacuate", "Baker", "--wait");
  const page = await open("Engine 7", {}, PHONE);
  await see(page.locator(".reminder"), /evacuat/);
  assert.match(await page.locator(".reminder").innerText(), /1 evacuation within this unit/);
  const all = json("order", "evacuate", "Valley", "--wait");
  await button(page, "Ordered to evacuate").waitFor();
  for (const { id } of [one, all]) rig.run("cancel", id, "--wait");
});

test("a time that is said to be over is rounded down", async () => {
  /** @type {Changes} */
  const changes = { "/v1/status": {} };
  const ortiz = await open("Ortiz", changes);
  await see(ortiz, "Path to command");
  const start = Date.now();
  await ortiz.clock.setFixedTime(start);
  await ortiz.waitForResponse("**/v1/status*");
  changes["/v1/status"] = { chain: [{ unit: "ic", in_reach: false }] };
  await see(ortiz, "Cut off from command");
  await ortiz.clock.setFixedTime(start + (10 * 60 + 10) * 1000);
  await see(ortiz, /For over \d+ min/);
  await assertUnsaid(ortiz, /For over 11 min/);
});

test("the latest news comes first, be it a notice or the end of an evacuation", async () => {
  const [first, second] = ["First", "Second"].map((text) => json("order", "evacuate", "Ortiz", text, "--wait").id);
  const ortiz = await open("Ortiz");
  const top = () => ortiz.locator("article:not(.evacuate)").first().innerText();
  rig.run("cancel", second);
  await see(ortiz.locator("article", { hasText: "Second" }), "Cancelled");
  json("order", "notice", "Ortiz", "Wind shift");
  await see(ortiz, "Wind shift");
  assert.match(await top(), /Wind shift/);
  rig.run("cancel", first);
  await see(ortiz.locator("article", { hasText: "First" }), "Cancelled");
  assert.match(await top(), /First/);
});

test("a phone strikes out an order whose cancellation only its inbox gets", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Long ago", "--wait");
  /** @type {Changes} */
  const changes = { "/v1/tallies": {} };
  const ortiz = await open("Ortiz", changes);
  const card = ortiz.locator("article", { hasText: "Long ago" });
  await card.waitFor();
  changes["/v1/tallies"] = without(id);
  rig.run("cancel", id);
  await see(card, "Cancelled: Evacuate");
});

test("a unit goes on showing a cancelled order that its node drops while someone may still obey it", async () => {
  const { id } = json("order", "evacuate", "Chen", "Dropped", "--wait");
  rig.run("cancel", id);
  const lacking = (/** @type {{id: string}} */ it) => (it.id === id ? { ...it, pending: 1 } : it);
  /** @type {Changes} */
  const changes = { "/v1/tallies": ({ tallies }) => ({ tallies: tallies.map(lacking) }) };
  const ic = await open("ic", changes);
  await button(ic, /Dropped.*1 missing the cancellation/).waitFor();
  changes["/v1/tallies"] = without(id);
  await see(ic.locator(".doubt", { hasText: "Dropped" }), "1 device may still obey it");
  await assertAccessible(ic);
  await button(ic, "Dismiss").click();
  await ic.getByText("Dropped").waitFor({ state: "detached" });
});

test("a second mayday with no words does not hide those of the first", async () => {
  rig.run("mayday", "Leg broken", "--node", "Baker");
  await poster("Baker")("/v1/events", { class: "critical", kind: "mayday" });
  await until(() => ["ic", "Ortiz"].every((node) => json("maydays", "--node", node).total === 2));
  for (const node of ["Ortiz", "ic"]) {
    const card = (await open(node)).getByRole("article", { name: "Mayday from Baker" });
    assert.match(await card.innerText(), /Leg broken/);
  }
});

test("maydays are read on past the first page", async () => {
  const call = { id: "new", device: "Chen", crew: "Hotshots", text: "", age_ms: 1000, position: null };
  const ic = await open("ic");
  await ic.route("**/v1/maydays*", async (route) => {
    if (route.request().url().includes("from=on")) {
      return route.fulfill({ json: { maydays: [call, { ...call, id: "old", text: "Pinned", age_ms: 9000 }] } });
    }
    return route.fulfill({ json: { ...(await (await route.fetch()).json()), maydays: [call], total: 2, rest: "on" } });
  });
  await see(ic.getByRole("article", { name: "Mayday from Chen" }), "Pinned");
  await see(ic, "2 open maydays from 1 device");
});

test("an order to a device that has left the issuer's unit can still be followed and cancelled", async () => {
  const { id } = json("order", "evacuate", "Evans", "Follow me", "--node", "Ridge", "--wait");
  json("order", "reassign", "Evans", "--to", "Hotshots", "--wait");
  await until(() => !rig.run("roster", "--node", "Ridge").includes("Evans"));
  rig.run("reply", id, "unable", "--node", "Evans");
  const [ridge, evans] = [await open("Ridge"), await open("Evans", {}, PHONE)];
  await button(ridge, /Follow me.*1 unable/).click();
  await button(ridge, "1 Unable").click();
  await see(ridge.getByRole("listbox", { name: "Unable" }), "Evans");
  await button(ridge, "Cancel order").click();
  await button(ridge, "Cancel the order").click();
  await see(evans.locator("article", { hasText: "Follow me" }), "Cancelled: Evacuate");
});

test("a page that has just been opened has the last 200 reports", async () => {
  const post = poster("Diaz");
  for (let n = 1; n <= 205; n++) await post("/v1/events", { class: "critical", kind: "spot", text: `#${n}.` });
  const crew = await open("Dozers");
  await crew.getByRole("tab", { name: "Reports" }).click();
  await until(async () => (await crew.locator(".report").count()) === 200 && (await crew.getByText("#205.").count()));
  await crew.reload();
  await crew.getByRole("tab", { name: "Reports" }).click();
  await see(crew, "#205.");
  assert.equal(await crew.locator(".report").count(), 200);
});

test("past 200 orders the newest of each kind stay listed, and both pages say what they leave out", async () => {
  const post = poster("Dozers");
  const order = (/** @type {string} */ kind, /** @type {string} */ text) =>
    post("/v1/commands", { kind, target: "Diaz", text });
  const { id } = await order("evacuate", "South road");
  for (let n = 0; n < 205; n++) await order("notice", `Wind ${n}`);
  await post(`/v1/commands/${id}/cancel`);
  const [crew, diaz] = [await open("Dozers"), await open("Diaz", {}, PHONE)];
  for (const page of [crew, diaz]) {
    await see(page, /\d+ orders not shown, \d+ of them standing/);
    for (const words of ["Wind 204", "South road"]) await see(page, words);
    await assertUnsaid(page, /older order|No standing order/);
  }
});
