// What lies under the devices on the map: the terrain and the fire's perimeter, if the node was given them.

import { get, getImage, Refusal } from "../api.js";
import { h, quoted, redraw } from "../dom.js";
import { Feed } from "../feed.js";
import { colour } from "./marks.js";

/** @import { Camera } from "./camera.js" */
/** @import { Corner } from "../types.js" */

/**
 * @typedef {{min_zoom: number, max_zoom: number, attribution: string | null}} TileSet
 * @typedef {{tiles: TileSet | null, overlay: string | null, problems: string[]}} Index
 * @typedef {[z: number, x: number, y: number]} Tile
 */

const TILE_PIXELS = 256;
/** From further out than its coarsest tiles, a map would need thousands of them. */
const TILES_IN_VIEW_MAX = 150;
const TILES_KEPT = 600;
/** Browsers allow six connections to a host, and an order must get one soon. */
const LOADING_MAX = 2;

/** @type {(lat: number, z: number) => number} */
const rowOf = (lat, z) =>
  (2 ** z * (1 - Math.asinh(Math.tan((Math.max(-85, Math.min(85, lat)) * Math.PI) / 180)) / Math.PI)) / 2;
/** @type {(y: number, z: number) => number} */
const latitudeOf = (y, z) => (Math.atan(Math.sinh(Math.PI * (1 - (2 * y) / 2 ** z))) * 180) / Math.PI;

/**
 * Points that fall within a pixel of the last are left out, so the map's size bounds the path.
 * @param {Camera} camera
 * @param {Corner[][]} paths
 */
export function trace(camera, paths) {
  const all = new Path2D();
  for (const path of paths) {
    let last;
    for (const [lon, lat] of path) {
      const at = camera.toScreen({ lat, lon });
      if (last && Math.abs(at.x - last.x) + Math.abs(at.y - last.y) < 1) continue;
      if (last) all.lineTo(at.x, at.y);
      else all.moveTo(at.x, at.y);
      if (path.length === 1) all.rect(at.x - 2, at.y - 2, 4, 4);
      last = at;
    }
  }
  return all;
}

export class Backdrop {
  /** Counts the changes to what `paint` would draw. */
  version = 0;
  /** @type {{name: string | null, paths: Corner[][], problem?: string}} */
  #overlay = { name: null, paths: [] };
  /** @type {Map<string, ImageBitmap | "loading" | "none">} The one that was used last is last. */
  #tiles = new Map();
  #loading = 0;
  /** @type {Feed<Index>} */
  #index = new Feed(
    (last) => this.#read(last),
    () => 5000,
  );

  /** @param {Index | undefined} last */
  async #read(last) {
    /** @type {Index} */
    const index = await get("/v1/map");
    if (JSON.stringify(index.tiles) !== JSON.stringify(last?.tiles)) {
      this.#tiles.clear();
      this.version += 1;
    }
    if (index.overlay !== this.#overlay.name) {
      const shapes = await get("/v1/map/overlay").catch((error) => {
        if (!(error instanceof Refusal)) throw error;
        return { paths: [], problem: index.overlay && error.message };
      });
      this.#overlay = { .../** @type {{paths: Corner[][]}} */ (shapes), name: index.overlay };
      this.version += 1;
    }
    return index;
  }

  /** Its entries in the map's legend. */
  legend() {
    const { tiles, problems = [] } = this.#index.value ?? {};
    const { paths, problem } = this.#overlay;
    return [
      paths.length > 0 && h("li", {}, h("span.perimeter"), "Overlay"),
      // Makers of tiles write their credit as HTML.
      tiles?.attribution && h("li", {}, quoted(tiles.attribution.replace(/<[^>]*>/g, "").replaceAll("&copy;", "©"))),
      ...[...problems, problem].map((text) => text && h("li.bad", {}, "⚠ ", quoted(text))),
    ];
  }

  /**
   * From the top down, as the pen draws under what is there.
   * @param {CanvasRenderingContext2D} pen
   * @param {Camera} camera
   */
  paint(pen, camera) {
    Object.assign(pen, { strokeStyle: colour("--danger"), lineWidth: 2, lineJoin: "round" });
    pen.stroke(trace(camera, this.#overlay.paths));
    // Pale terrain leaves every mark readable, in either theme.
    pen.globalAlpha = 0.55;
    for (const tile of this.#inView(camera)) this.#paintTile(pen, camera, tile);
    pen.globalAlpha = 1;
  }

  /**
   * @param {Camera} camera
   * @returns {Tile[]}
   */
  #inView(camera) {
    const set = this.#index.value?.tiles;
    if (!set) return [];
    const z = Math.max(
      set.min_zoom,
      Math.min(set.max_zoom, Math.round(Math.log2((360 * camera.across) / TILE_PIXELS))),
    );
    const [first, last] = [camera.toEarth(0, 0), camera.toEarth(camera.width, camera.height)];
    const columnOf = (/** @type {number} */ lon) => Math.floor(((lon + 180) / 360) * 2 ** z);
    const [left, top] = [columnOf(first.lon), Math.floor(rowOf(first.lat, z))];
    const [columns, rows] = [columnOf(last.lon) - left + 1, Math.floor(rowOf(last.lat, z)) - top + 1];
    const length = columns * rows > TILES_IN_VIEW_MAX ? 0 : columns * rows;
    return Array.from({ length }, (_, n) => [z, left + (n % columns), top + Math.floor(n / columns)]);
  }

  /**
   * Where the file lacks a tile, a part of a coarser one stands in.
   * @param {CanvasRenderingContext2D} pen
   * @param {Camera} camera
   * @param {Tile} tile
   */
  #paintTile(pen, camera, [z, x, y]) {
    // Whole pixels leave no seams.
    const across = (/** @type {number} */ column) =>
      Math.round(camera.width / 2 + ((360 * column) / 2 ** z - 180 - camera.lon) * camera.across);
    const down = (/** @type {number} */ row) => Math.round(camera.toScreen({ lat: latitudeOf(row, z), lon: 0 }).y);
    const column = ((x % 2 ** z) + 2 ** z) % 2 ** z;
    for (let up = 0; z - up >= (this.#index.value?.tiles?.min_zoom ?? z); up++) {
      const image = this.#image([z - up, column >> up, y >> up]);
      if (image === "loading") return;
      if (image === "none") continue;
      const [parts, side] = [2 ** up, image.width / 2 ** up];
      const [left, top] = [across(x), down(y)];
      pen.drawImage(
        image,
        (column % parts) * side,
        (y % parts) * side,
        side,
        side,
        left,
        top,
        across(x + 1) - left,
        down(y + 1) - top,
      );
      return;
    }
  }

  /** @param {Tile} tile */
  #image(tile) {
    const key = tile.join();
    const known = this.#tiles.get(key);
    if (known) {
      this.#tiles.delete(key);
      this.#tiles.set(key, known);
    } else if (this.#loading < LOADING_MAX) {
      this.#load(key, tile);
    }
    return known ?? "loading";
  }

  /**
   * @param {string} key
   * @param {Tile} tile
   */
  async #load(key, [z, x, y]) {
    this.#loading += 1;
    this.#tiles.set(key, "loading");
    try {
      this.#tiles.set(key, (await getImage("/v1/map/tile", { z: `${z}`, x: `${x}`, y: `${y}` })) ?? "none");
    } catch {
      await new Promise((resolve) => setTimeout(resolve, 1000));
      this.#tiles.delete(key);
    }
    if (this.#tiles.size > TILES_KEPT) this.#tiles.delete(this.#tiles.keys().next().value ?? "");
    this.#loading -= 1;
    this.version += 1;
    redraw();
  }
}
