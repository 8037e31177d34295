// Where the holder's crew-mates are. That takes air, so it is read only while it is on show.

import { get } from "../api.js";
import { h, quoted } from "../dom.js";
import { Feed } from "../feed.js";
import { nearbyRow } from "../nearest.js";
import { ago, count, place } from "../words.js";

/** @import { Nearest } from "../nearest.js" */
/** @import { Corner } from "../types.js" */

/** @typedef {{geometry: {coordinates: Corner}, properties: {device: string, age_ms: number | null, off_shift?: boolean}}} Feature */

export class Mates {
  #isOpen = false;
  /** @type {Feed<{features: Feature[], own?: Feature, found?: Nearest}>} */
  #feed = new Feed(
    async () => {
      if (!this.#isOpen || document.hidden) return undefined;
      /** @type {{features: Feature[]}} */
      const { features } = await get("/v1/positions", { stale: "ok" });
      const own = features.find(({ properties }) => properties.device === this.device);
      if (!own) return { features };
      const [lon, lat] = own.geometry.coordinates;
      return {
        features,
        own,
        found: await get("/v1/nearest", { lat: `${lat}`, lon: `${lon}`, limit: "50", stale: "ok" }),
      };
    },
    () => 2000,
  );

  /** @param {string} device */
  constructor(device) {
    this.device = device;
  }

  view() {
    const ontoggle = (/** @type {Event} */ event) => {
      this.#isOpen = /** @type {HTMLDetailsElement} */ (event.target).open;
      this.#feed.refresh();
    };
    const { value: { features = [], own, found } = {}, at } = this.#feed;
    const plain = (
      /** @type {Feature} */ {
        geometry: {
          coordinates: [lon, lat],
        },
        properties: { device, age_ms, off_shift },
      },
    ) =>
      h(
        "li",
        { key: device },
        h("b", {}, quoted(device), off_shift && " · Off shift"),
        ` · ${place({ lat, lon })} · ${ago(at.aged(age_ms))}`,
      );
    const rows =
      found?.devices.filter(({ device }) => device !== this.device).map((it) => nearbyRow(it, at)) ??
      features.map(plain);
    return h(
      "details",
      { key: "mates", ontoggle },
      h("summary", {}, "Where my crew is"),
      own && h("p.note", {}, `From where you were ${ago(at.aged(own.properties.age_ms))}.`),
      rows.length > 0 ? h("ol.nearby", {}, rows) : h("p", {}, "No one's position has come yet."),
      found?.unlocated ? h("p.note", {}, `${count(found.unlocated, "other")} with no position.`) : null,
    );
  }
}
