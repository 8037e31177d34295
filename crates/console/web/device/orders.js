// The orders in a device's inbox, and the person's answers.

import { Alarm, Siren } from "../alarm.js";
import { commandPath, get, onlyReads } from "../api.js";
import { formerUnit, withAllChains } from "../chain.js";
import { h } from "../dom.js";
import { doubtsOf, isWhole, unlistedNote } from "../doubt.js";
import { Feed, HOLD_S } from "../feed.js";
import { Lapsed } from "../lapsed.js";
import { watchingMoves } from "../taps.js";
import { HOUR_MS } from "../words.js";
import { Answers } from "./answers.js";
import { doubtedEvacuationCard, orderCard, version } from "./cards.js";
import { asAlert } from "./early.js";

/** @import { Contact } from "../contact.js" */
/** @import { Entry, Inbox, RollCall, Status, Tallies, Tally } from "../types.js" */
/** @import { Order } from "./cards.js" */

const NEWS = 3;

/**
 * Notices, evacuations that are over and overruled moves share a rank, so that the latest news of any comes first.
 * @param {Order} order
 */
function rank({ kind, state, clears, age_ms, unmoved, former }) {
  if (unmoved === "overruled") return NEWS;
  if (state !== "standing") return kind === "evacuate" ? NEWS : NEWS + 1;
  return { evacuate: former ? 1 : 0, reassign: 2, notice: clears && (age_ms ?? 0) < HOUR_MS ? 2 : NEWS }[kind];
}

/** @param {Tally} order */
const answerKey = ({ id, answer_version }) => `${id} ${answer_version}`;

/**
 * An order sounds again once it can be answered.
 * @param {Order} order
 */
const soundKey = ({ id, awaits }) => `${id} ${awaits}`;

export class Orders {
  #alarm = new Alarm();
  #siren = new Siren("evacuation");
  /** @type {Set<string>} The evacuations that a touch has silenced, as this page can't answer them. */
  #silenced = new Set();
  #cursor = "";
  /** @type {Map<string, Entry>} By order, the inbox's last entry. */
  #entries = new Map();
  /** @type {Entry[]} The evacuations whose entries wait for their turn. */
  #alerts = [];
  /** When the orders last had news. */
  newsAt = 0;
  /** @type {Tallies | undefined} */
  #list;
  #lapsed = new Lapsed(({ state, clears }) => state === "standing" && !clears);
  #reads = 0;
  /** @type {Map<string, number>} By order and state, the read that first had it. */
  #firstRead = new Map();
  /** @type {Map<string, Order["said"]>} By order and version of its answer, what came with that. */
  #reasons = new Map();
  #fix;
  #answers;
  #feed = new Feed(
    () => this.#read(),
    () => 2000,
  );

  /**
   * @param {Contact} contact
   * @param {import("./own-fix.js").OwnFix} fix
   */
  constructor(contact, fix) {
    this.#fix = fix;
    this.contact = contact;
    this.device = contact.status.node;
    this.#answers = new Answers(contact, fix, () => this.#feed.refresh());
    const touched = () => {
      const mute = this.#feed.value?.filter(({ awaits }) => awaits || contact.status.revoked || onlyReads());
      this.#silenced = new Set(mute?.map(soundKey));
      this.#sound(this.#feed.value);
    };
    // This comes after a button's own action, so the tap on an answer ends the sound at once.
    for (const touch of ["click", "keydown"]) addEventListener(touch, touched);
    // The inbox says at once when there is news. It needs no timer, so it works in a hidden tab.
    new Feed(
      async () => {
        /** @type {Inbox} */
        const page = await get("/v1/inbox", { after: this.#cursor, wait: HOLD_S });
        this.#cursor = page.next;
        for (const entry of page.entries) this.#entries.set(entry.id, entry);
        const hasAlerted = this.#alerts.length > 0;
        this.#alerts = page.alerts ?? [];
        if (page.entries.length > 0 || page.alerts || hasAlerted) this.#feed.refresh();
      },
      () => 0,
    );
  }

  async #read() {
    // An alert that has gone by now is in the list that follows, so the order is on show throughout.
    const [readAt, alerts] = [performance.now(), this.#alerts];
    /** @type {Tallies} */
    const list = await get("/v1/tallies", { state: "all", stale: "ok" });
    /** @type {Status | undefined} One from before the list could call the new unit's order a former one's. */
    const status = await get("/v1/status")
      .then((it) => withAllChains(/** @type {Status} */ (it), list.tallies))
      .catch(() => undefined);
    await this.#readReasons(list.tallies);
    this.#list = list;
    const tallies = list.tallies.concat(this.#cancelledUnlisted(list));
    // A clearing outlasts its notice, which would deny it if it were struck out.
    const entered = tallies
      .filter(({ id, spared }) => !spared || this.#entries.has(id))
      .filter(({ clears, state }) => !clears || state === "standing")
      .map((order) => ({
        ...order,
        former: status && formerUnit(order, status),
        said: this.#reasons.get(answerKey(order)),
        readAt,
      }));
    const early = alerts.filter(({ id }) => !entered.some((order) => order.id === id));
    /** @type {Order[]} */
    const all = [...early.map((entry) => asAlert(entry, readAt)), ...entered];
    // An old route is never on show beside the one that has taken its place, even struck out.
    const oldRoutes = new Set(all.flatMap(({ replaces }) => replaces ?? []));
    const orders = all.filter(({ id }) => !oldRoutes.has(id));
    this.#sort(orders);
    const isNews = this.#alarm.check(orders.filter(({ state }) => state !== "expired").map(version));
    if (isNews) this.newsAt = performance.now();
    if (isNews) watchingMoves(() => document.querySelector("main")?.scrollTo(0, 0));
    this.#sound(orders);
    document.title = `${this.#mustLeave(orders) ? "EVACUATE · " : ""}${this.device} · Echelon`;
    return orders;
  }

  /** @param {Order[]} orders */
  #sound(orders = []) {
    const standing = orders.filter(({ kind, state }) => kind === "evacuate" && state === "standing");
    this.#siren.sound(standing.some((order) => !this.#answers.isGiven(order) && !this.#silenced.has(soundKey(order))));
  }

  /** @param {Order[]} orders */
  #mustLeave(orders = []) {
    return orders.some((order) => rank(order) === 0) || this.contact.doubtedEvacuations.length > 0;
  }

  /** The ids of the evacuations that stand for this radio. */
  get evacuations() {
    return (this.#feed.value ?? []).filter((order) => rank(order) === 0).map(({ id }) => id);
  }

  /** The ids of the orders that are over. */
  get ended() {
    return (this.#feed.value ?? []).filter(({ state }) => state !== "standing").map(({ id }) => id);
  }

  get isEvacuating() {
    return this.#mustLeave(this.#feed.value);
  }

  /**
   * A failure holds up no order, and the next read tries again.
   * @param {Tally[]} orders
   */
  async #readReasons(orders) {
    const [known, reasons] = [this.#reasons, new Map()];
    for (const order of orders.filter(({ state, accepted, unable }) => state === "standing" && accepted + unable > 0)) {
      const key = answerKey(order);
      const keep = (/** @type {RollCall} */ call) =>
        reasons.set(key, {
          text: call.reasons?.[this.device],
          people: call.safe_answers?.find(({ device }) => device === this.device)?.people,
        });
      if (known.has(key)) reasons.set(key, known.get(key));
      else
        await /** @type {Promise<RollCall>} */ (
          get(commandPath(order.id), { names: "true", own: "true", stale: "ok" })
        ).then(keep, () => {});
    }
    this.#reasons = reasons;
  }

  /**
   * A radio that was away for long gets a cancellation in its inbox alone. The order must not just vanish.
   * @param {Tallies} list
   * @returns {Tally[]}
   */
  #cancelledUnlisted({ tallies }) {
    this.#lapsed.note(tallies);
    return this.#lapsed.all
      .filter(({ order, at }) => this.#entries.get(order.id)?.type === "cancelled" && at.elapsed < HOUR_MS)
      .map(({ order, at }) => {
        const doubts = this.#entries.get(order.id)?.doubts;
        return { ...order, state: "cancelled", note: undefined, doubts, age_ms: at.aged(order.age_ms) };
      });
  }

  /** @param {Order[]} orders */
  #sort(orders) {
    const read = this.#reads++;
    const keys = orders.map(version);
    this.#firstRead = new Map(keys.map((key) => [key, this.#firstRead.get(key) ?? read]));
    const turn = (/** @type {Order} */ it) => (rank(it) === NEWS && this.#firstRead.get(version(it))) || 0;
    orders.sort((a, b) => rank(a) - rank(b) || turn(b) - turn(a));
  }

  /** @param {string} mayday */
  tellsOfClearing(mayday) {
    return this.#feed.value?.some(({ clears }) => clears === mayday) ?? false;
  }

  /**
   * The cards that must be acted on, and then those that are only news.
   * @param {boolean} isCalling Whether this radio has a mayday open.
   */
  view(isCalling) {
    const orders = this.#feed.value;
    const list = this.#list;
    const doubted = this.contact.doubtedEvacuations.map(doubtedEvacuationCard);
    if (!orders || !list) return { live: doubted, past: [] };
    const isUnsure = !isWhole(list) || this.#feed.error || this.contact.isLost || this.contact.getsNoOrders;
    const words = isUnsure ? "No standing order is known here, but there may be one." : "No standing orders";
    const isNone = doubted.length === 0 && !list.standing && !orders.some(({ state }) => state === "standing");
    const none = isNone && h("p.empty", { key: "none" }, words);
    const sure = orders.filter((order) => rank(order) === 0).length;
    const { status, isCutOff } = this.contact;
    const setting = {
      status,
      at: this.#feed.at,
      answers: this.#answers,
      fix: this.#fix,
      isEvacuating: sure > 0,
      isCutOff,
      isCalling,
    };
    const cards = orders.map((order) => orderCard(order, this.#entries.get(order.id)?.reason, setting));
    // An evacuation that is sure comes before one that is in doubt.
    const notes = [doubtsOf(list), unlistedNote(list, "Ask your crew boss for them.")];
    const live = orders.filter((order) => rank(order) < NEWS).length;
    return {
      live: [none, ...cards.slice(0, sure), ...doubted, ...notes, ...cards.slice(sure, live)],
      past: cards.slice(live),
    };
  }
}
