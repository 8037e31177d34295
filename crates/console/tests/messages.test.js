// No message is lost from a page among others, and each receipt stays true.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, json, open, rig, until, useIncident } from "./incident.js";
import { poster, signal } from "./nodes.js";
import { assertAccessible, button, see } from "./rig.js";
import { SMALL_PHONE, seeInView } from "./screens.js";

useIncident();

/** @type {(from: string, to: string, text: string) => string} */
const say = (from, to, text) => rig.run("say", to, text, "--node", from);
/** @type {(page: import("playwright-core").Page, hasText: string) => import("playwright-core").Locator} */
const card = (page, hasText) => page.locator("article", { hasText });

test("Show goes to a warning that five later messages have followed", async () => {
  const ortiz = await open("Ortiz", {}, SMALL_PHONE);
  rig.run("say", "Engine 7", "Spot fire below", "--node", "Baker", "--wait");
  for (const n of [1, 2, 3, 4, 5]) say("Baker", "Engine 7", `Talk ${n}`);
  await until(async () => (await card(ortiz, "Talk").count()) === 5);
  await button(ortiz, /more that are new/).click();
  await button(ortiz.getByRole("dialog").locator(".story", { hasText: "Spot fire" }), "Show").press("Enter");
  await ortiz.getByRole("dialog").waitFor({ state: "detached" });
  await seeInView(ortiz, /Spot fire below/, "article");
  await assertAccessible(ortiz);
  await ortiz.reload();
  await card(ortiz, "Spot fire below").waitFor();
});

test("one's own unconfirmed messages stay on top, and each is followed until all have it", async (t) => {
  const baker = signal("Baker", "SIGSTOP");
  t.after(() => process.kill(baker, "SIGCONT"));
  const chen = signal("Chen", "SIGSTOP");
  t.after(() => process.kill(chen, "SIGCONT"));
  say("Ortiz", "Engine 7", "Snag falling");
  const ortiz = await open("Ortiz");
  await see(card(ortiz, "Snag falling"), "Not yet confirmed by Baker.");
  for (let n = 0; n < 12; n++) say("Ortiz", "Valley", `Wind shift ${n}.`);
  await card(ortiz, "Wind shift 11.").waitFor();
  process.kill(baker, "SIGCONT");
  await see(card(ortiz, "Snag falling"), "Every radio of Engine 7 has it");

  for (const n of [1, 2, 3, 4, 5]) say("Baker", "Engine 7", `Reply ${n}`);
  await until(async () => (await card(ortiz, "Reply").count()) === 5);
  await see(ortiz.locator("article").first(), "Wind shift 11.");
  await see(card(ortiz, "Wind shift 0."), "Not yet confirmed by Chen.");
});

test("a receipt names the radios that lack a message, as well as their relay", async (t) => {
  for (const node of ["Engine 7", "Baker"]) {
    const pid = signal(node, "SIGSTOP");
    t.after(() => process.kill(pid, "SIGCONT"));
  }
  say("Ortiz", "Engine 7", "Rocks rolling");
  await see(card(await open("Ortiz"), "Rocks rolling"), "Not yet confirmed by Engine 7, Baker.");
});

test("the receipt of a message that was just sent is on the screen", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Go south\nby the road", "--wait");
  const ortiz = await open("Ortiz", {}, SMALL_PHONE);
  await see(ortiz, "Go south");
  await button(ortiz, "Send a message").evaluate((element) => element.scrollIntoView({ block: "end" }));
  await button(ortiz, "Send a message").press("Enter");
  await ortiz.getByRole("textbox").fill("On my way");
  await button(ortiz, "Send the message").click();
  await see(card(ortiz, "On my way"), "has it");
  await seeInView(ortiz, /On my way/, "article");
  await seeInView(ortiz, /has it/, "article");
  rig.run("cancel", id, "--wait");
});

test("crews' own talk hides no message to command, even on a page that is opened later", async () => {
  const early = await open("ic");
  rig.run("say", "ic", "Bridge is out", "--node", "Ortiz", "--wait");
  await see(early, "Bridge is out");
  for (const [from, to] of Object.entries({ Baker: "Engine 7", Chen: "Hotshots" })) {
    const post = poster(from);
    for (let n = 0; n < 110; n++) await post("/v1/messages", { to, text: `chatter ${n}` });
  }
  const talk = () => rig.run("messages").match(/chatter/g)?.length;
  await until(() => talk() === 220);
  for (const ic of [await open("ic"), early]) {
    await ic.getByRole("tab", { name: "Reports" }).click();
    await until(async () => (await button(ic, /chatter/).count()) >= 200);
    await see(ic.getByRole("tabpanel"), "Bridge is out");
    await see(ic.getByRole("region", { name: "New" }), "Bridge is out");
    await button(ic, /Show earlier messages/).click();
    await until(async () => (await button(ic, /chatter/).count()) === 220);
  }
});

test("an unread grave report outlasts a reload, however many lesser ones have followed it", async () => {
  const [ic, post] = [await open("ic"), poster("Chen")];
  await post("/v1/events", { class: "critical", kind: "injury", text: "Broken leg" });
  await see(ic, "Broken leg");
  for (let n = 0; n <= 200; n++) await post("/v1/events", { class: "critical", kind: "spot", text: `spot ${n}.` });
  await ic.getByRole("tab", { name: "Reports" }).click();
  await until(async () => (await button(ic, /spot \d+\./).count()) === 200);
  await ic.reload();
  await until(async () => (await button(ic, /spot \d+\./).count()) === 200);
  await see(ic.getByRole("tabpanel"), "Broken leg");
});

test("a warning is shown while receipts can't be read", async () => {
  const ortiz = await open("Ortiz");
  await ortiz.route("**/v1/messages/*", (route) => route.abort());
  say("Ortiz", "Engine 7", "Anyone there");
  await card(ortiz, "Anyone there").waitFor();
  say("Baker", "Engine 7", "Get out now");
  await card(ortiz, "Get out now").waitFor();
  await see(ortiz, "Part of this page is not updating");
});

test("a message that every radio had is again awaited from a newcomer", async () => {
  const { id } = json("say", "Engine 7", "Stay off the ridge", "--node", "Ortiz", "--wait");
  const ortiz = await open("Ortiz");
  await see(card(ortiz, "Stay off"), "Every radio of Engine 7 has it");
  await poster("ic")("/v1/enrolments", { device: "Novak", crew: "Engine 7" });
  await see(card(ortiz, "Stay off"), "Not yet confirmed by Novak.");
  await until(async () => (await ortiz.getByText("Every radio").count()) === 0);

  const error = { code: "not_found", message: "this node holds no such message" };
  await ortiz.route(`**/v1/messages/${id}*`, (route) => route.fulfill({ status: 404, json: { error } }));
  await see(card(ortiz, "Stay off"), "can't tell who has it");
  await assertUnsaid(ortiz, /not updating/);
  assert.equal(await card(ortiz, "Stay off").count(), 1);
});
