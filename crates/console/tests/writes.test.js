// A write is saved once and whole, or its writer is told. The last answer stands.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, json, open, rig, until, useIncident } from "./incident.js";
import { button, see } from "./rig.js";

/** @import { Page, Request, Route } from "playwright-core" */

useIncident();

/** @param {string} start */
const ordersLike = (start) =>
  json("orders")
    .commands.map((/** @type {{text: string}} */ { text }) => text)
    .filter((/** @type {string} */ text) => text.startsWith(start))
    .sort();

/**
 * Holds the page's next write on its way.
 * @param {Page} page
 * @param {string} path
 */
async function holdNext(page, path) {
  /** @type {(route: Route) => void} */
  let hold = () => {};
  /** @type {Promise<Route>} */
  const route = new Promise((resolve) => {
    hold = resolve;
  });
  await page.route(path, hold, { times: 1 });
  return { route };
}

/**
 * Gives the node a request that the page has given up.
 * @param {Request} request
 */
const deliver = (request) =>
  fetch(request.url(), { method: "POST", headers: request.headers(), body: request.postData() });

/**
 * @param {Page} page
 * @param {string} text
 */
async function sendNotice(page, text) {
  await page.getByLabel("Message").fill(text);
  await button(page, "Send notice").click();
}

test("nothing closes a question while its write is out, so that its loss is told", async () => {
  const ic = await open("ic");
  const held = await holdNext(ic, "**/v1/commands");
  await button(ic, "Other order").click();
  await sendNotice(ic, "Held");
  const route = await held.route;
  for (let presses = 0; presses < 3; presses++) await ic.keyboard.press("Escape");
  // As a phone's Back does.
  await ic.evaluate(() => {
    const dialog = document.querySelector("dialog");
    return dialog?.open && new Promise((done) => [dialog.addEventListener("close", done), dialog.close()]);
  });
  assert.ok(await ic.getByRole("dialog").isVisible(), "the question has gone");
  await route.abort();
  await see(ic.getByRole("dialog"), "may not have been saved");
  assert.equal(await ic.getByLabel("Message").inputValue(), "Held");
  await ic.keyboard.press("Escape");
  await ic.getByRole("dialog").waitFor({ state: "detached" });
});

test("a paste that is too long is kept whole and refused, and nothing is sent", async () => {
  const text = `Pasted ${"x".repeat(988)} do NOT go north`;
  rig.run("mayday", "Trapped", "--node", "Chen");
  const [ic, ortiz] = [await open("ic"), await open("Ortiz")];
  for (const [page, opener, label, send] of /** @type {const} */ ([
    [ic, "Other order", "Message", "Send notice"],
    [ic, "Clear…", "How you know", "Clear mayday"],
    [ortiz, "MAYDAY", "What is wrong", "Send mayday"],
  ])) {
    await button(page, opener).click();
    await page.getByLabel(label).focus();
    await page.keyboard.insertText(text);
    assert.equal(await page.getByLabel(label).inputValue(), text);
    await button(page, send).click();
    await see(page.getByRole("dialog"), /Refused: .*text.*bytes/);
    await page.keyboard.press("Escape");
  }
  assert.deepEqual(ordersLike("Pasted"), []);
});

test("an order that is changed after its reply was lost is not doubled, unless its writer wants both", async () => {
  const ic = await open("ic");
  await ic.route("**/v1/commands", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await button(ic, "Other order").click();
  await sendNotice(ic, "Changed 1");
  await see(ic, "may not have been saved");
  await sendNotice(ic, "Changed 2");
  await until(async () => (await ic.getByText(/Saving…|may not have been saved/).count()) === 0);
  assert.deepEqual(ordersLike("Changed"), ["Changed 1"]);
  await see(ic, "Your earlier try was saved after all");
  await button(ic, "Send notice").click();
  await ic.getByRole("dialog").waitFor({ state: "detached" });
  assert.deepEqual(ordersLike("Changed"), ["Changed 1", "Changed 2"]);
});

test("an order that comes late does not join the one that was sent in its place", async () => {
  const ic = await open("ic");
  const held = await holdNext(ic, "**/v1/commands");
  await button(ic, "Other order").click();
  await sendNotice(ic, "Late 1");
  const route = await held.route;
  await route.abort();
  await see(ic, "may not have been saved");
  await sendNotice(ic, "Late 2");
  await ic.getByRole("dialog").waitFor({ state: "detached" });
  await deliver(route.request());
  assert.deepEqual(ordersLike("Late"), ["Late 2"]);
});

test("each try of an order has the same key and body, by which a node that has lost its disk knows it too", async () => {
  const ic = await open("ic");
  await button(ic, "Other order").click();
  const tries = [];
  for (const _ of ["first", "second"]) {
    const held = await holdNext(ic, "**/v1/commands");
    await sendNotice(ic, "Repeated");
    const route = await held.route;
    tries.push([route.request().headers()["idempotency-key"], route.request().postData()]);
    await route.fetch();
    await route.abort();
    await see(ic, "may not have been saved");
  }
  assert.ok(tries[0]?.[0]);
  assert.deepEqual(tries[1], tries[0]);
  assert.deepEqual(ordersLike("Repeated"), ["Repeated"]);
});

test("an earlier try with another expiry does not pass for the order", async () => {
  const ic = await open("ic");
  await button(ic, "Other order").click();
  for (const index of [0, 1]) {
    await ic.getByLabel("It ends").selectOption({ index });
    const held = await holdNext(ic, "**/v1/commands");
    await sendNotice(ic, "Expiring");
    const route = await held.route;
    if (index === 1) await route.fetch();
    await route.abort();
    await see(ic, "may not have been saved");
  }
  await ic.getByLabel("It ends").selectOption({ index: 0 });
  await button(ic, "Send notice").click();
  await until(async () => (await ic.getByText(/Saving…|may not have been saved/).count()) === 0);
  assert.equal(await ic.getByText("Your earlier try was saved after all").count(), 1);
});

test("a browser whose storage is full signs in, and sends an answer", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Storage.", "--wait");
  const ortiz = await rig.open("about:blank");
  await ortiz.addInitScript(() => {
    Storage.prototype.setItem = () => {
      throw new DOMException("It is full", "QuotaExceededError");
    };
  });
  await ortiz.goto(rig.run("console", "--node", "Ortiz"));
  assert.deepEqual(rig.mishaps, []);
  const unable = button(ortiz.locator("article", { hasText: "Storage." }), "Unable");
  await unable.click({ trial: true });
  await unable.press("Enter");
  await until(() => json("orders", id, "--node", "Ortiz").unable.length === 1);
});

test("a notice in the words of a clearing clears nothing", async () => {
  const { id } = json("mayday", "Still trapped", "--node", "Baker");
  const [, start, , number] = id.split(".");
  const ic = await open("ic");
  await find(ic, "Baker");
  await button(ic, "Other order to Baker").click();
  await sendNotice(ic, `Mayday ${start}.${number} is cleared. Is that right?`);
  await until(() => rig.run("inbox", "--node", "Baker").includes("Is that right?"));
  await ic.reload();
  await see(ic.getByRole("article", { name: "Mayday from Baker" }), "Still trapped");
  assert.equal(json("maydays", "Baker", "--node", "Baker").total, 1);
});

test("a mayday whose reply was lost is raised once, and new words go as another", async () => {
  const ortiz = await open("Ortiz");
  await ortiz.route("**/v1/events", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  const retried = ortiz.waitForResponse("**/v1/events");
  await button(ortiz, /MAYDAY/).tap();
  await button(ortiz, "Send mayday").tap();
  await retried;
  assert.equal(json("maydays", "Ortiz", "--node", "Ortiz").total, 1);
  await button(ortiz, /MAYDAY/).tap();
  await ortiz.getByLabel("What is wrong").fill("Leg broken");
  await button(ortiz, "Send mayday").tap();
  await ortiz.getByRole("dialog").waitFor({ state: "detached" });
  assert.match(rig.run("maydays", "--node", "Ortiz"), /Leg broken/);
});

for (const [story, standing, reloads] of /** @type {const} */ ([
  ["", false, false],
  [", after a reload", false, true],
  [", when the later one stood already", true, false],
])) {
  test(`an answer that comes late does not undo a later one${story}`, async () => {
    const { id } = json("order", "evacuate", "Ortiz", `Answer${story}.`, "--wait");
    if (standing) rig.run("reply", id, "unable", "--node", "Ortiz");
    const ortiz = await open("Ortiz");
    const card = ortiz.locator("article", { hasText: `Answer${story}.` });
    // Only the first try of the acceptance ever arrives, and that comes last.
    await ortiz.route("**/reply", (it) =>
      it.request().postDataJSON().reply === "accepted" ? it.abort() : it.continue(),
    );
    const held = await holdNext(ortiz, "**/reply");
    await button(card, "Accepted").click({ trial: true });
    // By key, which nothing that moves the cards can turn away.
    await button(card, "Accepted").press("Enter");
    const route = await held.route;
    await route.abort();
    await see(card, "has not confirmed this answer");
    if (reloads) await ortiz.reload();
    await button(card, "Unable").click({ trial: true });
    await Promise.all([ortiz.waitForResponse("**/reply"), button(card, "Unable").press("Enter")]);
    await card.getByRole("button", { name: /^Unable$/, pressed: true }).waitFor();
    await deliver(route.request());
    const { accepted, unable } = json("orders", id, "--node", "Ortiz");
    assert.deepEqual({ accepted, unable }, { accepted: 0, unable: ["Ortiz"] });
  });
}
