// The orders in a device's inbox, and the person's answers.

import { Alarm } from "../alarm.js";
import { commandPath, explain, get, Writer } from "../api.js";
import { button, h, quoted, redraw, warning } from "../dom.js";
import { Feed, HOLD_S, Moment } from "../feed.js";
import { ago, whom } from "../words.js";

/** @import { Tallies, Tally } from "../types.js" */

/** When cards have just moved, a tap may have been meant for the one that was there before. */
const SETTLE_MS = 700;
const HOUR_MS = 3_600_000;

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
  #cursor = "now";
  #layout = "";
  #moved = new Moment();
  /** @type {Map<string, string>} By order, why its answer was not saved. */
  #problems = new Map();
  #feed = new Feed(
    () => this.#read(),
    () => 2000,
  );

  /** @param {string} device */
  constructor(device) {
    this.device = device;
    // The inbox says at once when there is news. It needs no timer, so it works in a hidden tab.
    new Feed(
      async () => {
        /** @type {{entries: unknown[], next: string}} */
        const page = await get("/v1/inbox", { after: this.#cursor, wait: HOLD_S });
        this.#cursor = page.next;
        if (page.entries.length > 0) this.#feed.refresh();
      },
      () => 0,
    );
  }

  async #read() {
    /** @type {Tallies} */
    const { tallies } = await get("/v1/tallies", { state: "all", stale: "ok" });
    const orders = tallies.toSorted((a, b) => rank(a) - rank(b));
    const isNews = this.#alarm.check(
      orders.filter(({ state }) => state !== "expired").map(({ id, state }) => id + state),
    );
    if (isNews) document.querySelector("main")?.scrollTo(0, 0);
    const isEvacuating = orders.some((order) => rank(order) === 0);
    document.title = `${isEvacuating ? "EVACUATE · " : ""}${this.device} · Echelon`;
    const layout = orders.map(({ id }) => id).join();
    if (layout !== this.#layout) {
      [this.#layout, this.#moved] = [layout, new Moment()];
      setTimeout(redraw, SETTLE_MS);
    }
    return orders;
  }

  view() {
    const orders = this.#feed.value;
    if (!orders) return [];
    const none =
      !orders.some(({ state }) => state === "standing") && h("p.empty", { key: "none" }, "No standing orders");
    return [none, ...orders.map((order) => this.#card(order))];
  }

  /** @param {Tally} order */
  #card(order) {
    const { id, kind, state, issuer, target, text, clears } = order;
    const deed = { evacuate: "Evacuate", notice: "Notice", reassign: `Reassign to ${order.to}` }[kind];
    const title = clears ? "A mayday of yours was cleared" : deed;
    const problem = this.#problems.get(id);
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
      clears && isStanding && h("p", { key: "again" }, "If you still need help, send a new mayday."),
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
    const isSettled = () => this.#moved.elapsed >= SETTLE_MS;
    const give = async () => {
      if (isGiven || !isSettled()) return;
      this.#problems.delete(id);
      await new Writer().post(`${commandPath(id)}/reply`, { reply }).catch((error) => {
        this.#problems.set(id, explain(error));
      });
      this.#feed.refresh();
    };
    const mark = isGiven && h("span", { "aria-hidden": true }, "✓ ");
    return button("", [mark, label], give, { "aria-pressed": isGiven, "aria-disabled": !isSettled() });
  }
}
