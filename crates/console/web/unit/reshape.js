// A command post's changes to the tree.

import { get, put, Refusal, remove } from "../api.js";
import { ask, heading } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { names } from "../doubt.js";
import { recordButton } from "../record.js";
import { count, tier } from "../words.js";

/** @import { Desk } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

/** @param {string} unit */
const unitPath = (unit) => `/v1/units/${encodeURIComponent(unit)}`;

/**
 * @param {string} label
 * @param {import("../dom.js").Props} props
 */
const input = (label, props) =>
  h("label", { key: label }, label, h("input", { required: true, autocomplete: "off", ...props }));

/**
 * Nothing is chosen at first, so a second tap on the button that opened the question changes nothing.
 * @param {string} label
 * @param {string} name
 * @param {string[]} options
 */
const pick = (label, name, options) =>
  h(
    "label",
    { key: label },
    label,
    h(
      "select",
      { name, required: true },
      ["", ...options].map((value) => h("option", { value }, value)),
    ),
  );

/**
 * A verb calls `ic` unless it is told otherwise.
 * @param {Desk} desk
 * @param {string} verb
 */
const onThisPost = ({ contact: { status } }, verb) =>
  h("code", {}, `echelon ${verb}${status.node === "ic" ? "" : ` --node ${status.node}`}`);

/**
 * @param {Desk} desk
 * @param {string} parent
 */
function askToAdd(desk, parent) {
  ask({
    body: () => [
      heading("Add a unit under ", quoted(parent)),
      input("Name", { name: "unit" }),
      input("Address of its relay", { name: "address", placeholder: "192.0.2.7:17000" }),
      h("p", {}, "Then make its relay's folder on this post, with ", onThisPost(desk, "unit replace NAME"), "."),
    ],
    yes: () => "Add the unit",
    act: (writer, field) => writer.post("/v1/units", { unit: field("unit"), parent, address: field("address") }),
  });
}

/**
 * @param {Desk} desk
 * @param {string} crew It may be any higher unit, which the device then works directly for.
 */
function askToEnrol(desk, crew) {
  ask({
    body: () => [
      heading("Enrol a device in ", quoted(crew)),
      input("Call sign", { name: "device" }),
      h("p", {}, "Then make its radio's folder on this post, with ", onThisPost(desk, "enrol NAME --replace"), "."),
    ],
    yes: () => "Enrol the device",
    act: (writer, field) => writer.post("/v1/enrolments", { device: field("device"), crew }),
  });
}

/**
 * @param {Picture} picture
 * @param {string} unit
 */
function askToMove(picture, unit) {
  const [own, parent] = picture.lineage(unit);
  const usual = own?.tier === "crew" ? "strike" : "division";
  const others = picture.units.filter((other) => [usual, parent?.tier].includes(other.tier) && other !== parent);
  ask({
    body: () => [
      heading("Move ", quoted(unit), "?"),
      pick(
        parent?.tier === usual ? `New ${tier(usual).toLowerCase()}` : "New parent",
        "parent",
        others.map(({ name }) => name),
      ),
      h("p", {}, "All that is below it moves too. Until it has saved the move, the evacuations of both bind it."),
    ],
    yes: () => "Move the unit",
    act: (_, field) => put(unitPath(unit), { parent: field("parent") }),
  });
}

/** @param {string} unit */
async function askForLeaders(unit) {
  /** @type {{units: {name: string, leaders?: string[]}[]}} */
  const { units } = await get("/v1/units");
  const present = units.find(({ name }) => name === unit)?.leaders ?? [];
  const places = [0, 1, 2, 3];
  ask({
    body: () => [
      heading("Who leads ", quoted(unit), "?"),
      h("p", {}, "A leader can evacuate this unit from a phone, cancel its orders, and account for its people."),
      ...places.map((at) => input(`Call sign ${at + 1}`, { name: `leader${at}`, value: present[at], required: false })),
    ],
    yes: () => "Save the leaders",
    act: (_, field) => put(unitPath(unit), { leaders: places.map((at) => field(`leader${at}`)).filter(Boolean) }),
  });
}

const [STILL_ON, OFF] = ["may still be on", "are all off, so no evacuation is to wait for them"];

/**
 * @param {Desk} desk
 * @param {string} unit
 */
function askToRetire(desk, unit) {
  const devices = () => count(desk.picture.value?.within(unit).length ?? 0, "device");
  ask({
    body: () => [
      heading("Retire ", quoted(unit), "?"),
      h("p.bad", {}, h("b", {}, `Evacuations will no longer go to its ${devices()}.`), " This can't be undone."),
      pick("Its radios", "radios", [STILL_ON, OFF]),
    ],
    yes: () => `Retire the unit and ${devices()}`,
    isGrave: true,
    act: (_, field) => remove(unitPath(unit), { gone: String(field("radios") === OFF) }),
  });
}

/**
 * @param {string} unit It is retired already.
 * @param {string[]} radios
 */
export function askToStopWaiting(unit, radios) {
  ask({
    body: () => [
      heading("Stop waiting for ", quoted(unit), "?"),
      radios.length > 0
        ? h("p", {}, "This order is still waiting for ", names(radios, Infinity), ".")
        : h("p", {}, "Its relay has not confirmed its retirement, and may still be serving radios."),
      h("p.bad", {}, h("b", {}, "No evacuation will wait for any radio of this unit again."), " This can't be undone."),
    ],
    yes: () => "Its radios are all off",
    isGrave: true,
    act: () => remove(unitPath(unit), { gone: "true" }),
  });
}

/**
 * For the banner of retired units whose relays are off.
 * @param {Desk} desk
 * @param {import("../types.js").Doubt} doubt
 */
export function stopWaitingButtons(desk, { code, names: units = [] }) {
  if (desk.contact.status.tier !== "ic" || code !== "relay_may_not_know_retired") return [];
  // A unit that serves under the same name would be retired by this.
  const retired = units.filter((unit) => desk.lacks(unit));
  return retired.flatMap((unit) => [
    " ",
    button("small", [quoted(unit), " is off…"], () => askToStopWaiting(unit, []), { key: unit }),
  ]);
}

/**
 * @param {Desk} desk
 * @param {string} device
 */
export function revokeButton(desk, device) {
  const question = () =>
    ask({
      body: () => [
        heading("Revoke ", quoted(device), "?"),
        h("p", {}, "This is for a radio that is lost or stolen, or a call sign that was mistyped."),
        h(
          "p.bad",
          {},
          h("b", {}, "It leaves the roster, gets no order and can't send a mayday."),
          " This can't be undone.",
        ),
        input("Type its call sign", { name: "device" }),
      ],
      yes: () => "Revoke the radio",
      isGrave: true,
      act: async (writer, field) => {
        if (field("device") !== device) throw new Refusal({ code: "bad_request", message: `that is not ${device}.` });
        await writer.post("/v1/revocations", { device });
        desk.highlight(undefined);
      },
    });
  return desk.contact.status.tier === "ic" && button("small", "Revoke…", question, { key: "revoke" });
}

/**
 * What can be done to the chosen unit.
 * @param {Desk} desk
 * @param {Picture} picture
 */
export function reshaping(desk, picture) {
  const unit = picture.unit(desk.unit);
  if (!unit) return null;
  const record = recordButton(desk.contact.status, unit.name, { unit: unit.name }, "Record of the unit…");
  if (desk.contact.status.tier !== "ic") return h("div.chips", {}, record);
  return h(
    "div.chips",
    {},
    unit.tier !== "crew" && button("small", "Add a unit…", () => askToAdd(desk, unit.name)),
    button("small", "Enrol a device…", () => askToEnrol(desk, unit.name)),
    ["strike", "crew"].includes(unit.tier) && button("small", "Transfer it…", () => askToMove(picture, unit.name)),
    // If the node does not answer, the page says so already.
    unit.tier !== "ic" && button("small", "Leaders…", () => askForLeaders(unit.name).catch(() => {})),
    unit.tier !== "ic" && button("small", "Retire it…", () => askToRetire(desk, unit.name)),
    record,
  );
}
