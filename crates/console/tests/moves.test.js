// Pages that are open while units are moved and retired.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, find, json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { signal } from "./nodes.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";
import { SMALL_PHONE, seeInView } from "./screens.js";

useIncident(
  `${ROSTER}Alpha,Ridge,Dozers,Diaz
Bravo,Creek,Tenders,Evans
Bravo,Mesa,Fallers,Frank
Bravo,Mesa,Swampers,Gray
`,
  () => {},
  true,
);

/**
 * Returns once no one who gives orders here counts the unit under its old parent.
 * @type {(unit: string, parent: string) => Promise<void>}
 */
async function move(unit, parent) {
  rig.run("unit", "move", unit, "--under", parent);
  await until(() => json("status", unit).parent === parent);
  const isSettled = (/** @type {{name: string, parent: string, also_under?: string[]}} */ it) =>
    !it.also_under?.length && (it.name !== unit || it.parent === parent);
  for (const node of ["ic", "ic2", "Alpha", "Bravo"])
    await until(() => json("units", "--node", node).units.every(isSettled));
}

test("a division's counts go on when a team that is on show is moved away", async (t) => {
  t.after(() => move("Creek", "Bravo"));
  const bravo = await open("Bravo");
  await see(bravo, "3 of 3 present");
  await move("Creek", "Alpha");
  for (const _ of ["as it happens", "after a reload"]) {
    await see(bravo, "2 of 2 present");
    await assertUnsaid(bravo, /not updating/);
    await bravo.reload();
  }
});

test("counts that can't be read again do not say that no one is missing", async () => {
  const bravo = await open("Bravo");
  await see(bravo, "3 of 3 present");
  await bravo.route("**/v1/summaries*", (route) => route.abort());
  await bravo.getByRole("treeitem", { name: "Bravo, 0 missing, which may be wrong" }).waitFor();
});

test("when the chosen unit leaves, the red button neither names it nor widens by itself", async (t) => {
  t.after(() => move("Creek", "Bravo"));
  const bravo = await open("Bravo");
  await find(bravo, "Creek");
  await button(bravo, "Evacuate Creek").waitFor();
  await move("Creek", "Alpha");
  for (const _ of ["as it happens", "after a reload"]) {
    await see(bravo.getByRole("banner"), "Creek is not in Bravo now");
    assert.equal(await button(bravo, /^Evacuate/).count(), 0);
    await bravo.reload();
  }
  await button(bravo, "Choose Bravo").waitFor();
  await assertAccessible(bravo);
  await button(bravo, "Choose Bravo").click();
  await button(bravo, "Evacuate Bravo").waitFor();
});

test("a roll call has each person under their own team after a crew has moved", async (t) => {
  await move("Engine 7", "Creek");
  t.after(() => move("Engine 7", "Valley"));
  const { id } = json("order", "notice", "ic", "Radio check", "--wait");
  t.after(() => rig.run("cancel", id, "--wait"));
  const ic = await open("ic");
  await button(ic, /Radio check/).click();
  await button(ic, "7 No answer").click();
  const rows = ic.getByRole("listbox").getByRole("option");
  await rows.nth(10).waitFor();
  /** @type {Record<string, string[]>} */
  const teams = {};
  /** @type {string[]} */
  let members = [];
  for (const row of await rows.allInnerTexts()) {
    const [name = ""] = row.split(/\s/);
    if (/\d device/.test(row)) teams[name] = members = [];
    else members.push(name);
    members.sort();
  }
  assert.deepEqual(teams, {
    Valley: ["Chen"],
    Ridge: ["Diaz"],
    Creek: ["Baker", "Evans", "Ortiz"],
    Mesa: ["Frank", "Gray"],
  });
});

test("the old division's evacuation of a moved team by name is marked as the former unit's", async (t) => {
  const orders = [
    json("order", "evacuate", "Ridge", "Go north", "--node", "Alpha", "--wait"),
    json("order", "evacuate", "Bravo", "Go south", "--node", "Bravo", "--wait"),
    json("order", "evacuate", "Ridge", "Go now", "--node", "ic2", "--wait"),
  ];
  t.after(() => orders.map(({ id }) => rig.run("cancel", id, "--wait")));
  const [diaz, ridge] = [await open("Diaz", {}, PHONE), await open("Ridge")];
  await see(diaz.locator("article.evacuate"), "Go north");
  await see(ridge.locator(".banner.grave"), "Go north");
  await move("Ridge", "Bravo");
  await see(diaz.locator("article.evacuate"), "Go south");
  const former = diaz.locator("article", { hasText: "Go north" });
  await see(former, "Your former unit's: Evacuate");
  await see(former, "You are no longer with Alpha");
  await see(diaz.locator("article.evacuate"), "Go now");

  const banner = ridge.locator(".banner", { hasText: "Go north" });
  await see(banner, "Your former unit's: Evacuate Ridge");
  await ridge.reload();
  await see(banner, "Your former unit's: Evacuate Ridge");
  await see((await open("Ridge")).locator(".banner", { hasText: "Go north" }), "Your former unit's");
  await assertAccessible(ridge);
  await button(banner, "Dismiss").click();
  await banner.waitFor({ state: "detached" });
});

test("a former unit's evacuation leaves the page when the node hears of its end", async () => {
  const { id } = json("order", "evacuate", "Bravo", "Go west", "--node", "Bravo", "--wait");
  const ridge = await open("Ridge");
  await see(ridge.locator(".banner.grave"), "Go west");
  await move("Ridge", "Alpha");
  const banner = ridge.locator(".banner", { hasText: "Go west" });
  await see(banner, "Your former unit's");
  rig.run("cancel", id, "--node", "Bravo");
  await banner.waitFor({ state: "detached" });
});

test("the pages of a retired team say first that they get no orders", async () => {
  const pages = [await open("Evans", {}, SMALL_PHONE), await open("Creek"), await open("Creek", {}, SMALL_PHONE)];
  rig.run("unit", "retire", "Creek");
  await until(() => json("status", "Evans").doubts && !json("status").doubts);
  const { id } = json("order", "evacuate", "ic", "All out", "--wait");
  for (const page of pages) {
    await seeInView(page, /gets no orders/, ".banner.grave:first-child");
    await assertUnsaid(page, /No standing orders|Path to command|No orders/);
    await assertAccessible(page);
  }
  rig.run("cancel", id, "--wait");
});

test("a retired crew's silent radio has its last position in the roll call, and the wait can be ended", async () => {
  rig.run("emit", "--node", "Gray", "--position", "39.5,-120.2");
  await until(() => json("positions").features.length === 1);
  signal("Gray", "SIGSTOP");
  rig.run("unit", "retire", "Swampers");
  const { id } = json("order", "evacuate", "Mesa", "Off the mesa");
  const ic = await open("ic");
  await button(ic, /Off the mesa/).click();
  const row = ic.getByRole("option", { name: /Gray/ });
  await see(row, /39\.500\d+, -120\.[12]/);
  await see(row, "retired");
  await row.click();
  await see(ic.getByRole("banner"), "Gray is not in the incident now");
  await assertAccessible(ic);
  await button(ic, "Stop waiting for Swampers").click();
  await see(ic.getByRole("dialog"), "Gray");
  await button(ic, "Its radios are all off").click();
  await until(() => json("orders", id).pending.length === 0);
  await see(row, /Lacks the order.*retired/);
  await button(ic, "0 Missing it").click();
  await see(ic, "1 retired or revoked radio never confirmed it");
});

test("the wait for a retired crew can be ended after its name has been given again", async () => {
  signal("Frank", "SIGSTOP");
  rig.run("unit", "retire", "Fallers");
  rig.run("unit", "add", "Fallers", "--under", "Mesa", "--address", "127.0.0.1:9", "--out", "spare");
  const { id } = json("order", "evacuate", "Mesa", "Down the east side");
  const ic = await open("ic");
  await button(ic, /Down the east side/).click();
  await button(ic, "Stop waiting for").click();
  await see(ic.getByRole("dialog"), "Frank");
  await button(ic, "Its radios are all off").click();
  await until(() => json("orders", id).pending.length === 0);
  assert.match(rig.run("units"), /Fallers/);
});
