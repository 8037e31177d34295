// Every doubt is shown with its reply or row, whatever its code, and no roll call that is in doubt looks like an all-clear.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, clearMaydays, find, json, open, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";
import { LAPTOP, LONG, PHONES, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */
/** @import { Changes } from "./incident.js" */

const ROLL_CALL = "/v1/commands/[^/]+";

useIncident();

/** @param {string} what */
const doubting = (what) => ({
  doubts: [{ code: "of_a_later_release", text: `Check <the> ${what}.`, names: ["Zed", "ic.1.0123abcd.7"] }],
});
/** @param {string} what */
const said = (what) => `In doubt: Check <the> ${what}. (Zed)`;

/** @type {(list: string, fields: object, whole?: object) => Changes[string]} */
const onRows = (list, fields, whole) => (reply) => ({
  ...whole,
  [list]: reply[list].map((/** @type {object} */ row) => ({ ...row, ...fields })),
});

/** @param {Page} page */
const barShare = (page) =>
  page.locator(".meter > *").evaluateAll((all) => all.reduce((sum, it) => sum + Number.parseFloat(it.style.width), 0));

test("a roll call is no all-clear while it is stale, partial or in doubt, or a revoked radio lacked the order", async () => {
  const { id } = json("order", "evacuate", "ic", "Clear or not", "--wait");
  /** @type {Changes} */
  const changes = { [ROLL_CALL]: {} };
  const ic = await open("ic", changes);
  await button(ic, /Clear or not/).click();
  await button(ic, "0 Missing it").click();
  const gone = { device: "Gone", had_order: false, reply: null };
  for (const [words, change] of Object.entries({
    "still catching up.": { stale: true },
    "no path to Valley": { partial: { out_of_reach: ["Valley"], absent: 0 } },
    "still catching up with Alpha": { partial: { behind: ["Alpha"], absent: 0 } },
    [said("roll call")]: doubting("roll call"),
    "Joined, perhaps after the order expired": { maybe_targets: ["Late"], next: "joined" },
    "Shown on a radio whose disk failed": { targets: 4, left: ["Gone"], shown_unsaved: ["Gone"], next: "unsaved" },
    "Radio revoked: 1 never confirmed it": { targets: 4, left: ["Gone"], released: [gone], next: "released" },
    "1 of 3 devices may still obey it": { state: "cancelled", released: [{ ...gone, had_order: true }], next: "end" },
  })) {
    changes[ROLL_CALL] = {};
    await see(ic, "✓ No one is missing this order");
    await until(async () => (await barShare(ic)) === 100);
    changes[ROLL_CALL] = change;
    await see(ic.locator("#tab-panel"), words);
    await assertUnsaid(ic, /No one is missing|moved away never/);
    assert.ok((await barShare(ic)) < 100, `the bar is full with ${words}`);
  }
  await button(ic, "1 Retired, or radio revoked").click();
  await see(ic.getByRole("option", { name: "Gone" }), "Revoked: may still obey it");
  await assertAccessible(ic);

  changes[ROLL_CALL] = {};
  await button(ic, "Missing").first().click();
  await see(ic, "✓ No one is missing this order");
  await see(ic, /Covers all whom their crews had heard as of .* ago/);
  await ic.route("**/v1/commands/*", (route) => route.abort());
  await see(ic, "This roll call is not updating");
  await assertUnsaid(ic, /No one is missing/);
  rig.run("cancel", id, "--wait");
});

test("a doubt of any code is shown with its reply or row, on both pages", async () => {
  const order = json("order", "evacuate", "ic", "Doubted", "--wait");
  rig.run("mayday", "Doubted call", "--node", "Chen");
  /** @type {Changes} */
  const changes = {
    "/v1/status": doubting("status"),
    "/v1/tallies": onRows("tallies", doubting("order"), doubting("list")),
    [ROLL_CALL]: doubting("roll call"),
    "/v1/inbox": onRows("entries", doubting("entry")),
    "/v1/maydays": onRows("maydays", doubting("mayday")),
    "/v1/events": onRows("events", { ...doubting("event"), revoked: true }),
    "/v1/roster": onRows("members", doubting("member"), doubting("roster")),
    "/v1/summaries": onRows("summaries", doubting("summary")),
  };
  const [ortiz, chen] = [await open("Ortiz", changes), await open("Chen", changes)];
  const alpha = await open("Alpha", changes);
  for (const page of [ortiz, alpha]) {
    await see(page.locator(".banner"), "Check <the> status. (Zed)");
    await see(page.getByRole("article", { name: "Mayday from Chen" }), said("mayday"));
    await see(page, said("list"));
  }
  await see(ortiz.locator("article.evacuate"), said("order"));
  // An entry is read once, and its doubts may end, so they are shown only where the list has no row.
  await assertUnsaid(ortiz, /the> entry/);
  await see(chen.locator(".own-mayday"), said("mayday"));
  await see(alpha.locator(".totals"), said("summary"));
  for (const part of [alpha.locator(".banner"), button(alpha, /Doubted/)]) await see(part, said("order"));
  await Promise.all([ortiz, alpha].map(assertAccessible));
  await button(alpha, /Doubted/).click();
  await alpha.getByText("Others may be missing from these lists").click();
  await see(alpha.locator(".roll-call"), said("roll call"));
  await alpha.getByRole("tab", { name: "Reports" }).click();
  for (const words of [said("event"), "radio revoked"]) await see(alpha.locator(".report"), words);
  await button(alpha, "Evacuate Alpha").click();
  await see(alpha.getByRole("dialog"), said("summary"));
  await alpha.keyboard.press("Escape");
  await find(alpha, "Baker");
  for (const what of ["member", "roster"]) await see(alpha.locator(".chosen"), said(what));
  changes["/v1/tallies"] = { tallies: [] };
  rig.run("cancel", order.id);
  await see(ortiz.locator("article", { hasText: "Cancelled" }), said("entry"));
  await clearMaydays("Chen", "Ortiz");
});

test("a doubt of the list of orders is above the orders, and is there when the list is empty", async () => {
  const { id } = json("order", "evacuate", "ic", "Listed", "--wait");
  const text = "1 radio may still obey an order that was cancelled.";
  const doubts = [{ code: "may_still_obey", text, names: ["Zed"] }];
  /** @type {Changes} */
  const changes = { "/v1/tallies": { doubts } };
  const ic = await open("ic", changes, LAPTOP);
  const [doubt, order] = [ic.getByText(`${text} (Zed)`), button(ic, /Listed/)];
  await seeInView(ic, /1 radio may still obey/);
  const [above, below] = await Promise.all([doubt.boundingBox(), order.boundingBox()]);
  assert.ok(above && below && above.y + above.height <= below.y);
  changes["/v1/tallies"] = { doubts, tallies: [], total: 0, standing: 0 };
  rig.run("cancel", id);
  const fresh = await open("ic", changes, LAPTOP);
  await seeInView(fresh, /1 radio may still obey/);
  await assertUnsaid(fresh, /No orders|Listed/);
});

test("a doubt in the status about an evacuation is in view, and sounds, as an order does", async () => {
  const { id } = json("order", "evacuate", "Ortiz", LONG, "--wait");
  /** @type {Changes} */
  const changes = { "/v1/status": {} };
  const pages = [await open("Engine 7", changes, LAPTOP)];
  for (const phone of PHONES) pages.push(await open("Ortiz", changes, phone));
  for (const page of pages) {
    await see(page, "Leave now");
    await page.getByRole("heading", { level: 1 }).click();
    await button(page, /Sound is off/).waitFor({ state: "detached" });
    await page.evaluate(() => {
      navigator.vibrate = () => document.body.toggleAttribute("data-buzzed", true);
    });
  }
  const text = "This radio has an evacuation that no one in reach can vouch for: Go east.";
  const other = "Two radios have the name Evacuation Bus.";
  changes["/v1/status"] = { doubts: [{ code: "one_name_two_radios", text: other }] };
  for (const page of pages) {
    await see(page, other);
    await assertUnsaid(page, /Evacuation in/);
  }
  changes["/v1/status"] = { doubts: [{ code: "withheld_evacuation", text }] };
  for (const page of pages) {
    await seeInView(page, /Evacuation in/);
    await see(page.locator("article.evacuate, .banner.grave"), text);
    await page.locator("body[data-buzzed]").waitFor();
  }
  rig.run("cancel", id);
  const ortiz = await open("Ortiz", changes);
  await see(ortiz, "Cancelled: Evacuate");
  await seeInView(ortiz, /This radio has an evacuation/, "article.evacuate");
  assert.match(await ortiz.title(), /^EVACUATE/);
  await assertUnsaid(ortiz, /No standing orders/);
});

test("an order to a unit that has no devices is said to be for no one, before and after it is sent", async () => {
  json("order", "reassign", "Chen", "--to", "Engine 7", "--wait");
  const ic = await open("ic");
  await find(ic, "Hotshots");
  await button(ic, "Evacuate Hotshots…").click();
  await see(ic.getByRole("dialog"), "No one would get it now");
  await button(ic, "Send evacuation").click();
  await see(ic.locator(".figure.bad"), /no device.*in its target/);
  await button(ic, "All orders").click();
  await button(ic, /Evacuate Hotshots.*No device is known to be in its target/).waitFor();
});

test("a report that is on show is marked when its radio is revoked", async () => {
  rig.run("emit", "--node", "Baker", "--critical", "--kind", "spot_fire", "--text", "Before the theft");
  /** @type {Changes} */
  const changes = { "/v1/events": {} };
  const ic = await open("ic", changes);
  await ic.getByRole("tab", { name: "Reports" }).click();
  const report = ic.locator(".report", { hasText: "Before the theft" });
  assert.doesNotMatch(await report.innerText(), /revoked/);
  changes["/v1/events"] = onRows("events", { revoked: true });
  await see(report, "radio revoked");
});

test("a radio that never came on stays named when its evacuation expires, and when it is revoked", async () => {
  rig.run("enrol", "Late", "--crew", "Engine 7");
  const ic = await open("ic", {}, LAPTOP);
  json("order", "evacuate", "Engine 7", "Stands on");
  json("order", "evacuate", "Late", "Runs out", "--expires", "3");
  await seeInView(ic, /Expired with 1 device missing it/);
  await button(ic.locator(".story", { hasText: "Runs out" }), "Show").press("Enter");
  await seeInView(ic, /Late/, "[role=option]");
  await button(ic, "All orders").press("Enter");
  await button(ic, /Stands on.*3 of 4 have it/).press("Enter");
  rig.run("revoke", "Late");
  await button(ic, "Radio revoked: 1 never confirmed it").waitFor();
  await see(ic, "3 of 4 devices have it");
  await button(ic, "0 Missing it").press("Enter");
  await see(ic, "No one else, but");
  await assertUnsaid(ic, /No one is missing/);
  await button(ic, "Radio revoked").press("Enter");
  await see(ic.getByRole("option", { name: "Late" }), "Revoked: never confirmed it");
});
