// Two posts that are apart can give one name twice. Here Chen is called Ortiz in the replies, and Hotshots Engine 7.

import assert from "node:assert/strict";
import { test } from "node:test";
import { json, open, rig, until, useIncident } from "./incident.js";
import { signal } from "./nodes.js";
import { button, see } from "./rig.js";

useIncident();

const renamed = (/** @type {object} */ reply) =>
  JSON.parse(JSON.stringify(reply).replaceAll('"Chen"', '"Ortiz"').replaceAll('"Hotshots"', '"Engine 7"'));
const SHARED = { "/v1/(whereabouts|summaries|commands/.+)": renamed };
const LATITUDES = { Ortiz: "39.1", Chen: "39.9" };

test("a roll call has the position of the namesake who is missing the order", async () => {
  for (const [node, lat] of Object.entries(LATITUDES)) rig.run("emit", "--node", node, "--position", `${lat},-120.2`);
  await until(() => json("positions").features.length === 2);
  for (const [node, lat] of Object.entries(LATITUDES)) {
    const pid = signal(node, "SIGSTOP");
    try {
      const { id } = json("order", "evacuate", "ic", `Out of ${lat}`);
      await until(() => json("orders", id).applied === 2);
      const ic = await open("ic", SHARED);
      await button(ic, `Out of ${lat}`).click();
      for (const list of ["Not safe", "Missing it"]) {
        await button(ic, list).click();
        const rows = ic.getByRole("listbox", { name: list }).getByRole("option", { name: /Ortiz/ });
        const row = list === "Not safe" ? rows.filter({ hasText: "Lacks the order" }) : rows;
        await see(row, "-120.2");
        assert.ok((await row.innerText()).includes(lat), await row.innerText());
        await row.click();
        await see(ic.getByLabel("Chosen device"), lat);
        await button(ic.getByLabel("Chosen device"), "Close").click();
      }
    } finally {
      process.kill(pid, "SIGCONT");
    }
  }
});

test("the tree counts each of two crews of one name by itself", async () => {
  const ic = await open("ic", SHARED);
  await see(ic, "3 of 3 present");
  await ic.getByRole("searchbox").fill("Engine 7");
  const rows = ic.getByRole("treeitem", { name: "Engine 7, 0 missing" });
  await rows.nth(1).waitFor();
  assert.deepEqual(
    (await rows.allInnerTexts()).map((row) => row.match(/Engine 7\s+(\d)/)?.[1]),
    ["2", "1"],
  );
});

test("the question before an order to a shared name counts all its bearers", async () => {
  const ic = await open("ic", { "/v1/commands/preview": { devices: 2 }, ...SHARED });
  await see(ic, "3 of 3 present");
  await ic.getByRole("searchbox").fill("Ortiz");
  await ic.getByRole("treeitem", { name: "Ortiz" }).first().click();
  await button(ic.getByRole("region", { name: "Chosen device" }), "Evacuate Ortiz").click();
  await button(ic, "Send evacuation to 2").waitFor();
});
