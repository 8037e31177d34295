// What a phone in a pocket lets its holder hear. The tests listen to the page's audio as the speaker would get it.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { cancelAll, clearMaydays, json, rig, until, useIncident } from "./incident.js";
import { loaded } from "./pace.js";
import { assertAccessible, button, see } from "./rig.js";
import { isInView, LONG, PHONES, SMALL_PHONE, seeInView } from "./screens.js";

/** @import { Page } from "playwright-core" */

useIncident();
afterEach(async () => {
  await clearMaydays("Ortiz", "Baker");
  cancelAll();
});

const [EVACUATION_HZ, NEWS_HZ, LOST_HZ] = [1400, 880, 390];

/** Reports the pitch of each 2,048 samples that have a sound. It is on the audio's own thread, so a busy page misses none. */
const EAR = `registerProcessor("ear", class extends AudioWorkletProcessor {
  last = 0;
  count = 0;
  rises = [];
  process([[samples = new Float32Array(128)]]) {
    for (const sample of samples) {
      if (this.last < 0.1 && sample >= 0.1) this.rises.push(this.count);
      this.last = sample;
      if (++this.count < 2048) continue;
      const { rises } = this;
      if (rises.length > 8) this.port.postMessage((sampleRate * (rises.length - 1)) / (rises.at(-1) - rises[0]));
      [this.count, this.rises] = [0, []];
    }
    return true;
  }
})`;

/**
 * Runs in the page. It puts the ear before the speaker, and plays a browser that allows no sound before a tap.
 * @param {string} earsCode
 */
function listen(earsCode) {
  let isTapped = false;
  addEventListener("pointerup", () => (isTapped = true), { capture: true });
  globalThis.AudioContext = class extends AudioContext {
    #isListening;
    constructor() {
      super();
      this.suspend();
      const [speaker, air] = [super.destination, new GainNode(this)];
      Object.defineProperty(this, "destination", { value: air });
      const code = URL.createObjectURL(new Blob([earsCode], { type: "text/javascript" }));
      this.#isListening = this.audioWorklet.addModule(code).then(() => {
        const ear = new AudioWorkletNode(this, "ear");
        ear.port.onmessage = ({ data }) => Reflect.get(globalThis, "hear")(data);
        air.connect(ear).connect(speaker);
      });
    }
    /** @override */
    async resume() {
      if (!isTapped) return;
      await this.#isListening;
      await super.resume();
    }
  };
}

/** @param {{isTapped?: boolean}} options */
async function phone({ isTapped = true } = {}) {
  const page = await rig.open("about:blank", { ...SMALL_PHONE, bypassCSP: true });
  /** @type {number[]} */
  let pitches = [];
  await page.exposeFunction("hear", (/** @type {number} */ pitch) => pitches.push(pitch));
  await page.addInitScript(listen, EAR);
  await page.goto(rig.run("console", "--node", "Ortiz"));
  await loaded(page);
  if (isTapped) await button(page, /Sound is off/).tap();
  await button(page, /Sound is off/).waitFor({ state: isTapped ? "detached" : "visible" });
  const hasHeard = (/** @type {number} */ hz) => pitches.some((pitch) => Math.abs(pitch - hz) < 30);
  /** @param {number} hz */
  const hears = (hz) => {
    pitches = [];
    return until(() => hasHeard(hz));
  };
  /** @param {number} ms Longer than the sound's own rest. */
  const isSilentFor = async (ms) => {
    pitches = [];
    await setTimeout(ms);
    return pitches.length === 0;
  };
  return { page, hears, isSilentFor };
}

/**
 * Does to a page what a browser does to a tab that is hidden: it draws no frame, and its timers wait for a minute.
 * @param {Page} page
 */
const hide = (page) =>
  page.evaluate(() => {
    Object.defineProperties(document, { hidden: { value: true }, visibilityState: { value: "hidden" } });
    const later = globalThis.setTimeout;
    Object.assign(globalThis, {
      requestAnimationFrame: () => 0,
      setTimeout: (/** @type {() => void} */ it) => later(it, 600_000),
    });
    document.dispatchEvent(new Event("visibilitychange"));
  });

test("a page that was never tapped says that it is mute, and one tap lets the waiting evacuation be heard", async () => {
  const { page, hears, isSilentFor } = await phone({ isTapped: false });
  json("order", "evacuate", "Ortiz", "Leave now.", "--wait");
  await see(page, "Leave now.");
  for (const { viewport } of PHONES) {
    await page.setViewportSize(viewport);
    await seeInView(page, /Sound is off/);
  }
  await assertAccessible(page);
  assert.ok(await isSilentFor(2000));
  await button(page, /Sound is off/).tap();
  await hears(EVACUATION_HZ);
  await button(page, /Sound is off/).waitFor({ state: "detached" });
});

test("an evacuation repeats through taps and a reload until it is answered, even out of the radio's reach", async () => {
  const { page, hears, isSilentFor } = await phone();
  json("order", "evacuate", "Ortiz", "Leave now.", "--wait");
  await hears(EVACUATION_HZ);
  await page.locator("article.evacuate").getByText("Leave now.").tap();
  await setTimeout(4000);
  await hears(EVACUATION_HZ);
  await page.reload();
  await button(page, /Sound is off/).tap();
  await hears(EVACUATION_HZ);
  await page.route("**/reply", (route) => route.abort());
  await button(page.locator("article.evacuate"), "Accepted").tap();
  await until(() => isSilentFor(3000));
});

test("an answer from elsewhere or a cancellation ends the sound, and a notice only chirps", async () => {
  const { hears, isSilentFor } = await phone();
  for (const end of [["reply", "accepted", "--node", "Ortiz"], ["cancel"]]) {
    const { id } = json("order", "evacuate", "Ortiz", "Leave now.");
    await hears(EVACUATION_HZ);
    rig.run(...end.toSpliced(1, 0, id));
    await until(() => isSilentFor(3000));
  }
  await Promise.all([hears(NEWS_HZ), json("order", "notice", "Ortiz", "Lunch is at noon.")]);
  await until(() => isSilentFor(3000));
});

test("an evacuation whose entry must wait is shown and sounded at once, and again when it can be answered", async () => {
  const { page, hears, isSilentFor } = await phone();
  /** @type {object | undefined} */
  let alert;
  // The order is kept out of the list, as it is behind a backlog.
  await page.route(/v1\/(inbox|tallies)/, async (route) => {
    const reply = await (await route.fetch()).json();
    const held = alert && (reply.entries ? { entries: [], alerts: [alert] } : { tallies: [] });
    await route.fulfill({ json: { ...reply, ...held } }).catch(() => {});
  });
  alert = { id: "later", type: "alert", kind: "evacuate", issuer: "ic", text: "Go before the notices" };
  await hears(EVACUATION_HZ);
  await see(page.locator("article.evacuate", { hasText: "Go before the notices" }), "Act on it now");
  assert.equal(await button(page.locator("article.evacuate"), "Accepted").count(), 0);
  alert = { ...alert, id: json("order", "evacuate", "Ortiz", "Go before the notices", "--wait").id, text: "Go now" };
  await page.getByText("Go now").tap();
  await until(() => isSilentFor(3000));
  alert = undefined;
  await hears(EVACUATION_HZ);
  await button(page.locator("article.evacuate"), "Accepted").waitFor();
});

test("a changed route sounds again", async () => {
  const { page, hears, isSilentFor } = await phone();
  const { id } = json("order", "evacuate", "Ortiz", "South road", "--wait");
  await button(page.locator("article.evacuate"), "Accepted").tap();
  await until(() => isSilentFor(3000));
  json("order", "evacuate", "--replaces", id, "North road");
  await hears(EVACUATION_HZ);
});

test("a hidden tab sounds a team-mate's mayday and an evacuation, and says so in its title", async () => {
  const { page, hears } = await phone();
  await see(page, "No standing orders");
  await hide(page);
  await setTimeout(3000);
  await Promise.all([hears(NEWS_HZ), rig.run("mayday", "Trapped", "--node", "Baker")]);
  json("order", "evacuate", "Ortiz", "Leave now.");
  await hears(EVACUATION_HZ);
  await setTimeout(4000);
  await hears(EVACUATION_HZ);
  assert.match(await page.title(), /^EVACUATE/);
});

test("losing the radio sounds until someone looks, and the mayday that they send goes when it is back", async () => {
  const { page, hears, isSilentFor } = await phone();
  await page.context().setOffline(true);
  await hears(LOST_HZ);
  await setTimeout(2000);
  await hears(LOST_HZ);
  await button(page, /MAYDAY/).tap();
  await button(page, "Send mayday").tap();
  await seeInView(page, /mayday may not be sent/);
  await assertAccessible(page);
  assert.ok(await isSilentFor(11_000));
  await page.context().setOffline(false);
  await until(() => json("maydays").maydays[0]?.device === "Ortiz");
});

test("no scrolling hides that an evacuation stands", async () => {
  const { page } = await phone();
  const { id } = json("order", "evacuate", "Ortiz", LONG, "--wait");
  await button(page.locator("article.evacuate"), "Accepted").tap();
  for (const { viewport } of PHONES) {
    await page.setViewportSize(viewport);
    await page.locator("main").evaluate((main) => main.scrollTo(0, main.scrollHeight));
    await seeInView(page, /EVACUATE/, "header");
  }
  rig.run("cancel", id);
  await until(async () => !(await isInView(page, /EVACUATE/, "header")));
});
