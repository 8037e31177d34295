// A page says what it can't vouch for, and drops what is over.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { assertUnsaid, cancelAll, clearMaydays, json, open, rig, until, useIncident } from "./incident.js";
import { loaded } from "./pace.js";
import { assertAccessible, button, PHONE, see } from "./rig.js";
import { seeInView } from "./screens.js";

useIncident();
afterEach(async () => {
  await clearMaydays("Ortiz");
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
