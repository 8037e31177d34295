// All that a unit's page knows, and what its reader has chosen.

import { Alarm } from "../alarm.js";
import { commandPath, get, isNotFound, Refusal } from "../api.js";
import { superiors, withAllChains } from "../chain.js";
import { quoted, redraw } from "../dom.js";
import { EndedMaydays, storyOfEnding } from "../ended-maydays.js";
import { Feed, Moment } from "../feed.js";
import { Lapsed } from "../lapsed.js";
import { byCaller, callerPosition, MAYDAYS_AT_ONCE, readMaydays } from "../maydays.js";
import { endBesideLive, News } from "../news.js";
import { inTab } from "../storage.js";
import { addressee } from "../words.js";
import { BANNERS_MAX, FormerEvacuations, storyOf } from "./above.js";
import { tellOfUnlisted } from "./maydays.js";
import { endedBadly } from "./orders.js";
import { nameOf, Picture } from "./picture.js";
import { remembered } from "./remembered.js";
import { Reports } from "./reports.js";
import { isLiveEvacuation, isOldRoute } from "./safety.js";
import { Silent } from "./silent.js";
import { identify, needsSightings } from "./sought.js";
import { Unable } from "./unable.js";

/** @import { Contact } from "../contact.js" */
/** @import { Story } from "../news.js" */
/** @import { Command, Mayday, Maydays, Position, RollCall, Status, Summary, Tallies, Tally } from "../types.js" */
/** @import { Part } from "./roll-call.js" */

/** The tree starts with a second tier on show, if that has no more units than this. */
const UNFOLDED_MAX = 12;
const EVEN_IF_STALE = { stale: "ok" };

/** @typedef {"orders" | "missing" | "reports" | "health" | "links"} Tab */

/**
 * For a read of a unit below this one, which may have left at any moment. The rest of the page must go on without it.
 * @template T
 * @param {Promise<T>} read
 */
const unlessRefused = (read) => read.catch((error) => (error instanceof Refusal ? undefined : Promise.reject(error)));

/** @param {RollCall | undefined} call */
const countRows = (call) => (call?.not_safe?.length ?? 0) + (call?.safe_answers?.length ?? 0);

const callers = remembered((/** @type {Maydays | undefined} */ list) => byCaller(list?.maydays ?? []));

export class Desk {
  /** @type {string | undefined} The key of the device that the reader is looking at. */
  deviceKey;
  /** @type {string | undefined} The order whose roll call is open. */
  order;
  /** @type {Part} */
  part = "pending";
  /** @type {Tab} */
  tab = "orders";
  search = "";
  /** Counts the times that the reader has asked the map to go somewhere. */
  journeys = 0;
  /** @type {string[] | undefined} The devices that the last journey was to, if it was to several. */
  party;
  /** @type {((point: Position | undefined) => void) | undefined} While a question waits for a point on the map. */
  takePoint;

  /** @type {Tally[]} Standing evacuations from the units above, those of this whole unit first. */
  fromAbove = [];
  lapsed = new Lapsed(endedBadly);
  /** @type {Set<string>} The units whose rows the tree has drawn from a search. */
  found = new Set();

  #alarms = { maydays: new Alarm(), orders: new Alarm(), unable: new Alarm() };
  /** @type {Tally[]} */
  #allOrders = [];
  #unable = new Unable(
    () => this.#allOrders,
    (withdrawn) => {
      this.news.forget(withdrawn);
      this.#alarms.unable.check(this.#unable.stories.filter((it) => this.news.isUnread(it)).map(({ key }) => key));
    },
  );
  #silent = new Silent(
    () => {
      const { devices = 0, present = 0 } = this.summaries.value?.get(this.me) ?? {};
      // A target that has left the roster is in no summary.
      return this.#allOrders.filter(
        ({ pending, left, released }) => present < devices || pending + left > 0 || released,
      );
    },
    () => this.news,
  );
  #endedMaydays = new EndedMaydays();
  #maydaysWanted = MAYDAYS_AT_ONCE;
  /** @type {(Story & {id: string})[]} What this unit must be told of orders. */
  #stories = [];
  /** @type {Status["chain"]} The units that it is also under, while a move is unsaved. */
  #otherChains = [];
  /** @type {Set<string> | undefined} The orders that had ended when the page opened. */
  #endedBefore;
  #slot;
  #unitKey = "";
  /** @type {string | undefined} The mayday that the reader is looking at. */
  #call;

  /** @type {Feed<Picture>} The larger it is, the less often the node is made to list it. */
  picture = new Feed(
    (last) => this.#readPicture(last),
    (picture) => Math.max(1000, (picture?.size ?? 0) / 8),
  );
  /** @type {Feed<Map<string, Summary>>} Of the units on show. */
  summaries = new Feed(
    () => this.#readSummaries(),
    () => 1000,
  );
  /** @type {Feed<Tallies & {unit: string}>} */
  orders = new Feed(
    () => this.#readOrders(),
    () => 1000,
  );
  /** This changes at every read, so it is kept apart from the roll call. */
  #targetsAge = { ms: /** @type {number | null} */ (null), at: new Moment() };
  /** Likewise, where those of its pending were whom the picture lacks. */
  offRoster = { all: /** @type {ReturnType<typeof identify>["offRoster"]} */ (new Map()), at: new Moment() };
  /** @type {ReturnType<typeof identify>["keys"]} Likewise, by list, the keys of those whom it names, if their names won't do. */
  sought = {};
  /** @type {Feed<Record<string, string[]>>} On a post, the radios of each retired crew that is still awaited. */
  lingering = new Feed(
    async () => (this.me === "ic" && this.offRoster.all.size > 0 ? (await get("/v1/units")).lingering : undefined),
    () => 2000,
  );
  /** @type {Feed<RollCall>} */
  #rollCall = new Feed(
    () => this.#readRollCall(),
    (call) => (call?.pending.length ? 250 + call.pending.length / 50 : 1000) + countRows(call) / 20,
  );
  /** @type {Feed<Maydays>} */
  maydays = new Feed(
    (last) => this.#readMaydays(last),
    // In a flood the node would do nothing but list them.
    (list) => (list && list.total > 100 ? 1000 : 0),
  );

  /** @param {Contact} contact */
  constructor(contact) {
    this.contact = contact;
    /** The unit that this node answers for. */
    this.me = contact.unit;
    this.news = new News(contact.status);
    this.formerEvacuations = new FormerEvacuations(contact.status);
    this.reports = new Reports(this, contact);
    /** The unit that the reader has chosen. */
    this.unit = this.me;
    this.expanded = new Set([this.me]);
    this.#slot = `echelon view ${contact.status.fingerprint} ${contact.status.node}`;
    // An earlier release kept the device by its name.
    const { expanded = [], device: deviceKey, ...choices } = JSON.parse(inTab.recall(this.#slot) ?? "{}");
    Object.assign(this, { deviceKey }, choices, { expanded: new Set([this.me, ...expanded]) });
  }

  /** Keeps the reader's choices through a reload, and above all whom **Evacuate** is for. */
  keepChoices() {
    const { unit, deviceKey, order, part, tab } = this;
    inTab.keep(this.#slot, JSON.stringify({ unit, deviceKey, order, part, tab, expanded: [...this.expanded] }));
  }

  /** The news that has no heading on the page. */
  get unheaded() {
    const banners = new Set(this.fromAbove.slice(0, BANNERS_MAX).map(({ id }) => id));
    const orders = this.#stories.filter(({ id }) => !banners.has(id));
    const unlisted = this.#endedMaydays.all.filter(({ isCleared }) => !isCleared);
    return [
      ...unlisted.map((ending) => ({ ...storyOfEnding(ending), open: () => tellOfUnlisted(ending) })),
      ...this.#unable.stories.map(({ id, ...story }) => ({ ...story, open: () => this.showOrder(id, "unable") })),
      ...this.#silent.stories.map(({ id, ...story }) => ({ ...story, open: () => this.showOrder(id, "not_safe") })),
      ...orders.map(({ id, ...story }) => ({ ...story, open: () => this.showOrder(id) })),
      ...this.reports.unread,
    ];
  }

  /** Whether the roll call on show could not be read again. */
  get isRollCallOld() {
    return this.contact.isLost || this.#rollCall.error !== undefined;
  }

  get targetsAge() {
    return this.#targetsAge.at.aged(this.#targetsAge.ms);
  }

  get rollCall() {
    return this.#rollCall.value?.id === this.order ? this.#rollCall.value : undefined;
  }

  /** When the roll call on show was read. */
  get rollCallAt() {
    return this.#rollCall.at;
  }

  get unitKey() {
    return nameOf(this.#unitKey) === this.unit ? this.#unitKey : this.unit;
  }

  get device() {
    return this.deviceKey && nameOf(this.deviceKey);
  }

  /**
   * Whether a unit or a device is known not to be under this node, as when it has been moved, retired or revoked.
   * @param {string} name
   */
  lacks(name) {
    const picture = this.picture.value;
    return picture !== undefined && name !== this.me && !picture.unit(name) && !picture.device(name);
  }

  /** @param {string} name One that it lacks. */
  absence(name) {
    return [quoted(name), " is not in ", this.me === "ic" ? "the incident" : quoted(this.me), " now."];
  }

  /** The open maydays of each caller. */
  get callers() {
    return callers(this.maydays.value);
  }

  readMoreMaydays() {
    this.#maydaysWanted = (this.maydays.value?.maydays.length ?? 0) + MAYDAYS_AT_ONCE;
  }

  /**
   * Whether an order from above is for this whole unit.
   * @param {Tally} order
   */
  bindsAll({ target, target_names: names = [target], area }) {
    const above = [...this.contact.status.chain, ...this.#otherChains].map(({ unit }) => unit);
    return !area && [this.me, ...above].some((unit) => names.includes(unit));
  }

  /**
   * The picture has the position of the radio that has the name now, which may be neither this radio nor this caller's handset.
   * @param {Mayday} call
   */
  locateCaller(call) {
    return callerPosition(call, this.maydays.at);
  }

  /** Where the map should look for the reader: at the mayday that was chosen, or else at the device. */
  get focus() {
    const all = this.maydays.value?.maydays ?? [];
    const call =
      all.find(({ id }) => id === this.#call) ??
      all.find(({ device, revoked }) => !revoked && device === this.deviceKey);
    const position = (call ? this.locateCaller(call) : this.picture.value?.device(this.deviceKey ?? ""))?.position;
    return position ? { name: call?.device ?? this.device ?? "", position } : undefined;
  }

  /** @param {string} name A device, or a unit, which the tree opens to. */
  choose(name) {
    const picture = this.picture.value;
    const isUnit = picture?.unit(name) !== undefined;
    if (isUnit) {
      for (const above of picture.lineage(name).slice(1)) this.expanded.add(above.name);
      [this.unit, this.#unitKey] = [nameOf(name), name];
      this.summaries.refresh();
    }
    this.highlight(isUnit ? undefined : name);
    this.journeys += 1;
  }

  /**
   * Brings these devices into view, and leaves whom the next order goes to as it is.
   * @param {string[]} names
   */
  locate(names) {
    this.highlight(undefined);
    this.party = names;
    this.journeys += 1;
  }

  /** @param {Mayday} call */
  chooseCaller(call) {
    const picture = this.picture.value;
    const key = picture?.namesakes(call.device).find((key) => picture.device(key)?.crew === call.crew);
    this.highlight(call.revoked ? undefined : (key ?? call.device));
    this.#call = call.id;
    this.journeys += 1;
  }

  /**
   * Unlike `choose`, it leaves the map where it is.
   * @param {string | undefined} device
   */
  highlight(device) {
    [this.deviceKey, this.#call, this.party] = [device, undefined, undefined];
  }

  /**
   * @param {string | undefined} id
   * @param {Part} part
   */
  openOrder(id, part = "pending") {
    Object.assign(this, { order: id, part, tab: "orders" });
    this.#rollCall.refresh();
  }

  /**
   * @param {string | undefined} id Without one, the list of orders is shown.
   * @param {Part} [part] By default those who are not safe. For any other order it is those who are missing it, or if there are
   * none, any who are unable.
   */
  showOrder(id, part) {
    const order = this.#allOrders.find((it) => it.id === id);
    const other = order?.pending === 0 && order.unable > 0 ? "unable" : "pending";
    this.openOrder(id, part ?? (order && isLiveEvacuation(order) ? "not_safe" : other));
    this.showTab("orders");
  }

  /**
   * On a narrow screen the tabs are below the map. The button that was pressed may go away, so the focus goes there too.
   * @param {Tab} tab
   * @param {string} within The id of what is to be in view.
   */
  showTab(tab, within = "tab-panel") {
    this.tab = tab;
    redraw();
    requestAnimationFrame(() => {
      document.querySelector(".side")?.scrollIntoView({ block: "nearest" });
      document.getElementById("tab-panel")?.scrollTo(0, 0);
      document.getElementById(within)?.focus();
    });
  }

  /** @param {Picture | undefined} last */
  async #readPicture(last) {
    if (last && document.hidden) return last;
    const picture = new Picture(await get("/v1/whereabouts", EVEN_IF_STALE), last);
    const below = picture.children[0] ?? [];
    if (!last && below.flatMap((unit) => picture.children[unit] ?? []).length <= UNFOLDED_MAX) {
      for (const unit of below) if (picture.children[unit]?.length) this.expanded.add(picture.units[unit]?.name ?? "");
    }
    return picture;
  }

  /** All orders, or if there are too many to list, those of the chosen unit. */
  async #readOrders() {
    /** @type {(unit: string) => Promise<Tallies & {unit: string, former?: Command[]}>} */
    const read = async (unit) => ({ ...(await get("/v1/tallies", { unit, state: "all", ...EVEN_IF_STALE })), unit });
    const all = await read(this.me);
    this.lapsed.note(all.tallies);
    // A failure holds up no order, and takes away no banner.
    const { status: own } = this.contact;
    const status = await withAllChains(own, all.tallies).catch(() => ({
      ...own,
      chain: [...own.chain, ...this.#otherChains],
    }));
    this.#otherChains = status.chain.slice(own.chain.length);
    this.formerEvacuations.note(all.tallies, status, all.former);
    this.formerEvacuations.askOfOne();
    const above = superiors(status);
    const orders = all.tallies.filter(({ issuer, state }) => state === "standing" && above.includes(issuer));
    const bindsAll = (/** @type {Tally} */ order) => Number(this.bindsAll(order));
    this.fromAbove = orders.filter(({ kind }) => kind === "evacuate").sort((a, b) => bindsAll(b) - bindsAll(a));
    this.#endedBefore ??= new Set(all.tallies.filter(({ state }) => state !== "standing").map(({ id }) => id));
    const ownLive = all.tallies.filter((order) => isLiveEvacuation(order) && !above.includes(order.issuer));
    const covers = (/** @type {Tally} */ ended) => (/** @type {Tally} */ live) =>
      this.bindsAll(live) || addressee(live) === addressee(ended);
    this.#stories = all.tallies.flatMap((order) => {
      const { id, kind, state, issuer } = order;
      const from = above.includes(issuer) ? "above" : issuer === own.node && !order.by ? "here" : "elsewhere";
      const story = storyOf(order, from);
      const isBesideLive =
        kind === "evacuate" && state === "cancelled" && (this.fromAbove.length > 0 || ownLive.some(covers(order)));
      const isOld = state === "cancelled" && this.#endedBefore?.has(id);
      return story ? { ...story, ...(isBesideLive && endBesideLive(order)), id, isOld } : [];
    });
    this.#alarms.orders.check(this.#stories.filter((story) => this.news.isUnread(story)).map(({ key }) => key));
    this.#allOrders = all.tallies;
    this.#unable.feed.refresh();
    const isNarrowed = all.total > all.tallies.length && this.unit !== this.me;
    return (isNarrowed && (await unlessRefused(read(this.unit)))) || all;
  }

  async #readSummaries() {
    const picture = this.picture.value;
    const isOnShow = (/** @type {string} */ unit) =>
      (picture?.lineage(unit) ?? []).every(({ name, tier }) => this.expanded.has(name) && tier !== "crew");
    // One read gives a unit and all that are directly below it.
    const aboveFound = [...this.found].map((unit) => picture?.lineage(unit)[1]?.name ?? this.me);
    const units = new Set([this.me, this.unit, ...[...this.expanded].filter(isOnShow).map(nameOf), ...aboveFound]);
    /** @type {Map<string, Summary>} */
    const all = new Map();
    for (const unit of [...units].filter((unit) => !this.lacks(unit))) {
      /** @type {Promise<{summaries: Summary[]}>} */
      const read = get("/v1/summaries", { unit, ...EVEN_IF_STALE });
      const reply = await (unit === this.me ? read : unlessRefused(read));
      for (const summary of reply?.summaries ?? []) all.set(summary.unit, summary);
    }
    // A summary does not say which bearer of a name it is of.
    for (const key of picture?.unitKeys ?? []) if (key !== nameOf(key)) all.delete(nameOf(key));
    return all;
  }

  /** @returns {Promise<RollCall | undefined>} */
  async #readRollCall() {
    const { order, part, tab } = this;
    if (!order || tab !== "orders" || document.hidden) return this.#rollCall.value;
    try {
      const last = this.#rollCall.value;
      const last_seen = String(last !== undefined && needsSightings(last, this.picture.value));
      const read = (/** @type {boolean} */ names) =>
        get(commandPath(order), { names: String(names), last_seen, ...EVEN_IF_STALE });
      /** @type {RollCall} */
      let call = await read(["silent", "accepted", "outside", "safe"].includes(part));
      if (isOldRoute(call)) {
        // Whoever was watching the evacuation goes on watching it.
        const [next] = [...(call.replaced_by ?? []), ...(call.rivals ?? [])];
        const wasWatched = last?.id === order ? last.state === "standing" : part.endsWith("safe");
        if (next && wasWatched && this.order === order) this.openOrder(next, "not_safe");
        else if (this.order === order && this.part === "safe") this.part = "pending";
        call = { ...call, safe: undefined, accounted: undefined, not_safe: undefined, safe_answers: undefined };
      }
      // Once an evacuation has ended, what matters is who has yet to hear of that.
      const isJustCancelled = call.state === "cancelled" && !(last?.id === order && last.state === "cancelled");
      if (this.order === order && this.part === "not_safe" && (!call.not_safe || isJustCancelled))
        this.part = "pending";
      // One who has not moved may have answered, so only the names give the count of those who have not.
      if (call.kind === "reassign" && !call.applied_names) call = await read(true);
      this.#targetsAge = { ms: call.targets_age_ms, at: new Moment() };
      const { keys, offRoster } = identify(call, this.picture.value);
      [this.sought, this.offRoster] = [keys, { all: offRoster, at: new Moment() }];
      // Keeping the last one spares all that was worked out from it.
      const mark = (/** @type {RollCall} */ it) =>
        JSON.stringify([it.id, it.next, !it.applied_names, !it.last_seen, it.stale, it.unheard, it.partial, it.doubts]);
      return last && mark(last) === mark(call) ? last : call;
    } catch (error) {
      // An order is forgotten an hour after it ends.
      if (!isNotFound(error)) throw error;
      if (this.order === order) this.order = undefined;
      return undefined;
    }
  }

  /** @param {Maydays | undefined} last */
  async #readMaydays(last) {
    const list = await readMaydays(last, this.#maydaysWanted);
    this.#endedMaydays.note(list.maydays);
    this.#alarms.maydays.check(list.maydays.map(({ id }) => id));
    document.title = `${list.total > 0 ? `MAYDAY (${list.total}) · ` : ""}${this.contact.status.node} · Echelon`;
    return list;
  }
}
