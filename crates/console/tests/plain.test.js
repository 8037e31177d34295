// A page says what it can't vouch for, and drops what is over.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { assertUnsaid, cancelAll, clearMaydays, json, open, rig, until, untilPlaced, useIncident } from "./incident.js";
import { loaded } from "./pace.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";
import { seeInView } from "./screens.js";

useIncident();
afterEach(async () => {
  await clearMaydays("Ortiz", "Baker", "Chen");
  cancelAll();
});

test("a new page gives the strip's row to an injury, and not to an old cancellation that it reads later", async () => {
  rig.run("cancel", json("order", "evacuate", "Valley", "Over").id, "--wait");
  rig.run("emit", "--node", "Baker", "--critical", "--kind", "injury", "--text", "Broken leg");
  const ic = await rig.open("about:blank");
  await ic.route(
    "**/v1/tallies?*",
    (route) => see(ic.locator(".story.grave"), "Broken leg").then(() => route.continue().catch(() => {})),
    {
      times: 1,
    },
  );
  await ic.goto(rig.run("console"));
  await loaded(ic);
  await button(ic, /more that are new/).waitFor();
  assert.match(await ic.locator(".story.grave").innerText(), /Broken leg/);
});

test("a phone that is cut off says that command may lack its answer, and the clearing of its mayday", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Leave", "--wait");
  rig.run("mayday", "Trapped", "--node", "Ortiz");
  rig.run("reply", id, "safe", "--node", "Ortiz");
  const changes = { "/v1/status": {} };
  const ortiz = await open("Ortiz", changes);
  await see(ortiz, "counts only as Accepted");
  changes["/v1/status"] = { chain: [{ unit: "ic", in_reach: false }] };
  await see(ortiz.locator("article.order"), "command may not have your answer");
  await button(ortiz, "Clear my mayday").tap();
  await see(ortiz.getByRole("dialog"), "command may go on looking for you");
});

test("a leader hears of an unable with the roll call shut, and can take back an account", async () => {
  rig.run("lead", "Chen", "--of", "Valley");
  const { id } = json("order", "evacuate", "Valley", "Leave", "--wait");
  rig.run("reply", id, "accepted", "--node", "Chen");
  const chen = await open("Chen", {}, PHONE);
  await chen.evaluate(() => {
    navigator.vibrate = () => Reflect.set(globalThis, "hasSounded", true);
  });
  await chen.getByRole("heading", { name: "Chen" }).tap();
  await chen.getByText("Sound is off").waitFor({ state: "detached" });
  rig.run("reply", id, "unable", "Road is cut", "--node", "Baker");
  await seeInView(chen, /Baker is unable/, ".story");
  await chen.waitForFunction("globalThis.hasSounded");

  await button(chen.locator(".story", { hasText: "Baker" }), "Show").tap();
  const unit = chen.getByRole("region", { name: "Your unit" });
  await button(unit, "Account for…").tap();
  await chen.getByRole("checkbox", { name: "Ortiz" }).tap();
  await chen.getByLabel("How you know").fill("Wrong name");
  await button(chen, "Account for 1").tap();
  await unit.getByText("1 accounted for").tap();
  await assertAccessible(chen);
  await button(unit.getByRole("listitem").filter({ hasText: "Wrong name" }), "Not safe after all…").tap();
  await button(chen, "Take it back").tap();
  await see(unit, "3 of 3 not safe");
});

test("a leader's request leaves the page once it has been put right, or its order is over", async () => {
  rig.run("lead", "Chen", "--of", "Valley");
  const chen = await open("Chen", {}, PHONE);
  await button(chen, "Evacuate Valley…").tap();
  for (const text of ["x".repeat(1001), "Short"]) {
    await chen.getByLabel("Instructions").fill(text);
    await button(chen, "Send evacuation").tap();
    await see(chen, text === "Short" ? "Given: your evacuation" : "NOT SENT: your evacuation");
  }
  await assertUnsaid(chen, /NOT SENT/);
  await see(chen.locator("article.evacuate"), "Short");
  await until(() => json("orders").commands.length === 1);
  cancelAll();
  await see(chen.locator("article.ended"), "Short");
  await assertUnsaid(chen, /Given: your evacuation/);
});

test("a browser that is too old says so", async () => {
  const page = await rig.open("about:blank", PHONE);
  await page.addInitScript("delete Array.prototype.toSorted");
  await page.goto(rig.run("console", "--node", "Ortiz"));
  await seeInView(page, /This browser is too old/);
});

test("with no relay, a team-mate's mayday is not shown as surely open", async () => {
  rig.run("mayday", "Trapped", "--node", "Baker");
  const ortiz = await open("Ortiz", { "/v1/status": { chain: [{ unit: "Engine 7", in_reach: false }] } });
  await see(ortiz.getByRole("region", { name: "Maydays of your team-mates" }), "these may have been cleared");
});

test("a cancelled evacuation still lists who was not safe", async () => {
  rig.run("cancel", json("order", "evacuate", "Valley", "Called off", "--wait").id, "--wait");
  const ic = await open("ic");
  await ic.locator("button.order", { hasText: "Called off" }).click();
  await button(ic, "3 Not safe").click();
  for (const _ of ["under way", "new", "drawn"]) await ic.waitForResponse("**/v1/commands/*");
  await ic.getByRole("button", { name: "3 Not safe", pressed: true }).waitFor();
});

test("a leader's page shows no id, and says when it has no position to give as a zone", async () => {
  rig.run("lead", "Chen", "--of", "Valley");
  const requests = [{ id: "R", unit: "Valley", kind: "cancel", text: "an.id", state: "given", age_ms: 0 }];
  const chen = await open("Chen", { "/v1/status": { leads: ["Valley"], requests } }, PHONE);
  await see(chen, "Given: your cancellation");
  await assertUnsaid(chen, /an\.id/);
  await button(chen, "Evacuate Valley…").tap();
  await chen.getByText("Give a zone").tap();
  await see(chen, "Your radio has no position, so type one");
});

/**
 * For an open bug, which keeps these words from ever coming.
 * @param {import("playwright-core").Locator} words
 */
const expectMissing = (words, timeout = 2000) =>
  assert.rejects(words.first().waitFor({ timeout }), { name: "TimeoutError" });

test("open_6323: a question warns of a zone that is far from everyone", async () => {
  rig.run("emit", "--node", "Ortiz", "--position", "39.8,-121.5");
  await untilPlaced({ Ortiz: 39.8 });
  const ic = await open("ic");
  await button(ic, "Evacuate everyone…").click();
  await ic.getByText("Give a zone").click();
  await ic.getByRole("textbox", { name: "Zone" }).fill("39.8, 121.5");
  await expectMissing(ic.getByRole("dialog").getByText(/\d km/));
});

test("open_4131: a leader's phone tells of someone who falls silent, with the roll call shut", async () => {
  rig.run("lead", "Chen", "--of", "Valley");
  json("order", "evacuate", "Valley", "Leave", "--wait");
  const not_safe = [{ device: "Baker", why: "silent", silent_ms: 70_000 }];
  const chen = await open("Chen", { "/v1/commands/[^/]+": { not_safe } }, PHONE);
  await expectMissing(chen.getByText("Baker is silent"), 12_000);
});
