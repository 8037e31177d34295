// The latest messages and critical events, each in full. Choosing one goes to its device.

import { Alarm } from "../alarm.js";
import { get } from "../api.js";
import { button, h, quoted } from "../dom.js";
import { doubtsOf } from "../doubt.js";
import { Feed, Moment } from "../feed.js";
import { Messages } from "../messages.js";
import { inTab } from "../storage.js";
import { ago, callersWords, label, number, place, reading, reasonForClearing } from "../words.js";

/** @import { Item, Story } from "../news.js" */
/** @import { Events, Maydays, Report } from "../types.js" */
/** @import { Desk } from "./desk.js" */

/** @typedef {Report & {at: Moment}} Dated */

const KEPT = 200;
const AGAIN_AFTER_MS = 5000;
/** After each read, the node is asked about this many maydays that it no longer lists. */
const ASKED_AT_ONCE = 10;
/** The kinds that tell of someone who is trapped or hurt. */
const GRAVE = /entrap|burnover|casevac|medevac|injur/i;

/** @param {Report} report */
const isMayday = ({ kind }) => kind?.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "") === "mayday";

/** @param {Report} report */
const isClearing = ({ kind, text }) => kind === "clear" && reasonForClearing(text ?? "") !== (text ?? "");

/**
 * Maydays have a pane of their own.
 * @param {Report} report
 * @returns {Story[]}
 */
function storyOf(report) {
  if (isMayday(report) || isClearing(report)) return [];
  const { id, kind, origin, text } = report;
  const title = `${label(kind ?? "report")} from ${origin}`;
  return [{ key: `report ${id}`, title, words: text ?? "", isGrave: GRAVE.test(kind ?? "") }];
}

export class Reports {
  #alarm = new Alarm();
  #cursor = `recent:${KEPT}`;
  /** @type {Map<string, {isCleared: boolean, list: string}>} What the node said of a mayday, and its list's `next` then. */
  #fates = new Map();
  #overheardWanted = KEPT;
  #slot;
  /** @type {Feed<Dated[]>} Newest first. */
  #feed = new Feed(
    (last) => this.#read(last ?? this.#recallUnread()),
    () => 1000,
  );

  /** @type {Feed<Map<string, Report>>} A report is read once, but its radio may be revoked later, and its doubts may end. */
  #again = new Feed(
    (last) => this.#readAgain(last),
    () => 1000,
  );

  /**
   * @param {Desk} desk
   * @param {import("../contact.js").Contact} contact
   */
  constructor(desk, contact) {
    this.desk = desk;
    this.#slot = `echelon grave reports ${contact.status.fingerprint} ${contact.status.node}`;
    this.messages = new Messages(contact);
    new Feed(
      () => this.#askFates(),
      () => 1000,
    );
  }

  /** @param {Dated[]} last */
  async #read(last) {
    /** @type {Events} */
    const page = await get("/v1/events", { class: "critical", after: this.#cursor });
    this.#cursor = page.next;
    const at = new Moment();
    const ids = new Set(page.events.map(({ id }) => id));
    const all = [
      ...page.events.map((report) => ({ ...report, at })).reverse(),
      ...last.filter(({ id }) => !ids.has(id)),
    ];
    const grave = (/** @type {Report} */ report) => storyOf(report).filter(({ isGrave }) => isGrave);
    // No run of lesser reports pushes out a grave one before it is read.
    const isOwed = (/** @type {Report} */ report) => grave(report).some((story) => this.desk.news.isUnread(story));
    const kept = [...all.slice(0, KEPT), ...all.slice(KEPT).filter(isOwed).slice(0, KEPT)];
    const unread = kept.filter(isOwed).map(({ at: _, ...report }) => ({ ...report, age_ms: null }));
    inTab.keep(this.#slot, JSON.stringify(unread));
    this.#alarm.check(kept.flatMap(grave).map(({ key }) => key));
    return kept;
  }

  /**
   * The grave reports that were unread before a reload. They may no longer be among the node's latest.
   * @returns {Dated[]}
   */
  #recallUnread() {
    /** @type {Report[]} */
    const reports = JSON.parse(inTab.recall(this.#slot) ?? "[]");
    return reports.map((report) => ({ ...report, at: new Moment() }));
  }

  /** @param {Map<string, Report> | undefined} last */
  async #readAgain(last) {
    if (this.desk.tab !== "reports" || (last && this.#again.at.elapsed < AGAIN_AFTER_MS)) return last;
    /** @type {Events} */
    const { events } = await get("/v1/events", { class: "critical", after: `recent:${KEPT}` });
    return new Map(events.map((report) => [report.id, report]));
  }

  /** A mayday that the list lacks may be cleared, or may only have left with its caller. */
  async #askFates() {
    const list = this.desk.maydays.value;
    if (!list || this.desk.tab !== "reports") return;
    const open = this.#openMaydays();
    const calls = this.#feed.value?.filter(isMayday).map(({ id }) => id) ?? [];
    this.#fates = new Map([...this.#fates].filter(([id]) => calls.includes(id)));
    const isSettled = (/** @type {string} */ id) =>
      open.has(id) || this.#fates.get(id)?.isCleared || this.#fates.get(id)?.list === list.next;
    for (const id of calls.filter((id) => !isSettled(id)).slice(0, ASKED_AT_ONCE)) {
      /** @type {Maydays} */
      const { is_cleared } = await get("/v1/maydays", { id });
      this.#fates.set(id, { isCleared: is_cleared === true, list: list.next });
    }
  }

  #openMaydays() {
    return new Set(this.desk.maydays.value?.maydays.map(({ id }) => id));
  }

  /**
   * All that are to or from this unit, and the newest of the rest.
   * @param {number} overheardMax
   */
  #said(overheardMax) {
    let overheard = 0;
    return this.messages.all.filter((message) => !this.messages.isOverheard(message) || overheard++ < overheardMax);
  }

  /** @returns {Item[]} */
  get unread() {
    const open = (/** @type {string} */ key) => () => this.desk.showTab("reports", key);
    const said = this.#said(KEPT).flatMap((message) => this.messages.storyOf(message) ?? []);
    const stories = said
      .concat((this.#feed.value ?? []).flatMap(storyOf))
      .filter((story) => this.desk.news.isUnread(story));
    return stories.map((story) => ({ ...story, open: open(story.key) }));
  }

  view() {
    const all = this.#feed.value;
    const open = this.#openMaydays();
    const reports = (all ?? []).map((it) => ({ it, card: this.#card(it, open.has(it.id)) }));
    const said = this.#said(this.#overheardWanted).map((it) => ({ it, card: this.#messageCard(it) }));
    const unshown = this.messages.all.length - said.length;
    const showMore = () => {
      this.#overheardWanted += KEPT;
    };
    const more = unshown > 0 && button("small", `Show earlier messages to other units (${number(unshown)})`, showMore);
    // Each list keeps its own order, as an age may be unknown.
    const cards = [];
    /** @type {(entry?: {it: {at: Moment, age_ms: number | null}}) => number} */
    const ageOf = (entry) => (entry ? (entry.it.at.aged(entry.it.age_ms) ?? Number.MAX_VALUE) : Infinity);
    while (reports.length + said.length > 0)
      cards.push((ageOf(said[0]) < ageOf(reports[0]) ? said : reports).shift()?.card);
    const quiet = h(
      "p.empty",
      { key: "quiet" },
      all ? "No critical report has reached this node" : "Looking for reports…",
    );
    return [
      h("div.scroll", { key: "reports" }, this.messages.sendButton("small"), cards.length > 0 ? cards : quiet, more),
    ];
  }

  /** @param {import("../message-log.js").Dated} message */
  #messageCard(message) {
    const { desk, messages } = this;
    const unread = [messages.storyOf(message) ?? []].flat().filter((story) => desk.news.isUnread(story));
    const title = h(
      "span",
      {},
      h("b.kind", {}, messages.title(message)),
      " ",
      unread.length > 0 && h("b.new", {}, "New"),
    );
    const choose = () => {
      desk.news.markRead(unread);
      desk.choose(message.from);
    };
    return button("order report", [title, ...messages.lines(message)], choose, {
      key: message.id,
      id: `message ${message.id}`,
    });
  }

  /**
   * @param {Report} report
   * @param {boolean} isOpen
   */
  #kind(report, isOpen) {
    if (isClearing(report)) return h("b.kind", {}, "mayday cleared by");
    if (!isMayday(report)) {
      return h("b.kind", { class: GRAVE.test(report.kind ?? "") && "grave" }, quoted(label(report.kind ?? "report")));
    }
    const isCleared = !isOpen && this.#fates.get(report.id)?.isCleared;
    return isCleared ? h("b.kind", {}, "mayday, now cleared:") : h("b.kind.grave", {}, "▲ mayday");
  }

  /**
   * @param {Dated} report
   * @param {boolean} isOpen
   */
  #card(report, isOpen) {
    const { id, origin, position, readings, age_ms, at } = report;
    const { revoked, doubts } = this.#again.value?.get(id) ?? report;
    const { desk } = this;
    const text = (isClearing(report) ? reasonForClearing : callersWords)(report.text ?? "");
    const figures = Object.entries(readings).map(([name, value]) => `${label(name)} ${reading(value)}`);
    const unread = storyOf(report).filter((story) => desk.news.isUnread(story));
    const marks = [revoked && h("b.pill", {}, "✕ radio revoked"), unread.length > 0 && h("b.new", {}, "New")];
    const lines = [
      h("span", {}, this.#kind(report, isOpen), " ", quoted(origin), " ", marks),
      text && h("span.words", {}, quoted(text)),
      figures.length > 0 && h("span", {}, figures.join(" · ")),
      h("small", {}, position && `${place(position)} · `, ago(at.aged(age_ms))),
      doubtsOf({ doubts }),
    ];
    const choose = () => {
      desk.news.markRead(unread);
      // The name may be another radio's by now.
      if (!revoked) desk.choose(origin);
    };
    return button("order report", lines, choose, { key: id, id: `report ${id}` });
  }
}
