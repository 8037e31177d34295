// The console claims no more than its node has said, and does just what its reader meant.
// The node is real. Where a state is slow or hard to bring about, its replies are changed on their way to the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertUnsaid, find, json, open, rig, until, useIncident } from "./incident.js";
import { assertAccessible, button, isUncovered, see } from "./rig.js";

/** @import { Changes } from "./incident.js" */

const UNHEARD = { stale: true, unheard: ["Ridge", "Saddle"] };
const MAYDAY = { id: "M", device: "Chen", crew: "Hotshots", text: "Trapped", age_ms: 5000, position: null };
const ROLL_CALL = "/v1/commands/[^/]+";

useIncident();

test("with everyone in contact, the last clearing gives a plain all-clear", async () => {
  const { id } = json("mayday", "Brief", "--node", "Chen");
  const ic = await open("ic");
  await see(ic.getByRole("article", { name: "Mayday from Chen" }), "Brief");
  await assertUnsaid(ic, /No open maydays/);
  rig.run("clear", id, "--node", "Chen");
  await see(ic, /^No open maydays$/);
});

test("empty lists are no all-clear while a unit is unheard", async () => {
  /** @type {Changes} */
  const changes = {
    "/v1/(status|maydays|tallies|whereabouts)": UNHEARD,
    "/v1/summaries": ({ summaries }) => ({
      summaries: summaries.map((/** @type {object} */ it) => ({ ...it, ...UNHEARD })),
    }),
  };
  const [ic, ortiz] = [await open("ic", changes), await open("Ortiz", changes)];
  const why = "This node has not heard from Ridge, Saddle since it started";
  for (const words of [
    "Not the whole picture",
    `not known here. ${why}`,
    `counts may be wrong. ${why}`,
    `figures may be wrong. ${why}`,
  ]) {
    await see(ic, words);
  }
  await assertUnsaid(ic, /No open maydays|No orders|✓ Live/);
  await assertAccessible(ic);
  await ic.getByRole("tab", { name: "Missing" }).click();
  await see(ic, `Others may be missing. ${why}`);
  await assertUnsaid(ic, /Everyone in/);
  await button(ic, "Evacuate everyone").click();
  await see(ic.getByRole("dialog"), why);
  await see(ortiz, why);
  await see(ortiz, "No standing order is known here, but there may be one");
});

test("no one is said to be in contact now, and what was heard grows old", async () => {
  // The node's bound on a quiet incident's longest silence grows to a minute as the incident goes on.
  const recent = (/** @type {object} */ summary) => ({ ...summary, oldest_ms: 5000 });
  const ic = await open("ic", { "/v1/summaries": ({ summaries }) => ({ summaries: summaries.map(recent) }) });
  await ic.getByRole("tab", { name: "Missing" }).click();
  await see(ic, "Everyone in the incident was heard in the last minute");
  await find(ic, "Baker");
  await see(ic.getByRole("region", { name: "Chosen device" }), "heard in the last minute");
  await button(ic, "Close").click();
  await button(ic, "Evacuate everyone").click();
  await see(ic.getByRole("dialog"), /3 heard in the last minute.*Longest unheard: \d+ s/);
  await assertUnsaid(ic, /in contact/i);
  await ic.route("**/v1/**", (route) => route.abort());
  await see(ic, "The list of maydays is not updating");
  await ic.clock.setSystemTime(Date.now() + 5 * 60_000);
  await see(ic.getByRole("dialog"), /3 heard in the last [67] min/);
  await see(await open("Ortiz"), /radio heard \d+ s ago/);
});

test("a direction has no mean, and the silent may have a mayday", async () => {
  const north = { count: 2, sum: 360, min: 10, max: 350 };
  const [wind_kph, water_l] = [
    { count: 2, sum: 44, min: 14, max: 30 },
    { count: 2, sum: 340, min: 10, max: 330 },
  ];
  const readings = { wind_deg: north, drone_heading: north, vane: north, wind_kph, water_l };
  const ic = await open("ic", {
    "/v1/summaries": ({ summaries }) => ({ summaries: [{ ...summaries[0], readings, present: 1 }] }),
    "/v1/maydays": { partial: { absent: 2 } },
  });
  for (const name of ["22", "170"]) await ic.getByRole("cell", { name }).waitFor();
  assert.equal(await ic.getByRole("cell", { name: "180" }).count(), 0);
  await see(ic, "2 devices out of contact may have one");
});

test("orders from a device's card go to that device, and only their button sends them", async () => {
  const ic = await open("ic");
  const sent = /** @type {{target: string, to: string}[]} */ ([]);
  await ic.route("**/v1/commands", (route) => {
    sent.push(route.request().postDataJSON());
    return route.abort();
  });
  await find(ic, "Baker");
  await button(ic, "Evacuate Baker").waitFor();
  await button(ic, "Other order to Baker").click();
  await ic.getByLabel("Kind").selectOption("reassign");
  await ic.getByLabel("Crew to join").fill("Engine 7");
  for (const field of ["Crew to join", "Kind"]) await ic.getByLabel(field).press("Enter");
  await see(ic, "This moves Baker into that one crew. Cancelling a reassignment moves no one back");
  await ic.getByLabel("Crew to join").fill("Hotshots");
  await button(ic, "Send reassignment to 1").click();
  await see(ic, "may not have been saved");
  assert.deepEqual(
    sent.map(({ target, to }) => [target, to]),
    [["Baker", "Hotshots"]],
  );
});

test("blanks do not fill a required text", async () => {
  const ic = await open("ic");
  await button(ic, "Other order").click();
  for (const text of ["  \n ", "\u200b\u00a0", "Filled"]) {
    await ic.getByLabel("Message").fill(text, { timeout: 10_000 });
    await button(ic, "Send notice").click();
  }
  await see(ic, "3 of 3 devices have it");
  assert.deepEqual(
    json("orders").commands.map((/** @type {{text: string}} */ { text }) => text),
    ["Filled"],
  );
});

test("the last of several quick answers stands, though the page is behind and a write is slow", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Answer me", "--wait");
  rig.run("reply", id, "accepted", "--node", "Ortiz");
  const ortiz = await open("Ortiz");
  const card = ortiz.getByRole("article").filter({ hasText: "Answer me" });
  await card.getByRole("button", { name: "Accepted", pressed: true, disabled: false }).waitFor();
  let release = () => {};
  const held = new Promise((resolve) => {
    release = () => resolve(undefined);
  });
  await ortiz.route("**/reply", (route) => held.then(() => route.continue()), { times: 1 });
  /** @type {string[]} */
  const saved = [];
  ortiz.on(
    "response",
    (response) => response.url().endsWith("/reply") && saved.push(response.request().postDataJSON().reply),
  );
  for (const answer of ["Unable", "Accepted"]) await button(card, answer).tap();
  release();
  while (saved.length < 2) await ortiz.waitForResponse("**/reply");
  assert.deepEqual(saved, ["unable", "accepted"]);
  assert.equal(json("orders", id, "--node", "Ortiz").accepted, 1);
});

test("a repeat looks like any order, and says why it is one", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Once more", "--wait");
  const reasons = {
    before_start: "before this radio started",
    order_unknown: "out of order",
    age_unknown: "may have expired",
  };
  for (const [reason, words] of Object.entries(reasons)) {
    const repeat = (/** @type {{id: string}} */ entry) =>
      entry.id === id ? { ...entry, type: "repeat", reason } : entry;
    const ortiz = await open("Ortiz", { "/v1/inbox": ({ entries }) => ({ entries: entries.map(repeat) }) });
    const card = ortiz.locator("article.evacuate", { hasText: "Once more" });
    await see(card, new RegExp(`Act on it.*${words}`));
    await see(card.getByRole("alert"), "Evacuate");
    await button(card, "Accepted").waitFor();
  }
});

test("a roll call is an all-clear only if it is whole, and a cancelled one names who may still obey", async () => {
  const { id } = json("order", "evacuate", "ic", "Roll call", "--wait");
  /** @type {Changes} */
  const changes = { [ROLL_CALL]: {} };
  const [ic, alpha] = [await open("ic", changes), await open("Alpha")];
  for (const page of [ic, alpha]) {
    await button(page, /Evacuate everyone Roll call/).click();
    await button(page, "0 Missing it").click();
  }
  await see(alpha, "This counts only Alpha");
  await assertUnsaid(alpha, /No one is missing/);
  await see(ic, "No one is missing this order");

  const cancelled = { state: "cancelled", note: "No one moves back." };
  const cases = {
    "It may be for others too. This node has not heard from Ridge, Saddle": UNHEARD,
    "No one has it": { targets: 0, applied: 0, next: "empty" },
    "2 of 3 devices have it": { applied: 2, left: ["Chen"], next: "left" },
    "Moved away, perhaps before it was given": { maybe_left: ["Chen"], next: "maybe" },
    "1 of 3 devices may still obey it": { ...cancelled, pending: ["Baker"], next: "cancelled" },
  };
  for (const [words, change] of Object.entries(cases)) {
    changes[ROLL_CALL] = change;
    await see(ic, words);
    await assertUnsaid(ic, /No one is missing/);
  }
  await see(ic.getByRole("listbox", { name: "Missing the cancellation" }), "Baker");
  await see(ic, cancelled.note);
  await assertAccessible(ic);

  const end = (/** @type {{id: string}} */ it) => (it.id === id ? { ...it, ...cancelled, pending: 1 } : it);
  changes["/v1/tallies"] = ({ tallies }) => ({ tallies: tallies.map(end) });
  await button(ic, "All orders").click();
  await button(ic, /Roll call.*1 missing the cancellation/).waitFor();
  await see(await open("Ortiz", changes), cancelled.note);
});

test("no number of smaller evacuations hides that of the reader's whole unit", async () => {
  json("order", "evacuate", "Alpha", "All of you");
  for (const device of ["Ortiz", "Baker", "Chen"]) json("order", "evacuate", device, "--wait");
  const banners = (await open("Alpha")).locator(".banner");
  await see(banners, "All of you");
  await see(banners, /\d more evacuations? under Orders/);
});

test("a clash of identities and a revocation are raised, but only when there is one", async () => {
  /** @type {Changes} */
  const changes = { "/v1/status": {} };
  const [ic, ortiz] = [await open("ic", changes), await open("Ortiz", changes)];
  await Promise.all([see(ic, "3 of 3 present"), see(ortiz, "Path to command")]);
  for (const page of [ic, ortiz]) await assertUnsaid(page, /two radios|revoked/i);
  changes["/v1/status"] = ({ tier }) => (tier === "device" ? { revoked: true } : { clashes: ["Baker"] });
  await see(ic.locator(".banner"), "two radios");
  await see(ic.locator(".banner"), "Baker");
  await see(ortiz.getByRole("alert"), "This radio has been revoked or replaced");
  await see(ortiz, "This radio can't send a mayday. Call it in by voice");
  await assertUnsaid(ortiz, /Path to command|MAYDAY/);
  await Promise.all([ic, ortiz].map(assertAccessible));
});

test("a phone shows its team's maydays apart from its own, and does not guess how far its own has got", async () => {
  const maydays = [{ ...MAYDAY, last_position: { lat: 39.7, lon: -121.5 }, last_position_age_ms: 20_000 }];
  /** @type {Changes} */
  const changes = {
    "/v1/maydays": { maydays, total: 1, cleared: [{ id: "C", by: "Valley", text: "Seen", learned_ms: 0 }] },
  };
  const ortiz = await open("Ortiz", changes);
  await see(ortiz.getByRole("article", { name: "Mayday from Chen" }), /39\.70000, -121\.50000 · 2\d s ago/);
  await see(ortiz, /was cleared by Valley.*Seen/);
  await assertUnsaid(ortiz, /Your mayday is up/);
  await assertAccessible(ortiz);

  changes["/v1/maydays"] = { maydays: [...maydays, { ...MAYDAY, id: "own", device: "Ortiz" }], total: 2 };
  changes["/v1/status"] = { chain: [{ unit: "ic", in_reach: false }], stranger: "Hotshots", ...UNHEARD };
  await see(ortiz, "can't tell whether command has your mayday");
  for (const part of [ortiz.getByRole("article").getByRole("heading").first(), button(ortiz, /MAYDAY/)]) {
    await until(() => part.evaluate(isUncovered));
  }
  /** @type {string[]} */
  const cleared = [];
  await ortiz.route("**/clear", (route) => {
    cleared.push(new URL(route.request().url()).pathname);
    return route.fulfill({ json: {} });
  });
  await button(ortiz, "Clear my mayday").tap();
  await button(ortiz, "I no longer need help").tap();
  await ortiz.getByRole("dialog").waitFor({ state: "detached" });
  assert.deepEqual(cleared, ["/v1/maydays/own/clear"]);
});

test("the mayday of a revoked or replaced radio keeps its own place on the map", async () => {
  for (const device of ["Gone", "Chen"]) {
    if (device === "Chen") rig.run("emit", "--node", "Chen", "--position", "39.8,-121.6");
    const call = {
      ...MAYDAY,
      device,
      revoked: true,
      last_position: { lat: 39.7, lon: -121.5 },
      last_position_age_ms: 9e6,
    };
    const ic = await open("ic", { "/v1/maydays": { maydays: [call], total: 1 } });
    await see(ic, `${device === "Chen" ? 2 : 3} devices with no position`);
    const card = ic.getByRole("article", { name: `Mayday from ${device}` });
    await see(card, /radio revoked/);
    await see(card, "39.70000, -121.50000");
    /** @param {boolean} isCentred Only a mayday is drawn in red. */
    const marked = (isCentred) =>
      ic.waitForFunction((isCentred) => {
        const canvas = /** @type {HTMLCanvasElement} */ (document.querySelector("[role=application]"));
        const { width, height } = canvas;
        const [x, y, across, down] = isCentred ? [width / 2, height / 2, 1, 1] : [0, 0, width, height];
        const pixels = canvas.getContext("2d")?.getImageData(x, y, across, down).data;
        return pixels && new Uint32Array(pixels.buffer).includes(0xff_22_1c_c0);
      }, isCentred);
    await marked(false);
    await button(card, "Locate").click();
    await marked(true);
    await button(ic, "Evacuate everyone…").waitFor();
  }
});

test("a radio that hears only a strange crew asks its holder, and moves when told to", async () => {
  const ortiz = await open("Ortiz", {
    "/v1/status": ({ parent }) => (parent === "Hotshots" ? {} : { stranger: "Hotshots" }),
  });
  await see(ortiz, "It can't hear Engine 7, only Hotshots");
  await assertAccessible(ortiz);
  await button(ortiz, "I have joined them").tap();
  await button(ortiz, "Join this crew").tap();
  await see(ortiz, "Crew Hotshots");
  await assertUnsaid(ortiz, /hears another crew/);
});

test("a radio that can't tell which move came last lets its holder choose", async () => {
  const ortiz = await open("Ortiz", {
    "/v1/status": ({ parent }) => (parent === "Engine 7" ? {} : { maybe_crew: "Engine 7" }),
  });
  await see(ortiz, "Which crew are you with?");
  await assertAccessible(ortiz);
  await button(ortiz, /Engine 7.*…/).tap();
  await button(ortiz, "Join this crew").tap();
  await see(ortiz, "Crew Engine 7");
  await assertUnsaid(ortiz, /Which crew/);
});

test("keys that come before the next frame each start from what the last one chose", async () => {
  for (const [keys, target] of [
    ["ArrowDown ArrowDown", "Valley"],
    ["End ArrowRight ArrowDown", "Engine 7"],
    ["End ArrowRight End ArrowLeft ArrowUp", "Alpha"],
  ]) {
    const ic = await rig.open("about:blank");
    // All are pressed in the moment that the tree is first drawn.
    await ic.addInitScript((keys = "") => {
      new MutationObserver((_, observer) => {
        const tree = document.getElementById("tree");
        if (!tree) return;
        observer.disconnect();
        for (const key of keys.split(" ")) tree.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true }));
      }).observe(document, { childList: true, subtree: true });
    }, keys);
    await ic.goto(rig.run("console", "--node", "ic"));
    await ic.getByRole("treeitem", { name: new RegExp(`^${target}, `) }).waitFor();
    assert.equal(await button(ic, /^Evacuate.*…$/).innerText(), `Evacuate ${target}…`);
  }
});
