// What a leader has asked the unit's relay to do. A request is not an order until the relay has given it.

import { Alarm } from "../alarm.js";
import { h, quoted } from "../dom.js";
import { Moment } from "../feed.js";
import { headline } from "../news.js";
import { watchingMoves } from "../taps.js";
import { ago, HOUR_MS } from "../words.js";

/** @import { Request, Status } from "../types.js" */

/** A relay that is in reach has answered by then. */
const SLOW_MS = 10_000;
/** This long after it was given, a request is told by the order itself. */
const GIVEN_SHOWN_MS = 60_000;
/** The last request stays above the orders for this long if it has failed, which is twice as long as it is tried. */
const FAILED_LEADS_MS = 600_000;
const DEEDS = { evacuate: "evacuation", notice: "notice", cancel: "cancellation", account: "account" };

/** @param {Request} request */
const hasFailed = ({ state, trying, age_ms }) => state !== "given" && (!trying || age_ms > SLOW_MS);

/** @param {Request} request */
const version = ({ id, state, trying }) => `request ${id} ${state} ${trying}`;

export class Requests {
  #alarm = new Alarm();
  /** @type {{id: string, at: Moment} | undefined} The last request, and when it was last seen not to be given. */
  #open;

  /** @param {Status} status As it has just been read. */
  note({ requests = [] }) {
    if (requests[0] && requests[0].state !== "given") this.#open = { id: requests[0].id, at: new Moment() };
    const isNews = this.#alarm.check(requests.filter(hasFailed).map(version));
    if (isNews) watchingMoves(() => document.querySelector("main")?.scrollTo(0, 0));
  }

  /**
   * @param {Status} status
   * @param {string[]} ended The ids of the orders that are over.
   */
  view({ requests = [], chain }, ended) {
    const card = (/** @type {Request} */ request) => {
      const { id, unit, kind, state, trying, error, age_ms } = request;
      // That of a cancellation is an id, which no page shows.
      const text = kind === "cancel" ? "" : request.text;
      const isBad = hasFailed(request);
      // The strip of news may have room for the first words alone.
      const outcome = { given: "Given", not_sent: "NOT SENT", unknown: "MAY NOT BE SENT" }[state];
      const title = `${isBad || state === "given" ? outcome : "Sending"}: your ${DEEDS[kind]}`;
      const story = headline({ key: version(request), title, words: text, isGrave: true });
      return h(
        "article.card.request",
        { key: id, class: isBad && "failed" },
        h("h2", isBad ? story : {}, h("span", { role: "alert" }, state === "given" ? "✓ " : isBad && "⚠ ", title)),
        text && h("p.words", { key: "words" }, quoted(text)),
        error && h("p", { key: "error" }, "Refused: ", quoted(error)),
        isBad &&
          h(
            "p",
            { key: "advice" },
            h("b", {}, "Give it by voice, or send your crew a message. "),
            chain[0]?.in_reach === false && "No relay is in range. ",
            trying ? "Your radio keeps trying, for five minutes in all." : "Your radio has stopped trying.",
          ),
        h("p.note", {}, "For ", quoted(unit), ` · asked ${ago(age_ms)}`),
      );
    };
    // One that was given must not pass for a later one that was not.
    const sinceGiven = (/** @type {Request} */ it) => (it.id === this.#open?.id ? this.#open.at.elapsed : it.age_ms);
    const isOver = (/** @type {Request} */ it) => it.kind === "evacuate" && ended.includes(it.order ?? "");
    /** @type {(refused: Request, place: number) => boolean} Whether the leader's next request has put it right. */
    const isMended = ({ kind, unit, error }, place) => {
      const next = requests.slice(0, place).findLast((it) => !it.error);
      return (
        kind === "evacuate" && Boolean(error) && next?.state === "given" && next.kind === kind && next.unit === unit
      );
    };
    const shown = requests.filter((it, place) =>
      it.state === "given"
        ? place === 0 && sinceGiven(it) < GIVEN_SHOWN_MS && !isOver(it)
        : it.age_ms < HOUR_MS && !isMended(it, place),
    );
    const isUrgent = (/** @type {Request} */ it) =>
      it.state !== "given" && (it.trying || (it === requests[0] && it.age_ms < FAILED_LEADS_MS));
    return { open: shown.filter(isUrgent).map(card), ended: shown.filter((it) => !isUrgent(it)).map(card) };
  }
}
