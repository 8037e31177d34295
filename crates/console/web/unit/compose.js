// Writing an order, and confirming how many it goes to.

import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted, redraw } from "../dom.js";
import { doubtNote } from "../doubt.js";
import { age, count, heard, number, whom } from "../words.js";
import { audienceOf, audienceView } from "./audience.js";

/** @import { Desk } from "./desk.js" */
/** @import { Kind } from "../types.js" */

export const MOVES_NO_ONE_BACK = "Cancelling a reassignment moves no one back.";
const EXPIRIES = { "When cancelled": "", "After 1 hour": "3600", "After 4 hours": "14400", "After 12 hours": "43200" };

/**
 * @param {Desk} desk
 * @param {string} target
 */
function reach({ picture, summaries }, target) {
  const device = picture.value?.device(target);
  const summary = summaries.value?.get(target);
  if (!device) return summary && { ...summary, at: summaries.at };
  const { stale, unheard } = picture.value ?? {};
  return { devices: 1, present: Number(device.present), oldest_ms: null, stale, unheard, at: picture.at };
}

/**
 * @param {Desk} desk
 * @param {string} target
 */
function statement(desk, target) {
  const figures = reach(desk, target);
  if (!figures) return h("div.reach", {}, "Counting…");
  const { devices, present, at } = figures;
  const longest = at.aged(figures.oldest_ms);
  return h(
    "div.reach",
    {},
    h("p.figure", {}, "It goes to ", h("b", {}, count(devices, "device"))),
    devices === 0 &&
      h("p.bad", {}, h("b", {}, "⚠ No one would get it now."), " No device is known to be in this unit."),
    present > 0 && h("p", {}, `✓ ${number(present)} ${heard(at)}`),
    devices > present &&
      h("p.bad", {}, h("b", {}, `✕ ${number(devices - present)} out of contact`), ", who get it when contact returns"),
    devices > 0 && longest !== null && h("p.note", {}, `Longest unheard: ${age(longest)}`),
    doubtNote(figures, "These counts may be wrong."),
    desk.contact.isLost && h("p.bad", {}, "⚠ These counts may be out of date."),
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
 * More units and devices for the same order.
 * @param {string[]} names
 * @param {(names: string[]) => void} set
 */
function others(names, set) {
  const add = () => {
    const field = /** @type {HTMLInputElement} */ (document.querySelector("dialog [name=other]"));
    set([...names, field.value.trim()].filter(Boolean));
    field.value = "";
    field.focus();
  };
  const chip = (/** @type {string} */ name) =>
    button("small", [quoted(name), " ✕"], () => set(names.filter((other) => other !== name)), {
      key: name,
      "aria-label": `Leave out ${name}`,
    });
  return h(
    "details.others",
    { key: "others" },
    h("summary", {}, "Include other units or devices"),
    h(
      "div",
      {},
      h("input", { name: "other", "aria-label": "Another unit or device" }),
      button("small", "Include", add),
      names.map(chip),
    ),
  );
}

/**
 * @param {Desk} desk
 * @param {import("./audience.js").Address} address
 * @param {() => void} whenSent
 */
export function composeForArea(desk, address, whenSent) {
  ask({
    body: () => [heading("Evacuate this area?"), audienceView(address), textField("Instructions (optional)")],
    yes: () => "Send evacuation to the area",
    isGrave: true,
    act: async (writer, field) => {
      /** @type {{id: string}} */
      const { id } = await writer.post("/v1/commands", { kind: "evacuate", ...address, text: field("text") });
      whenSent();
      desk.showOrder(id);
    },
  });
}

/**
 * @param {Desk} desk
 * @param {string} target
 * @param {Kind} first An evacuation stays one. Any other order can be made another kind.
 */
export function compose(desk, target, first) {
  let kind = first;
  let targets = [target];
  const address = () => (targets.length > 1 ? { targets } : { target });
  const widen = (/** @type {string[]} */ names) => {
    targets = [...new Set([target, ...names])];
  };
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
        ? heading("Evacuate ", quoted(whom(target)), targets.length > 1 && ` and ${targets.length - 1} more`, "?")
        : heading("Order to ", quoted(whom(target)), targets.length > 1 && ` and ${targets.length - 1} more`),
      targets.length > 1 ? audienceView({ targets }) : statement(desk, target),
      first !== "evacuate" && choice("Kind", kinds, { onchange }),
      kind === "reassign" &&
        h("label", { key: "to" }, "Crew to join", h("input", { name: "to", list: "crews", required: true }), crewList),
      kind === "reassign" &&
        h(
          "p",
          { key: "moves" },
          h("b", {}, "This moves ", quoted(targets.map(whom).join(", ")), " into that one crew. "),
          MOVES_NO_ONE_BACK,
        ),
      textField(kind === "notice" ? "Message" : "Instructions (optional)", { required: kind === "notice" }),
      kind === "notice" && choice("It ends", EXPIRIES, { name: "expiry" }),
      target !== desk.me && others(targets.slice(1), widen),
    ],
    yes: () => {
      const figures = targets.length > 1 ? audienceOf({ targets }).value : reach(desk, target);
      const noun = { evacuate: "evacuation", notice: "notice", reassign: "reassignment" }[kind];
      return `Send ${noun}${figures ? ` to ${number(figures.devices)}` : ""}`;
    },
    isGrave: first === "evacuate",
    act: async (writer, field) => {
      // A name that was typed and not added is meant too.
      widen([...targets, field("other")].filter(Boolean));
      const order = {
        kind,
        ...address(),
        text: field("text"),
        to: field("to") || null,
        expires_s: Number(field("expiry")) || null,
      };
      /** @type {{id: string}} */
      const { id } = await writer.post("/v1/commands", order);
      desk.showOrder(id);
    },
  });
}
