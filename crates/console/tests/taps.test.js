// A tap presses only what it was aimed at. Each is given its own time, so that no slow machine can stretch a gap.

import assert from "node:assert/strict";
import { test } from "node:test";
import { json, open, rig, useIncident } from "./incident.js";
import { hastily } from "./pace.js";
import { button, DESK, PHONE, see } from "./rig.js";

/** @import { Locator, Page } from "playwright-core" */

useIncident();

/**
 * Aims at the middle of something. Each of the finger's taps counts as made 150 ms after the one before.
 * @param {Locator} target
 * @param {boolean} isTouch
 */
async function fingerOn(target, isTouch = true) {
  const page = target.page();
  await target.click({ trial: true });
  const { x: left = 0, y: top = 0, width = 0, height = 0 } = (await target.boundingBox()) ?? {};
  const [x, y] = [left + width / 2, top + height / 2];
  const input = await page.context().newCDPSession(page);
  let timestamp = Date.now() / 1000;
  const press = async () => {
    if (isTouch) {
      await input.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x, y }], timestamp });
      await input.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp });
    } else {
      for (const type of /** @type {const} */ (["mousePressed", "mouseReleased"])) {
        await input.send("Input.dispatchMouseEvent", { type, x, y, button: "left", clickCount: 1, timestamp });
      }
    }
  };
  const tapAt = (/** @type {number} */ time) => {
    timestamp = time;
    return hastily(page, press);
  };
  return { tap: () => tapAt(timestamp + 0.15), tapLater: () => tapAt(Math.max(timestamp, Date.now() / 1000) + 0.8) };
}

/**
 * Puts one thing, such as a dialog, where a part of it lies over another.
 * @param {Locator} whole
 * @param {Locator} part
 * @param {Locator} beneath
 */
async function layOver(whole, part, beneath) {
  const [from, to] = [await part.boundingBox(), await beneath.boundingBox()];
  assert.ok(from && to);
  const by = [to.x + to.width / 2 - from.x - from.width / 2, to.y + to.height / 2 - from.y - from.height / 2];
  await whole.evaluate((element, [x, y]) => element.style.setProperty("translate", `${x}px ${y}px`), by);
}

/**
 * From now on, the answers that the page sends. They are noted as they are made.
 * @param {Page} page
 */
async function answersOf(page) {
  const sent = await page.evaluateHandle(() => {
    const [sent, real] = [/** @type {unknown[]} */ ([]), fetch];
    window.fetch = (path, request) => {
      if (String(path).endsWith("/reply")) sent.push(request?.body);
      return real(path, request);
    };
    return sent;
  });
  return () => sent.jsonValue();
}

test("a double tap on a dialog's button does not answer the order beneath it", async () => {
  const { id } = json("order", "evacuate", "Ortiz", "Beneath", "--wait");
  const ortiz = await open("Ortiz");
  const [dialog, answers] = [ortiz.getByRole("dialog"), await answersOf(ortiz)];
  for (const label of ["Go back", "Send mayday"]) {
    await button(ortiz, "Unable").click({ trial: true });
    await button(ortiz, /MAYDAY/).tap();
    await layOver(dialog, button(dialog, label), ortiz.locator(".answers button", { hasText: "Unable" }));
    const finger = await fingerOn(button(dialog, label));
    await finger.tap();
    await dialog.waitFor({ state: "detached" });
    await finger.tap();
    assert.deepEqual(await answers(), []);
  }
  await button(ortiz, "Accepted").tap();
  await ortiz.getByRole("button", { name: "Accepted", pressed: true }).waitFor();
  rig.run("cancel", id, "--wait");
});

test("a double tap on MAYDAY does not go back, and can't hold back the mayday", async () => {
  const ortiz = await open("Ortiz", {}, { ...PHONE, viewport: { width: 740, height: 360 } });
  const dialog = ortiz.getByRole("dialog");
  const mayday = ortiz.locator(".mayday-button");
  const before = json("maydays", "--node", "Ortiz").total;
  const finger = await fingerOn(mayday);
  await finger.tap();
  await layOver(dialog, button(dialog, "Go back"), mayday);
  await finger.tap();
  assert.ok(await dialog.isVisible(), "the question has gone");
  await dialog.evaluate((element) => element.style.removeProperty("translate"));
  await layOver(dialog, button(dialog, "Send mayday"), mayday);
  await finger.tap();
  await dialog.waitFor({ state: "detached" });
  assert.equal(json("maydays", "--node", "Ortiz").total, before + 1);
});

test("a double click on a unit's dialog does not change whom the next order goes to", async () => {
  const ic = await open("ic", {}, DESK);
  const dialog = ic.getByRole("dialog");
  await see(ic, "3 of 3 present");
  await button(ic, "Evacuate everyone").click();
  await see(dialog, "It goes to 3 devices");
  await layOver(dialog, button(dialog, "Go back"), ic.locator("[role=treeitem]", { hasText: "Valley" }));
  const finger = await fingerOn(button(dialog, "Go back"), false);
  await finger.tap();
  await finger.tap();
  assert.equal(await button(ic, /^Evacuate.*…$/).innerText(), "Evacuate everyone…");
  // A later click there is the reader's own.
  await finger.tapLater();
  await button(ic, "Evacuate Valley").waitFor();
});

test("a tap answers nothing once the list has jumped, or a banner has pushed it down", async () => {
  const notices = Array.from({ length: 8 }, (_, n) => json("order", "notice", "Ortiz", `Notice ${n}`, "--wait").id);
  /** @type {import("./incident.js").Changes} */
  const changes = { "/v1/status": {} };
  const ortiz = await open("Ortiz", changes);
  const answers = await answersOf(ortiz);
  const unable = (/** @type {number} */ n) => button(ortiz.locator("article", { hasText: `Notice ${n}` }), "Unable");
  const middle = async (/** @type {number} */ n) => (await unable(n).boundingBox())?.y ?? 0;
  await unable(7).click({ trial: true });
  // The fourth card goes where the first will be after the jump.
  const gap = (await middle(4)) - (await middle(7));
  await ortiz.locator("main").evaluate((main, by) => main.scrollBy(0, by), gap);
  const finger = await fingerOn(unable(4));
  rig.run("cancel", notices[0]);
  await see(ortiz.locator("article", { hasText: "Notice 0" }), "Cancelled");
  await finger.tap();
  assert.deepEqual(await answers(), []);

  await unable(6).click({ trial: true });
  const [timestamp, input] = [Date.now() / 1000, await ortiz.context().newCDPSession(ortiz)];
  changes["/v1/status"] = { maybe_capabilities: {} };
  await see(ortiz, "Check your capabilities");
  await unable(7).scrollIntoViewIfNeeded();
  const { x = 0, y = 0 } = (await unable(7).boundingBox()) ?? {};
  const click = /** @type {const} */ ({ x: x + 9, y: y + 9, button: "left", clickCount: 1, timestamp });
  await hastily(ortiz, async () => {
    await input.send("Input.dispatchMouseEvent", { type: "mousePressed", ...click });
    await input.send("Input.dispatchMouseEvent", { type: "mouseReleased", ...click });
  });
  assert.deepEqual(await answers(), []);
  await see(ortiz, "The orders moved just as you tapped");
});
