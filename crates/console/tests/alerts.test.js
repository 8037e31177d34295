// What a commander must be told without looking for it, and what must not mislead.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { assertUnsaid, cancelAll, find, json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";
import { LONG, SMALL_PHONE, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */

useIncident(ROSTER, () => {}, true);
afterEach(cancelAll);

/** @type {(page: Page, words: string | RegExp) => import("playwright-core").Locator} */
const story = (page, words) => page.locator(".news .story", { hasText: words });

test("each person who is unable is an alert, also when the count stays the same", async () => {
  const { id } = json("order", "evacuate", "Valley", "Go west.", "--wait");
  const ic = await open("ic");
  rig.run("reply", id, "unable", "Road is cut", "--node", "Ortiz");
  await see(ic.locator(".story.grave"), /Ortiz is unable to evacuate.*Road is cut/);
  await button(story(ic, "Ortiz"), "Show").click();
  await see(ic.getByRole("listbox", { name: "Unable" }), "Ortiz");
  rig.run("reply", id, "unable", "--node", "Chen");
  rig.run("reply", id, "accepted", "--node", "Ortiz");
  await button(story(ic, "Chen is unable"), "Show").click();
  await ic.getByRole("listbox", { name: "Unable" }).getByText("Ortiz").waitFor({ state: "detached" });
});

test("a roll call in which someone is unable opens on them, and gives no all-clear", async () => {
  const { id } = json("order", "evacuate", "Valley", "Go east.", "--wait");
  rig.run("reply", id, "unable", "--node", "Baker");
  const ic = await open("ic");
  await button(ic, /Go east.*1 unable/).click();
  await see(ic.getByRole("listbox", { name: "Not safe" }).getByRole("option").first(), /Baker\s*Unable/);
  await button(ic, "0 Missing it").click();
  await see(ic, "All have it, but 1 answered “unable”");
  await assertUnsaid(ic, /No one is missing/);
});

test("a post is told when the other cancels its evacuation", async () => {
  const { id } = json("order", "evacuate", "Valley", "Go north.", "--wait");
  const ic = await open("ic");
  await button(ic, /Go north/).waitFor();
  await until(() => rig.run("orders", "--node", "ic2").includes(id));
  rig.run("cancel", id, "--node", "ic2");
  await see(ic.locator(".story.grave"), /Cancelled: Evacuate Valley.*Go north/);
});

test("a post is told of a division's evacuation", async () => {
  const ic = await open("ic");
  json("order", "evacuate", "Valley", "Go south.", "--node", "Alpha", "--wait");
  await see(ic.locator(".story.grave"), /Evacuate Valley, from Alpha.*Go south/);
});

test("a cancellation beside a live evacuation names the order that has ended", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Old road", "--wait");
  json("order", "evacuate", "Ortiz", LONG, "--wait");
  const ortiz = await open("Ortiz", {}, SMALL_PHONE);
  await see(ortiz, "Old road");
  rig.run("cancel", id, "--wait");
  await seeInView(ortiz, /Other order cancelled/, ".story");
  await seeInView(ortiz, /Old road/, ".story");
  assert.equal(await story(ortiz, "Cancelled: Evacuate").count(), 0);
  await assertAccessible(ortiz);
  await see(ortiz.locator("article", { hasText: "Old road" }), "Another evacuation still stands");
});

test("looking at a person leaves the evacuation of everyone as it is", async () => {
  const ic = await open("ic");
  await find(ic, "Baker");
  const card = ic.getByRole("region", { name: "Chosen device" });
  await card.waitFor();
  assert.equal(await button(ic.getByRole("banner"), /^Evacuate.*…$/).innerText(), "Evacuate everyone…");
  await button(card, "Evacuate Baker").click();
  await button(ic, "Send evacuation to 1").click();
  await until(() => json("orders").commands[0]?.target === "Baker");
});
