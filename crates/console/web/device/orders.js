// The orders in a device's inbox, and the person's answers.

import { Alarm } from "../alarm.js";
import { get } from "../api.js";
import { button, h, quoted, warning } from "../dom.js";
import { isWhole, unlistedNote, unorderedNote } from "../doubt.js";
import { Feed, HOLD_S } from "../feed.js";
import { Lapsed } from "../lapsed.js";
import { wasAimed, watchingMoves } from "../taps.js";
import { ago, HOUR_MS, whom } from "../words.js";
import { Answers } from "./answers.js";

/** @import { Contact } from "../contact.js" */
/** @import { Inbox, RepeatReason, Tallies, Tally } from "../types.js" */

const NEWS = 2;

/** @type {Record<RepeatReason, string>} What the radio could not prove of an order. It binds all the same. */
const REPEATS = {
  before_start: "Act on it, unless you already have. It may date from before this radio started.",
  order_unknown: "Act on it, but its sender's orders may have come out of order.",
  age_unknown: "Act on it, but this radio can't tell its age, so it may have expired.",
};

/**
 * Notices, evacuations that are over and overruled moves share a rank, so that the latest news of any comes first.
 * @param {Tally} order
 */
function rank({ kind, state, clears, age_ms, unmoved }) {
  if (unmoved === "overruled") return NEWS;
  if (state === "standing")
    return { evacuate: 0, reassign: 1, notice: clears && (age_ms ?? 0) < HOUR_MS ? 1 : NEWS }[kind];
  return kind === "evacuate" ? NEWS : 3;
}

/**
 * It changes whenever the holder must look at the order again.
 * @param {Tally} order
 */
const version = ({ id, state, unmoved }) => `${id} ${state} ${unmoved}`;

export class Orders {
  #alarm = new Alarm();
  #cursor = "";
  /** @type {Map<string, RepeatReason>} By order. */
  #repeats = new Map();
  /** @type {Tallies | undefined} */
  #list;
  #lapsed = new Lapsed(({ state, clears }) => state === "standing" && !clears);
  /** @type {Set<string>} The orders whose cancellation is in the inbox. */
  #cancelled = new Set();
  #reads = 0;
  /** @type {Map<string, number>} By order and state, the read that first had it. */
  #firstRead = new Map();
  #answers = new Answers(() => this.#feed.refresh());
  #feed = new Feed(
    () => this.#read(),
    () => 2000,
  );

  /** @param {Contact} contact */
  constructor(contact) {
    this.contact = contact;
    this.device = contact.status.node;
    // The inbox says at once when there is news. It needs no timer, so it works in a hidden tab.
    new Feed(
      async () => {
        /** @type {Inbox} */
        const page = await get("/v1/inbox", { after: this.#cursor, wait: HOLD_S });
        this.#cursor = page.next;
        for (const { id, reason } of page.entries) if (reason) this.#repeats.set(id, reason);
        for (const { id, type } of page.entries) if (type === "cancelled") this.#cancelled.add(id);
        if (page.entries.length > 0) this.#feed.refresh();
      },
      () => 0,
    );
  }

  async #read() {
    /** @type {Tallies} */
    const list = await get("/v1/tallies", { state: "all", stale: "ok" });
    this.#list = list;
    const tallies = list.tallies.concat(this.#cancelledUnlisted(list));
    // A clearing outlasts its notice, which would deny it if it were struck out.
    const orders = tallies.filter(({ clears, state }) => !clears || state === "standing");
    this.#sort(orders);
    const isNews = this.#alarm.check(orders.filter(({ state }) => state !== "expired").map(version));
    if (isNews) watchingMoves(() => document.querySelector("main")?.scrollTo(0, 0));
    const isEvacuating = orders.some((order) => rank(order) === 0);
    document.title = `${isEvacuating ? "EVACUATE · " : ""}${this.device} · Echelon`;
    return orders;
  }

  /**
   * A radio that was away for long gets a cancellation in its inbox alone. The order must not just vanish.
   * @param {Tallies} list
   * @returns {Tally[]}
   */
  #cancelledUnlisted({ tallies }) {
    this.#lapsed.note(tallies);
    return this.#lapsed.all
      .filter(({ order, at }) => this.#cancelled.has(order.id) && at.elapsed < HOUR_MS)
      .map(({ order, at }) => ({ ...order, state: "cancelled", note: undefined, age_ms: at.aged(order.age_ms) }));
  }

  /** @param {Tally[]} orders */
  #sort(orders) {
    const read = this.#reads++;
    const keys = orders.map(version);
    this.#firstRead = new Map(keys.map((key) => [key, this.#firstRead.get(key) ?? read]));
    const turn = (/** @type {Tally} */ it) => (rank(it) === NEWS && this.#firstRead.get(version(it))) || 0;
    orders.sort((a, b) => rank(a) - rank(b) || turn(b) - turn(a));
  }

  /** @param {string} mayday */
  tellsOfClearing(mayday) {
    return this.#feed.value?.some(({ clears }) => clears === mayday) ?? false;
  }

  view() {
    const orders = this.#feed.value;
    const list = this.#list;
    if (!orders || !list) return [];
    const isUnsure = !isWhole(list) || this.#feed.error || this.contact.isLost;
    const words = isUnsure ? "No standing order is known here, but there may be one." : "No standing orders";
    const isNone = !list.standing && !orders.some(({ state }) => state === "standing");
    const none = isNone && h("p.empty", { key: "none" }, words);
    return [none, unlistedNote(list, "Ask your crew boss for them."), ...orders.map((order) => this.#card(order))];
  }

  /** @param {Tally} order */
  #card(order) {
    const { id, kind, state, issuer, target, text, clears, note, unmoved } = order;
    const deed = { evacuate: "Evacuate", notice: "Notice", reassign: `Reassign to ${order.to}` }[kind];
    const title = clears ? "A mayday of yours was cleared" : deed;
    const [problem, reason] = [this.#answers.problem(id), this.#repeats.get(id)];
    const end = { standing: unmoved === "overruled" && "Overruled", cancelled: "Cancelled", expired: "Expired" }[state];
    const isStanding = !end;
    return h(
      "article.card.order",
      { key: id, class: isStanding ? kind : "ended" },
      h(
        "h2",
        {},
        isStanding
          ? h("span", { role: kind === "evacuate" && "alert" }, unmoved && "In doubt: ", title)
          : [`${end}: `, h("s", {}, title)],
      ),
      text && h("p.words", { key: "words" }, quoted(text)),
      reason && isStanding && !unmoved && h("p.repeat", { key: "repeat" }, REPEATS[reason]),
      isStanding && reason !== "order_unknown" && unorderedNote(order),
      note && h("p", { key: "note" }, h("b", {}, note)),
      clears && h("p", { key: "again" }, "If you still need help, send a new mayday."),
      h(
        "p.note",
        {},
        ["From ", quoted(issuer), " to ", target === this.device ? "you" : quoted(whom(target))],
        // On an order that has ended, a bare age would read as that of its end.
        ` · issued ${ago(this.#feed.at.aged(order.age_ms))}`,
      ),
      isStanding &&
        h(
          "div.answers",
          { role: "group", "aria-label": "Your answer" },
          this.#answer(id, "accepted", "Accepted", order.accepted > 0),
          this.#answer(id, "unable", "Unable", order.unable > 0),
        ),
      problem && warning(problem),
    );
  }

  /**
   * @param {string} id
   * @param {string} reply
   * @param {string} label
   * @param {boolean} isGiven
   */
  #answer(id, reply, label, isGiven) {
    const give = (/** @type {MouseEvent} */ click) =>
      wasAimed(click)
        ? this.#answers.give(id, reply)
        : this.#answers.refuse(id, "The orders moved just as you tapped, so that answer was not saved. Tap again.");
    const mark = isGiven && h("span", { "aria-hidden": true }, "✓ ");
    return button("", [mark, label, this.#answers.unsaved(id) === reply && "…"], give, {
      "aria-pressed": isGiven,
      "data-instant": true,
    });
  }
}
