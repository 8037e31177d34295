// A unit's tree, roster and positions, arranged so that nothing on the page has to search them.

import { Moment } from "../feed.js";

/** @import { Position, Unit, Whereabouts } from "../types.js" */

/** A position older than this is shown as stale. */
export const STALE_AFTER_MS = 60_000;

/**
 * @typedef {object} Device
 * @property {string} name
 * @property {string} crew
 * @property {boolean} present
 * @property {boolean} isOffShift
 * @property {Position | null} position
 * @property {number | null} age Of the position, as of now.
 * @property {boolean} isStale
 */

/**
 * Two posts that are apart can give one name twice. Each bearer then has a key of its own, and any other's key is its name.
 * @param {string[]} names
 */
function keysOf(names) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  const serials = names.map((name) => counts.set(name, (counts.get(name) ?? 0) + 1).get(name));
  return names.map((name, place) => (counts.get(name) === 1 ? name : keyOf(name, serials[place])));
}

/** @type {(name: string, bearer: unknown) => string} No name has a tab in it. */
export const keyOf = (name, bearer) => `${name}\t${bearer}`;

/** @param {string} key */
export const nameOf = (key) => key.split("\t")[0] ?? "";

/**
 * By key. A shared name by itself leads to its last bearer.
 * @type {(names: string[], keys: string[]) => Map<string, number>}
 */
function placesOf(names, keys) {
  const places = new Map(names.map((name, place) => [name, place]));
  if (places.size < names.length) for (const [place, key] of keys.entries()) places.set(key, place);
  return places;
}

export class Picture {
  at = new Moment();

  /**
   * @param {Whereabouts} whereabouts
   * @param {Picture} [last] Its indexes are used again if they still fit.
   */
  constructor({ units, devices, stale, unheard, doubts }, last) {
    this.stale = stale;
    this.unheard = unheard;
    this.doubts = doubts;
    this.units = units;
    this.devices = devices;
    this.offShift = new Set(this.devices.off_shift);
    const unitNames = units.map(({ name }) => name);
    this.unitKeys = keysOf(unitNames);
    this.unitPlaces = placesOf(unitNames, this.unitKeys);
    const fits = last?.size === this.size && devices.name.every((name, place) => name === last.devices.name[place]);
    /** @type {string[]} */
    this.deviceKeys = fits ? last.deviceKeys : keysOf(devices.name);
    /** @type {Map<string, number>} */
    this.devicePlaces = fits ? last.devicePlaces : placesOf(devices.name, this.deviceKeys);
    /** @type {number[][]} For each unit, the places of its units. */
    this.children = units.map(() => []);
    units.forEach(({ parent }, place) => {
      if (parent !== null) this.children[parent]?.push(place);
    });
    /** @type {number[][]} For each crew, the places of its devices. */
    this.members = units.map(() => []);
    devices.crew.forEach((crew, place) => {
      this.members[crew]?.push(place);
    });
  }

  /** Few incidents have any, and looking for each of 40,000 names takes a frame. */
  get #hasSharedNames() {
    return this.devicePlaces.size > this.size || this.unitPlaces.size > this.units.length;
  }

  get size() {
    return this.devices.name.length;
  }

  /** @param {number | null | undefined} place */
  unitAt(place) {
    return place == null ? undefined : this.units[place];
  }

  /** @param {string} name */
  unit(name) {
    return this.unitAt(this.unitPlaces.get(name));
  }

  /** @param {string} name */
  isShared(name) {
    if (!this.#hasSharedNames) return false;
    return [this.unitPlaces, this.devicePlaces].some((places) => places.has(keyOf(name, 1)));
  }

  /**
   * The keys of the radios that share a name, if any do.
   * @param {string} name
   */
  namesakes(name) {
    const keys = [];
    while (this.#hasSharedNames && this.devicePlaces.has(keyOf(name, keys.length + 1)))
      keys.push(keyOf(name, keys.length + 1));
    return keys;
  }

  /**
   * @param {string} name Or key.
   * @returns {Device | undefined}
   */
  device(name) {
    const place = this.devicePlaces.get(name);
    if (place === undefined) return undefined;
    const { crew, present, lat, lon, age_ms } = this.devices;
    const [north, east, age] = [lat[place], lon[place], this.at.aged(age_ms[place])];
    return {
      name: nameOf(name),
      crew: this.unitAt(crew[place])?.name ?? "",
      present: present[place] === true,
      isOffShift: this.offShift.has(place),
      position: north == null || east == null ? null : { lat: north, lon: east },
      age,
      isStale: age === null || age > STALE_AFTER_MS,
    };
  }

  /**
   * The unit, or the device's crew, and then each unit above it.
   * @param {string} name
   */
  lineage(name) {
    /** @type {Unit[]} */
    const units = [];
    for (let unit = this.unit(this.device(name)?.crew ?? name); unit; unit = this.unitAt(unit.parent)) units.push(unit);
    return units;
  }

  /**
   * The places of a unit's devices, crew by crew.
   * @param {string} name
   */
  within(name) {
    /** @type {number[]} */
    const found = [];
    const visit = (/** @type {number} */ unit) => {
      for (const device of this.members[unit] ?? []) found.push(device);
      this.children[unit]?.forEach(visit);
    };
    visit(this.unitPlaces.get(name) ?? -1);
    return found;
  }

  /** @param {number[]} places */
  keys(places) {
    return places.map((place) => this.deviceKeys[place] ?? "");
  }
}
