// A leader's part of the phone's page: evacuating the unit, and who in it is not safe. Each read of the unit takes air.

import { commandPath, get, getByAir, isNotFound } from "../api.js";
import { unitsLed } from "../chain.js";
import { ask, heading, textField } from "../dialog.js";
import { button, h, quoted } from "../dom.js";
import { doubtNote, folded, lacksRelay } from "../doubt.js";
import { Feed, HOLD_BY_AIR_S } from "../feed.js";
import { askToAccount, askToTakeBack } from "../unit/accounts.js";
import { changeRoute } from "../unit/compose.js";
import { title } from "../unit/progress.js";
import { askToCancel } from "../unit/roll-call.js";
import { isLiveEvacuation, isSurelyWhole, safetyFigure, whyWords } from "../unit/safety.js";
import { zoneField, zoneIn } from "../unit/zone.js";
import { ago, number } from "../words.js";
import { UnableInUnit } from "./unable-in-unit.js";
import { evacuationsIn } from "./unit-reads.js";

/** @import { RollCall, Tallies, Tally } from "../types.js" */

const LIST_LASTS_MS = 30_000;
const ROWS_MAX = 100;

export class Leader {
  #isOpen = false;
  #isRelayLost = false;
  #unable;
  /** Whether an evacuation's question ended with no reply. Its roll call opens if the relay gives it after all. */
  #awaitsRelay = false;
  /** @type {string | undefined} The evacuation that the leader has chosen. */
  #order;
  /** @type {{units: string, evacuations: Tally[], at: number} | undefined} */
  #listed;
  /** @type {Set<string>} The evacuations that this page has heard of, from the radio or from the relay. */
  #known = new Set();
  /** @type {RollCall | undefined} A roll call that was read for another evacuation than the one that is now wanted. */
  #outdated;
  /** Gives up the read that is under way. */
  #interrupt = () => {};
  /** @type {Feed<RollCall>} */
  #feed = new Feed(
    (last) => this.#readUnlessInterrupted(last),
    () => (this.#isOpen ? 1000 : 10_000),
  );

  /**
   * @param {import("../contact.js").Contact} contact
   * @param {import("./own-fix.js").OwnFix} fix
   * @param {import("./orders.js").Orders} orders
   * @param {import("../news.js").News} news
   */
  constructor(contact, fix, orders, news) {
    this.orders = orders;
    const isEvacuating = () => orders.evacuations.length > 0 || this.#order !== undefined;
    this.#unable = new UnableInUnit(() => (isEvacuating() ? this.#units : []), news, contact.status.node);
    this.contact = contact;
    this.fix = fix;
  }

  /** A roll call counts them all. */
  get #units() {
    return unitsLed(this.contact.status);
  }

  /** @returns {Tally[]} */
  get #evacuations() {
    return this.#listed?.units === this.#units.join() ? this.#listed.evacuations : [];
  }

  /** The news that has no heading on the page. */
  get unheaded() {
    const open = (/** @type {string} */ id) => () => {
      this.#show(id);
      document.querySelector(".leader")?.scrollIntoView();
    };
    return this.#unable.stories.map((story) => ({ ...story, open: open(story.id) }));
  }

  get #call() {
    return this.#feed.value === this.#outdated ? undefined : this.#feed.value;
  }

  /** @param {RollCall | undefined} last */
  #readUnlessInterrupted(last) {
    const stop = new AbortController();
    this.#interrupt = () => stop.abort();
    const read = this.#read(last === this.#outdated ? undefined : last, stop.signal);
    return read.catch((error) => (stop.signal.aborted ? undefined : Promise.reject(error)));
  }

  /**
   * Says whether any of these is an evacuation that is new to this page.
   * @param {string[]} ids
   */
  #learn(ids) {
    const isNews = ids.some((id) => !this.#known.has(id));
    for (const id of ids) this.#known.add(id);
    return isNews;
  }

  /**
   * @param {RollCall | undefined} last
   * @param {AbortSignal} signal
   */
  async #read(last, signal) {
    const units = this.#units;
    if (units.length === 0 || !this.#isOpen || document.hidden) return undefined;
    const isListOld = this.#listed?.units !== units.join() || performance.now() - this.#listed.at > LIST_LASTS_MS;
    // The roll call of an order that has just been given does not wait for the list.
    if (isListOld && (!this.#order || this.#order === last?.id)) {
      /** @type {(unit: string) => Promise<Tallies>} With no relay in reach, the radio's own orders are all that it has. */
      const read = (unit) =>
        getByAir("/v1/tallies", { unit, stale: "ok" }, signal).catch(() => get("/v1/tallies", { stale: "ok" }));
      const evacuations = await evacuationsIn(units, read);
      signal.throwIfAborted();
      this.#listed = { units: units.join(), evacuations, at: performance.now() };
      // The newest is first. An older one's all-clear must not pass for its count.
      if (this.#learn(this.#evacuations.slice(0, 1).map(({ id }) => id))) this.#order = undefined;
      this.#learn(this.#evacuations.map(({ id }) => id));
    }
    const id = this.#order ?? this.#evacuations[0]?.id;
    if (!id) return undefined;
    const after = last?.id === id ? last.next : "";
    const query = { after, wait: after && HOLD_BY_AIR_S, last_seen: "true", stale: "ok" };
    if (last && last.id !== id) this.#outdated = last;
    /** @type {RollCall | undefined} */
    const call = await getByAir(commandPath(id), query, signal).catch((error) =>
      isNotFound(error) ? undefined : Promise.reject(error),
    );
    signal.throwIfAborted();
    this.#isRelayLost = call !== undefined && units.some((unit) => lacksRelay(call, unit));
    // The radio's own part counts only its holder, and must not pass for the unit.
    if (call && isLiveEvacuation(call)) return !this.#isRelayLost ? call : last?.id === id ? last : undefined;
    this.#listed = undefined;
    if (this.#order === id) this.#order = undefined;
    return undefined;
  }

  /** To be called after each read of the status. */
  note() {
    if (this.#learn(this.orders.evacuations)) this.#turnTo(undefined);
    if (!this.#awaitsRelay || this.#isHeld()) return;
    this.#awaitsRelay = false;
    if (this.contact.status.requests?.[0]?.state === "given") this.#show();
  }

  /** @param {string} [id] */
  #show(id) {
    this.#isOpen = true;
    this.#turnTo(id);
  }

  /** @param {string | undefined} id Without one, it is the unit's newest evacuation. */
  #turnTo(id) {
    if (id) this.#known.add(id);
    [this.#order, this.#listed, this.#outdated] = [id, undefined, this.#feed.value];
    this.#interrupt();
    this.#feed.refresh();
  }

  #zoneField() {
    const { now } = this.fix;
    const note = now
      ? `That is your radio's position from ${ago(now.age)}.`
      : "Your radio has no position, so type one.";
    return zoneField("Where I am", (take) => take(this.fix.now?.position), note);
  }

  /** @param {string} unit */
  #evacuate(unit) {
    ask({
      body: () => [
        heading("Evacuate ", quoted(unit), "?"),
        h("p", {}, "It goes to everyone in ", quoted(unit), ", under your name."),
        textField("Instructions (optional)"),
        this.#zoneField(),
      ],
      yes: () => "Send evacuation",
      isGrave: true,
      isRelayed: this.#isHeld,
      act: async (writer, field) => {
        const order = { kind: "evacuate", target: unit, text: field("text"), zone: zoneIn(field("zone")) };
        /** @type {{id: string}} */
        const { id } = await writer.post("/v1/commands", order).catch((error) => {
          this.#awaitsRelay = this.#isHeld();
          throw error;
        });
        this.#show(id);
      },
    });
  }

  /** Whether the radio is still trying a request, whose card then says more than a question could. */
  #isHeld = () => this.contact.status.requests?.[0]?.trying === true;

  /** @param {RollCall} call */
  #rollCall(call) {
    const { at, error } = this.#feed;
    const isOld = Boolean(error) || this.#isRelayLost;
    const { not_safe = [], text } = call;
    const accounted = (call.accounted ?? []).toSorted((a, b) => (a.age_ms ?? Infinity) - (b.age_ms ?? Infinity) || 0);
    const isSure = isSurelyWhole(call) && !isOld && !this.contact.isLost;
    const row = (/** @type {import("../types.js").NotSafe} */ it) => {
      const way = this.fix.wayTo(it.position ?? null)?.[0];
      const where = way ? [" · ", way, ` · seen there ${ago(at.aged(it.position_age_ms))}`] : [];
      return h(
        "li",
        {},
        h("p", {}, h("b", {}, quoted(it.device)), " ", whyWords(call, it, at)),
        h("small", {}, quoted(it.crew ?? ""), where),
      );
    };
    const [names, isRelayed] = [not_safe.map(({ device }) => device), this.#isHeld];
    const accountRow = (/** @type {(typeof accounted)[number]} */ it) =>
      h(
        "li",
        { key: it.device },
        h("p", {}, h("b", {}, quoted(it.device)), " by ", quoted(it.by), ": ", quoted(it.text)),
        button("", "Not safe after all…", () => askToTakeBack(call, it, isRelayed)),
      );
    const [by, latest] = [this.contact.status.node, () => this.#call];
    const whenSent = (/** @type {string} */ id) => this.#show(id);
    return [
      h("p", {}, title(call)),
      text && h("p.words", { key: "words" }, quoted(text)),
      safetyFigure(call, isSure),
      isOld && h("p.doubt", { key: "old" }, `⚠ This is not updating. It was read ${ago(at.elapsed)}.`),
      folded(doubtNote(call, "It may be for others too.")),
      h("ol.nearby", {}, not_safe.slice(0, ROWS_MAX).map(row)),
      not_safe.length > ROWS_MAX && h("p", { key: "more" }, `${number(not_safe.length - ROWS_MAX)} more are not safe.`),
      names.length > 0 &&
        button("", "Account for…", () => askToAccount(call, names, { by, latest, isRelayed }), {
          key: "account",
        }),
      accounted.length > 0 &&
        h(
          "details",
          { key: "accounted" },
          h("summary", {}, `${number(accounted.length)} accounted for`),
          h("ol.nearby", {}, accounted.slice(0, ROWS_MAX).map(accountRow)),
        ),
      this.#mayChange(call) &&
        button("", "Change route…", () => changeRoute(call, { zone: () => this.#zoneField(), whenSent, isRelayed }), {
          key: "change",
        }),
      this.#mayChange(call) &&
        button("", "Cancel order…", () => askToCancel(call, text, { isRelayed }), { key: "cancel" }),
    ];
  }

  /**
   * An order from above the unit is not the leader's to change.
   * @param {RollCall} call
   */
  #mayChange({ issuer }) {
    const { chain, posts = [], leads = [] } = this.contact.status;
    const above = [...chain.slice(chain.findLastIndex(({ unit }) => leads.includes(unit)) + 1), ...posts];
    return !above.some(({ unit }) => unit === issuer);
  }

  #whyNone() {
    const { chain } = this.contact.status;
    if (chain.some(({ unit, in_reach }) => this.#units.includes(unit) && !in_reach))
      return "Its relay is out of reach, so this radio can't tell. Count them by voice.";
    return !this.#listed || this.#evacuations.length > 0 ? "Asking its relay…" : "No evacuation is known here.";
  }

  view() {
    const { leads = [], revoked } = this.contact.status;
    if (leads.length === 0 || revoked) return null;
    const call = this.#call;
    const ontoggle = (/** @type {Event} */ event) => {
      this.#isOpen = /** @type {HTMLDetailsElement} */ (event.target).open;
      if (!this.#isOpen) this.#listed = undefined;
      this.#feed.refresh();
    };
    const others = this.#evacuations.filter(({ id }) => call && id !== call.id);
    return h(
      "section.card.leader",
      { key: "leader", "aria-label": "Your unit" },
      leads.map((led) => button("evacuates", ["Evacuate ", quoted(led), "…"], () => this.#evacuate(led), { key: led })),
      h(
        "details",
        { key: "roll call", open: this.#isOpen, ontoggle },
        h("summary", {}, "Who in ", quoted(this.#units.join(" and ")), " is not safe"),
        h(
          "div",
          {},
          call ? this.#rollCall(call) : h("p", {}, this.#whyNone()),
          others.map((it) =>
            button("", ["Also: ", ...title(it), quoted(it.text)], () => this.#show(it.id), { key: it.id }),
          ),
        ),
      ),
    );
  }
}
