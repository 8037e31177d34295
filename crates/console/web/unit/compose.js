// Writing an order, and confirming how many it goes to.

import { ask, heading, textField } from "../dialog.js";
import { h, quoted, redraw } from "../dom.js";
import { count, number, whom } from "../words.js";

/** @import { Desk } from "./desk.js" */
/** @import { Kind } from "../types.js" */

const EXPIRIES = { "When cancelled": "", "After 1 hour": "3600", "After 4 hours": "14400", "After 12 hours": "43200" };

/**
 * @param {Desk} desk
 * @param {string} target
 */
function reach(desk, target) {
  const device = desk.picture.value?.device(target);
  return device ? { devices: 1, present: Number(device.present) } : desk.summaries.value?.get(target);
}

/**
 * @param {Desk} desk
 * @param {string} target
 */
function statement(desk, target) {
  const figures = reach(desk, target);
  if (!figures) return h("div.reach", {}, "Counting…");
  const missing = figures.devices - figures.present;
  const isUnsure = desk.contact.isLost || desk.contact.status.state !== "ready";
  return h(
    "div.reach",
    {},
    h("p.figure", {}, "It goes to ", h("b", {}, count(figures.devices, "device"))),
    h("p", {}, `✓ ${number(figures.present)} in contact now`),
    missing > 0 &&
      h("p.bad", {}, h("b", {}, `✕ ${number(missing)} out of contact`), ", who get it when contact returns"),
    isUnsure && h("p.bad", {}, "⚠ These counts may be out of date."),
  );
}

/**
 * @param {string} label
 * @param {Record<string, string>} options Each one's words and value.
 * @param {import("../dom.js").Props} props
 */
function choice(label, options, props) {
  const all = Object.entries(options).map(([words, value]) => h("option", { value }, words));
  return h("label", { key: label }, label, h("select", props, all));
}

/**
 * @param {Desk} desk
 * @param {string} target
 * @param {Kind} first An evacuation stays one. Any other order can be made another kind.
 */
export function compose(desk, target, first) {
  let kind = first;
  const onchange = (/** @type {Event} */ event) => {
    kind = /** @type {Kind} */ (/** @type {HTMLSelectElement} */ (event.target).value);
    redraw();
  };
  const crews = (desk.picture.value?.units ?? []).filter(({ tier }) => tier === "crew");
  const crewList = document.createElement("datalist");
  crewList.id = "crews";
  if (first !== "evacuate") crewList.append(...crews.map(({ name }) => new Option(name, name)));
  const kinds = { Notice: "notice", Reassignment: "reassign", Evacuation: "evacuate" };
  ask({
    body: () => [
      first === "evacuate"
        ? heading("Evacuate ", quoted(whom(target)), "?")
        : heading("Order to ", quoted(whom(target))),
      statement(desk, target),
      first !== "evacuate" && choice("Kind", kinds, { onchange }),
      kind === "reassign" &&
        h("label", { key: "to" }, "Crew to join", h("input", { name: "to", list: "crews", required: true }), crewList),
      textField(kind === "notice" ? "Message" : "Instructions (optional)", { required: kind === "notice" }),
      kind === "notice" && choice("It ends", EXPIRIES, { name: "expiry" }),
    ],
    yes: () => {
      const figures = reach(desk, target);
      const noun = { evacuate: "evacuation", notice: "notice", reassign: "reassignment" }[kind];
      return `Send ${noun}${figures ? ` to ${number(figures.devices)}` : ""}`;
    },
    isGrave: first === "evacuate",
    act: async (writer, field) => {
      const order = {
        kind,
        target,
        text: field("text"),
        to: field("to") || null,
        expires_s: Number(field("expiry")) || null,
      };
      /** @type {{id: string}} */
      const { id } = await writer.post("/v1/commands", order);
      desk.openOrder(id);
      // On a narrow screen the roll call is below the map.
      document.getElementById("tab-panel")?.scrollIntoView({ block: "nearest" });
    },
  });
}
