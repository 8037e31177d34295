// What is wrong with the chosen unit's radios. It is read only while it is on show.

import { get } from "../api.js";
import { h, quoted } from "../dom.js";
import { doubtNote } from "../doubt.js";
import { Feed } from "../feed.js";
import { count } from "../words.js";
import { LongList } from "./long-list.js";
import { keyOf, nameOf } from "./picture.js";
import { remembered } from "./remembered.js";

/** @import { Desk } from "./desk.js" */

/**
 * @typedef {{name: string, unit: string | null, fault: string, text: string}} Fault
 * @typedef {{unit: string, devices: number, faults: Fault[]} & import("../types.js").Caveats} Faults
 */

const list = new LongList("faults", "listbox", 46);
const keysOf = remembered((/** @type {Fault[]} */ faults) => faults.map(({ name }, at) => keyOf(name, at)));

export class Health {
  /** @type {string | undefined} */
  #chosen;
  #asked = "";
  /** @type {Feed<Faults & {asked: string}>} */
  #feed = new Feed(
    async () => {
      const { tab, unit } = this.desk;
      this.#asked = tab === "health" ? unit : "";
      if (tab !== "health" || document.hidden || this.desk.lacks(unit)) return undefined;
      /** @type {Faults} */
      const health = await get("/v1/health", { unit, stale: "ok" });
      return { ...health, asked: unit };
    },
    (health) => 2000 + (health?.devices ?? 0) / 8,
  );

  /** @param {Desk} desk */
  constructor(desk) {
    this.desk = desk;
  }

  view() {
    const { desk } = this;
    const health = this.#feed.value;
    if (desk.lacks(desk.unit)) return [h("p.empty", { key: "none" }, desk.absence(desk.unit))];
    if (desk.unit !== this.#asked) this.#feed.refresh();
    if (health?.asked !== desk.unit) return [h("p.empty", { key: "none" }, "Checking…")];
    const { faults, devices } = health;
    const among = [` among the ${count(devices, "device")} of `, quoted(desk.unit), " and their relays."];
    const doubt = doubtNote(health, "There may be other faults.");
    if (this.#feed.error) return [h("p.doubt", { key: "old" }, "⚠ This list can't be read now. Still trying.")];
    if (faults.length === 0) return [doubt || h("p.empty", { key: "none" }, "✓ No faults", among)];
    const row = (/** @type {string} */ key) => {
      const { name, unit, fault, text } = /** @type {Fault} */ (faults[Number(key.split("\t")[1])]);
      const top = h("span", {}, h("b", { title: name }, quoted(name)), h("b.bad", {}, fault.replaceAll("_", " ")));
      const below = h("small", {}, h("span", { title: text }, text), h("span.crew", {}, quoted(unit ?? "")));
      return { props: { class: "person" }, cells: [top, below] };
    };
    const choose = (/** @type {string} */ key) => {
      this.#chosen = key;
      // A relay's row must not change whom the next order goes to.
      if (desk.picture.value?.device(nameOf(key))) desk.choose(nameOf(key));
    };
    return [
      doubt,
      h("p.note.lead", { key: "lead" }, count(faults.length, "fault"), among),
      list.view("Faults", { names: keysOf(faults), chosen: this.#chosen, choose, row }),
    ];
  }
}
