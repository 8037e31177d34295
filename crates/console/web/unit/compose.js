// Writing an order, and confirming how many it goes to.

import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted, redraw } from "../dom.js";
import { doubtNote } from "../doubt.js";
import { addressee, age, count, heard, number, place, whom } from "../words.js";
import { audienceOf, audienceView, noOne, outOfContact } from "./audience.js";
import { zoneIn, zoneOnMap } from "./zone.js";

/** @import { Desk } from "./desk.js" */
/** @import { Kind } from "../types.js" */

export const MOVES_NO_ONE_BACK = "Cancelling a reassignment moves no one back.";
const EXPIRIES = { "When cancelled": "", "After 1 hour": "3600", "After 4 hours": "14400", "After 12 hours": "43200" };

/**
 * @param {Desk} desk
 * @param {string} target
 * @param {Kind} kind
 */
function reach({ picture, summaries }, target, kind) {
  const device = picture.value?.device(target);
  const summary = summaries.value?.get(target);
  if (!device) {
    if (!summary) return undefined;
    // An order is also for some whom no summary counts, such as retired radios that may not know it.
    const devices = Math.max(summary.devices, audienceOf({ kind, target }).value?.devices ?? 0);
    return { ...summary, devices, oldest_ms: devices > summary.devices ? null : summary.oldest_ms, at: summaries.at };
  }
  const { stale, unheard } = picture.value ?? {};
  return { devices: 1, present: Number(device.present), oldest_ms: null, stale, unheard, at: picture.at };
}

/**
 * @param {Desk} desk
 * @param {string} target
 * @param {Kind} kind
 */
function statement(desk, target, kind) {
  const figures = reach(desk, target, kind);
  if (desk.lacks(target)) return h("div.reach.bad", {}, desk.absence(target));
  if (!figures) return h("div.reach", {}, "Counting…");
  const { devices, present, at } = figures;
  const longest = at.aged(figures.oldest_ms);
  return h(
    "div.reach",
    {},
    h("p.figure", {}, "It goes to ", h("b", {}, count(devices, "device"))),
    devices === 0 && noOne("this unit"),
    present > 0 && h("p", {}, `✓ ${number(present)} ${heard(at, present === devices ? longest : null)}`),
    outOfContact(devices - present),
    devices > 0 && longest !== null && h("p.note", {}, `Longest unheard: ${age(longest)}`),
    doubtNote(figures, "These counts may be wrong."),
    Boolean(desk.contact.isLost || desk.summaries.error) && h("p.bad", {}, "⚠ These counts may be out of date."),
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

/** More units and devices for the same order. */
class Others {
  /** @type {Set<string>} */
  #included = new Set();
  #typed = "";
  #isKnown;

  /** @param {(name: string) => boolean} isKnown */
  constructor(isKnown) {
    this.#isKnown = isKnown;
  }

  /** What was typed and not added is meant too. Commas part names, unless all of it is one name. */
  get names() {
    const typed = this.#isKnown(this.#typed) ? [this.#typed] : this.#typed.split(",").map((name) => name.trim());
    return [...this.#included, ...typed].filter(Boolean);
  }

  view() {
    const field = () => /** @type {HTMLInputElement} */ (document.querySelector("dialog [name=other]"));
    const add = () => {
      [this.#included, this.#typed] = [new Set(this.names), ""];
      field().value = "";
      field().focus();
      redraw();
    };
    const oninput = () => {
      this.#typed = field().value.trim();
      redraw();
    };
    const onkeydown = (/** @type {KeyboardEvent} */ { key, isComposing }) => {
      if (key === "Enter" && !isComposing) add();
    };
    const chip = (/** @type {string} */ name) =>
      button("small", [quoted(name), " ✕"], () => this.#included.delete(name), {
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
        h("input", { name: "other", "aria-label": "Another unit or device", value: this.#typed, oninput, onkeydown }),
        button("small", "Include", add),
        [...this.#included].map(chip),
      ),
    );
  }
}

/**
 * @param {Desk} desk
 * @param {import("./audience.js").Address} address
 * @param {() => void} whenSent
 */
export function composeForArea(desk, address, whenSent) {
  ask({
    body: () => [
      heading("Evacuate this area?"),
      audienceView(desk, address),
      textField("Instructions (optional)"),
      zoneOnMap(desk),
    ],
    yes: () => "Send evacuation to the area",
    isGrave: true,
    act: async (writer, field) => {
      /** @type {{id: string}} */
      const { id } = await writer.post("/v1/commands", {
        kind: "evacuate",
        ...address,
        text: field("text"),
        zone: zoneIn(field("zone")),
      });
      whenSent();
      desk.showOrder(id, "not_safe");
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
  const others = new Others((name) => !desk.lacks(name));
  const takesList = () => target !== desk.me && kind !== "reassign";
  /** The question and the order both go by this alone. */
  const address = () => {
    const targets = [...new Set([target, ...(takesList() ? others.names : [])])];
    return targets.length > 1 ? { kind, targets } : { kind, target };
  };
  /** A name that several share means them all. */
  const isForSeveral = () => address().targets || desk.picture.value?.isShared(target);
  const named = () => quoted(addressee({ target, target_names: address().targets }));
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
      first === "evacuate" ? heading("Evacuate ", named(), "?") : heading("Order to ", named()),
      isForSeveral() ? audienceView(desk, address()) : statement(desk, target, kind),
      first !== "evacuate" && choice("Kind", kinds, { onchange }),
      kind === "reassign" &&
        h("label", { key: "to" }, "Crew to join", h("input", { name: "to", list: "crews", required: true }), crewList),
      kind === "reassign" &&
        h(
          "p",
          { key: "moves" },
          h("b", {}, "This moves ", quoted(whom(target)), " into that one crew. "),
          MOVES_NO_ONE_BACK,
        ),
      textField(kind === "notice" ? "Message" : "Instructions (optional)", { required: kind === "notice" }),
      kind === "notice" && choice("It ends", EXPIRIES, { name: "expiry" }),
      kind === "evacuate" && zoneOnMap(desk),
      takesList() && others.view(),
    ],
    yes: () => {
      const figures = isForSeveral() ? audienceOf(address()).value : reach(desk, target, kind);
      const noun = { evacuate: "evacuation", notice: "notice", reassign: "reassignment" }[kind];
      return `Send ${noun}${figures ? ` to ${number(figures.devices)}` : ""}`;
    },
    isGrave: first === "evacuate",
    act: async (writer, field) => {
      const order = {
        ...address(),
        text: field("text"),
        zone: zoneIn(field("zone")),
        to: field("to") || null,
        expires_s: Number(field("expiry")) || null,
      };
      /** @type {{id: string}} */
      const { id } = await writer.post("/v1/commands", order);
      desk.showOrder(id, kind === "evacuate" ? "not_safe" : "pending");
    },
  });
}

/**
 * One order takes the place of this one, and of any other route that stands beside it.
 * @param {import("../types.js").RollCall} call
 * @param {{zone: () => import("../dom.js").Child, whenSent: (id: string) => void, isRelayed?: () => boolean}} page
 */
export function changeRoute(call, { zone, whenSent, isRelayed }) {
  const { id, text, targets, rivals = [] } = call;
  ask({
    body: () => [
      heading("Change the route?"),
      h(
        "div.reach",
        {},
        h("p", {}, "It is for ", h("b", {}, quoted(addressee(call))), `, which is ${count(targets, "device")} now.`),
        text && h("p.words.calls", { tabindex: 0 }, "The route now: ", quoted(text)),
        rivals.length > 0 && h("p.bad", {}, `It also takes the place of ${count(rivals.length, "other route")}.`),
      ),
      textField("The new route", { required: true, autofocus: true }),
      call.zone &&
        h(
          "div.ticks",
          { key: "old zone" },
          h(
            "label.wide",
            {},
            h("input", { type: "checkbox", name: "keep" }),
            `The zone at ${place(call.zone)} still holds. Unless you tick this, phones stop pointing to it.`,
          ),
        ),
      zone(),
      h(
        "p.note",
        {},
        "Each phone sounds again, and shows only the new route. Everyone must answer again, even those who were safe.",
      ),
    ],
    yes: () => "Send the new route",
    isRelayed,
    isGrave: true,
    act: async (writer, field) => {
      const zone = zoneIn(field("zone")) ?? (field("keep") ? call.zone : undefined);
      const order = { kind: "evacuate", replaces: [id, ...rivals], text: field("text"), zone };
      /** @type {{id: string}} */
      const issued = await writer.post("/v1/commands", order);
      whenSent(issued.id);
    },
  });
}
