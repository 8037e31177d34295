// The nodes of the running incident, as a program or a fault meets them.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { rig, untilPlaced } from "./incident.js";

/**
 * Returns a function that posts to this node's API, which is far quicker than a verb.
 * @param {string} node
 */
export function poster(node) {
  const { origin, hash } = new URL(rig.run("console", "--node", node));
  const headers = { authorization: `Bearer ${new URLSearchParams(hash.slice(1)).get("token")}` };
  return async (/** @type {string} */ path, /** @type {object} */ fields) => {
    const response = await fetch(origin + path, { method: "POST", headers, body: JSON.stringify(fields) });
    assert.ok(response.ok, await response.text());
  };
}

/**
 * Reports these positions until the test ends, as a receiver does. One that is sent once is stale after a minute.
 * @param {import("node:test").TestContext} test
 * @param {Record<string, number>} latitudes By device.
 */
export async function keepAt(test, latitudes) {
  const radios = Object.entries(latitudes).map(([node, lat]) => ({
    post: poster(node),
    position: { lat, lon: -120.2 },
  }));
  const report = () =>
    Promise.all(radios.map(({ post, position }) => post("/v1/events", { class: "telemetry", position })));
  let last = report();
  const timer = setInterval(() => (last = report()), 10_000);
  test.after(() => {
    clearInterval(timer);
    return last;
  });
  await untilPlaced(latitudes);
}

/**
 * @param {string} node
 * @param {NodeJS.Signals} name
 */
export function signal(node, name) {
  const { host } = new URL(rig.run("console", "--node", node));
  const children = execFileSync("ps", ["-ww", "-o", "pid=,args=", "--ppid", rig.pids.join()], { encoding: "utf8" });
  const line = children.split("\n").find((it) => it.split(" ").includes(`--api=${host}`));
  assert.ok(line, `${node} is not running`);
  const pid = Number.parseInt(line, 10);
  process.kill(pid, name);
  return pid;
}
