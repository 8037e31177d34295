// What a card or a list says stays true as things change, and MAYDAY is always in reach.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, find, json, open, rig, until, useIncident } from "./incident.js";
import { poster, signal } from "./nodes.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";
import { PHONES, seeInView } from "./screens.js";

useIncident(`division,strike_team,crew,device,medic
Alpha,Valley,Engine 7,Ortiz,
Alpha,Valley,Engine 7,Baker,1
Alpha,Valley,Engine 7,Diaz,
Alpha,Valley,Hotshots,Chen,1
Alpha,Ridge,Dozers,Evans,
`);

/** @type {(page: import("playwright-core").Page, hasText: string) => import("playwright-core").Locator} */
const card = (page, hasText) => page.locator("article", { hasText });

function clearAll() {
  for (const { id } of json("maydays", "--node", "Ortiz").maydays) rig.run("clear", id, "Safe", "--node", "Ortiz");
}

test("an area's evacuation says so once a fix puts its holder outside", async () => {
  const ring = [
    [-120.3, 39.3],
    [-120.1, 39.3],
    [-120.1, 39.365],
    [-120.3, 39.365],
    [-120.3, 39.3],
  ];
  const area = { type: "Polygon", coordinates: [ring] };
  await poster("ic")("/v1/commands", { kind: "evacuate", text: "Leave the drainage", area });
  const ortiz = await open("Ortiz");
  await see(card(ortiz, "drainage"), "In doubt");
  rig.run("emit", "--node", "Ortiz", "--position", "39.5,-120.2");
  await see(card(ortiz, "drainage"), /15\.0 km outside this area/);
  await assertAccessible(ortiz);
  rig.run("emit", "--node", "Ortiz", "--position", "39.33,-120.2");
  await ortiz.getByText("outside this area").waitFor({ state: "detached" });
  rig.run("cancel", json("orders").commands[0].id, "--wait");
});

test("a reason is shown on the phone, and outlasts a second tap on Unable", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Go south", "--wait");
  const ortiz = await open("Ortiz");
  const order = card(ortiz, "Go south");
  await button(order, "Unable").press("Enter");
  await button(order, "Say why").click();
  await ortiz.getByLabel("Your reason").fill("Road is cut");
  // The second tap comes before the page has read the reason back.
  await ortiz.route("**/v1/tallies*", (route) => route.abort());
  await button(ortiz, "Send the reason").click();
  await ortiz.getByRole("dialog").waitFor({ state: "detached" });
  await Promise.all([ortiz.waitForResponse("**/reply"), button(order, "Unable").tap()]);
  assert.deepEqual(json("orders", id, "--node", "Ortiz").reasons, { Ortiz: "Road is cut" });
  await ortiz.unroute("**/v1/tallies*");
  await ortiz.reload();
  await see(order, "Your reason: Road is cut");
  await button(order, "Accepted").press("Enter");
  await order.getByText("Road is cut").waitFor({ state: "detached" });
  assert.deepEqual(json("orders", id, "--node", "Ortiz").reasons, {});
  rig.run("cancel", id, "--wait");
});

test("a cancelled order does not ask for its answer again", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Go west", "--wait");
  const ortiz = await open("Ortiz");
  await ortiz.route("**/reply", (route) => route.abort());
  await button(card(ortiz, "Go west"), "Accepted").press("Enter");
  await see(ortiz, "keeps trying");
  rig.run("cancel", id);
  await see(card(ortiz, "Go west"), "Cancelled");
  await assertUnsaid(ortiz, /keeps trying/);
});

test("each line of a device's record names its order", async () => {
  const first = json("order", "evacuate", "Chen", "By the creek", "--wait");
  json("order", "evacuate", "Chen", "By the saddle", "--wait");
  rig.run("cancel", first.id, "--wait");
  const ic = await open("ic");
  await find(ic, "Chen");
  await button(ic, "Record…").click();
  await see(ic, /^\d+ lines/);
  assert.match(
    await ic
      .getByRole("row", { name: /cancellation received/ })
      .last()
      .innerText(),
    /By the creek/,
  );
  await ic.getByRole("row", { name: /\d received Chen.*By the saddle/ }).waitFor();
  assert.equal(await ic.getByRole("row", { name: /cancel.*By the saddle/ }).count(), 0);
  await assertAccessible(ic);
});

test("a page that has lost its node shows what it last knew of an order that is opened", async () => {
  const ic = await open("ic");
  await button(ic, /By the saddle/).waitFor();
  await ic.route("**/v1/**", (route) => route.abort());
  await see(ic, "This page has lost its node");
  await button(ic, /By the saddle/).click();
  await see(ic.getByRole("tabpanel"), "The roll call can't be read");
  await see(ic.getByRole("tabpanel"), "By the saddle");
});

test("MAYDAY works where it always is while another question is open", async () => {
  for (const phone of PHONES) {
    const ortiz = await open("Ortiz", {}, phone);
    const { x, y, width, height } = (await button(ortiz, /MAYDAY/).boundingBox()) ?? assert.fail("no button");
    await button(ortiz, "Send a message").press("Enter");
    await see(ortiz.getByRole("dialog"), "It is not an order");
    await assertAccessible(ortiz);
    await ortiz.touchscreen.tap(x + width / 2, y + height / 2);
    await button(ortiz, "Send mayday").tap();
    await ortiz.getByRole("dialog").waitFor({ state: "detached" });
    assert.equal(json("maydays", "--node", "Ortiz").total, 1);
    clearAll();
  }
});

test("MAYDAY does not wait for another question's write, whose loss is still told", async () => {
  const ortiz = await open("Ortiz");
  /** @type {Promise<import("playwright-core").Route>} */
  const held = new Promise((hold) => ortiz.route("**/v1/messages", hold));
  await button(ortiz, "Send a message").press("Enter");
  await ortiz.getByRole("textbox").fill("Held");
  await button(ortiz, "Send the message").press("Enter");
  const route = await held;
  await button(ortiz, /MAYDAY/).tap();
  await button(ortiz, "Send mayday").tap();
  await until(() => json("maydays", "--node", "Ortiz").total === 1);
  await route.abort();
  await see(ortiz.getByRole("dialog"), "may not have been saved");
  clearAll();
});

test("an evacuation that comes while a question is open is named over it", async () => {
  const [evans, ridge] = [await open("Evans", {}, PHONE), await open("Ridge")];
  await button(evans, "Send a message").press("Enter");
  await button(ridge, "Other order").click();
  for (const page of [evans, ridge]) await page.getByRole("dialog").waitFor();
  const { id } = json("order", "evacuate", "Ridge", "Run", "--wait");
  for (const page of [evans, ridge]) {
    await seeInView(page, /Evacuate/, "dialog .story");
    await assertAccessible(page);
    await button(page.getByRole("dialog"), "Show").click();
    await seeInView(page, /Run/, "article, .banner");
  }
  rig.run("cancel", id, "--wait");
});

test("a medic who has a mayday open is marked, and offered after the others", async () => {
  for (const [node, lat] of Object.entries({ Ortiz: 39.5, Baker: 39.501, Chen: 39.48 })) {
    rig.run("emit", "--node", node, "--position", `${lat},-120.2`);
  }
  for (const node of ["Ortiz", "Baker"]) rig.run("mayday", "Hurt", "--node", node);
  await until(() => json("positions").features.length === 3);
  const ic = await open("ic");
  await see(ic, "5 of 5 present");
  await button(ic.getByRole("article", { name: "Mayday from Ortiz" }), "Nearest help").click();
  const rows = ic.getByRole("dialog").getByRole("listitem");
  await see(rows.nth(1), "Has a mayday open");
  assert.match((await rows.allInnerTexts()).join("|"), /^Chen[^|]*\|Baker[^|]*$/);
  await assertAccessible(ic);
});

test("a mayday that leaves the list is said to be cleared, or not to be", async () => {
  const [chen, valley] = [await open("Chen", {}, PHONE), await open("Valley")];
  await see(chen, "2 team-mates calling mayday");
  await see(valley, "2 open maydays");
  const { id } = json("maydays", "Ortiz", "--node", "Ortiz").maydays[0];
  rig.run("clear", id, "Safe", "--node", "Ortiz");
  await see(chen, "Mayday cleared: Ortiz");
  await assertAccessible(chen);
  json("order", "reassign", "Baker", "--to", "Dozers", "--wait");
  for (const page of [chen, valley]) await see(page, "Mayday may still be open: Baker");
  await assertUnsaid(valley, /open: Ortiz/);

  rig.run("clear", json("maydays", "Baker", "--node", "Baker").maydays[0].id, "Safe", "--node", "Baker");
  json("order", "reassign", "Baker", "--to", "Hotshots", "--wait");
  await see(chen, "Mayday cleared: Baker");
  for (const page of [chen, valley]) await page.getByText("may still be open").first().waitFor({ state: "detached" });
  json("order", "reassign", "Baker", "--to", "Dozers", "--wait");
});

test("a phone with no fix of its own marks a crew-mate who is out of contact", async () => {
  const diaz = await open("Diaz", {}, PHONE);
  await diaz.getByText("Where my crew is").click();
  const row = diaz.getByRole("listitem").filter({ hasText: "Ortiz" });
  await row.waitFor();
  signal("Ortiz", "SIGSTOP");
  await until(() =>
    json("roster", "--node", "Diaz").members.some((/** @type {{present: boolean}} */ it) => !it.present),
  );
  await see(row, "No contact");
});
