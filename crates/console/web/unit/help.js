// From a mayday, the nearest who can help.

import { get } from "../api.js";
import { ask, heading } from "../dialog.js";
import { h, quoted, redraw, warning } from "../dom.js";
import { doubtNote } from "../doubt.js";
import { Moment } from "../feed.js";
import { callerPosition } from "../maydays.js";
import { nearbyRow } from "../nearest.js";
import { count, label, lastSeen } from "../words.js";

/** @import { Nearby, Nearest } from "../nearest.js" */

const LISTED = 6;
const ASKED_MAX = 1000;
const KEPT_MS = 2000;

/**
 * One who is calling for help may not be able to give it, and so takes no one's place.
 * @param {Nearby[]} nearest
 * @param {Set<string>} calling
 */
const ableFirst = (nearest, calling) => [
  ...nearest.filter(({ device }) => !calling.has(device)).slice(0, LISTED),
  ...nearest.slice(0, LISTED).filter(({ device }) => calling.has(device)),
];

/**
 * @param {import("./desk.js").Desk} desk
 * @param {import("../types.js").Mayday} first
 */
export function showNearestHelp(desk, first) {
  const known = Object.keys(desk.summaries.value?.get(desk.me)?.capabilities ?? {});
  let capability = known.includes("medic") ? "medic" : "";
  /** @type {{at?: Moment, found?: Nearest, problem?: string, isAsking?: boolean}} */
  let last = {};
  let seen = { call: first, at: desk.maydays.at };
  const caller = () => {
    const call = desk.maydays.value?.maydays.find(({ id }) => id === first.id);
    if (call) seen = { call, at: desk.maydays.at };
    return callerPosition(seen.call, seen.at);
  };
  const read = async () => {
    const [asked, { lat, lon }] = [last, caller().position ?? { lat: NaN, lon: NaN }];
    asked.isAsking = true;
    try {
      asked.found = await get("/v1/nearest", {
        capability,
        lat: `${lat}`,
        lon: `${lon}`,
        limit: `${Math.min(LISTED + 1 + desk.callers.length, ASKED_MAX)}`,
        stale: "ok",
      });
      [asked.at, asked.problem] = [new Moment(), undefined];
    } catch {
      asked.problem = "The node does not answer, so this list is not updating.";
      await new Promise((resolve) => setTimeout(resolve, KEPT_MS));
    }
    asked.isAsking = false;
    redraw();
  };
  const onchange = (/** @type {Event} */ event) => {
    [capability, last] = [/** @type {HTMLSelectElement} */ (event.target).value, {}];
    redraw();
  };
  const options = [...new Set([capability, ...known, ""])].map((value) =>
    h("option", { value }, value ? label(value) : "Anyone"),
  );
  const body = () => {
    if (!last.isAsking && (last.at?.elapsed ?? Infinity) > KEPT_MS) read();
    const { found, at = new Moment(), problem } = last;
    const calling = new Set(desk.callers.map(([{ device }]) => device));
    const others =
      found &&
      ableFirst(
        found.devices.filter(({ device }) => device !== first.device),
        calling,
      );
    return [
      heading("Nearest to ", quoted(first.device)),
      h("p.note", {}, "From ", lastSeen(caller()), ", in a straight line."),
      h("label", { key: "what" }, "Who has", h("select", { onchange }, options)),
      others
        ? h(
            "ol.nearby",
            {},
            others.map((it) => nearbyRow(it, at, calling.has(it.device))),
          )
        : h("p", {}, "Looking…"),
      others?.length === 0 && h("p", {}, "This node knows the position of no one who has that."),
      found?.unlocated ? h("p", {}, `${count(found.unlocated, "other")} may be nearer, with no known position.`) : null,
      desk.me !== "ic" && h("p.note", {}, "Someone outside ", quoted(desk.me), " may be nearer."),
      found && doubtNote(found, "Someone may be nearer."),
      problem && warning(problem),
    ];
  };
  ask({ body, yes: () => "Done", act: async () => {} });
}
