// The marks on the map. Each state of a device has a shape of its own, so that colour is never the only sign.

import { wrapped } from "./camera.js";

/** @import { Columns } from "../types.js" */
/** @import { Camera } from "./camera.js" */

const SPRITE = 24;

/**
 * From the lowest layer to the highest. Each is a path around 0,0, and the name of its colour.
 * @typedef {{path: string, ink: string, isFilled?: boolean}} Mark
 * @satisfies {Record<string, Mark>}
 */
export const MARKS = {
  other: { path: "M-2 0a2 2 0 1 0 4 0a2 2 0 1 0-4 0", ink: "--faint", isFilled: true },
  current: { path: "M-3.5 0a3.5 3.5 0 1 0 7 0a3.5 3.5 0 1 0-7 0", ink: "--accent", isFilled: true },
  stale: { path: "M-4 0a4 4 0 1 0 8 0a4 4 0 1 0-8 0", ink: "--soft" },
  absent: { path: "M-4-4l8 8M4-4l-8 8", ink: "--warn" },
  waiting: { path: "M-7-7h14v14h-14z", ink: "--warn" },
  included: { path: "M0-9l9 9l-9 9l-9-9z", ink: "--accent" },
  zone: { path: "M-2 10v-20l13 5l-11 4v11z", ink: "--good", isFilled: true },
  chosen: { path: "M-10 0a10 10 0 1 0 20 0a10 10 0 1 0-20 0", ink: "--ink" },
  mayday: { path: "M0-11l10 18h-20z", ink: "--danger", isFilled: true },
};
/** @typedef {keyof typeof MARKS} MarkName */

/** @param {string} name */
export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(name);

/** @param {HTMLCanvasElement} canvas */
export const penOf = (canvas) => /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));

/** @param {Mark} mark */
export function sprite({ path, ink, isFilled }) {
  const canvas = document.createElement("canvas");
  canvas.width = canvas.height = Math.round(SPRITE * devicePixelRatio);
  const pen = penOf(canvas);
  pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, canvas.width / 2, canvas.height / 2);
  Object.assign(pen, {
    lineWidth: isFilled ? 1.5 : 1.75,
    fillStyle: colour(ink),
    strokeStyle: colour(isFilled ? "--land" : ink),
  });
  pen.stroke(new Path2D(path));
  if (isFilled) pen.fill(new Path2D(path));
  return canvas;
}

/** The marks of one kind. Of those that would cover each other only one is kept, so the map's size bounds the work. */
export class Layer {
  /** @type {number[]} x and y, in turn. */
  points = [];

  /**
   * @param {MarkName} name
   * @param {Camera} camera
   * @param {Columns} devices
   */
  constructor(name, camera, devices) {
    this.name = name;
    this.devices = devices;
    this.camera = camera;
    this.across = camera.across;
    this.cell = name === "waiting" || name === "included" ? 14 : 7;
    this.columns = Math.ceil(camera.width / this.cell) + 2;
    this.taken = new Uint8Array(this.columns * (Math.ceil(camera.height / this.cell) + 2));
    // The cells move with the ground, or the marks that are kept would flicker as the map is dragged.
    const { x, y } = camera.toScreen({ lat: Math.round(camera.lat), lon: Math.round(camera.lon) });
    this.corner = { x: (x % this.cell) - (x < 0 ? 0 : this.cell), y: (y % this.cell) - (y < 0 ? 0 : this.cell) };
  }

  /** @param {number} place */
  put(place) {
    const { camera, corner, cell } = this;
    const lat = this.devices.lat[place];
    const lon = this.devices.lon[place];
    if (lat == null || lon == null) return;
    const x = camera.width / 2 + wrapped(lon - camera.lon) * this.across;
    const y = camera.height / 2 - (lat - camera.lat) * camera.scale;
    if (x < 0 || y < 0 || x >= camera.width || y >= camera.height) return;
    const at = Math.floor((y - corner.y) / cell) * this.columns + Math.floor((x - corner.x) / cell);
    if (this.taken[at]) return;
    this.taken[at] = 1;
    this.points.push(x, y);
  }
}

/** Copies sprites pixel by pixel. With thousands of marks that is several times quicker than `drawImage`. */
export class Sheet {
  /**
   * @param {number} width
   * @param {number} height
   */
  constructor(width, height) {
    // A margin as wide as a sprite spares every pixel a check of the edges.
    this.margin = Math.round(SPRITE * devicePixelRatio);
    this.image = new ImageData(width + 2 * this.margin, height + 2 * this.margin);
    this.pixels = new Uint32Array(this.image.data.buffer);
    /** @type {Map<MarkName, {offsets: number[], inks: number[]}>} */
    this.stencils = new Map();
  }

  /** @param {MarkName} name */
  #stencil(name) {
    const side = this.margin;
    const middle = Math.round(side / 2);
    /** @type {{offsets: number[], inks: number[]}} */
    const stencil = { offsets: [], inks: [] };
    new Uint32Array(penOf(sprite(MARKS[name])).getImageData(0, 0, side, side).data.buffer).forEach((ink, at) => {
      if (ink >>> 24 === 0) return;
      stencil.offsets.push((Math.floor(at / side) - middle) * this.image.width + (at % side) - middle);
      stencil.inks.push(ink);
    });
    this.stencils.set(name, stencil);
    return stencil;
  }

  /**
   * Replaces all that is on the pen's canvas.
   * @param {CanvasRenderingContext2D} pen
   * @param {Layer[]} layers From the lowest.
   */
  print(pen, layers) {
    const { pixels, margin } = this;
    const [ratio, width] = [devicePixelRatio, this.image.width];
    pixels.fill(0);
    for (const { name, points } of layers) {
      const { offsets, inks } = this.stencils.get(name) ?? this.#stencil(name);
      for (let point = 0; point < points.length; point += 2) {
        const x = Math.round((points[point] ?? 0) * ratio) + margin;
        const centre = (Math.round((points[point + 1] ?? 0) * ratio) + margin) * width + x;
        for (let dot = 0; dot < inks.length; dot++) {
          const at = centre + (offsets[dot] ?? 0);
          const ink = inks[dot] ?? 0;
          // The faint edge of a mark does not rub out what is under it.
          if (ink >>> 24 >= 128 || ink >>> 24 >= (pixels[at] ?? 0) >>> 24) pixels[at] = ink;
        }
      }
    }
    pen.putImageData(this.image, -margin, -margin);
  }
}
