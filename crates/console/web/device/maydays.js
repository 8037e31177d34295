// The holder's own maydays, and those of the strike team. They have a pane of their own, so that they push no order away.

import { Alarm } from "../alarm.js";
import { explain, isConflict } from "../api.js";
import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { doubtNote, doubtsOf } from "../doubt.js";
import { EndedMaydays, endingLines, storyOfEnding } from "../ended-maydays.js";
import { Feed } from "../feed.js";
import {
  byCaller,
  callerHeadline,
  callerPosition,
  clear,
  countPlaces,
  countRadios,
  readMaydays,
  said,
  wordsOf,
} from "../maydays.js";
import { headline } from "../news.js";
import { ago, count, HOUR_MS, lastSeen } from "../words.js";
import { UnitMaydays } from "./unit-reads.js";
import { Unsent } from "./unsent.js";

/** @import { Contact } from "../contact.js" */
/** @import { Mayday, Maydays } from "../types.js" */

export const CLEARED = "A mayday of yours was cleared";

const LATE_MS = 30_000;
/** A longer text has no room for more words. */
const SHORT_TEXT_BYTES = 900;

/**
 * The radio dates a mayday by its arrival, so one that has waited says so.
 * @param {import("./unsent.js").Write} write
 */
function withLateness({ fields, at }) {
  const waited = Date.now() - at;
  if (waited < LATE_MS || new Blob([fields.text ?? ""]).size > SHORT_TEXT_BYTES) return fields;
  return { ...fields, text: `(Called ${ago(waited)}) ${fields.text}`.trim() };
}

export class TeamMaydays {
  #unsent;
  /** Why a mayday that had waited was refused. */
  #refusal = "";
  #alarm = new Alarm();
  #ended = new EndedMaydays();
  /** @type {Feed<Maydays>} */
  #feed = new Feed(
    (last) => this.#read(last),
    () => 0,
  );
  #unitAlarm = new Alarm();
  /** On a leader's radio, those of its units, which may reach beyond the strike team. */
  #ofUnit;

  /**
   * @param {Contact} contact
   * @param {import("./own-fix.js").OwnFix} fix
   */
  constructor(contact, fix) {
    this.fix = fix;
    this.contact = contact;
    this.#ofUnit = new UnitMaydays(contact, () => {
      const beyond = this.#beyondTeam().map(({ id }) => id);
      // An older call that a later page has brought is no news.
      this.#unitAlarm.check(beyond, this.#ofUnit.newest);
    });
    this.#unsent = new Unsent("maydays", contact.status, withLateness, ({ trouble }, refusal) => {
      // A conflict shows that an earlier try was saved, without the words on its lateness.
      this.#refusal = trouble && refusal && !isConflict(refusal) ? explain(refusal) : "";
    });
  }

  get callers() {
    return new Set(this.#feed.value?.maydays.map(({ device }) => device));
  }

  ask() {
    ask({
      body: () => [
        // The heading takes the focus, so that no keyboard comes up over the button.
        h("h2", { id: "question", tabindex: -1, autofocus: true }, "Send a mayday?"),
        h("p", {}, "It goes to your team-mates and every unit above, and stays up until it is cleared."),
        textField("What is wrong (optional)"),
      ],
      yes: () => "Send mayday",
      isGrave: true,
      isUrgent: true,
      // It carries no position, as an old fix would look new. Units show the last one, with its age.
      act: async (_, field) => {
        const fields = { class: "critical", kind: "mayday", text: field("text") };
        const refusal = await this.#unsent.send({ path: "/v1/events", fields });
        if (refusal) throw refusal;
      },
    });
  }

  #waiting() {
    const trouble = this.#unsent.all.find((it) => it.trouble)?.trouble;
    if (!trouble && !this.#refusal) return null;
    const state = trouble ? `Your radio has not confirmed it: ${trouble}. This page keeps trying.` : this.#refusal;
    return h(
      "section.own-mayday",
      { key: "unsent", tabindex: 0, "aria-label": "Unsent mayday" },
      h("b", { role: "alert" }, "▲ Your mayday may not be sent"),
      h("p", {}, "Call it in by voice. ", state),
    );
  }

  /** @param {Maydays | undefined} last */
  async #read(last) {
    const list = await readMaydays(last);
    const others = list.maydays.filter((call) => !this.#isOwn(call));
    this.#alarm.check(others.map(({ id }) => id));
    this.#ended.note(others);
    return list;
  }

  /** Their ages are as of the team's list, which is read far more often. */
  #beyondTeam() {
    const known = new Set(this.#feed.value?.maydays.map(({ id }) => id));
    return this.#ofUnit.asOf(this.#feed.at).filter((call) => !known.has(call.id) && !this.#isOwn(call));
  }

  /**
   * The radio that this one replaced had the same name and the same holder, and this one can clear its maydays.
   * @param {Mayday} call
   */
  #isOwn({ device }) {
    return device === this.contact.status.node;
  }

  /** @param {(id: string) => boolean} hasNotice Whether the orders on show tell of this mayday's clearing. */
  view(hasNotice) {
    const { value: list, at } = this.#feed;
    const own = list?.maydays.filter((call) => this.#isOwn(call)) ?? [];
    const beyond = this.#beyondTeam();
    const others = [...(list?.maydays.filter((call) => !this.#isOwn(call)) ?? []), ...beyond];
    const cleared = list?.cleared?.find(({ id, learned_ms }) => learned_ms < HOUR_MS && !hasNotice(id));
    return [
      others.length > 0 && this.#others(others, beyond.length > 0 ? this.#ofUnit.units.join(" and ") : undefined),
      this.#waiting(),
      own.length > 0 && this.#own(byCaller(own)),
      own.length === 0 &&
        cleared &&
        h(
          "p.cleared",
          { key: "cleared", tabindex: 0 },
          h("b", { role: "alert", ...headline({ key: `cleared ${cleared.id}`, title: CLEARED }) }, CLEARED),
          [" by ", quoted(cleared.by), ` (heard ${ago(at.aged(cleared.learned_ms))})`],
          cleared.text && [": ", quoted(cleared.text)],
          ". If you still need help, send a new one.",
        ),
    ];
  }

  /**
   * What became of team-mates' maydays. Each is shown until it is read, and for an hour at least.
   * @param {import("../news.js").News} news
   */
  endings(news) {
    return this.#ended.all.map((ending) => {
      const story = storyOfEnding(ending);
      if (ending.at.elapsed > HOUR_MS && !news.isUnread(story)) return null;
      const title = h("h2", headline(story), quoted(story.title));
      return h("article.card.message", { key: story.key }, title, endingLines(ending));
    });
  }

  /**
   * @param {Mayday[]} open
   * @param {string} [unit] The leader's, if some are not team-mates.
   */
  #others(open, unit) {
    const { value, at } = this.#feed;
    const { unlisted, isRelayLost } = this.#ofUnit;
    const [callers, radios] = [byCaller(open), countRadios(open)];
    const places = countPlaces(open) > radios && ` from ${countPlaces(open)} places`;
    const way = (/** @type {Mayday} */ call) => {
      const words = this.fix.wayTo(callerPosition(call, at).position);
      return words && h("p", { key: "way" }, words);
    };
    const card = (/** @type {[Mayday, ...Mayday[]]} */ [call, ...earlier]) =>
      h(
        "article",
        { key: call.id, "aria-label": `Mayday from ${call.device}` },
        h(
          "h3",
          callerHeadline(call),
          quoted(call.device),
          h("small", {}, quoted(call.crew), call.revoked && " · radio revoked"),
        ),
        [call, ...earlier.filter(({ text }) => text)].map((it) => said(it, at)),
        way(call),
        h("p", {}, "Last position: ", lastSeen(callerPosition(call, at))),
        doubtsOf(call, ...earlier),
      );
    return h(
      "section.team-maydays",
      { key: "team", "aria-label": "Maydays of your team-mates" },
      h(
        "h2",
        { role: "alert" },
        `▲ ${unit ? `${radios} in ${unit}` : count(radios, "team-mate")} calling mayday`,
        places,
      ),
      h(
        "div",
        { tabindex: 0 },
        callers.map(card),
        unit && unlisted > 0 && h("p.doubt", {}, `⚠ ${count(unlisted, "older mayday")} not listed here.`),
        unit && isRelayLost && h("p.doubt", {}, "⚠ The relay is out of reach, so these may have been cleared."),
        this.contact.status.chain[0]?.in_reach === false &&
          !(unit && isRelayLost) &&
          h("p.doubt", { key: "no relay" }, "⚠ Your crew's relay is out of reach, so these may have been cleared."),
        doubtNote(value, "There may be more."),
      ),
    );
  }

  /** @param {[Mayday, ...Mayday[]][]} callers Several, if handsets share this radio. */
  #own(callers) {
    const { contact } = this;
    const { revoked } = contact.status;
    const { at } = this.#feed;
    // The node does not say how far a mayday has got, and it may have got through before contact was lost.
    const passage =
      contact.isCutOff || revoked
        ? "This radio is cut off, and can't tell whether command has your mayday. Call it in by voice if you can."
        : "This radio has a path to command, but that does not mean that a person has seen it.";
    const row = (/** @type {[Mayday, ...Mayday[]]} */ calls) => [
      h(
        "div",
        {},
        h("b", { role: "alert" }, callers.length > 1 ? "▲ A mayday of this radio is up" : "▲ Your mayday is up"),
        h(
          "p.note",
          {},
          `Raised ${ago(at.aged(calls[0].age_ms))}`,
          calls[0].revoked && !revoked && ", on the radio that this one replaced",
        ),
        callers.length > 1 && h("p.note", {}, lastSeen(callerPosition(calls[0], at))),
        doubtsOf(...calls),
      ),
      revoked
        ? h("p", {}, "Clear it on your new radio, or ask your crew boss to.")
        : button("", "Clear…", () => askToClear(calls, contact), { "aria-label": "Clear my mayday" }),
    ];
    return h(
      "section.own-mayday",
      { key: "mayday", tabindex: 0, "aria-label": "This radio's maydays" },
      callers.flatMap(row),
      !contact.isLost && h("p", {}, passage),
    );
  }
}

/**
 * @param {Mayday[]} open
 * @param {Contact} contact
 */
function askToClear(open, contact) {
  ask({
    body: () => [
      heading("Clear your mayday?"),
      wordsOf(open),
      h("p", {}, "This tells every unit that you no longer need help."),
      contact.isCutOff &&
        h("p", {}, h("b", {}, "This radio is cut off, so command may go on looking for you. Say it by voice too.")),
    ],
    yes: () => "I no longer need help",
    act: (writer) => clear(writer, open, ""),
  });
}
