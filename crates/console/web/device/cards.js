// One order on a phone, with its answers.

import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted, warning } from "../dom.js";
import { doubtKey, doubtsOf, doubtWords, unorderedNote } from "../doubt.js";
import { endBesideLive, headline } from "../news.js";
import { wasAimed } from "../taps.js";
import { addressee, ago, giver, people, place, reasonForClearing } from "../words.js";
import { outsideNote } from "./area.js";
import { CLEARED } from "./maydays.js";

/** @import { Moment } from "../feed.js" */
/** @import { Doubt, RepeatReason, Status, Tally } from "../types.js" */
/** @import { Answers } from "./answers.js" */

/**
 * @typedef {object} Findings
 * @property {number} readAt When the read of it began.
 * @property {ReturnType<typeof import("../chain.js").formerUnit>} [former]
 * @property {{text?: string, people?: number | null}} [said] What came with the holder's answer.
 * @property {string} [awaits] Why it can't be answered yet.
 *
 * @typedef {Tally & Findings} Order
 */

const PEOPLE_MAX = 10_000;

/** @type {Partial<Record<RepeatReason, string>>} What the radio could not prove. Any other reason comes with a doubt. */
const REPEATS = {
  before_start: "Act on it, unless you already have. It may date from before this radio started.",
  order_unknown: "Act on it, but its sender's orders may have come out of order.",
  age_unknown: "Act on it, but this radio can't tell its age, so it may have expired.",
};

/**
 * It changes whenever the holder must look at the order again.
 * @param {Tally} order
 */
export const version = ({ id, state, unmoved, withdrawn }) => `${id} ${state} ${withdrawn ? "withdrawn" : unmoved}`;

/**
 * @param {Order} order
 * @param {RepeatReason | undefined} reason Why the inbox has it as a repeat.
 * @param {{status: Status, at: Moment, answers: Answers, fix: import("./own-fix.js").OwnFix, isEvacuating: boolean, isCutOff: boolean, isCalling: boolean}} setting
 */
export function orderCard(order, reason, { status, at, answers, fix, isEvacuating, isCutOff, isCalling }) {
  const { id, kind, state, target, clears, note, unmoved, replaces, zone, withdrawn, awaits } = order;
  const said = answers.said(order);
  const title = clears
    ? CLEARED
    : {
        evacuate: "Evacuate",
        notice: "Notice",
        reassign: `Reassign to ${order.to}`,
      }[kind];
  const text = clears ? reasonForClearing(order.text) : order.text;
  const end = {
    standing: unmoved === "overruled" && "Overruled",
    cancelled: "Cancelled",
    expired: "Expired",
    replaced: "Replaced",
  }[state];
  const isStanding = !end;
  const former = isStanding && order.former;
  const mark = end || (unmoved && "In doubt") || (former && "Your former unit's");
  const lead = mark ? `${mark}: ` : "";
  const given = answers.isGiven(order) ? answers.standing(order) : undefined;
  // While its holder has a mayday open, a `safe` counts only as an acceptance, and its place is no reason.
  const why = given !== "safe" && given !== "accepted" && said?.text;
  const mayAnswer = isStanding && !awaits && !status.revoked;
  const problem = isStanding && answers.problem(order, given);
  const repeat = isStanding && !unmoved && !former && reason && REPEATS[reason];
  const channel = status.nets?.find(({ head }) => head === order.to)?.channel;
  const isGrave = kind === "evacuate" && !former;
  // An order that has its answer has been read, if only on another screen.
  const isNews = isStanding ? !given || unmoved || withdrawn : state !== "expired" || kind === "evacuate";
  const isBesideLive = kind === "evacuate" && !isStanding && isEvacuating;
  const isChanged = isStanding && replaces !== undefined;
  const story = isBesideLive
    ? endBesideLive(order)
    : { title: lead + title + (isChanged ? ": route changed" : ""), words: text, isGrave };
  return h(
    "article.card.order",
    { key: id, class: former ? "former" : isStanding ? kind : "ended" },
    h(
      "h2",
      isNews ? headline({ key: version(order), ...story }) : {},
      isStanding ? h("span", { role: isGrave && "alert" }, lead, title) : [lead, h("s", {}, title)],
    ),
    isChanged && h("p.changed", { key: "changed" }, "Route changed"),
    former &&
      h(
        "p.repeat",
        { key: "former" },
        ["You are no longer with ", quoted(addressee(former)), ". "],
        "If you are still where they are, or this differs from your crew's orders, ask your crew boss now.",
      ),
    text && h("p.words", { key: "words" }, quoted(text)),
    isStanding && zone && zoneNote(zone, fix),
    isStanding &&
      withdrawn &&
      warning(
        "You have moved inside the area, so you no longer count as safe. Say so again when you are.",
        "withdrawn",
      ),
    isBesideLive && h("p.repeat", { key: "live" }, "Another evacuation still stands. Follow that one."),
    channel && h("p.repeat", { key: "channel" }, "Turn your radio to channel ", quoted(channel), "."),
    repeat && h("p.repeat", { key: "repeat" }, repeat),
    isStanding && reason !== "order_unknown" && unorderedNote(order),
    note && h("p", { key: "note" }, h("b", {}, note)),
    doubtsOf(order),
    isStanding && outsideNote(order, fix.now),
    clears && h("p", { key: "again" }, "If you still need help, send a new mayday."),
    h(
      "p.note",
      {},
      ["From ", quoted(giver(order))],
      target !== "" && [" to ", target === status.node ? "you" : quoted(addressee(order))],
      // On an order that has ended, a bare age would read as that of its end.
      target !== "" && ` · issued ${ago(at.aged(order.age_ms))}`,
    ),
    isStanding &&
      !mayAnswer &&
      h("p", { key: "mute" }, h("b", {}, awaits ?? "This radio can't send an answer. Answer by voice.")),
    mayAnswer &&
      h(
        "div.answers",
        { role: "group", "aria-label": "Your answer" },
        answerButton(answers, order, "accepted", "Accepted", given),
        answerButton(answers, order, "unable", "Unable", given),
        kind === "evacuate" && safeButton(answers, order, given),
      ),
    isStanding &&
      why &&
      h("p", { key: "reason" }, given ? "Your reason: " : "Your reason on the old route: ", quoted(why)),
    isStanding &&
      given === "safe" &&
      h(
        "p",
        { key: "safe" },
        "You said that you are safe",
        said?.text && [": ", quoted(said.text)],
        said?.people ? ` · ${people(said.people)}` : null,
      ),
    mayAnswer &&
      given &&
      isCutOff &&
      h("p.repeat", { key: "cut off" }, "This radio is cut off, so command may not have your answer. Say it by voice."),
    mayAnswer &&
      given === "accepted" &&
      kind === "evacuate" &&
      isCalling &&
      h("p", { key: "calling" }, "With a mayday open, “I am safe” counts only as Accepted."),
    mayAnswer &&
      given === "unable" &&
      !answers.unsaved(id) &&
      button("", "Say why…", () => askWhy(answers, order), { key: "why" }),
    problem && warning(problem),
  );
}

/**
 * @param {import("../types.js").Position} zone
 * @param {import("./own-fix.js").OwnFix} fix
 */
const zoneNote = (zone, fix) =>
  h(
    "p.zone",
    { key: "zone" },
    fix.wayTo(zone) ?? h("small", {}, "Your radio has no fix to measure from."),
    h("small", {}, "to the zone at ", place(zone)),
  );

/**
 * The answer itself takes one tap, and has gone already.
 * @param {Answers} answers
 * @param {Order} order
 */
function askWhy(answers, order) {
  ask({
    body: () => [heading("Why can't you?"), textField("Your reason", { required: true, autofocus: true })],
    yes: () => "Send the reason",
    act: async (_, field) => {
      const refusal = await answers.give(order, { reply: "unable", text: field("text") });
      if (refusal) throw refusal;
    },
  });
}

/**
 * @param {Answers} answers
 * @param {Order} order
 * @param {string} reply
 * @param {string} label
 * @param {string | undefined} given
 */
function answerButton(answers, order, reply, label, given) {
  const { id } = order;
  const give = (/** @type {MouseEvent} */ click) =>
    wasAimed(click)
      ? answers.tap(order, reply)
      : answers.refuse(id, "The orders moved just as you tapped, so that answer was not saved. Tap again.");
  const mark = given === reply && h("span", { "aria-hidden": true }, "✓ ");
  return button("", [mark, label, answers.unsaved(id) === reply && "…"], give, {
    "aria-pressed": given === reply,
    "data-instant": true,
  });
}

/**
 * It asks first, as command stops looking for whoever says this.
 * @param {Answers} answers
 * @param {Order} order
 * @param {string | undefined} given
 */
function safeButton(answers, order, given) {
  const before = given === "safe" ? answers.said(order) : undefined;
  const count = {
    name: "people",
    type: "number",
    inputmode: "numeric",
    min: 1,
    max: PEOPLE_MAX,
    value: before?.people,
  };
  const question = () =>
    ask({
      body: () => [
        // The heading takes the focus, so that no keyboard comes up over the button.
        h("h2", { id: "question", tabindex: -1, autofocus: true }, "Are you safe?"),
        h("p", {}, "Say so only once you are out of danger. Command stops looking for you when it hears this."),
        h("label", { key: "text" }, "Where (optional)", h("input", { name: "text", value: before?.text })),
        h("label", { key: "people" }, "How many people, counting you (optional)", h("input", count)),
      ],
      yes: () => "I am safe",
      act: async (_, field) => {
        const details = { text: field("text") || undefined, people: Number(field("people")) || undefined };
        const refusal = await answers.give(order, { reply: "safe", ...details });
        if (refusal) throw refusal;
      },
    });
  const label = answers.unsaved(order.id) === "safe" ? "Safe…" : given === "safe" ? "Safe" : "I am safe…";
  const mark = given === "safe" && h("span", { "aria-hidden": true }, "✓ ");
  return button("safe", [mark, label], question, { "aria-pressed": given === "safe" });
}

/**
 * The radio's status tells of an evacuation that is not in its inbox, so there is nothing to answer.
 * @param {Doubt} doubt
 */
export function doubtedEvacuationCard(doubt) {
  const [key, title] = [doubtKey(doubt), "Evacuation in doubt"];
  const story = headline({ key, title, words: doubt.text, isGrave: true, mayRecur: true });
  return h(
    "article.card.order.evacuate",
    { key },
    h("h2", story, h("span", { role: "alert" }, title)),
    h("p.words", {}, doubtWords(doubt)),
  );
}
