// Where the map is looking. Over the size of a fire, degrees scaled by the latitude's cosine are flat enough.

/** @import { Position } from "../types.js" */

export const METRES_PER_DEGREE = 111_320;
/** In pixels for a degree of latitude: from the whole Earth to half a metre a pixel. */
const SCALES = { least: 1, most: 2 * METRES_PER_DEGREE };
const MARGIN = 70;

/**
 * The same longitude, or the same turn, from -180 to 180.
 * @param {number} degrees
 */
export const wrapped = (degrees) => degrees - 360 * Math.round(degrees / 360);

export class Camera {
  lat = 0;
  lon = 0;
  scale = SCALES.least;
  width = 0;
  height = 0;

  /** Pixels for a degree of longitude. */
  get across() {
    return this.scale * Math.max(0.05, Math.cos((this.lat * Math.PI) / 180));
  }

  /** @param {Position} position */
  toScreen({ lat, lon }) {
    const x = this.width / 2 + wrapped(lon - this.lon) * this.across;
    return { x, y: this.height / 2 - (lat - this.lat) * this.scale };
  }

  /**
   * @param {number} x
   * @param {number} y
   */
  toEarth(x, y) {
    return { lat: this.lat - (y - this.height / 2) / this.scale, lon: this.lon + (x - this.width / 2) / this.across };
  }

  /**
   * @param {number} right
   * @param {number} down
   */
  pan(right, down) {
    const { lat, lon } = this.toEarth(this.width / 2 + right, this.height / 2 + down);
    Object.assign(this, { lat: Math.max(-90, Math.min(90, lat)), lon: wrapped(lon) });
  }

  /**
   * Keeps the point at `x` and `y` where it is.
   * @param {number} factor
   */
  zoom(factor, x = this.width / 2, y = this.height / 2) {
    const anchor = this.toEarth(x, y);
    this.scale = Math.max(SCALES.least, Math.min(SCALES.most, this.scale * factor));
    const moved = this.toScreen(anchor);
    this.pan(moved.x - x, moved.y - y);
  }

  /** @param {{south: number, north: number, west: number, east: number}} box Across 180, a side is beyond it. */
  fit({ south, north, west, east }) {
    Object.assign(this, { lat: (south + north) / 2, lon: (west + east) / 2, scale: 1 });
    const room = (/** @type {number} */ pixels) => Math.max(pixels / 2, pixels - 2 * MARGIN);
    this.zoom(
      Math.min(SCALES.most / 4, room(this.height) / (north - south), room(this.width) / (east - west) / this.across),
    );
  }
}
