// Draws the map.

import { number } from "../words.js";
import { trace } from "./backdrop.js";
import { METRES_PER_DEGREE, wrapped } from "./camera.js";
import { colour, Layer, MARKS, penOf, Sheet, sprite } from "./marks.js";
import { STALE_AFTER_MS } from "./picture.js";
import { remembered } from "./remembered.js";

/** @import { Backdrop } from "./backdrop.js" */
/** @import { Corner, Position } from "../types.js" */
/** @import { Camera } from "./camera.js" */
/** @import { MarkName } from "./marks.js" */
/** @import { Picture } from "./picture.js" */

const LABELS_MAX = 150;
/** Devices are named once no more than these are in view. */
const NAMED_MAX = 80;
/** Above this, a latitude's label would run into those of the longitudes. */
const LONGITUDES_HEIGHT = 30;

/**
 * @typedef {object} Scene
 * @property {Picture} picture
 * @property {Uint8Array} isChosen For each device, whether it is in the chosen unit.
 * @property {number[]} waiting The devices that lack the order on show, or are not safe from it.
 * @property {number[]} included The devices that an order to the area that is being drawn would be for.
 * @property {Corner[]} area That area, or the one of the order on show.
 * @property {Backdrop} backdrop
 * @property {{name: string, position: Position, mark?: MarkName}[]} labels The most important first.
 */

export class Painter {
  /** @type {(width: number, height: number, theme: string) => Sheet} */
  #sheet = remembered((width, height, _theme) => new Sheet(width, height));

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
    const { pen } = this;
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    this.#devices(scene);
    pen.globalCompositeOperation = "destination-over";
    this.#area(scene);
    this.#grid();
    scene.backdrop.paint(pen, this.camera);
    pen.globalCompositeOperation = "source-over";
    this.#labels(scene);
    this.#scaleBar();
  }

  /** @param {Scene} scene */
  #area({ area }) {
    const { pen, camera } = this;
    const outline = trace(camera, [[...area, ...area.slice(0, 1)]]);
    Object.assign(pen, { strokeStyle: colour("--accent"), fillStyle: colour("--accent"), lineWidth: 2 });
    pen.stroke(outline);
    pen.stroke(
      trace(
        camera,
        area.map((corner) => [corner]),
      ),
    );
    pen.globalAlpha = 0.12;
    pen.fill(outline);
    pen.globalAlpha = 1;
  }

  /** @param {Scene} scene */
  #devices({ picture, isChosen, waiting, included }) {
    const { devices } = picture;
    /** @type {(name: MarkName) => Layer} */
    const layer = (name) => new Layer(name, this.camera, devices);
    const [other, current, stale, absent] = [layer("other"), layer("current"), layer("stale"), layer("absent")];
    const freshFor = STALE_AFTER_MS - picture.at.elapsed;
    for (let place = 0; place < picture.size; place++) {
      const isFresh = (devices.age_ms[place] ?? Infinity) <= freshFor;
      (!devices.present[place] ? absent : !isFresh ? stale : isChosen[place] ? current : other).put(place);
    }
    const lacking = layer("waiting");
    for (const place of waiting) lacking.put(place);
    const inside = layer("included");
    for (const place of included) inside.put(place);
    const { width, height } = this.pen.canvas;
    this.#sheet(width, height, colour("--land")).print(this.pen, [other, current, stale, absent, lacking, inside]);
  }

  /** @param {Scene} scene */
  #deviceLabels({ picture: { devices } }) {
    const { camera } = this;
    const [reachNorth, reachEast] = [camera.height / 2 / camera.scale, camera.width / 2 / camera.across];
    /** @type {Scene["labels"]} */
    const labels = [];
    for (let place = 0; place < devices.name.length; place++) {
      const lat = devices.lat[place];
      const lon = devices.lon[place];
      if (lat == null || lon == null) continue;
      if (Math.abs(lat - camera.lat) > reachNorth || Math.abs(wrapped(lon - camera.lon)) > reachEast) continue;
      const name = [devices.name[place], devices.kind?.[place]].filter(Boolean).join(" · ");
      if (labels.push({ name, position: { lat, lon } }) > NAMED_MAX) return [];
    }
    return labels;
  }

  /** @param {Scene} scene */
  #labels(scene) {
    const { pen, camera } = this;
    const placed = [
      ...scene.labels.filter(({ mark }) => mark),
      ...this.#deviceLabels(scene),
      ...scene.labels.filter(({ mark }) => !mark),
    ]
      .map((label) => ({ ...label, ...camera.toScreen(label.position) }))
      .filter(({ x, y }) => x > 0 && y > 0 && x < camera.width && y < camera.height);
    for (const mark of /** @type {const} */ (["zone", "chosen", "mayday"])) {
      const marked = placed.filter((label) => label.mark === mark);
      if (marked.length === 0) continue;
      const image = sprite(MARKS[mark]);
      const side = image.width / devicePixelRatio;
      for (const { x, y } of marked) {
        pen.drawImage(image, x - side / 2, y - side / 2, side, side);
      }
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
    for (const { name, x, y, mark } of placed.slice(0, LABELS_MAX)) {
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
      if (y > LONGITUDES_HEIGHT) pen.fillText(`${lat.toFixed(digits)}°`, 6, y - 4);
    }
    for (let lon = Math.ceil(first.lon / step) * step; lon < last.lon; lon += step) {
      const x = Math.round((lon - first.lon) * camera.across) + 0.5;
      pen.stroke(new Path2D(`M${x} 0V${camera.height}`));
      pen.fillText(`${wrapped(lon).toFixed(digits)}°`, x + 4, 14);
    }
  }

  #scaleBar() {
    const { pen, camera } = this;
    const metres = roundDown((120 * METRES_PER_DEGREE) / camera.scale);
    const [right, y] = [camera.width - 14, camera.height - 14];
    Object.assign(pen, { font: "12px system-ui, sans-serif", textAlign: "right", lineWidth: 1.5 });
    pen.strokeStyle = pen.fillStyle = colour("--ink");
    pen.stroke(new Path2D(`M${right} ${y - 5}v5h${(-metres * camera.scale) / METRES_PER_DEGREE}v-5`));
    pen.fillText(`North is up  ·  ${metres < 1000 ? `${metres} m` : `${number(metres / 1000)} km`}`, right - 4, y - 9);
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
