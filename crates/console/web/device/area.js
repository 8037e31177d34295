// Where the holder is, against the area of an order. A radio that is once bound by one stays so, wherever it turns out to be.

import { h } from "../dom.js";
import { METRES_PER_DEGREE, wrapped } from "../unit/camera.js";
import { ago, distance } from "../words.js";

/** @import { Area, Command, Corner, Position } from "../types.js" */

/** As the radio's own. */
const MARGIN_M = 100;

/**
 * @param {Area} area
 * @param {Position} point
 */
function metresOutside({ coordinates: rings }, { lon, lat }) {
  const squeeze = Math.cos((lat * Math.PI) / 180);
  /** @type {(corner: Corner) => {x: number, y: number}} */
  const fromPoint = ([east, north]) => ({ x: wrapped(east - lon) * squeeze, y: north - lat });
  let [isInside, nearest] = [false, Infinity];
  for (const ring of rings) {
    ring.map(fromPoint).forEach((a, place, corners) => {
      const b = corners[place + 1] ?? a;
      const [dx, dy] = [b.x - a.x, b.y - a.y];
      if (a.y > 0 !== b.y > 0 && a.x > (a.y * dx) / dy) isInside = !isInside;
      const along = Math.max(0, Math.min(1, -(a.x * dx + a.y * dy) / (dx * dx + dy * dy || 1)));
      nearest = Math.min(nearest, Math.hypot(a.x + along * dx, a.y + along * dy));
    });
  }
  return isInside ? 0 : Math.round(nearest * METRES_PER_DEGREE);
}

/**
 * @param {Command} order
 * @param {import("./own-fix.js").OwnFix["now"]} fix
 */
export function outsideNote({ area, doubts }, fix) {
  // With that doubt the fix is too old to go by.
  if (!area || !fix || doubts?.some(({ code }) => code === "maybe_outside")) return null;
  const metres = metresOutside(area, fix.position);
  if (metres <= MARGIN_M) return null;
  return h(
    "p.doubt",
    { key: "outside" },
    h("b", {}, `Your radio put you ${distance(metres)} outside this area ${ago(fix.age)}.`),
    " Stay out of it. The order still stands, so ask your crew boss before you set it aside.",
  );
}
