// The map: what is on it, and how the reader moves about it.

import { button, h, redraw } from "../dom.js";
import { age, count } from "../words.js";
import { Backdrop } from "./backdrop.js";
import { Camera, METRES_PER_DEGREE, wrapped } from "./camera.js";
import { MARKS, sprite } from "./marks.js";
import { Painter } from "./paint.js";
import { STALE_AFTER_MS } from "./picture.js";
import { remembered } from "./remembered.js";
import { Sketch } from "./sketch.js";
import { withoutGuesses } from "./sought.js";
import { pickingNote } from "./zone.js";

/** @import { Child } from "../dom.js" */
/** @import { RollCall } from "../types.js" */
/** @import { Desk } from "./desk.js" */
/** @import { MarkName } from "./marks.js" */
/** @import { Scene } from "./paint.js" */
/** @import { Picture } from "./picture.js" */

/** @typedef {{south: number, north: number, west: number, east: number}} Box Empty while south is above north. */

const PICK_WITHIN = 14;
const KEY_STEP = 80;
/** A chosen device is shown at 10 m a pixel, or closer. */
const CLOSE_UP = METRES_PER_DEGREE / 10;
/** Room for a mark and its name, beside a device's card. */
const CLEARANCE = 45;
const dark = matchMedia("(prefers-color-scheme: dark)");

/**
 * The box around those of the devices that have a position.
 * @param {Picture} picture
 * @param {number[]} places
 */
function boxAround({ devices }, places) {
  const box = { south: Infinity, north: -Infinity, west: Infinity, east: -Infinity };
  for (const place of places) {
    const [lat, lon] = [devices.lat[place], devices.lon[place]];
    if (lat != null && lon != null) widen(box, lat, lon);
  }
  return box;
}

/**
 * @param {Box} box
 * @param {number} lat
 * @param {number} lon
 */
function widen(box, lat, lon) {
  box.south = Math.min(box.south, lat);
  box.north = Math.max(box.north, lat);
  // The box grows the short way round, which may be across longitude 180.
  const middle = box.west <= box.east ? (box.west + box.east) / 2 : lon;
  const near = middle + wrapped(lon - middle);
  box.west = Math.min(box.west, near);
  box.east = Math.max(box.east, near);
}

/**
 * A drone far from its crew would drag a mean away from the others.
 * @param {(number | null)[]} column
 * @param {number[]} places
 */
export function median(column, places) {
  const values = new Float64Array(places.map((place) => column[place]).filter((value) => value != null)).sort();
  return values[Math.floor(values.length / 2)];
}

const survey = remembered((/** @type {Picture} */ picture, /** @type {string} */ unit) => {
  const places = picture.within(unit);
  const isChosen = new Uint8Array(picture.size);
  for (const place of places) isChosen[place] = 1;
  const labels = (picture.children[picture.unitPlaces.get(unit) ?? -1] ?? []).flatMap((child) => {
    const name = picture.units[child]?.name ?? "";
    const members = picture.within(picture.unitKeys[child] ?? "");
    const [lat, lon] = [median(picture.devices.lat, members), median(picture.devices.lon, members)];
    return lat === undefined || lon === undefined ? [] : { name, position: { lat, lon } };
  });
  const unplaced = places.filter((place) => picture.devices.lat[place] == null).length;
  return { isChosen, labels, unplaced, box: boxAround(picture, places) };
});

const placesOf = remembered((/** @type {Picture} */ picture, /** @type {string[] | undefined} */ names) =>
  withoutGuesses(picture, names ?? []).map((name) => picture.devicePlaces.get(name) ?? -1),
);

const notSafe = remembered((/** @type {RollCall} */ call) => call.not_safe?.map(({ device }) => device));

const legend = remembered((/** @type {boolean} */ _isDark, /** @type {boolean} */ isOfSafety) => {
  /** @type {[MarkName, string][]} */
  const entries = [
    ["current", `Under ${age(STALE_AFTER_MS)} old`],
    ["stale", `Over ${age(STALE_AFTER_MS)} old`],
    ["absent", "No contact"],
    ["waiting", isOfSafety ? "Not safe" : "Has not confirmed"],
    ["mayday", "Mayday"],
  ];
  return entries.map(([mark, words]) => h("li", {}, sprite(MARKS[mark]), words));
});

export class MapView {
  #canvas = document.createElement("canvas");
  #camera = new Camera();
  #backdrop = new Backdrop();
  #sketch;
  #painter = new Painter(this.#canvas, this.#camera);
  /** Until the reader moves the map, it keeps the chosen unit in view. */
  #isFollowing = true;
  #journeys = 0;
  /** @type {string | undefined} The order whose roll call was last on show. */
  #order;
  /** @type {import("../types.js").Position | undefined} Where the map was last sent, until the reader moves it. */
  #located;
  /** @type {unknown[]} All that the last painting depended on. */
  #painted = [];

  /** @param {Desk} desk */
  constructor(desk) {
    this.desk = desk;
    this.#sketch = new Sketch(desk);
    const canvas = this.#canvas;
    Object.assign(canvas, {
      tabIndex: 0,
      role: "application",
      ariaLabel: "Map. Arrow keys move it, plus and minus zoom.",
    });
    new ResizeObserver(() => {
      Object.assign(this.#camera, { width: canvas.clientWidth, height: canvas.clientHeight });
      canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
      canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
      this.#painted = [];
      if (desk.picture.value) this.#paint(desk.picture.value);
    }).observe(canvas);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.#steer((camera) => camera.zoom(event.deltaY < 0 ? 1.25 : 0.8, event.offsetX, event.offsetY));
    };
    canvas.onkeydown = (event) => this.#press(event);
    canvas.onpointerdown = (event) => this.#drag(event);
    addEventListener("keydown", (event) => {
      if (event.key !== "Escape" || document.querySelector("dialog[open]")) return;
      // The key must not go on to close the question that comes back.
      event.preventDefault();
      if (desk.takePoint) desk.takePoint(undefined);
      else this.#sketch.corners = undefined;
      redraw();
    });
  }

  get #call() {
    const { tab, rollCall } = this.desk;
    return tab === "orders" && rollCall?.state !== "expired" ? rollCall : undefined;
  }

  /**
   * @param {Picture} picture
   * @param {Child} card
   */
  view(picture, card) {
    // Another question may have taken the place of the one that waited.
    if (!document.querySelector("dialog:not([open]) [name=zone]")) this.desk.takePoint = undefined;
    this.#paint(picture);
    const { unplaced } = survey(picture, this.desk.unit);
    const zoom = (/** @type {number} */ factor) => () => this.#steer((camera) => camera.zoom(factor));
    const fit = () => {
      [this.#isFollowing, this.#located] = [true, undefined];
    };
    const draw = () => {
      // The ground must not move under the corners.
      [this.#sketch.corners, this.#isFollowing] = [[], false];
      this.#canvas.focus();
    };
    return h(
      "section.panel.map",
      { "aria-label": "Map", class: this.#sketch.corners ? "drawing" : this.desk.takePoint && "pointing" },
      h(
        "div.ground",
        {},
        this.#canvas,
        !this.#box(picture) && h("p.empty", {}, "No positions known"),
        h(
          "div.zoom",
          {},
          button("small", "+", zoom(2), { "aria-label": "Zoom in" }),
          button("small", "−", zoom(0.5), { "aria-label": "Zoom out" }),
          button("small", "Fit", fit, { "aria-label": "Fit the chosen unit" }),
          !this.#sketch.corners &&
            !this.desk.takePoint &&
            button("small", "Area", draw, { "aria-label": "Draw an area" }),
        ),
        !this.#sketch.corners && !this.desk.takePoint && card,
        pickingNote(this.desk),
      ),
      this.#sketch.view() ??
        h(
          "ul.legend",
          {},
          legend(dark.matches, this.#call?.not_safe !== undefined && this.desk.part === "not_safe"),
          unplaced > 0 && h("li", {}, `${count(unplaced, "device")} with no position`),
          this.#backdrop.legend(),
        ),
    );
  }

  /**
   * Around the chosen unit's devices and maydays. A caller may not be among the devices, as when its radio is revoked.
   * @param {Picture} picture
   */
  #box(picture) {
    const { desk } = this;
    const box = { ...survey(picture, desk.unit).box };
    for (const [call] of desk.callers) {
      const isInUnit = picture.lineage(call.crew).some(({ name }) => name === desk.unit);
      const { position } = desk.locateCaller(call);
      if (isInUnit && position) widen(box, position.lat, position.lon);
    }
    const { zone } = this.#call ?? {};
    if (zone) widen(box, zone.lat, zone.lon);
    return box.south <= box.north ? box : undefined;
  }

  /** @param {Picture} picture */
  #paint(picture) {
    const { desk } = this;
    const camera = this.#camera;
    if (camera.width === 0 || camera.height === 0) return;
    const { isChosen, labels } = survey(picture, desk.unit);
    const box = this.#box(picture);
    const maydays = desk.maydays.value?.maydays ?? [];
    const [{ focus, party }, call] = [desk, this.#call];
    if (this.#journeys !== desk.journeys) {
      [this.#journeys, this.#isFollowing] = [desk.journeys, !desk.device && !focus && !party];
      this.#located = focus?.position;
      if (focus) Object.assign(camera, focus.position, { scale: Math.max(camera.scale, CLOSE_UP) });
      else if (party)
        this.#frame(
          boxAround(
            picture,
            party.flatMap((name) => picture.devicePlaces.get(name) ?? []),
          ),
        );
    }
    if (desk.order !== this.#order && (call || !desk.order)) {
      this.#order = desk.order;
      const ground = boxAround(picture, []);
      for (const [lon, lat] of call?.area?.coordinates[0] ?? []) widen(ground, lat, lon);
      if (call?.area && call.zone) widen(ground, call.zone.lat, call.zone.lon);
      if (!this.#sketch.corners) this.#frame(ground);
    }
    if (this.#located && focus) this.#uncover(this.#located);
    // The ground must not move under a press.
    if (this.#isFollowing && box && !desk.takePoint) this.#keepInView(box);

    const second = Math.floor(picture.at.elapsed / 1000);
    const { corners, included } = this.#sketch;
    const backdrop = this.#backdrop;
    const state = [
      corners,
      included,
      backdrop.version,
      isChosen,
      call,
      desk.part,
      maydays,
      focus?.name,
      camera.lat,
      camera.lon,
      camera.scale,
      second,
      dark.matches,
    ];
    if (state.every((part, place) => part === this.#painted[place])) return;
    this.#painted = state;
    /** @type {Scene["labels"]} */
    const marks = focus ? [{ ...focus, mark: "chosen" }] : [];
    for (const [call] of desk.callers) {
      const { position } = desk.locateCaller(call);
      if (position) marks.push({ name: call.device, position, mark: "mayday" });
    }
    if (call?.zone) marks.push({ name: "Zone", position: call.zone, mark: "zone" });
    const sought = call && ((desk.part === "not_safe" && notSafe(call)) || (desk.sought.pending ?? call.pending));
    const marked = placesOf(picture, corners ? included : sought);
    const area = corners ?? call?.area?.coordinates[0] ?? [];
    this.#painter.paint({
      picture,
      isChosen,
      waiting: corners ? [] : marked,
      included: corners ? marked : [],
      area,
      backdrop,
      labels: [...marks, ...labels],
    });
  }

  /**
   * Moves the map sideways if the device's card lies over this point. The card grows as its facts come.
   * @param {import("../types.js").Position} position
   */
  #uncover(position) {
    const card = document.querySelector(".ground > .chosen")?.getBoundingClientRect();
    if (!card) return;
    const [map, { x, y }] = [this.#canvas.getBoundingClientRect(), this.#camera.toScreen(position)];
    const clear = Math.min(card.right - map.left + CLEARANCE, map.width - CLEARANCE / 3);
    if (x < clear - 1 && y > card.top - map.top - CLEARANCE / 3) this.#camera.pan(x - clear, 0);
  }

  /** @param {Box} box */
  #frame(box) {
    if (box.south > box.north) return;
    [this.#isFollowing, this.#located] = [false, undefined];
    this.#camera.fit(box);
  }

  /**
   * The map stays still while the box fits it fairly well, so that devices are seen to move.
   * @param {Box} box
   */
  #keepInView(box) {
    const camera = this.#camera;
    const ideal = Object.assign(new Camera(), camera);
    ideal.fit(box);
    const { x, y } = camera.toScreen(ideal);
    const isOff = Math.hypot(x - camera.width / 2, y - camera.height / 2) > 25;
    if (isOff || Math.abs(Math.log(ideal.scale / camera.scale)) > 0.1) camera.fit(box);
  }

  /** @param {(camera: Camera) => void} move */
  #steer(move) {
    [this.#isFollowing, this.#located] = [false, undefined];
    move(this.#camera);
    redraw();
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    /** @type {Record<string, (camera: Camera) => void>} */
    const moves = {
      ArrowLeft: (camera) => camera.pan(-KEY_STEP, 0),
      ArrowRight: (camera) => camera.pan(KEY_STEP, 0),
      ArrowUp: (camera) => camera.pan(0, -KEY_STEP),
      ArrowDown: (camera) => camera.pan(0, KEY_STEP),
      "+": (camera) => camera.zoom(1.5),
      "=": (camera) => camera.zoom(1.5),
      "-": (camera) => camera.zoom(1 / 1.5),
    };
    if (this.#sketch.corners) moves.Enter = (camera) => this.#sketch.add(camera, camera);
    if (this.desk.takePoint) moves.Enter = (camera) => this.desk.takePoint?.(camera);
    const move = moves[event.key];
    if (!move || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    this.#steer(move);
  }

  /** @param {PointerEvent} down */
  #drag(down) {
    const canvas = this.#canvas;
    let last = down;
    canvas.setPointerCapture(down.pointerId);
    canvas.onpointermove = (event) => {
      if (last === down && Math.hypot(event.x - down.x, event.y - down.y) < 4) return;
      this.#steer((camera) => camera.pan(last.x - event.x, last.y - event.y));
      last = event;
    };
    canvas.onlostpointercapture = () => {
      canvas.onpointermove = null;
      if (last !== down) return;
      const { lat, lon } = this.#camera.toEarth(down.offsetX, down.offsetY);
      const { takePoint } = this.desk;
      // The press ends in a click, which must not land on the question.
      if (takePoint) setTimeout(takePoint, 0, { lat, lon: wrapped(lon) });
      else if (this.#sketch.corners) this.#steer((camera) => this.#sketch.add({ lat, lon }, camera));
      else this.#pick(down.offsetX, down.offsetY);
    };
  }

  /**
   * @param {number} x
   * @param {number} y
   */
  #pick(x, y) {
    const picture = this.desk.picture.value;
    let nearest = PICK_WITHIN;
    let picked;
    picture?.deviceKeys.forEach((key, place) => {
      const [lat, lon] = [picture.devices.lat[place], picture.devices.lon[place]];
      if (lat == null || lon == null) return;
      const at = this.#camera.toScreen({ lat, lon });
      const distance = Math.hypot(at.x - x, at.y - y);
      if (distance < nearest) [nearest, picked] = [distance, key];
    });
    this.desk.highlight(picked);
    redraw();
  }
}
