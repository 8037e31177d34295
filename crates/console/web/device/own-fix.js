// Where the radio last put its holder, and the way from there to any other point.

import { get } from "../api.js";
import { h } from "../dom.js";
import { Feed } from "../feed.js";
import { course, exactly } from "../ground.js";
import { ago } from "../words.js";

/** @import { Feature, Position } from "../types.js" */

export class OwnFix {
  #feed;

  /** @param {string} device */
  constructor(device) {
    /** @type {Feed<Feature>} The page works without it, so a failure is no trouble, and the last one grows old. */
    this.#feed = new Feed(
      (last) =>
        get("/v1/positions", { unit: device, stale: "ok" }).then(
          (own) => own.features[0],
          () => last,
        ),
      () => 2000,
    );
  }

  get now() {
    const { value, at } = this.#feed;
    if (!value) return undefined;
    const [lon, lat] = value.geometry.coordinates;
    return { position: { lat, lon }, age: at.aged(value.properties.age_ms) };
  }

  /** @param {Position | null} point */
  wayTo(point) {
    const { now } = this;
    if (!now || !point) return undefined;
    return [h("b", {}, exactly(course(now.position, point))), h("small", {}, ` from where you were ${ago(now.age)}`)];
  }
}
