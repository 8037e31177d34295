// The units that an evacuation can't reach now: how many are not safe there, where they last were, and who is nearest.

import { button, h, quoted } from "../dom.js";
import { course, roughly } from "../ground.js";
import { ago, count, number, place } from "../words.js";
import { askOnDesk } from "./accounts.js";
import { median } from "./map.js";
import { remembered } from "./remembered.js";

/** @import { Position, RollCall } from "../types.js" */
/** @import { Desk } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

/** Each takes a search of all devices. */
const UNITS_MAX = 12;
const NEAREST = 2;
/** These can't be sent to anyone. */
const UNCREWED = /drone|uav|uas|sensor|station|camera/i;

/**
 * The nearest of each crew, as two of one crew are one party.
 * @param {Picture} picture
 * @param {Position} point
 * @param {Uint8Array} isAble
 */
function nearest({ devices, members }, point, isAble) {
  const squeeze = Math.cos((point.lat * Math.PI) / 180);
  const best = members.map((crew) => {
    let [place, square] = [-1, Infinity];
    for (const other of crew) {
      if (!isAble[other]) continue;
      const its =
        ((devices.lat[other] ?? 0) - point.lat) ** 2 + (((devices.lon[other] ?? 0) - point.lon) * squeeze) ** 2;
      if (its < square) [place, square] = [other, its];
    }
    return { place, square };
  });
  return best
    .filter(({ place }) => place >= 0)
    .sort((a, b) => a.square - b.square)
    .slice(0, NEAREST)
    .map(({ place }) => place);
}

const survey = remembered((/** @type {RollCall} */ call, /** @type {Picture} */ picture) => {
  const units = call.partial?.out_of_reach ?? [];
  if (units.length === 0) return { lines: [], more: 0 };
  const { devices } = picture;
  const isAble = Uint8Array.from(devices.present, (isPresent, at) =>
    Number(isPresent && devices.lat[at] != null && !UNCREWED.test(devices.kind?.[at] ?? "")),
  );
  const isNotSafe = new Uint8Array(picture.size);
  for (const { device, why } of call.not_safe ?? []) {
    const at = picture.devicePlaces.get(device) ?? -1;
    isNotSafe[at] = 1;
    if (why === "mayday" || why === "unable") isAble[at] = 0;
  }
  const all = units.map((unit) => {
    const within = picture.within(unit);
    // A radio counts as present for a minute after its unit is lost.
    for (const at of within) isAble[at] = 0;
    return { unit, sought: within.filter((at) => isNotSafe[at]) };
  });
  const worst = all.filter(({ sought }) => sought.length > 0).sort((a, b) => b.sought.length - a.sought.length);
  const lines = worst.slice(0, UNITS_MAX).map(({ unit, sought }) => {
    const [lat, lon] = [median(devices.lat, sought), median(devices.lon, sought)];
    const point = lat === undefined || lon === undefined ? undefined : { lat, lon };
    const age = sought.reduce((least, at) => Math.min(least, devices.age_ms[at] ?? Infinity), Infinity);
    const helpers = point ? picture.keys(nearest(picture, point, isAble)) : [];
    return {
      unit,
      names: sought.map((at) => devices.name[at] ?? ""),
      point,
      age: age < Infinity ? age : null,
      helpers,
    };
  });
  return { lines, more: worst.length - lines.length };
});

/**
 * @param {Desk} desk
 * @param {Picture} picture
 * @param {RollCall} call
 */
export function cutOffUnits(desk, picture, call) {
  const { lines, more } = survey(call, picture);
  const line = (/** @type {(typeof lines)[number]} */ { unit, names, point, age, helpers }) => {
    const helper = (/** @type {string} */ key, /** @type {number} */ rank) => {
      const { name = "", position, isStale, age = null } = picture.device(key) ?? {};
      const way =
        point && position ? ` (${roughly(course(point, position))} of them${isStale ? `, ${ago(age)}` : ""})` : "";
      return [rank > 0 && ", ", h("b", {}, quoted(name)), way];
    };
    return h(
      "article",
      { key: unit, "aria-label": `Cut off: ${unit}` },
      h("h3", {}, "✕ ", quoted(unit), ` is cut off, with ${number(names.length)} not safe`),
      h(
        "footer",
        {},
        point && button("small", "Locate", () => desk.locate(names), { "aria-label": `Locate ${unit}` }),
        button("small", "Account for…", () => askOnDesk(desk, call, names), { "aria-label": `Account for ${unit}` }),
      ),
      h(
        "p",
        {},
        point ? `Last around ${place(point)}, ${ago(picture.at.aged(age))}. ` : "No position is known. ",
        helpers.length > 0 && ["Nearest in contact: ", ...helpers.flatMap(helper), ". "],
        "The order keeps trying. Use voice meanwhile.",
      ),
    );
  };
  const rest = more > 0 && h("p", {}, `${count(more, "smaller unit")} cut off too. Their people are in the list.`);
  return lines.length > 0 && h("div.cut-off", { key: "cut off", tabindex: 0 }, lines.map(line), rest);
}
