// On a unit's page, what is new is in view, and nothing puts maydays or roll calls out of reach.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  assertUnsaid,
  cancelAll,
  clearMaydays,
  find,
  json,
  open,
  ROSTER,
  rig,
  until,
  useIncident,
} from "./incident.js";
import { loaded } from "./pace.js";
import { assertAccessible, button, see } from "./rig.js";
import { isInView, LAPTOP, LONG, PHONES, SMALL_LAPTOP, SMALL_PHONE, screen, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */
/** @import { Changes } from "./incident.js" */

useIncident(`${ROSTER}Alpha,Ridge,Dozers of the Nevada County Consolidated,Diaz\n`);
afterEach(cancelAll);

/** @type {(page: Page, words: string) => Promise<void>} */
const showStory = (page, words) => button(page.locator(".story", { hasText: words }), "Show").press("Enter");

/** Marks as read all that earlier tests have left. */
async function readAll(/** @type {Page} */ page) {
  await until(async () => {
    const [show] = await button(page.locator(".news"), "Show").all();
    await show?.press("Enter");
    return !show;
  });
}

test("three long evacuations from above leave the maydays in view, and a roll call in reach", async () => {
  rig.run("mayday", "Trapped", "--node", "Chen");
  for (const target of ["ic", "Alpha", "Valley"]) json("order", "evacuate", target, LONG, "--wait");
  for (const laptop of [LAPTOP, SMALL_LAPTOP]) {
    const page = await open("Valley", { "/v1/status": { unheard: ["Hotshots"] } }, laptop);
    for (const words of [/^everyone/, /Alpha/, /Valley/]) await seeInView(page, words, ".banner strong");
    for (const words of [/Trapped/, /Clear…/]) await seeInView(page, words, "article");
    await button(page, "Roll call").first().click();
    await seeInView(page, /of 3 devices have it/);
    await button(page, "No answer").click();
    await page.getByRole("option", { name: "Chen" }).click();
    await seeInView(page, /Chen/, "[role=option]");
    await assertAccessible(page);
  }
  await clearMaydays("Chen", "Valley");
});

test("a banner keeps its order's line breaks", async () => {
  json("order", "evacuate", "Valley", "Engines north\nCrews south", "--wait");
  const banner = (await open("Valley")).locator(".banner", { hasText: "Engines" });
  assert.match(await banner.innerText(), /Engines north\nCrews south/);
});

test("a roll call shows each position's age at any width", async () => {
  rig.run("emit", "--node", "Diaz", "--position", "-39.71234,-121.54321");
  json("order", "evacuate", "Diaz", "Ages", "--wait");
  for (const width of [1366, 1280, 1024, 768, 320]) {
    const page = await open("ic", {}, screen(width, 900));
    await button(page, /Evacuate Diaz Ages/).click();
    await button(page, "No answer").press("Enter");
    const row = page.getByRole("listbox", { name: "No answer" }).getByRole("option", { name: /Diaz.*-39\.71234/ });
    await row.scrollIntoViewIfNeeded();
    await seeInView(page, /\d+ (s|min) ago/, "[role=option]");
    const isCut = await row.getByText("-39.71234").evaluate((it) => it.scrollWidth > it.clientWidth);
    assert.ok(!isCut && (await isInView(page, /-121\.54321/, "[role=option]")), `the place is cut off at ${width} px`);
  }
});

test("an entrapment or a CASEVAC is named in view until it is read, whatever comes after it", async () => {
  const pages = [await open("ic", {}, LAPTOP), await open("ic", {}, SMALL_PHONE)];
  for (const page of pages) await readAll(page);
  const report = (/** @type {string} */ kind, /** @type {string} */ text) =>
    rig.run("emit", "--node", "Chen", "--critical", "--kind", kind, "--text", text);
  for (const kind of ["entrapment", "casevac"]) {
    report(kind, `Words of the ${kind}`);
    for (const page of pages) await seeInView(page, new RegExp(kind));
    report("marker", `After the ${kind}`);
    for (const page of pages) {
      await seeInView(page, /marker/);
      await page.reload();
      await loaded(page);
      await page.getByRole("tab", { name: /Reports ?2/ }).waitFor();
      await seeInView(page, new RegExp(kind));
      await assertAccessible(page);
      await showStory(page, `${kind} from Chen`);
      await seeInView(page, new RegExp(`Words of the ${kind}`), ".report");
      await showStory(page, "marker from Chen");
      await page.locator(".news").waitFor({ state: "detached" });
    }
  }
});

test("a notice from above, and the end of an evacuation from above, are named in view", async () => {
  const { id } = json("order", "evacuate", "Valley", "Called off", "--wait");
  const pages = [];
  for (const size of [LAPTOP, ...PHONES]) pages.push(await open("Valley", {}, size));
  for (const page of pages) {
    await see(page.locator(".banner"), "Called off");
    await page.getByRole("tab", { name: "Links" }).click();
  }
  json("order", "notice", "Valley", "Wind shift at three");
  for (const page of pages) {
    await seeInView(page, /Notice to/);
    await showStory(page, "Wind shift");
    await seeInView(page, /Wind shift at three/, ".roll-call");
  }
  rig.run("cancel", id);
  for (const page of pages) await seeInView(page, /Cancelled/);
});

test("an evacuation that expires with devices missing is named in view, and leads to their names", async () => {
  const { id } = json("order", "evacuate", "ic", "Runs out", "--wait");
  /** @type {Changes} */
  const changes = { "/v1/tallies": {}, "/v1/commands/[^/]+": {} };
  const page = await open("ic", changes, LAPTOP);
  await readAll(page);
  await page.getByRole("tab", { name: "Links" }).click();
  const expire = (/** @type {{id: string}} */ it) =>
    it.id === id ? { ...it, state: "expired", applied: 2, pending: 2 } : it;
  changes["/v1/tallies"] = ({ tallies }) => ({ tallies: tallies.map(expire) });
  changes["/v1/commands/[^/]+"] = { state: "expired", applied: 2, pending: ["Chen", "Diaz"] };
  await seeInView(page, /Expired with 2 devices missing it/);
  await showStory(page, "Runs out");
  await seeInView(page, /Chen/, "[role=option]");
  await button(page, "All orders").click();
  await button(page, /Runs out.*2 never confirmed it/).waitFor();
});

test("more news than the strip has rows for is counted, listed, and can be marked as read", async () => {
  const page = await open("Ridge", {}, SMALL_PHONE);
  await readAll(page);
  for (const n of [1, 2, 3]) json("order", "notice", "Ridge", `Word ${n}`, "--wait");
  await button(page, "2 more that are new").tap();
  for (const n of [1, 2, 3]) await see(page.getByRole("dialog"), `Word ${n}`);
  await assertAccessible(page);
  await button(page, "Mark all as read").press("Enter");
  await page.locator(".news").waitFor({ state: "detached" });
});

test("a roll call names those who accepted, and its bar tells a receipt from an answer", async () => {
  const { id } = json("order", "evacuate", "ic", "Answers", "--wait");
  rig.run("reply", id, "accepted", "--node", "Ortiz");
  rig.run("reply", id, "unable", "--node", "Chen");
  const page = await open("ic");
  await button(page, /Answers/).click();
  await button(page, "1 Unable").waitFor();
  await button(page, "1 Accepted").click();
  await see(page.getByRole("listbox", { name: "Accepted" }), "Ortiz");
  const pieces = page.locator(".meter > *");
  await until(
    async () => (await pieces.evaluateAll((all) => all.map((it) => it.style.width))).join() === "25%,25%,50%",
  );
  const colours = await pieces.evaluateAll((all) => all.map((it) => getComputedStyle(it).backgroundColor));
  assert.equal(new Set(colours).size, 3);
  await assertAccessible(page);
});

test("a reload keeps the roll call on show, and whom Evacuate is for", async () => {
  json("order", "evacuate", "Valley", "Stays", "--wait");
  const page = await open("ic");
  await button(page, /Stays/).click();
  await button(page, "No answer").click();
  for (const target of ["Valley", "Chen"]) {
    await find(page, target);
    await button(page, `Evacuate ${target}…`).waitFor();
    await page.reload();
    await button(page, `Evacuate ${target}…`).waitFor();
    assert.equal(await button(page.getByRole("banner"), /^Evacuate.*…$/).innerText(), "Evacuate Valley…");
    await see(page.getByRole("listbox", { name: "No answer" }), "Baker");
  }
});

test("Reports tells a mayday that has been cleared from one that is open", async () => {
  const [over] = ["Now over", "Still on"].map((text) => json("mayday", text, "--node", "Diaz").id);
  const page = await open("ic");
  await page.getByRole("tab", { name: "Reports" }).click();
  const report = (/** @type {string} */ text) => page.locator(".report", { hasText: text });
  await see(report("Now over"), "▲ mayday");
  rig.run("clear", over, "Got up", "--node", "Diaz");
  await see(report("Now over"), "now cleared");
  await see(report("Still on"), "▲ mayday");
  await see(report("Got up"), "mayday cleared by");
  await assertUnsaid(page, /Mayday [0-9a-f]+\.\d/);
});

test("a search gives the counts of a unit that is under a folded one", async () => {
  const page = await open("ic");
  await page.getByRole("searchbox").fill("engine");
  await page.getByRole("treeitem", { name: "Engine 7, 0 missing" }).waitFor();
});

test("a device's card opens in view, wherever its row is", async () => {
  for (const size of [SMALL_LAPTOP, screen(768, 1024), ...PHONES]) {
    const page = await open("ic", {}, size);
    await page.getByRole("searchbox").fill("Baker");
    await page.locator(".totals").scrollIntoViewIfNeeded();
    await page.getByRole("treeitem", { name: "Baker" }).click();
    await seeInView(page, /Baker/, ".chosen");
  }
});

test("no button of a device's card or of a mayday is cut off on a narrow phone", async () => {
  rig.run("mayday", "Hurt", "--node", "Baker");
  const page = await open("ic", {}, PHONES[0]);
  await find(page, "Baker");
  for (const card of [page.locator(".chosen"), page.locator(".maydays")]) {
    await card.getByRole("button").first().waitFor();
    const cutOff = await card.evaluate((card) => {
      const isOver = (/** @type {Element} */ it) =>
        it.getBoundingClientRect().right > card.getBoundingClientRect().right;
      return [...card.querySelectorAll("button")].filter(isOver).map((it) => it.textContent);
    });
    assert.deepEqual(cutOff, []);
  }
});
