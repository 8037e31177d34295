// The console works wherever it is served from, and wherever on Earth the fire is.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { test } from "node:test";
import { json, open, rig, until, useIncident } from "./incident.js";
import { button, see } from "./rig.js";

useIncident();

test("under a proxy's sub-paths, each node's page finds its own node and keeps its own token", async (t) => {
  const links = new Map(["ic", "Ortiz"].map((node) => [node, new URL(rig.run("console", "--node", node))]));
  const proxy = createServer((asked, answer) => {
    const [, node = "", path = ""] = /^\/fire\/(\w+)(\/.*)/.exec(asked.url ?? "") ?? [];
    const link = links.get(node);
    if (!link) return answer.writeHead(404).end();
    const { method, headers } = asked;
    const onward = request(new URL(path, link), { method, headers }, (reply) =>
      reply.pipe(answer.writeHead(reply.statusCode ?? 502, reply.headers)),
    );
    return asked.pipe(onward.on("error", () => answer.destroy()));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => proxy.close().closeAllConnections());
  const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
  const through = (/** @type {string} */ node) => `http://127.0.0.1:${port}/fire/${node}/${links.get(node)?.hash}`;

  const ic = await rig.open(through("ic"));
  await see(ic, "3 of 3 present");
  const ortiz = await ic.context().newPage();
  await ortiz.goto(through("Ortiz"));
  await see(ortiz, "No standing orders");
  await ic.reload();
  await button(ic, "Evacuate everyone").click();
  await button(ic, "Send evacuation").click();
  await button(ortiz, "Accepted").press("Enter");
  await see(ic, /1 accepted/i);
});

test("a fire across longitude 180 fills the map, with its west on the left", async () => {
  rig.run("emit", "--node", "Ortiz", "--position", "-16.8,179.99");
  rig.run("emit", "--node", "Baker", "--position", "-16.8,-179.99");
  await until(() => json("positions").features.length === 2);
  const ic = await open("ic");
  await see(ic, "1 device with no position");
  const map = ic.getByRole("application");
  const { width = 0, height = 0 } = (await map.boundingBox()) ?? {};
  const isDrawnAt = (/** @type {number} */ x) =>
    map.evaluate((/** @type {HTMLCanvasElement} */ canvas, x) => {
      const pixels = canvas.getContext("2d")?.getImageData(x - 4, canvas.height / 2 - 4, 8, 8).data;
      return pixels && new Uint32Array(pixels.buffer).includes(0xff_b5_5f_1b);
    }, x);
  // A map that fits its devices leaves 70 px on each side.
  for (const [x, device] of /** @type {const} */ ([
    [70, "Ortiz"],
    [width - 70, "Baker"],
  ])) {
    await until(() => isDrawnAt(x));
    await map.click({ position: { x, y: height / 2 } });
    assert.equal(await ic.locator(".chosen h2 bdi", { hasText: device }).first().innerText(), device);
  }
});
