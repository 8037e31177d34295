// The chain of command, with who is present in each unit, and the chosen unit's totals.

import { h, quoted, redraw } from "../dom.js";
import { doubtNote } from "../doubt.js";
import { recordButton } from "../record.js";
import { age, label, mayBeDirection, mean, number, reading, tier } from "../words.js";
import { LongList } from "./long-list.js";
import { nameOf } from "./picture.js";
import { remembered } from "./remembered.js";
import { reshaping } from "./reshape.js";

/** @import { Desk } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

const list = new LongList("tree", "tree", 38);

/** @param {string} text */
const plain = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

const plainNames = remembered((/** @type {string[]} */ keys) => keys.map(nameOf).map(plain));

const matches = remembered((/** @type {Picture} */ picture, /** @type {string} */ search) => {
  const [wanted, devices] = [plain(search), plainNames(picture.deviceKeys)];
  const units = picture.unitKeys.filter((key) => plain(nameOf(key)).includes(wanted));
  return units.concat(picture.deviceKeys.filter((_, place) => devices[place]?.includes(wanted)));
});

/**
 * @param {Desk} desk
 * @param {Picture} picture
 */
function unfolded(desk, picture) {
  /** @type {(place: number) => string[]} */
  const from = (place) => {
    const name = picture.unitKeys[place] ?? "";
    if (!desk.expanded.has(name)) return [name];
    return [name, ...(picture.children[place] ?? []).flatMap(from), ...picture.keys(picture.members[place] ?? [])];
  };
  return from(0);
}

/**
 * @param {Desk} desk
 * @param {Picture} picture
 */
export function tree(desk, picture) {
  const search = desk.search.trim();
  const names = search ? matches(picture, search) : unfolded(desk, picture);
  const oninput = (/** @type {Event} */ event) => {
    desk.search = /** @type {HTMLInputElement} */ (event.target).value;
    redraw();
    requestAnimationFrame(() => desk.summaries.refresh());
  };
  const onkeydown = (/** @type {KeyboardEvent} */ event) => {
    const [first] = desk.search.trim() ? matches(picture, desk.search.trim()) : [];
    if (event.key === "Enter" && first) desk.choose(first);
    redraw();
  };
  desk.found.clear();
  const find = "Find a unit or device";
  return h(
    "section.panel.units",
    { "aria-label": "Units", class: picture.size >= 1000 && "large" },
    h("input", { type: "search", placeholder: find, "aria-label": find, oninput, onkeydown }),
    h(
      "div.columns",
      { "aria-hidden": true },
      ["Unit", "Present", "Missing", "Age"].map((title) => h("span", {}, title)),
    ),
    names.length === 0 &&
      h(
        "p.empty",
        { key: "none" },
        "No name has that in it. ",
        recordButton(desk.contact.status, search, { device: search }, "Record of a former device…"),
      ),
    list.view("Units", {
      names,
      chosen: desk.deviceKey ?? desk.unitKey,
      choose: (name) => desk.choose(name),
      row: (name) => row(desk, picture, name, search !== ""),
      key: (event, name) => fold(desk, picture, name, event.key),
    }),
    totals(desk, picture),
  );
}

/**
 * @param {Desk} desk
 * @param {Picture} picture
 * @param {string} name
 * @param {string} key
 */
function fold(desk, picture, name, key) {
  if (key === "ArrowRight") {
    desk.expanded.add(name);
    desk.summaries.refresh();
  } else if (key === "ArrowLeft" && !desk.expanded.delete(name)) {
    desk.choose(picture.lineage(name).find((unit) => unit.name !== nameOf(name))?.name ?? name);
  }
  return key === "ArrowRight" || key === "ArrowLeft";
}

/**
 * @param {Desk} desk
 * @param {Picture} picture
 * @param {string} key
 * @param {boolean} isFlat
 */
function row(desk, picture, key, isFlat) {
  const [name, device] = [nameOf(key), picture.device(key)];
  const level = isFlat ? 1 : picture.lineage(key).length + (device ? 1 : 0);
  const isOpen = device || isFlat ? null : desk.expanded.has(key);
  const onclick = (/** @type {Event} */ event) => {
    event.stopPropagation();
    fold(desk, picture, key, isOpen ? "ArrowLeft" : "ArrowRight");
    redraw();
  };
  const twisty = h("span.twisty", { "aria-hidden": true, onclick: isOpen === null ? null : onclick });
  const title = h("span.name", { title: name, style: `--level: ${level}` }, twisty, quoted(name));
  const summary = key === name ? desk.summaries.value?.get(name) : headCount(picture, key);
  const isUnsure = summary && (summary.stale || desk.summaries.error);
  if (isFlat && !device) desk.found.add(key);
  const figures = device
    ? { present: device.present ? "✓" : "", missing: device.present ? 0 : 1, age: device.age }
    : summary && {
        present: number(summary.present),
        missing: summary.devices - summary.present,
        age: desk.summaries.at.aged(summary.age_ms),
      };
  const cells = figures && [
    h("span", {}, figures.present),
    figures.missing > 0
      ? h("span", {}, h("b.pill", {}, "✕ ", number(figures.missing)))
      : h("span.faint", {}, isUnsure ? "?" : "0"),
    h("span.faint", {}, figures.age === null ? "?" : age(figures.age)),
  ];
  const said =
    figures &&
    `${name}, ${figures.missing} missing, ${isUnsure ? "which may be wrong" : `figures' age ${age(figures.age)}`}`;
  return {
    props: { "aria-level": level, "aria-expanded": isOpen, "aria-label": said },
    cells: [title, ...(cells ?? ["…", "…", "…"].map((wait) => h("span.faint", {}, wait)))],
  };
}

/**
 * In place of a summary, for a unit that shares its name.
 * @param {Picture} picture
 * @param {string} key
 */
function headCount(picture, key) {
  const places = picture.within(key);
  const present = places.filter((place) => picture.devices.present[place]).length;
  return { devices: places.length, present, stale: picture.stale, age_ms: null };
}

/**
 * @param {Desk} desk
 * @param {Picture} picture
 */
function totals(desk, picture) {
  const { value, at } = desk.summaries;
  const summary = value?.get(desk.unit);
  const title = h("h2", {}, quoted(desk.unit), h("small", {}, tier(picture.unit(desk.unit)?.tier ?? "")));
  const props = { tabindex: 0, role: "region", "aria-label": "Totals of the chosen unit" };
  if (desk.lacks(desk.unit)) return h("div.totals", props, h("p", {}, desk.absence(desk.unit)));
  if (!summary) return h("div.totals", props, title);
  const capabilities = Object.entries(summary.capabilities).map(([name, total]) =>
    h("li", {}, h("b", {}, number(total)), " ", label(name)),
  );
  const readings = Object.entries(summary.readings).map(([name, { min, max, sum, count }]) =>
    h(
      "tr",
      {},
      h("th", { scope: "row" }, label(name)),
      [reading(min), mayBeDirection(name, min, max) ? "–" : mean({ min, max, sum, count }), reading(max)].map((it) =>
        h("td", {}, it),
      ),
    ),
  );
  const head = ["Readings", "Low", "Mean", "High"].map((name) => h("th", { scope: "col" }, name));
  return h(
    "div.totals",
    props,
    title,
    h("p.figure", {}, h("b", {}, number(summary.present)), ` of ${number(summary.devices)} present`),
    h(
      "p.note",
      {},
      `Age of these figures: ${age(at.aged(summary.age_ms))}. Longest unheard: ${age(at.aged(summary.oldest_ms))}.`,
    ),
    reshaping(desk, picture),
    doubtNote(summary, "These figures may be wrong."),
    h("h3", {}, "Capabilities, present or not"),
    capabilities.length > 0 ? h("ul.chips", {}, capabilities) : h("p.note", {}, "None known"),
    readings.length > 0 && h("table", {}, h("thead", {}, h("tr", {}, head)), h("tbody", {}, readings)),
  );
}
