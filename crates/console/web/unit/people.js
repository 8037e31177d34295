// Lists of devices by name, each with where it last was and how long ago.

import { h, quoted } from "../dom.js";
import { ago, count, heard, place } from "../words.js";
import { LongList } from "./long-list.js";
import { nameOf } from "./picture.js";
import { remembered } from "./remembered.js";
import { leaving } from "./retired.js";
import { withoutGuesses } from "./sought.js";
import { viaNote } from "./via.js";

/** @import { Desk } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

/** These stand for headings. No unit or device can have such a name. */
const [OFF_SHIFT, ELSEWHERE, SHARED] = ["\nOff shift", "\nNot on this unit's roster", "\nWith a shared name"];

/**
 * Puts each strike team's devices under its name, in the roster's order. Then come those who are not in the picture, and
 * then those who are off shift.
 * @param {Picture} picture
 * @param {string[]} devices
 */
function byTeam(picture, devices) {
  const isListed = new Uint8Array(picture.size);
  /** @type {number[]} */
  const offShift = [];
  const unplaced = withoutGuesses(picture, devices).filter((name) => {
    const place = picture.devicePlaces.get(name);
    if (place !== undefined && picture.offShift.has(place)) offShift.push(place);
    else if (place !== undefined) isListed[place] = 1;
    return place === undefined;
  });
  /** @type {Map<string, string[]>} A team's crews need not be next to each other among the units. */
  const byName = new Map();
  picture.members.forEach((all, crew) => {
    const [members, unit] = [picture.keys(all.filter((place) => isListed[place])), picture.units[crew]];
    if (members.length === 0 || !unit) return;
    // One who works directly for a higher unit is listed under that.
    const { name } = (unit.tier === "crew" && picture.unitAt(unit.parent)) || unit;
    byName.set(name, (byName.get(name) ?? []).concat(members));
  });
  const names = [...byName].flatMap(([team, members]) => [team].concat(members));
  const teams = new Map([...byName].map(([team, members]) => [team, members.length]));
  /** @type {[string, string[]][]} */
  const apart = [
    [SHARED, unplaced.filter((key) => key !== nameOf(key))],
    [ELSEWHERE, unplaced.filter((key) => key === nameOf(key))],
    [OFF_SHIFT, picture.keys(offShift.sort((one, other) => one - other))],
  ];
  for (const [heading, members] of apart) teams.set(heading, members.length);
  const rest = apart.flatMap(([heading, members]) => (members.length > 0 ? [heading].concat(members) : []));
  return { names: names.concat(rest), teams };
}

/**
 * The age is the first sign that a team has gone quiet, so it is the last thing to give way in a narrow row.
 * @param {import("./sought.js").Sighting} device
 */
export function whereabouts({ position, age, crew }) {
  const where = position
    ? [h("span", {}, place(position)), h("span.age", {}, ` · ${ago(age)}`)]
    : ["No position known"];
  return [...where, h("span.crew", { title: crew }, quoted(crew))];
}

export class People {
  #arrange = remembered(byTeam);
  /** @type {{name: string, journeys: number} | undefined} The heading that the keys are on, until more is chosen. */
  #team;

  /** @param {string} id */
  constructor(id) {
    this.list = new LongList(id, "listbox", 46);
  }

  /**
   * @param {Desk} desk
   * @param {Picture} picture
   * @param {string} label
   * @param {string[]} devices
   * @param {Map<string, string>} [remarks] By name, what matters more than whether it is in contact.
   */
  view(desk, picture, label, devices, remarks) {
    const { names, teams } = this.#arrange(picture, devices);
    const retired = leaving(desk.contact.status);
    const row = (/** @type {string} */ key) => {
      const [name, size] = [nameOf(key), teams.get(key)];
      const title = quoted(name.trimStart());
      if (size) return { props: { class: "team" }, cells: [title, h("span", {}, count(size, "device"))] };
      const device = picture.device(key);
      const remark = remarks?.get(name);
      const shift = device?.isOffShift && "off shift · ";
      let state = h(
        "span.faint",
        {},
        shift,
        device ? heard(picture.at) : key === name ? "not in this unit" : "one of several",
        viaNote(desk, key),
      );
      if (device && (remark || !device.present)) state = h("b.bad", { title: remark }, shift, remark ?? "✕ no contact");
      if (!device && retired.has(name)) state = h("b.bad", {}, "retired, and may not know");
      const last = desk.offRoster.all.get(name);
      const sighting = device ?? (last && { ...last, age: desk.offRoster.at.aged(last.age) });
      const below = sighting ? whereabouts(sighting) : [remark && h("b.bad", {}, remark)];
      const cells = [h("span", {}, h("b", { title: name }, quoted(name)), state), h("small", {}, below)];
      return { props: { class: "person" }, cells };
    };
    const choose = (/** @type {string} */ name) => {
      // A team's row stands only for those listed under it, so it must not become whom the next order goes to.
      if (teams.has(name)) this.#team = { name, journeys: desk.journeys };
      else desk.choose(name);
    };
    const chosen = this.#team?.journeys === desk.journeys ? this.#team.name : desk.deviceKey;
    return this.list.view(label, { names, chosen, choose, row });
  }
}
