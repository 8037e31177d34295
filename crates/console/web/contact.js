// Whether this page has its node, and whether the node has the units above it.

import { Alarm, Siren } from "./alarm.js";
import { get, Refusal, signOut } from "./api.js";
import { button, h, quoted } from "./dom.js";
import { doubtKey, doubtWords, isOfEvacuation, names, whyStale } from "./doubt.js";
import { Feed, LOST_AFTER_MS, Moment } from "./feed.js";
import { headline } from "./news.js";
import { age, ago, atLeast, number } from "./words.js";

/** @import { Child } from "./dom.js" */
/** @import { Link, Status } from "./types.js" */

export class Contact {
  #feed = new Feed(
    () => this.#read(),
    () => 1000,
  );
  /** @type {Moment | undefined} When the node was first seen to be cut off, this time. */
  #lostCommand;
  #alarm = new Alarm();
  #siren = new Siren("lost");
  /** Whether the page has been touched since it lost its node. */
  #isLossNoticed = false;
  /** It needs no drawing, so it works in a hidden tab. */
  afterEachRead = () => {};

  /** @param {Status} status */
  constructor(status) {
    this.status = status;
    const notice = () => {
      this.#isLossNoticed = this.isLost;
      this.#siren.sound(false);
    };
    for (const touch of ["click", "keydown"]) addEventListener(touch, notice);
  }

  async #read() {
    try {
      this.status = await get("/v1/status");
    } catch (error) {
      // Silence alone would not do, as a phone that wakes has heard nothing either.
      this.#siren.sound(this.isLost && !this.#isLossNoticed);
      throw error;
    }
    this.#isLossNoticed = false;
    this.#siren.sound(false);
    this.#lostCommand = this.isCutOff ? (this.#lostCommand ?? new Moment()) : undefined;
    this.#alarm.check(this.doubtedEvacuations.map(doubtKey));
    this.afterEachRead();
    return this.status;
  }

  /** Each page shows these as it shows an evacuation. */
  get doubtedEvacuations() {
    return this.status.doubts?.filter(isOfEvacuation) ?? [];
  }

  /** The name that orders and messages to this node have. That is the whole incident's on either command post. */
  get unit() {
    return this.status.tier === "ic" ? "ic" : this.status.node;
  }

  get #retirement() {
    return this.status.doubts?.find(({ code }) => code === "retired");
  }

  get getsNoOrders() {
    return Boolean(this.status.revoked || this.#retirement);
  }

  /** The node's uptime now, or a little less, unless it has restarted since it was last read. */
  get uptime() {
    return this.status.uptime_ms + this.#feed.at.elapsed;
  }

  get isLost() {
    return this.#feed.at.elapsed > LOST_AFTER_MS;
  }

  get isCutOff() {
    return this.status.chain.at(-1)?.in_reach === false;
  }

  get isStale() {
    return this.status.state !== "ready" || Boolean(this.status.unheard?.length);
  }

  /**
   * All that the reader must know before trusting the rest of the page.
   * @param {string} whileCutOff What still works.
   * @param {(doubt: import("./types.js").Doubt) => Child[]} remedy The buttons that end a doubt, if any do.
   */
  warnings(whileCutOff, remedy = () => []) {
    const { chain, state, unheard, clashes, revoked, via, doubts = [] } = this.status;
    const trouble = Feed.trouble();
    const highest = chain.findLast((above) => above.in_reach);
    const since = this.#lostCommand ? `For over ${atLeast(this.#lostCommand.elapsed)}. ` : "";
    if (trouble instanceof Refusal && trouble.code === "unauthorized") {
      const again = button("small", "Sign in again", signOut);
      return [banner("grave", "Not updating", "The node no longer takes this page's token. ", again)];
    }
    if (this.isLost) {
      const last = `All that you see is ${age(this.#feed.at.elapsed)} old, and nothing can be sent. Still trying.`;
      return [banner("grave", "This page has lost its node", last)];
    }
    if (revoked) {
      const meaning = "No one hears it. It can't send a mayday or get an order. Use voice, and get another radio.";
      return [banner("grave", "This radio has been revoked or replaced", meaning)];
    }
    const retirement = this.#retirement;
    const what = this.status.tier === "device" ? "radio" : "unit";
    return [
      retirement && banner("grave", `This ${what} is retired, and gets no orders`, ...doubtWords(retirement)),
      trouble instanceof Error && banner("grave", "Part of this page is not updating", whyFailing(trouble)),
      this.status.cannot_save &&
        banner(
          "grave",
          "This node's disk is failing",
          "You get orders, but they are not confirmed. What you send may be refused, even a mayday. Use voice too.",
        ),
      this.isCutOff &&
        banner(
          "cut",
          "Cut off from command",
          since,
          ...(highest ? ["You reach as far as ", quoted(highest.unit), ". "] : ["No unit above is in reach. "]),
          whileCutOff,
        ),
      via && !this.isCutOff ? h("p.banner", { key: "via" }, h("span", {}, "In contact via ", quoted(via))) : null,
      this.isStale &&
        banner(
          "warn",
          state === "catching_up" ? "Catching up" : "Not the whole picture",
          ...whyStale({ unheard }),
          " Orders, maydays and people may be missing or old.",
        ),
      clashes?.length
        ? banner(
            "grave",
            "One identity is on two radios",
            ...names(clashes),
            ": the position and answers shown may be either radio's. Tell the radio technician.",
          )
        : null,
      ...doubts
        .filter((doubt) => !isOfEvacuation(doubt) && doubt !== retirement)
        .map((doubt) => keyedBanner(doubtKey(doubt), "warn", "In doubt", [...doubtWords(doubt), ...remedy(doubt)])),
    ];
  }

  /** The quiet sign that all is well. */
  badge() {
    const { parent, links } = this.status;
    if (this.isLost || this.isCutOff || this.isStale || this.getsNoOrders || this.status.cannot_save) return null;
    const silences = links.flatMap(({ role, silent_ms }) => (role === "child" ? [] : (silent_ms ?? [])));
    const last = parent && silences.length > 0 && `radio heard ${ago(this.#feed.at.aged(Math.min(...silences)))}`;
    return h(
      "span.badge",
      {},
      h("span", { role: "status" }, "✓ ", parent ? "Path to command" : "Live"),
      " ",
      last && h("span", {}, last),
    );
  }

  links() {
    const rank = (/** @type {Link} */ link) => ["post", "parent", "child", "spare"].indexOf(link.role);
    const links = this.status.links.toSorted((a, b) => rank(a) - rank(b));
    const rows = links.map((link) => linkRow(link, this.#feed.at));
    const nets = this.status.nets?.map(netRow);
    return [nets && table(["Net", "Radio", "Heard"], nets), table(["Link", "State", "Out", "In", "Round trip"], rows)];
  }
}

/**
 * The browser's own words for a failure mean nothing to the reader.
 * @param {Error} error
 */
const whyFailing = (error) =>
  error instanceof Refusal ? error.message : "The node is slow to answer, or does not. Still trying.";

/**
 * @param {string} tone
 * @param {string} title
 * @param {Child[]} words
 */
export const banner = (tone, title, ...words) => keyedBanner(title, tone, title, words);

/**
 * @param {string} key
 * @param {string} tone
 * @param {string} title
 * @param {Child[]} words
 */
export function keyedBanner(key, tone, title, words) {
  const story = headline({ key, title, isGrave: tone === "grave", mayRecur: true });
  // Only the title is an alert, or a screen reader would repeat the words each time that an age in them grows.
  return h(
    "div.banner",
    { key, class: tone },
    h("strong", { role: "alert", ...story }, "⚠ ", title),
    h("span", {}, words),
  );
}

/**
 * @param {Link} link
 * @param {Moment} at
 */
function linkRow(link, at) {
  /** @type {(top: Child, below: string) => Child} */
  const cell = (top, below) => h("td", {}, top, h("small", {}, below));
  /** @type {(loss: number, kbps: number) => Child} */
  const way = (loss, kbps) =>
    link.up ? cell(`${Math.round(loss * 100)}% lost`, `${number(kbps)} kbps`) : cell("–", "");
  const state = link.up ? h("span.good", {}, "✓ Up") : h("strong.bad", {}, "✕ Down");
  return h(
    "tr",
    { key: link.peer },
    h("th", { scope: "row" }, quoted(link.peer), h("small", {}, link.role)),
    cell(state, link.silent_ms === null ? "not heard yet" : `heard ${age(at.aged(link.silent_ms))} ago`),
    way(link.loss_out, link.kbps_out),
    way(link.loss_in, link.kbps_in),
    h("td", {}, link.up && link.rtt_ms !== null ? `${number(link.rtt_ms)} ms` : "–"),
  );
}

/**
 * @param {string[]} titles
 * @param {Child[]} rows
 */
function table(titles, rows) {
  const head = titles.map((title) => h("th", { scope: "col" }, title));
  return h("table.links", {}, h("thead", {}, h("tr", {}, head)), h("tbody", {}, rows));
}

/** @param {import("./types.js").Net} net */
function netRow({ role, head, channel, heard, address, connected, busy }) {
  const state = connected
    ? [h("span.good", {}, "✓ Connected"), h("small", {}, `at least ${Math.round(busy * 100)}% busy`)]
    : h("strong.bad", {}, address ? "✕ Unplugged" : "✕ None");
  return h(
    "tr",
    { key: role },
    h("th", { scope: "row" }, quoted(head), h("small", {}, role, channel && [", channel ", quoted(channel)])),
    h("td", {}, state),
    h("td", {}, heard.length > 0 ? [number(heard.length), h("small", {}, names(heard))] : "No one"),
  );
}
