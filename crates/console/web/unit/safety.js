// Who is not safe from an evacuation, and why, and who is. The roll call of a standing evacuation is built round the first.

import { h, quoted } from "../dom.js";
import { isWhole } from "../doubt.js";
import { ago, atLeast, number, people } from "../words.js";
import { LongList } from "./long-list.js";
import { whereabouts } from "./people.js";
import { keyOf, nameOf } from "./picture.js";
import { remembered } from "./remembered.js";
import { leaving } from "./retired.js";
import { likeliest } from "./sought.js";
import { viaNote } from "./via.js";

/** @import { Child } from "../dom.js" */
/** @import { NotSafe, RollCall, Why } from "../types.js" */
/** @import { Desk } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

/** @type {Record<Why, [words: string, tone: string]>} */
const WHY = {
  mayday: ["▲ Mayday", "problem"],
  unable: ["Unable", "problem"],
  lacks_order: ["Lacks the order", "bad"],
  silent: ["Has it, now silent", "bad"],
  inside: ["Still in the area", "bad"],
  no_answer: ["No answer", "faint"],
  on_the_way: ["On the way", "faint"],
};

const lists = { not_safe: new LongList("not-safe", "listbox", 37), safe: new LongList("safe", "listbox", 37) };

/**
 * Such an order's roll call opens on those who are not safe.
 * @param {{kind: string, state: string}} order
 */
export const isLiveEvacuation = ({ kind, state }) => kind === "evacuate" && state === "standing";

/**
 * Whether it has ended, and its evacuation goes on by another route. No one is safe by an answer to this one.
 * @param {import("../types.js").Command} order
 */
export const isOldRoute = ({ state, rivals }) => state === "replaced" || (state !== "standing" && rivals !== undefined);

/** @param {RollCall} call */
export const isSurelyWhole = (call) => isWhole(call) && !call.maybe_left && !call.maybe_targets;

/** @param {RollCall} call */
export const countSafe = ({ safe = 0, accounted = [] }) => safe + accounted.length;

/**
 * The rows in the node's order, by key. A name that several radios share gets a key that leads to none of them.
 * @template {{device: string}} Row
 * @param {Row[]} rows
 * @param {Picture} picture
 */
function keyed(rows, picture) {
  /** @type {Map<string, Row>} */
  const byKey = new Map();
  rows.forEach((row, place) => {
    const isAmbiguous = byKey.has(row.device) || picture.isShared(row.device);
    byKey.set(isAmbiguous ? keyOf(row.device, `row ${place}`) : row.device, row);
  });
  return { names: [...byKey.keys()], byKey };
}

const notSafeRows = remembered((/** @type {RollCall} */ call, /** @type {Picture} */ picture) =>
  keyed(call.not_safe ?? [], picture),
);
const safeRows = remembered((/** @type {RollCall} */ call, /** @type {Picture} */ picture) =>
  keyed([...(call.accounted ?? []), ...(call.safe_answers ?? [])], picture),
);

/** @type {(key: string, state: Child, below: Child[]) => {props: {class: string}, cells: Child[]}} */
const row = (key, state, below) => ({
  props: { class: "person" },
  cells: [h("span", {}, h("b", { title: nameOf(key) }, quoted(nameOf(key))), state), h("small", {}, below)],
});

/**
 * @param {RollCall} call
 * @param {NotSafe} row
 * @param {import("../feed.js").Moment} at When it was read.
 * @param {import("./picture.js").Device} [known]
 */
export function whyWords({ replaces, reasons }, { device, why, silent_ms }, at, known, isGone = false) {
  const [words, tone] = WHY[why] ?? [why, "bad"];
  const state = [
    why === "lacks_order" && replaces ? "Lacks the new route" : words,
    why === "unable" && reasons?.[device] && `“${reasons[device]}”`,
    silent_ms !== null ? `no contact for ${atLeast(silent_ms + at.elapsed)}` : known?.present === false && "no contact",
    known?.isOffShift && "off shift",
    !known && isGone && "retired, or radio revoked",
  ]
    .filter(Boolean)
    .join(" · ");
  return h("b.why", { class: tone, title: state }, quoted(state));
}

/**
 * @param {Desk} desk
 * @param {Picture} picture
 * @param {RollCall} call
 */
export function notSafeList(desk, picture, call) {
  const { names, byKey } = notSafeRows(call, picture);
  const at = desk.rollCallAt;
  const gone = new Set([...leaving(desk.contact.status), ...(call.released ?? []).map(({ device }) => device)]);
  const choose = (/** @type {string} */ key) => {
    const { device, crew = "", position = null, silent_ms } = /** @type {NotSafe} */ (byKey.get(key));
    const sighting = { crew, position, present: silent_ms === null, age: null };
    desk.choose(key === device ? key : (likeliest(picture.namesakes(device), sighting, picture) ?? key));
  };
  const draw = (/** @type {string} */ key) => {
    const [it, known] = [/** @type {NotSafe} */ (byKey.get(key)), picture.device(key)];
    const { crew = "", position = null, position_age_ms } = it;
    const sighting = known ?? { crew, present: false, position, age: at.aged(position_age_ms) };
    return row(key, whyWords(call, it, at, known, gone.has(it.device)), [...whereabouts(sighting), viaNote(desk, key)]);
  };
  return lists.not_safe.view("Not safe", {
    names,
    chosen: desk.deviceKey,
    choose,
    row: draw,
  });
}

/**
 * Those whom others have accounted for come first, as their own radios never said so.
 * @param {Desk} desk
 * @param {Picture} picture
 * @param {RollCall} call
 */
export function safeList(desk, picture, call) {
  const { names, byKey } = safeRows(call, picture);
  const unable = new Set(call.unable);
  const draw = (/** @type {string} */ key) => {
    const word = /** @type {NonNullable<ReturnType<typeof byKey.get>>} */ (byKey.get(key));
    const when = ago(desk.rollCallAt.aged(word.age_ms));
    const state =
      "by" in word
        ? h("b.why", {}, "Accounted for by ", quoted(word.by), unable.has(word.device) && " · had answered Unable")
        : h("b.why.good", {}, "✓ Safe", word.people ? ` · ${people(word.people)}` : null);
    const isSilent = picture.device(key)?.present === false;
    return row(key, state, [
      word.text && h("span", { title: word.text }, quoted(word.text)),
      h("span.age", {}, word.text && " · ", `said ${when}`, isSilent && " · no contact now"),
    ]);
  };
  return lists.safe.view("Safe", { names, chosen: desk.deviceKey, choose: (key) => desk.choose(key), row: draw });
}

/**
 * @param {RollCall} call
 * @param {boolean} isSure
 */
export function safetyFigure({ targets, not_safe = [], partial }, isSure) {
  const limit = partial?.whole_on ? " here" : !isSure && not_safe.length === 0 && ", as far as this node knows";
  const tone = not_safe.length > 0 ? "problem" : isSure ? "good" : "bad";
  return h(
    "p.figure",
    { key: "safety", class: tone },
    h("b", {}, number(not_safe.length)),
    ` of ${number(targets)} not safe`,
    limit,
  );
}
