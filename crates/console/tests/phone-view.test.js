// On a phone of any size, what is new is in view, and so is the MAYDAY button.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { assertUnsaid, cancelAll, json, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, see } from "./rig.js";
import { LONG, PHONES, SMALL_PHONE, seeInView } from "./screens.js";

/** @import { Changes } from "./incident.js" */

useIncident(`${ROSTER}Alpha,Ridge,Dozers,Diaz\n`);
afterEach(cancelAll);

/** @param {Changes} changes */
async function onEveryPhone(changes = {}) {
  const pages = [];
  for (const phone of PHONES) pages.push(await open("Ortiz", changes, phone));
  return pages;
}

test("a notice or a reassignment that lands below two evacuations is named in view, and a tap shows it", async () => {
  for (const target of ["Valley", "Ortiz"]) json("order", "evacuate", target, LONG, "--wait");
  const pages = await onEveryPhone();
  for (const page of pages) await page.locator("article.evacuate").nth(1).waitFor();
  for (const [order, title] of /** @type {const} */ ([
    [["notice", "Ortiz", "Bridge out"], /Notice/],
    [["reassign", "Ortiz", "Bring saws", "--to", "Hotshots"], /Reassign/],
  ])) {
    json("order", ...order, "--wait");
    for (const page of pages) {
      await seeInView(page, title);
      await seeInView(page, /Evacuate/);
      await button(page.locator(".story", { hasText: title }), "Show").tap();
      await seeInView(page, new RegExp(order[2]), "article");
    }
  }
  const [page] = pages;
  assert.ok(page);
  await assertAccessible(page);
  await page.reload();
  await see(page, "Bridge out");
  assert.equal(await page.locator(".story", { hasText: /Notice|Reassign/ }).count(), 0, "what was read is new again");
  rig.run("move", "Engine 7", "--node", "Ortiz");
});

test("MAYDAY and the first order stay in view whatever else is on the page, and so does the button that sends it", async () => {
  json("order", "evacuate", "Ortiz", LONG, "--wait");
  const call = { crew: "Engine 7", text: LONG, age_ms: 5000, position: null };
  const others = ["Baker", "Chen"].map((device) => ({ ...call, id: device, device }));
  const cleared = [{ id: "C", by: "Valley", text: LONG, learned_ms: 0 }];
  const status = { chain: [{ unit: "ic", in_reach: false }], stranger: "Dozers", cannot_save: true, unheard: ["ic"] };
  for (const list of [
    { maydays: [...others, { ...call, id: "own", device: "Ortiz" }], total: 3 },
    { maydays: others, total: 2, cleared },
  ]) {
    for (const page of await onEveryPhone({ "/v1/maydays": list, "/v1/status": status })) {
      await see(page, "2 team-mates calling mayday");
      await page.locator("article.evacuate").waitFor();
      for (const words of [/MAYDAY/, /2 team-mates/, /mayday is up|yours was cleared/]) await seeInView(page, words);
      await seeInView(page, /Evacuate/, "article");
      const { y = 0, height = 0 } = (await page.locator(".mayday-button").boundingBox()) ?? {};
      assert.ok(height >= 48 && y + height <= (page.viewportSize()?.height ?? 0), "the button is cut short");
      await page.locator(".mayday-button").tap();
      await seeInView(page, /Send mayday/);
      await page.unrouteAll({ behavior: "ignoreErrors" });
      await page.close();
    }
  }
});

test("a warning that comes below other warnings is named in view", async () => {
  const status = { chain: [{ unit: "ic", in_reach: false }], cannot_save: true };
  /** @type {Changes} */
  const changes = { "/v1/status": status };
  const page = await open("Ortiz", changes, SMALL_PHONE);
  await see(page, "Cut off from command");
  changes["/v1/status"] = { ...status, maybe_capabilities: {} };
  await seeInView(page, /Check your/);
});

test("the evacuation of a team that the radio has left is marked as that, and goes below the new team's", async () => {
  json("order", "evacuate", "Valley", "Go north", "--wait");
  json("order", "evacuate", "Ridge", "Go south", "--wait");
  const page = await open("Diaz", {}, SMALL_PHONE);
  await see(page.locator("article.evacuate"), "Go south");
  json("order", "reassign", "Diaz", "--to", "Hotshots", "--wait");
  await see(page.locator("article.evacuate"), "Go north");
  const former = page.locator("article", { hasText: "Go south" });
  for (const _ of ["as it comes", "after a reload"]) {
    await see(former, "Your former unit's: Evacuate");
    await see(former, "You are no longer with Ridge");
    assert.doesNotMatch(await former.innerText(), /Act on it/);
    assert.equal(await page.locator("article.evacuate").count(), 1);
    assert.match(await page.locator("article").first().innerText(), /Go north/);
    await page.reload();
  }
  await former.waitFor();
  await assertAccessible(page);
});

test("an answer whose reply was lost is no longer called unsaved once it shows as given", async () => {
  json("order", "evacuate", "Ortiz", "Lost reply", "--wait");
  const page = await open("Ortiz");
  const card = page.locator("article", { hasText: "Lost reply" });
  await page.route("**/reply", (route) => route.abort());
  await button(card, "Unable").press("Enter");
  await see(card, "has not confirmed this answer");
  // The page goes on trying "unable", which must not be the one that gets through.
  await page.route("**/reply", async (route) => {
    if (route.request().postDataJSON().reply === "accepted") await route.fetch();
    await route.abort();
  });
  await button(card, "Accepted").press("Enter");
  await card.getByRole("button", { name: /^Accepted/, pressed: true }).waitFor();
  await assertUnsaid(page, /has not confirmed/);
});

test("a revoked radio offers no answers", async () => {
  json("order", "evacuate", "Ortiz", "Too late", "--wait");
  const page = await open("Ortiz", { "/v1/status": { revoked: true } });
  await see(page, "Too late");
  assert.equal(await button(page, /Accepted|Unable/).count(), 0);
  await see(page, "Answer by voice");
});

test("people are shown no ids, and an unknown age is put in plain words", async () => {
  const { id } = json("mayday", "Pinned (TAK 0123abcd)", "--node", "Ortiz");
  const undated = (/** @type {object} */ it) => ({ ...it, age_ms: null });
  /** @type {Changes} */
  const changes = { "/v1/tallies": ({ tallies }) => ({ tallies: tallies.map(undated) }) };
  const [ortiz, ic] = [await open("Ortiz", changes), await open("ic", changes)];
  await see(ic.getByRole("article"), "Pinned");
  await assertUnsaid(ic, /0123abcd/);
  rig.run("clear", id, "Walked out");
  for (const page of [ortiz, ic]) {
    await see(page, /Walked out/);
    await see(page, "issued at an unknown time");
    await assertUnsaid(page, /Mayday [0-9a-f]+\.\d/);
  }
});

test("a radio shows the mayday of the one that it replaced as its holder's own, and clears it", async () => {
  rig.run("mayday", "Radio cracked", "--node", "Baker");
  await until(() => json("maydays").total === 1);
  const [, peer = ""] = /'(--peer=.*?)'/.exec(rig.run("enrol", "Baker", "--replace", "--out", "spare")) ?? [];
  await rig.start(["node", "spare", peer], /running/);
  const page = await open("./spare", {}, SMALL_PHONE);
  await see(page, /mayday is up|team-mate/);
  await assertUnsaid(page, /team-mate/);
  await seeInView(page, /Your mayday is up/);
  await button(page, "Clear my mayday").tap();
  await button(page, "I no longer need help").tap();
  await until(() => json("maydays").total === 0);
});
