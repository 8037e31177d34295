// A firefighter's page: whether they are in contact, their orders, their team's maydays, and the mayday button.

import { soundSwitch } from "../alarm.js";
import { put } from "../api.js";
import { banner } from "../contact.js";
import { ask, dialogs, heading, mayInterrupt } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { News } from "../news.js";
import { askToSignOut } from "../sign-in.js";
import { Leader } from "./leader.js";
import { Mates } from "./mates.js";
import { TeamMaydays } from "./maydays.js";
import { MessageCards } from "./messages.js";
import { Orders } from "./orders.js";
import { OwnFix } from "./own-fix.js";
import { Requests } from "./requests.js";

/** @param {import("../contact.js").Contact} contact */
export function devicePage(contact) {
  const fix = new OwnFix(contact.status.node);
  const orders = new Orders(contact, fix);
  const maydays = new TeamMaydays(contact, fix);
  const news = new News(contact.status);
  const [messages, mates] = [new MessageCards(contact), new Mates(contact.status.node)];
  const [leader, requests] = [new Leader(contact, fix, orders, news), new Requests()];
  contact.afterEachRead = () => {
    requests.note(contact.status);
    leader.note();
  };
  return () => {
    const { node, parent, revoked, off_shift, doubts } = contact.status;
    const isShiftUnsure = doubts?.some(({ code }) => code === "maybe_off_shift");
    const bar = h(
      "header.bar",
      { class: orders.isEvacuating && "evacuating" },
      h(
        "div.who",
        {},
        orders.isEvacuating && h("strong", {}, "EVACUATE"),
        h("h1", {}, quoted(node)),
        h("small", {}, "Crew ", quoted(parent ?? ""), off_shift && " · off shift"),
      ),
      contact.badge(),
    );
    const warnings = h(
      "div.warnings",
      { tabindex: 0 },
      contact.warnings("Orders and cancellations may not be reaching you. What you send goes when contact returns."),
      !contact.isLost && strangeCrew(contact.status),
      !contact.isLost && whichCrew(contact.status),
      contact.status.maybe_capabilities &&
        banner("warn", "Check your capabilities", "Your radio can't tell which were set last. Set them again."),
    );
    const [{ live, past }, { send, latest, earlier }] = [orders.view(maydays.callers.has(node)), messages.view()];
    const asked = requests.view(contact.status, orders.ended);
    const over = [...past, ...maydays.endings(news)];
    const main = h(
      "main",
      {},
      asked.open,
      live,
      asked.ended,
      leader.view(),
      // A warning from a crew-mate must not come in below orders that are over.
      messages.hasNewsSince(orders.newsAt) ? [...latest, send, ...over] : [...over, send, ...latest],
      mates.view(maydays.callers),
      !revoked &&
        h(
          "p",
          { key: "shift" },
          off_shift && "You are off shift. Orders still reach you. ",
          (off_shift || isShiftUnsure) && dutyButton(true),
          " ",
          !off_shift && dutyButton(false),
        ),
      h("details", {}, h("summary", {}, "Radio links"), contact.links(), button("small", "Sign out", askToSignOut)),
      earlier,
    );
    const calls = maydays.view((id) => orders.tellsOfClearing(id));
    const call = revoked
      ? h("p.problem", {}, "This radio can't send a mayday. Call it in by voice.")
      : button("danger mayday-button", "▲ MAYDAY", () => maydays.ask());
    // All that is outside a question is dead while it is open, so the button moves into it, and keeps its place on the screen.
    const isLent = !revoked && mayInterrupt();
    return [
      h(
        "div.device",
        { class: contact.isLost && "lost" },
        h("div.reading", {}, bar, warnings, main, soundSwitch(), news.view(leader.unheaded)),
        h("div.calling", {}, h("div.callers", {}, calls), h("footer", {}, isLent ? h("div.mayday-room") : call)),
      ),
      ...dialogs(news.overQuestion(), isLent && call),
    ];
  };
}

/**
 * A radio never changes crew by itself, as only its holder knows whom they are working with.
 * @param {import("../types.js").Status} status
 */
function strangeCrew({ parent, stranger: crew }) {
  if (!crew) return null;
  const words = [
    "It can't hear ",
    quoted(parent ?? ""),
    ", only ",
    quoted(crew),
    ". If you have joined them, say so. ",
  ];
  const join = button("", "I have joined them…", () => askToJoin(crew));
  return banner("warn", "Your radio hears another crew", ...words, join);
}

/** @param {import("../types.js").Status} status */
function whichCrew({ parent, maybe_crew: other }) {
  if (!parent || !other) return null;
  const choices = [parent, other].flatMap((crew) => [" ", button("", [quoted(crew), "…"], () => askToJoin(crew))]);
  const doubt = "Your radio can't tell which of two moves came last. Ask your crew boss, then choose.";
  return banner("warn", "Which crew are you with?", doubt, ...choices);
}

/** @param {boolean} on */
function dutyButton(on) {
  const deed = on ? "Go on shift" : "Go off shift";
  const body = () => [heading(`${deed}?`), h("p", {}, "Rosters and roll calls show it. You get orders either way.")];
  return button("small", `${deed}…`, () => ask({ body, yes: () => deed, act: () => put("/v1/duty", { on }) }));
}

/** @param {string} crew */
function askToJoin(crew) {
  ask({
    body: () => [heading("Join ", quoted(crew), "?"), h("p", {}, "You then get its orders, and no other crew's.")],
    yes: () => "Join this crew",
    act: () => put("/v1/placement", { crew }),
  });
}
