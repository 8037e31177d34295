// A firefighter's page: whether they are in contact, their orders, and the mayday button.

import { get } from "../api.js";
import { clear } from "../clearing.js";
import { ask, dialog, heading, textField } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { Feed } from "../feed.js";
import { askToSignOut } from "../sign-in.js";
import { ago } from "../words.js";
import { Orders } from "./orders.js";

/** @import { Contact } from "../contact.js" */
/** @import { Mayday, Maydays } from "../types.js" */

/** @param {Contact} contact */
export function devicePage(contact) {
  const orders = new Orders(contact.status.node);
  /** @type {Feed<Maydays>} */
  const maydays = new Feed(
    () => get("/v1/maydays"),
    () => 1000,
  );
  return () => {
    const { node, parent } = contact.status;
    return [
      h(
        "div.device",
        { class: contact.isLost && "lost" },
        h(
          "header.bar",
          {},
          h("div.who", {}, h("h1", {}, quoted(node)), h("small", {}, "Crew ", quoted(parent ?? ""))),
          contact.badge(),
        ),
        contact.warnings("New orders from command can't reach you. What you send goes when contact returns."),
        h(
          "main",
          {},
          orders.view(),
          h("details", {}, h("summary", {}, "Radio links"), contact.links(), button("small", "Sign out", askToSignOut)),
        ),
        h("footer", {}, openMaydays(maydays, contact), button("danger mayday-button", "▲ MAYDAY", sendMayday)),
      ),
      dialog(),
    ];
  };
}

function sendMayday() {
  ask({
    body: () => [
      // The heading takes the focus, so that no keyboard comes up over the button.
      h("h2", { id: "question", tabindex: -1, autofocus: true }, "Send a mayday?"),
      h("p", {}, "It goes to your crew and every unit above, and stays up until it is cleared."),
      textField("What is wrong (optional)"),
    ],
    yes: () => "Send mayday",
    isGrave: true,
    // It carries no position, as an old fix would look new. Units show the last one, with its age.
    act: (writer, field) => writer.post("/v1/events", { class: "critical", kind: "mayday", text: field("text") }),
  });
}

/**
 * @param {Feed<Maydays>} feed
 * @param {Contact} contact
 */
function openMaydays(feed, contact) {
  const open = feed.value?.maydays ?? [];
  const passage = contact.isCutOff
    ? "It can't reach command until contact returns. Call it in by voice if you can."
    : "This radio is in contact, but that does not mean that a person has seen it.";
  return (
    open.length > 0 &&
    h(
      "section.own-mayday",
      { key: "mayday" },
      h(
        "div",
        {},
        h("b", { role: "alert" }, "▲ Your mayday is up"),
        h("p.note", {}, `Raised ${ago(feed.at.aged(open[0]?.age_ms))}`),
      ),
      button("", "Clear…", () => askToClear(open), { "aria-label": "Clear my mayday" }),
      !contact.isLost && h("p", {}, passage),
    )
  );
}

/** @param {Mayday[]} open */
function askToClear(open) {
  ask({
    body: () => [heading("Clear your mayday?"), h("p", {}, "This tells every unit that you no longer need help.")],
    yes: () => "I no longer need help",
    act: (writer) => clear(writer, open, ""),
  });
}
