// Where the holder's crew-mates are. That takes air, so it is read only while it is on show.

import { get } from "../api.js";
import { h, quoted } from "../dom.js";
import { Feed } from "../feed.js";
import { nearbyRow } from "../nearest.js";
import { ago, lastSeen } from "../words.js";

/** @import { Nearest } from "../nearest.js" */
/** @import { Feature } from "../types.js" */

/** @typedef {{device: string, crew: string, present: boolean, off_shift?: boolean}} Member */

/**
 * For one whose distance is not known.
 * @param {Member} member
 * @param {Feature[]} features
 * @param {import("../feed.js").Moment} at
 * @param {boolean} isCalling
 */
function plainRow({ device, present, off_shift }, features, at, isCalling) {
  const fix = features.find(({ properties }) => properties.device === device);
  const [lon = 0, lat = 0] = fix?.geometry.coordinates ?? [];
  return h(
    "li",
    { key: device },
    h("b", {}, quoted(device), off_shift && " · Off shift"),
    isCalling && h("b.problem", {}, " · ▲ Has a mayday open"),
    !present && h("b.bad", {}, " · ✕ No contact"),
    ` · ${lastSeen(fix && { position: { lat, lon }, age: at.aged(fix.properties.age_ms) })}`,
  );
}

export class Mates {
  #isOpen = false;
  /** @type {Feed<{members: Member[], features: Feature[], own?: Feature, found?: Nearest}>} */
  #feed = new Feed(
    async () => {
      if (!this.#isOpen || document.hidden) return undefined;
      /** @type {{features: Feature[]}} */
      const { features } = await get("/v1/positions", { stale: "ok" });
      /** @type {{unit: string, members: Member[]}} A single resource is given all of the unit that it works for. */
      const roster = await get("/v1/roster", { stale: "ok" });
      const members = roster.members.filter(({ crew }) => crew === roster.unit);
      const own = features.find(({ properties }) => properties.device === this.device);
      if (!own) return { members, features };
      const [lon, lat] = own.geometry.coordinates;
      return {
        members,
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

  /** @param {Set<string>} callers Those who have a mayday open. */
  view(callers) {
    const ontoggle = (/** @type {Event} */ event) => {
      this.#isOpen = /** @type {HTMLDetailsElement} */ (event.target).open;
      this.#feed.refresh();
    };
    const { value: { members = [], features = [], own, found } = {}, at } = this.#feed;
    const nearby = found?.devices.filter(({ device }) => device !== this.device) ?? [];
    const listed = [this.device, ...nearby.map(({ device }) => device)];
    const rest = members.filter(({ device }) => !listed.includes(device));
    const rows = [
      ...nearby.map((it) => nearbyRow(it, at, callers.has(it.device))),
      ...rest.map((it) => plainRow(it, features, at, callers.has(it.device))),
    ];
    return h(
      "details",
      { key: "mates", ontoggle },
      h("summary", {}, "Where my crew is"),
      own && h("p.note", {}, `From where you were ${ago(at.aged(own.properties.age_ms))}.`),
      rows.length > 0 ? h("ol.nearby", {}, rows) : h("p", {}, "No one's position has come yet."),
    );
  }
}
