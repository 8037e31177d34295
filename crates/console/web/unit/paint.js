// Draws the map. Each state of a device has a shape of its own, so that colour is never the only sign.

import { number } from "../words.js";
import { METRES_PER_DEGREE } from "./camera.js";
import { STALE_AFTER_MS } from "./picture.js";

/** @import { Position } from "../types.js" */
/** @import { Camera } from "./camera.js" */
/** @import { Picture } from "./picture.js" */

/** Marks of one kind that fall in a square of this side are drawn once, which bounds the work by the map's size. */
const CELL = 4;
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
  chosen: { path: "M-10 0a10 10 0 1 0 20 0a10 10 0 1 0-20 0", ink: "--ink" },
  mayday: { path: "M0-11l10 18h-20z", ink: "--danger", isFilled: true },
};
/** @typedef {keyof typeof MARKS} MarkName */

/** @param {string} name */
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(name);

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

/**
 * @typedef {object} Scene
 * @property {Picture} picture
 * @property {Uint8Array} isChosen For each device, whether it is in the chosen unit.
 * @property {number[]} waiting The devices that lack the order on show.
 * @property {{name: string, position: Position, mark?: MarkName}[]} labels The most important first.
 */

export class Painter {
  /** @type {Map<string, HTMLCanvasElement>} */
  #sprites = new Map();

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {Camera} camera
   */
  constructor(canvas, camera) {
    this.pen = penOf(canvas);
    this.camera = camera;
  }

  /** @param {Scene} scene */
  paint(scene) {
    const { pen, camera } = this;
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    pen.clearRect(0, 0, camera.width, camera.height);
    this.#grid();
    this.#devices(scene);
    this.#labels(scene);
    this.#scaleBar();
  }

  /**
   * @param {MarkName} name
   * @param {number[]} points x and y, in turn.
   */
  #stamp(name, points) {
    const key = `${name} ${devicePixelRatio} ${colour("--land")}`;
    const image = this.#sprites.get(key) ?? sprite(MARKS[name]);
    this.#sprites.set(key, image);
    const { pen } = this;
    // On whole pixels a sprite is copied, which is several times quicker than scaling it.
    pen.save();
    pen.resetTransform();
    const corner = (at = 0) => Math.round(at * devicePixelRatio - image.width / 2);
    for (let at = 0; at < points.length; at += 2) pen.drawImage(image, corner(points[at]), corner(points[at + 1]));
    pen.restore();
  }

  /** @param {Scene} scene */
  #devices({ picture, isChosen, waiting }) {
    const { width, height, lat, lon, scale, across } = this.camera;
    const { devices } = picture;
    const columns = Math.ceil(width / CELL);
    const taken = new Uint8Array(columns * Math.ceil(height / CELL));
    /** @type {MarkName[]} */
    const layers = ["other", "current", "stale", "absent", "waiting"];
    /** @type {number[][]} */
    const points = layers.map(() => []);
    /** @type {(place: number, layer: number) => void} */
    const put = (place, layer) => {
      const [north, east] = [devices.lat[place], devices.lon[place]];
      if (north == null || east == null) return;
      const x = width / 2 + (east - lon) * across;
      const y = height / 2 - (north - lat) * scale;
      if (x < 0 || y < 0 || x >= width || y >= height) return;
      const cell = Math.floor(y / CELL) * columns + Math.floor(x / CELL);
      const marks = taken[cell] ?? 0;
      taken[cell] = marks | (1 << layer);
      if (taken[cell] !== marks) points[layer]?.push(x, y);
    };
    const freshFor = STALE_AFTER_MS - picture.at.elapsed;
    for (let place = 0; place < picture.size; place++) {
      const isFresh = (devices.age_ms[place] ?? Infinity) <= freshFor;
      put(place, !devices.present[place] ? 3 : !isFresh ? 2 : isChosen[place] ? 1 : 0);
    }
    for (const place of waiting) put(place, 4);
    layers.forEach((name, layer) => {
      this.#stamp(name, points[layer] ?? []);
    });
  }

  /** @param {Scene} scene */
  #labels({ labels }) {
    const { pen, camera } = this;
    const placed = labels.map((label) => ({ ...label, ...camera.toScreen(label.position) }));
    for (const mark of /** @type {const} */ (["chosen", "mayday"])) {
      this.#stamp(
        mark,
        placed.flatMap((label) => (label.mark === mark ? [label.x, label.y] : [])),
      );
    }
    const [ink, danger] = [colour("--ink"), colour("--danger")];
    Object.assign(pen, {
      font: "600 12px system-ui, sans-serif",
      textAlign: "center",
      lineWidth: 4,
      lineJoin: "round",
    });
    pen.strokeStyle = colour("--land");
    /** @type {{x: number, y: number, half: number}[]} */
    const written = [];
    for (const { name, x, y, mark } of placed) {
      const half = pen.measureText(name).width / 2 + 4;
      if (written.some((other) => Math.abs(other.x - x) < other.half + half && Math.abs(other.y - y) < 16)) continue;
      written.push({ x, y, half });
      pen.fillStyle = mark === "mayday" ? danger : ink;
      pen.strokeText(name, x, y - 15);
      pen.fillText(name, x, y - 15);
    }
  }

  #grid() {
    const { pen, camera } = this;
    const step = roundDown(220 / camera.scale);
    const digits = Math.max(0, -Math.floor(Math.log10(step)));
    const [first, last] = [camera.toEarth(0, camera.height), camera.toEarth(camera.width, 0)];
    Object.assign(pen, { font: "11px system-ui, sans-serif", textAlign: "left", lineWidth: 1 });
    Object.assign(pen, { strokeStyle: colour("--grid"), fillStyle: colour("--soft") });
    for (let lat = Math.ceil(first.lat / step) * step; lat < last.lat; lat += step) {
      const y = Math.round(camera.toScreen({ lat, lon: 0 }).y) + 0.5;
      pen.stroke(new Path2D(`M0 ${y}H${camera.width}`));
      pen.fillText(`${lat.toFixed(digits)}°`, 6, y - 4);
    }
    for (let lon = Math.ceil(first.lon / step) * step; lon < last.lon; lon += step) {
      const x = Math.round(camera.toScreen({ lat: 0, lon }).x) + 0.5;
      pen.stroke(new Path2D(`M${x} 0V${camera.height}`));
      pen.fillText(`${lon.toFixed(digits)}°`, x + 4, 14);
    }
  }

  #scaleBar() {
    const { pen, camera } = this;
    const metres = roundDown((120 * METRES_PER_DEGREE) / camera.scale);
    const [right, y] = [camera.width - 14, camera.height - 14];
    Object.assign(pen, { font: "12px system-ui, sans-serif", textAlign: "right", lineWidth: 1.5 });
    pen.strokeStyle = pen.fillStyle = colour("--ink");
    pen.stroke(new Path2D(`M${right} ${y - 5}v5h${(-metres * camera.scale) / METRES_PER_DEGREE}v-5`));
    pen.fillText(`N ↑   ${metres < 1000 ? `${metres} m` : `${number(metres / 1000)} km`}`, right - 4, y - 6);
  }
}

/**
 * To 1, 2 or 5 times a power of ten.
 * @param {number} value
 */
function roundDown(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([5, 2].find((digit) => digit * power <= value) ?? 1);
}
