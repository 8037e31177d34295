// Times the console's frames on a real `ic` that holds a large incident: node tests/smoothness.js INCIDENT
// `cargo bench -p echelon --bench api -- --keep INCIDENT` makes one with 40,000 devices.

import { cpSync } from "node:fs";
import { join } from "node:path";
import { Rig } from "./rig.js";

const SPELL_MS = 10_000;

const rig = await Rig.launch();
try {
  cpSync(join(process.argv[2] ?? "", "nodes/ic"), join(rig.dir, "ic"), { recursive: true });
  await rig.start(["node", "ic", "--listen=127.0.0.1:0", "--api=127.0.0.1:0"], /running/);
  const began = performance.now();
  const page = await rig.open(rig.run("console", "--node", "./ic"));
  await page.getByText(/of [\d,]+ present/).waitFor();
  const devices = await page.getByText(/of [\d,]+ present/).textContent();
  console.log(`${devices}, on show ${Math.round(performance.now() - began)} ms after the link was opened\n`);
  console.log("| while | frames a second | p99 frame, ms | longest, ms |\n| --- | ---: | ---: | ---: |");

  /**
   * @param {string} name
   * @param {(turn: number) => Promise<unknown>} step Repeated for the whole spell.
   */
  const measure = async (name, step) => {
    let isOver = false;
    const gaps = page.evaluate(async (spell) => {
      const frame = () => new Promise(requestAnimationFrame).then(() => performance.now());
      const gaps = [];
      for (let start = await frame(), last = start; last - start < spell; ) {
        const now = await frame();
        gaps.push(now - last);
        last = now;
      }
      return gaps.sort((a, b) => a - b);
    }, SPELL_MS);
    gaps.finally(() => {
      isOver = true;
    });
    for (let turn = 0; !isOver; turn++) await step(turn);
    const sorted = await gaps;
    const figures = [(1000 * sorted.length) / SPELL_MS, sorted[Math.floor(0.99 * sorted.length)], sorted.at(-1)];
    console.log(`| ${name} | ${figures.map((figure) => figure?.toFixed(0)).join(" | ")} |`);
  };

  await measure("watching", () => page.waitForTimeout(100));
  await page.getByRole("button", { name: "Evacuate everyone…" }).click();
  await page.getByRole("button", { name: "Send evacuation" }).click();
  await page.getByRole("listbox").hover();
  await measure("scrolling a roll call that lacks everyone", () => page.mouse.wheel(0, 200));
  await page.getByRole("application").hover();
  await page.mouse.down();
  await measure("dragging the map", (turn) =>
    page.mouse.move(700 + 60 * Math.sin(turn / 9), 450 + 60 * Math.cos(turn / 9)),
  );
  await page.mouse.up();
  await measure("zooming the map", (turn) => page.mouse.wheel(0, turn % 30 < 15 ? -100 : 100));
  await page.getByRole("searchbox").focus();
  const keys = [..."s7-c", ...Array(4).fill("Backspace")];
  await measure("typing a name", (turn) => page.keyboard.press(keys[turn % keys.length], { delay: 100 }));
  const replies = await page.evaluate(() =>
    performance
      .getEntriesByType("resource")
      .map((entry) => entry.toJSON())
      .filter(({ name }) => name.includes("whereabouts")),
  );
  console.log(
    `\nThe picture is ${replies.at(-1).decodedBodySize} bytes, and took ${replies.at(-1).duration.toFixed(0)} ms to come`,
  );
  if (rig.mishaps.length > 0) throw new Error(rig.mishaps.join("\n"));
} finally {
  await rig.close();
}
