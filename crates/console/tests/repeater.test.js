// A repeater flies over a strike team that is behind a ridge, under `echelon up`.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { assertAccessible, button, PHONE, Rig, see } from "./rig.js";

const ROSTER = `division,strike_team,crew,device,kind,address
Alpha,Valley,Engine 7,Ortiz,-,
Alpha,Ridge,Hotshots,Núñez,-,
Alpha,Ridge,Hotshots,Baker,-,
-,-,-,Air <b>Attack,repeater,127.61.0.1:17000
`;

/** @type {Rig} */
let rig;

before(async () => {
  rig = await Rig.launch();
});
after(() => rig.close());

test("the commander watches the roll call fill, and sees through whom", async () => {
  writeFileSync(join(rig.dir, "roster.csv"), ROSTER);
  rig.run("init", "--roster", "roster.csv");
  const links = (await rig.start(["up", "--no-traffic"], /Started Air/)).match(/http:\S+#token=\w+/g) ?? [];
  const [ic, field] = [await rig.open(links[0] ?? ""), await rig.open(links[1] ?? "")];
  const baker = await rig.open(rig.run("console", "--node", "Baker"), PHONE);
  const ridge = field.getByRole("region", { name: "Ridge" });
  await button(ridge, "Send behind a ridge").click();
  await see(baker, "Cut off from command");

  rig.run("order", "evacuate", "ic", "Leave by the south road");
  await ic.getByRole("tab", { name: /Orders/ }).click();
  await ic.getByText("Leave by the south road").first().click();
  await see(ic, "1 of 3 devices have it");
  await button(ridge, /Fly .*Attack.* over it/).click();
  await see(ic, "3 of 3 devices have it");
  await see(ic, /Reached another way: 2 devices via .?Air <b>Attack/);
  await see(ic.getByRole("option").filter({ hasText: "Baker" }), /via .?Air <b>Attack/);
  await see(baker, /In contact via .?Air <b>Attack/);
  await see(field, /is over .?Ridge/);
  for (const page of [ic, field]) await assertAccessible(page);

  await button(ridge, /Fly .*Attack.* away/).click();
  await ic.getByText("Reached another way").waitFor({ state: "detached" });
  assert.deepEqual(rig.mishaps, []);
});
