// The console on shared channels.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible, PHONE, Rig, see } from "./rig.js";

const ROSTER = `division,strike_team,crew,device,channel
Alpha,Valley,Engine 7,Ortiz,TAC 4
Alpha,Valley,Hotshots,Chen,<b>TAC 5</b>
`;

test("a device shows its net, and a reassignment names the channel to turn to", async (t) => {
  const rig = await Rig.launch();
  t.after(() => rig.close());
  writeFileSync(join(rig.dir, "roster.csv"), ROSTER);
  rig.run("init", "--roster", "roster.csv", "--nets", "crew");
  await rig.start(["up", "--no-traffic"], /Ctrl-C/);
  const ortiz = await rig.open(rig.run("console", "--node", "Ortiz"), PHONE);
  await ortiz.getByText("Radio links").click();
  await ortiz.getByRole("row", { name: /channel TAC 4.*Connected.*% busy.*Engine 7/ }).waitFor();
  rig.run("order", "reassign", "Ortiz", "--to", "Hotshots");
  await see(ortiz, "Turn your radio to channel <b>TAC 5</b>.");
  await assertAccessible(ortiz);
});
