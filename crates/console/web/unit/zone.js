// The field for an evacuation's zone, which is a point to make for. It can be typed, or pressed on the map.

import { setAside } from "../dialog.js";
import { button, h, redraw } from "../dom.js";
import { place } from "../words.js";

/** @import { Position } from "../types.js" */
/** @import { Desk } from "./desk.js" */

const DEGREES = String.raw`\s*-?\d+(\.\d+)?\s*`;

/**
 * @param {string} text What the field let through.
 * @returns {Position | undefined}
 */
export function zoneIn(text) {
  const [lat = 0, lon = 0] = text.split(",").map(Number);
  return text ? { lat, lon } : undefined;
}

/** @param {Desk} desk */
export function zoneOnMap(desk) {
  /** @type {Parameters<typeof zoneField>[1]} */
  const pick = (take) => {
    const resume = setAside();
    desk.takePoint = (point) => {
      desk.takePoint = undefined;
      take(point);
      resume();
      redraw();
    };
    requestAnimationFrame(() =>
      /** @type {HTMLElement | null} */ (document.querySelector(".ground > canvas"))?.focus(),
    );
  };
  return zoneField("Choose on the map", pick);
}

/**
 * @param {string} label Of the button that spares typing it.
 * @param {(take: (point: Position | undefined) => void) => void} pick
 * @param {string} [note] About what that button gives.
 */
export function zoneField(label, pick, note) {
  const take = (/** @type {Position | undefined} */ point) => {
    const field = document.querySelector("dialog [name=zone]");
    if (point && field instanceof HTMLInputElement) field.value = place(point);
  };
  const input = h("input", {
    name: "zone",
    pattern: `${DEGREES},${DEGREES}`,
    title: "A latitude and a longitude in degrees, such as 39.81, -121.52",
    placeholder: "Latitude, longitude",
    "aria-label": "Zone",
    autocomplete: "off",
  });
  return h(
    "details.others",
    { key: "zone" },
    h("summary", {}, "Give a zone to make for"),
    h(
      "div",
      {},
      input,
      button("small", label, () => pick(take)),
    ),
    note && h("p.note", {}, note),
  );
}

/** @param {Desk} desk */
export const pickingNote = ({ takePoint }) =>
  takePoint &&
  h(
    "section.picking",
    { "aria-label": "Zone" },
    h("p", {}, h("b", {}, "The order is not sent yet."), " Press the map where the zone is, or Enter for its middle."),
    button("small", "Go back", () => takePoint(undefined)),
  );
