// The tabs beside the map.

import { button, h, quoted, redraw } from "../dom.js";
import { doubtNote } from "../doubt.js";
import { heard, number } from "../words.js";
import { orderList } from "./orders.js";
import { People } from "./people.js";
import { remembered } from "./remembered.js";
import { rollCall } from "./roll-call.js";

/** @import { Child } from "../dom.js" */
/** @import { Desk, Tab } from "./desk.js" */
/** @import { Picture } from "./picture.js" */

const people = new People("missing");

const absentees = remembered((/** @type {Picture} */ picture, /** @type {string} */ unit) =>
  picture.keys(picture.within(unit).filter((place) => !picture.devices.present[place])),
);

/**
 * @param {Desk} desk
 * @param {Picture} picture
 * @param {import("./health.js").Health} health
 */
export function side(desk, picture, health) {
  const absent = absentees(picture, desk.unit);
  const down = desk.contact.status.links.filter((link) => !link.up).length;
  const wrong = (/** @type {number} */ amount) => amount > 0 && h("b.pill", {}, "✕ ", number(amount));
  const unread = desk.reports.unread.length;
  const fresh = unread > 0 && h("b.new", { title: "Not yet read" }, number(unread));
  /** @type {[Tab, string, Child, () => Child[]][]} With a count of what needs a look. */
  const tabs = [
    ["orders", "Orders", null, () => (desk.order ? rollCall(desk, picture) : orderList(desk))],
    ["missing", "Missing", wrong(absent.length), () => missing(desk, picture, absent)],
    ["reports", "Reports", fresh, () => desk.reports.view()],
    ["health", "Health", null, () => health.view()],
    ["links", "Links", wrong(down), () => [h("div.scroll", { key: "links", tabindex: 0 }, desk.contact.links())]],
  ];
  const current = tabs.findIndex(([tab]) => tab === desk.tab);
  const onkeydown = (/** @type {KeyboardEvent} */ event) => {
    const step = { ArrowRight: 1, ArrowLeft: tabs.length - 1 }[event.key];
    const [tab] = step ? (tabs[(tabs.findIndex(([tab]) => tab === desk.tab) + step) % tabs.length] ?? []) : [];
    if (!tab) return;
    desk.tab = tab;
    document.getElementById(`tab-${tab}`)?.focus();
    redraw();
  };
  const heads = tabs.map(([tab, title, badge], place) => {
    const props = {
      id: `tab-${tab}`,
      role: "tab",
      "aria-selected": place === current,
      tabindex: place === current ? 0 : -1,
    };
    const choose = () => {
      desk.tab = tab;
    };
    return button("", [title, badge], choose, props);
  });
  return h(
    "section.panel.side",
    { "aria-label": "Orders and reports" },
    h("div", { role: "tablist", onkeydown }, heads),
    h(
      "div",
      { id: "tab-panel", role: "tabpanel", tabindex: -1, "aria-labelledby": `tab-${desk.tab}` },
      tabs[current]?.[3](),
    ),
  );
}

/**
 * @param {Desk} desk
 * @param {Picture} picture
 * @param {string[]} absent
 */
function missing(desk, picture, absent) {
  if (desk.lacks(desk.unit)) return [h("p.empty", { key: "all" }, desk.absence(desk.unit))];
  const unit = desk.unit === "ic" ? "the incident" : quoted(desk.unit);
  const doubt = doubtNote(picture, "Others may be missing.");
  if (absent.length === 0) {
    const isEmpty = picture.within(desk.unit).length === 0;
    const words = isEmpty ? ["No device is in ", unit, "."] : ["✓ Everyone in ", unit, ` was ${heard(picture.at)}.`];
    return [doubt || h("p.empty", { key: "all" }, words)];
  }
  return [
    doubt,
    h("p.note.lead", { key: "lead" }, "Out of contact in ", unit, ", and where each last was."),
    people.view(desk, picture, "Out of contact", absent),
  ];
}
