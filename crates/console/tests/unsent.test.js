// A mayday or an answer that is tapped while the phone has lost its radio goes when the radio is back.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { assertUnsaid, cancelAll, json, open, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";
import { SMALL_PHONE, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */

useIncident();

const ownMaydays = () => json("maydays", "Ortiz", "--node", "Ortiz").maydays;
afterEach(() => {
  for (const { id } of ownMaydays()) rig.run("clear", id, "--node", "Ortiz");
  cancelAll();
});

/**
 * @param {Page} page
 * @param {string} text
 */
async function callMayday(page, text) {
  await button(page, /MAYDAY/).tap();
  await page.getByLabel("What is wrong").fill(text);
  await button(page, "Send mayday").tap();
}

/**
 * Answers a new evacuation while no write reaches the radio.
 * @param {string} label
 */
async function answerInVain(label) {
  const { id } = json("order", "evacuate", "Ortiz", "Leave now.", "--wait");
  const page = await open("Ortiz");
  const card = page.locator("article.evacuate");
  await page.route("**/reply", (route) => route.abort());
  await Promise.all([page.waitForEvent("requestfailed"), button(card, label).press("Enter")]);
  return { page, card, rollCall: () => json("orders", id, "--node", "Ortiz"), id };
}

test("a mayday that is tapped out of reach is shown as unsent, and goes by itself", async () => {
  const page = await open("Ortiz", {}, SMALL_PHONE);
  await button(page, /MAYDAY/).waitFor();
  await page.context().setOffline(true);
  await callMayday(page, "Trapped");
  await seeInView(page, /mayday may not be sent/);
  await assertAccessible(page);
  assert.deepEqual(ownMaydays(), []);
  await page.context().setOffline(false);
  await see(page, "Your mayday is up");
  await page.getByText("may not be sent").waitFor({ state: "detached" });
  assert.equal(ownMaydays().length, 1);
});

test("a mayday outlasts a reload, and says how late it is", async () => {
  const page = await open("Ortiz");
  await page.route("**/v1/events", (route) => route.abort());
  await Promise.all([page.waitForEvent("requestfailed"), callMayday(page, "Trapped")]);
  await page.clock.setSystemTime(Date.now() + 5 * 60_000);
  await page.reload();
  await page.unroute("**/v1/events");
  await until(() => ownMaydays().length > 0);
  assert.match(ownMaydays()[0].text, /^\(Called \d+ min ago\) Trapped$/);
});

for (const label of ["Accepted", "Unable"]) {
  test(`the answer "${label}" outlasts a reload, and goes when the radio is back`, async () => {
    const { page, rollCall } = await answerInVain(label);
    await page.reload();
    await page.unroute("**/reply");
    await until(() => (label === "Unable" ? rollCall().unable.length : rollCall().accepted) === 1);
    await page.getByRole("button", { name: new RegExp(`^${label}$`), pressed: true }).waitFor();
    await assertUnsaid(page, /has not confirmed/);
  });
}

for (const said of ["unable", "mayday"]) {
  test(`a waiting acceptance is dropped after the radio's own ${said}`, async () => {
    const { page, card, rollCall, id } = await answerInVain("Accepted");
    rig.run(...(said === "unable" ? ["reply", id, "unable"] : ["mayday", "Trapped"]), "--node", "Ortiz");
    await page.unroute("**/reply");
    await see(card, "has said something else since");
    await page.reload();
    await card.getByRole("button", { name: /^Accepted$/, pressed: false }).waitFor();
    assert.equal(rollCall().accepted, 0);
  });
}

test("a mayday waits while the token is refused, and goes once its holder has signed in again", async () => {
  const page = await open("Ortiz");
  await page.route("**/v1/events", (route) => route.continue({ headers: { authorization: "Bearer old" } }));
  await callMayday(page, "Trapped");
  await see(page, "the token is wrong");
  await page.goto("about:blank");
  await page.unroute("**/v1/events");
  await page.goto(rig.run("console", "--node", "Ortiz"));
  await until(() => ownMaydays().length === 1);
});

test("a mayday outlasts an error of a proxy's", async () => {
  const page = await open("Ortiz");
  await page.route("**/v1/events", (route) => route.fulfill({ status: 502, json: { error: "no upstream" } }), {
    times: 1,
  });
  await callMayday(page, "Trapped");
  await until(() => ownMaydays().length === 1);
});
