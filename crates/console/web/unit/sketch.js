// An area that the reader is drawing on the map.

import { button, h } from "../dom.js";
import { count } from "../words.js";
import { audienceOf, audienceView } from "./audience.js";
import { wrapped } from "./camera.js";
import { composeForArea } from "./compose.js";
import { remembered } from "./remembered.js";

/** @import { Area, Corner, Position } from "../types.js" */
/** @import { Preview } from "./audience.js" */
/** @import { Desk } from "./desk.js" */

const CORNERS_MAX = 64;
const SAME_CORNER_PX = 12;

const namesIn = remembered((/** @type {Preview | undefined} */ it) => it?.inside.concat(it.maybe_inside));

export class Sketch {
  /** @type {Corner[] | undefined} It is replaced, and never changed. */
  corners;

  /** @param {Desk} desk */
  constructor(desk) {
    this.desk = desk;
  }

  /**
   * The outline is always closed, so a press on its first corner adds nothing. Nor does a second press on its last.
   * @param {Position} position
   * @param {import("./camera.js").Camera} camera
   */
  add(position, camera) {
    const { corners } = this;
    if (!corners || corners.length >= CORNERS_MAX) return;
    const pressed = camera.toScreen(position);
    const ends = [...corners.slice(0, 1), ...corners.slice(-1)].map(([lon, lat]) => camera.toScreen({ lat, lon }));
    if (ends.some(({ x, y }) => Math.hypot(x - pressed.x, y - pressed.y) < SAME_CORNER_PX)) return;
    this.corners = [...corners, [wrapped(position.lon), position.lat]];
  }

  /** It is for all of this node's devices, whichever unit is chosen, as a fire takes no account of that. */
  get #address() {
    const { corners = [] } = this;
    /** @type {Area} */
    const area = { type: "Polygon", coordinates: [[...corners, ...corners.slice(0, 1)]] };
    return corners.length >= 3 ? { target: this.desk.me, area } : undefined;
  }

  /** The devices that it would be for. */
  get included() {
    const address = this.#address;
    return address && namesIn(audienceOf(address).value);
  }

  view() {
    const { corners } = this;
    if (!corners) return null;
    const address = this.#address;
    const keep = (/** @type {Corner[] | undefined} */ rest) => () => {
      this.corners = rest;
    };
    return h(
      "section.sketch",
      { "aria-label": "Area" },
      address
        ? audienceView(this.desk, address)
        : h(
            "p",
            {},
            `Press the map at each corner of the area, or Enter for its middle. ${count(corners.length, "corner")} so far.`,
          ),
      h(
        "footer",
        {},
        button(
          "small danger",
          "Evacuate this area…",
          () => address && composeForArea(this.desk, address, keep(undefined)),
          { disabled: !address },
        ),
        button("small", "Undo a corner", keep(corners.slice(0, -1)), { disabled: corners.length === 0 }),
        button("small", "Stop drawing", keep(undefined)),
      ),
    );
  }
}
