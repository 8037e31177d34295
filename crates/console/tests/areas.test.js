// An order to an area or a list, and the terrain and perimeter under the map.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertUnsaid, find, open, ROSTER, rig, until, useIncident } from "./incident.js";
import { keepAt } from "./nodes.js";
import { assertAccessible, button, DESK, PHONE, see } from "./rig.js";

/** @import { Page } from "playwright-core" */

/** One tile of zoom 8, in pure green. It spans 38.8 to 39.9 north, and 121.0 to 119.5 west. */
const MAKE_TILES = `
import sqlite3, struct, zlib
chunk = lambda kind, data: struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
png = b"\\x89PNG\\r\\n\\x1a\\n" + chunk(b"IHDR", struct.pack(">IIBBBBB", 256, 256, 8, 2, 0, 0, 0))
png += chunk(b"IDAT", zlib.compress((bytes(1) + bytes([0, 255, 0]) * 256) * 256)) + chunk(b"IEND", b"")
with sqlite3.connect("terrain.mbtiles") as file:
    file.executescript("CREATE TABLE metadata (name, value); CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data)")
    file.execute("INSERT INTO metadata VALUES ('format', 'png'), ('attribution', '<a href=x>&copy; Survey</a>')")
    file.execute("INSERT INTO tiles VALUES (8, 42, 158, ?)", [png])
`;

/** @param {string} text */
const savePerimeter = (text) => writeFileSync(join(rig.dir, "perimeter.geojson"), text);

useIncident(ROSTER, () => {
  execFileSync("python3", ["-c", MAKE_TILES], { cwd: rig.dir });
  const files = `tiles = "${rig.dir}/terrain.mbtiles"\noverlay = "../../../perimeter.geojson"\n`;
  appendFileSync(join(rig.dir, "incident/nodes/ic/node.toml"), files);
});

/** Ortiz is in the middle of the map, and the others are 5 km to the north and south. */
const PLACES = { Ortiz: 39.5, Baker: 39.55, Chen: 39.45 };

/**
 * How many of the map's pixels are clearly of one primary colour.
 * @param {Page} page
 * @param {0 | 1} channel
 */
const pixelsOf = (page, channel) =>
  page.getByRole("application").evaluate((element, channel) => {
    const canvas = /** @type {HTMLCanvasElement} */ (element);
    const data = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height).data ?? [];
    let found = 0;
    for (let at = 0; at < data.length; at += 4)
      found += Number((data[at + channel] ?? 0) > (data[at + 1 - channel] ?? 0) + 120);
    return found;
  }, channel);

for (const [name, screen] of Object.entries({ desk: DESK, phone: PHONE })) {
  test(`an area that is drawn on a ${name} evacuates those in it, and no one else`, async (t) => {
    await keepAt(t, PLACES);
    const ic = await open("ic", {}, screen);
    await button(ic, "Draw an area").click();
    const map = ic.getByRole("application");
    const { width, height } = (await map.boundingBox()) ?? { width: 0, height: 0 };
    /** @type {(x: number, y: number) => Promise<void>} */
    const press = (x, y) => map.click({ position: { x: width / 2 + x, y: height / 2 + y } });
    await press(-40, -25);
    await press(40, -25);
    await press(-40, 25);
    await press(40, 25);
    await see(ic, /cross/);
    await button(ic, "Undo a corner").click();
    await button(ic, "Undo a corner").click();
    await press(40, 25);
    await press(-40, 25);
    await ic.getByText("1 last seen in it").click();
    await see(ic.getByRole("region", { name: "Area", exact: true }), "Ortiz");
    await assertAccessible(ic);
    await button(ic, "Evacuate this area").click();
    await button(ic, "Send evacuation to the area").click();
    await see(ic, "1 of 1 device have it");
    await button(ic, "2 Outside the area").click();
    await see(ic.getByRole("listbox"), "Baker");
    await see(await open("Ortiz"), "to an area");
    const baker = await open("Baker");
    await see(baker, "No standing orders");
    const team = await open("Valley", {}, PHONE);
    await see(team, "1 evacuation within this unit");
    await assertUnsaid(team, /Ordered to evacuate/);
    await button(ic, "Cancel order").click();
    await button(ic, "Cancel the order").click();
    await see(ic, "may still obey it");
  });
}

test("one order goes to a list, whose unknown name is refused", async () => {
  const ic = await open("ic");
  await find(ic, "Hotshots");
  await button(ic, /^Evacuate Hotshots/).click();
  await ic.getByText("Include other units").click();
  for (const name of ["Baker", "Nobody"]) {
    await ic.getByLabel("Another unit or device").fill(name);
    await button(ic, /^Include$/).click();
  }
  await see(ic, /Refused: .*Nobody/);
  await button(ic, "Leave out Nobody").click();
  await assertAccessible(ic);
  await button(ic, "Send evacuation to 2").click();
  await see(ic, "2 of 2 devices have it");
});

test("the map has the terrain, and follows the perimeter's file", async (t) => {
  await keepAt(t, PLACES);
  const ic = await open("ic");
  await see(ic, "© Survey");
  await see(ic, /perimeter.geojson as the map's overlay: No such file/);
  await until(async () => (await pixelsOf(ic, 1)) > 100_000);
  assert.equal(await pixelsOf(ic, 0), 0);
  savePerimeter('{"type": "Point", "coordinates": [740000, 4370000]}');
  await see(ic, /export it in WGS 84/);
  savePerimeter('\ufeff{"type": "LineString", "coordinates": [[-120.22, 39.48, 900], [-120.18, 39.52, 950]]}\r\n');
  await until(async () => (await pixelsOf(ic, 0)) > 50);
  await assertUnsaid(ic, /WGS 84/);
});

test("a node refuses a map's file that it can't use, and says why", () => {
  const start =
    (/** @type {string[]} */ ...flags) =>
    () =>
      rig.run("node", "incident/nodes/ic", ...flags);
  assert.throws(start("--tiles", "roster.csv"), /roster.csv as the map's tiles: it is not an MBTiles file/);
  assert.throws(start("--overlay", "roster.csv"), /it is not GeoJSON/);
  const crs = { type: "name", properties: { name: "urn:ogc:def:crs:EPSG::4267" } };
  savePerimeter(JSON.stringify({ type: "Point", coordinates: [-120.2, 39.5], crs }));
  assert.throws(start("--overlay", "perimeter.geojson"), /its crs is .*4267.*; export it in WGS 84/);
});
