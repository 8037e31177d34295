// A reading is shown as finely as it was saved.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, open, useIncident } from "./incident.js";

useIncident();

test("a small reading is not rounded to nothing in a report, a unit's totals or a device's card", async () => {
  const readings = { hcn_pct: 0.027 };
  const totals = { hcn_pct: { count: 3, sum: 0.07, min: 0.021, max: 0.027 } };
  const ic = await open("ic", {
    "/v1/events": { events: [{ id: "E", origin: "Chen", kind: "gas", readings, age_ms: 1 }] },
    "/v1/summaries": ({ summaries }) => ({ summaries: [{ ...summaries[0], readings: totals }] }),
    "/v1/positions": { features: [{ properties: { device: "Chen", readings } }] },
  });
  assert.match(await ic.getByRole("row", { name: "hcn" }).innerText(), /0\.021\s+0\.023\s+0\.027/);
  await ic.getByRole("tab", { name: "Reports" }).click();
  assert.match(await ic.locator(".report").innerText(), /0\.027/);
  await find(ic, "Chen");
  assert.match(await ic.getByRole("region", { name: "Chosen device" }).getByRole("listitem").innerText(), /0\.027/);
});
