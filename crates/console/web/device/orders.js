// The orders in a device's inbox, and the person's answers.

import { Alarm } from "../alarm.js";
import { get } from "../api.js";
import { button, h, quoted, warning } from "../dom.js";
import { Feed, HOLD_S } from "../feed.js";
import { wasAimed, watchingMoves } from "../taps.js";
import { ago, HOUR_MS, whom } from "../words.js";
import { Answers } from "./answers.js";

/** @import { Contact } from "../contact.js" */
/** @import { Inbox, RepeatReason, Tallies, Tally } from "../types.js" */

/** @type {Record<RepeatReason, string>} What the radio could not prove of an order. It binds all the same. */
const REPEATS = {
  before_start: "Act on it, unless you already have. It may date from before this radio started.",
  order_unknown: "Act on it, but its sender's orders may have come out of order.",
  age_unknown: "Act on it, but this radio can't tell its age, so it may have expired.",
};

/**
 * That an evacuation is over, or that a mayday has just been cleared, matters more than any notice.
 * @param {Tally} order
 */
function rank({ kind, state, clears, age_ms }) {
  if (state === "standing")
    return { evacuate: 0, reassign: 1, notice: clears && (age_ms ?? 0) < HOUR_MS ? 1 : 3 }[kind];
  return kind === "evacuate" ? 2 : 4;
}

export class Orders {
  #alarm = new Alarm();
  #cursor = "";
  /** @type {Map<string, RepeatReason>} By order. */
  #repeats = new Map();
  #isStale = false;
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
        if (page.entries.length > 0) this.#feed.refresh();
      },
      () => 0,
    );
  }

  async #read() {
    /** @type {Tallies} */
    const { tallies, stale } = await get("/v1/tallies", { state: "all", stale: "ok" });
    this.#isStale = Boolean(stale);
    // A clearing outlasts its notice, which would deny it if it were struck out.
    const orders = tallies.filter(({ clears, state }) => !clears || state === "standing");
    orders.sort((a, b) => rank(a) - rank(b));
    const isNews = this.#alarm.check(
      orders.filter(({ state }) => state !== "expired").map(({ id, state }) => id + state),
    );
    if (isNews) watchingMoves(() => document.querySelector("main")?.scrollTo(0, 0));
    const isEvacuating = orders.some((order) => rank(order) === 0);
    document.title = `${isEvacuating ? "EVACUATE · " : ""}${this.device} · Echelon`;
    return orders;
  }

  /** @param {string} mayday */
  tellsOfClearing(mayday) {
    return this.#feed.value?.some(({ clears }) => clears === mayday) ?? false;
  }

  view() {
    const orders = this.#feed.value;
    if (!orders) return [];
    const { isCutOff, isLost, status } = this.contact;
    const isUnsure = this.#isStale || this.#feed.error || isCutOff || isLost || status.revoked;
    const words = isUnsure ? "No standing order is known here, but there may be one." : "No standing orders";
    const none = !orders.some(({ state }) => state === "standing") && h("p.empty", { key: "none" }, words);
    return [none, ...orders.map((order) => this.#card(order))];
  }

  /** @param {Tally} order */
  #card(order) {
    const { id, kind, state, issuer, target, text, clears, note } = order;
    const deed = { evacuate: "Evacuate", notice: "Notice", reassign: `Reassign to ${order.to}` }[kind];
    const title = clears ? "A mayday of yours was cleared" : deed;
    const [problem, reason] = [this.#answers.problem(id), this.#repeats.get(id)];
    const isStanding = state === "standing";
    return h(
      "article.card.order",
      { key: id, class: isStanding ? kind : "ended" },
      h(
        "h2",
        {},
        isStanding
          ? h("span", { role: kind === "evacuate" && "alert" }, title)
          : [state === "cancelled" ? "Cancelled: " : "Expired: ", h("s", {}, title)],
      ),
      text && h("p.words", { key: "words" }, quoted(text)),
      reason && isStanding && h("p.repeat", { key: "repeat" }, REPEATS[reason]),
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
