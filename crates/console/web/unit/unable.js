// Who has answered that they can't obey an order. Each is news by name, as a count can stay the same while the people change.

import { commandPath, get } from "../api.js";
import { Feed } from "../feed.js";
import { addressee } from "../words.js";

/** @import { Story } from "../news.js" */
/** @import { RollCall, Tally } from "../types.js" */

/** A large roll call takes a node 30 ms, so one whose counts stand still is read only this often. */
const REREAD_MS = 5000;

export class Unable {
  /** @type {Map<string, {counts: string, at: number, stories: (Story & {id: string, name: string})[]}>} By order. */
  #known = new Map();
  #orders;
  #onChange;
  #way;

  /**
   * @param {() => Tally[]} orders
   * @param {(withdrawn: Story[]) => void} onChange
   * @param {{read: typeof get, rereadMs: number}} way
   */
  constructor(orders, onChange, way = { read: get, rereadMs: REREAD_MS }) {
    this.#way = way;
    this.#orders = orders;
    this.#onChange = onChange;
    this.feed = new Feed(
      () => this.#read(),
      () => 1000,
    );
  }

  get stories() {
    return [...this.#known.values()].flatMap(({ stories }) => stories);
  }

  async #read() {
    const [before, known] = [this.stories, new Map()];
    for (const order of this.#orders().filter(({ state, unable }) => state === "standing" && unable > 0)) {
      const [last, counts, at] = [this.#known.get(order.id), `${order.unable} ${order.accepted}`, performance.now()];
      const isFresh = last?.counts === counts && at - last.at < this.#way.rereadMs;
      known.set(order.id, isFresh ? last : { counts, at, stories: await storiesOf(order, this.#way.read) });
    }
    this.#known = known;
    const keys = new Set(this.stories.map(({ key }) => key));
    this.#onChange(before.filter(({ key }) => !keys.has(key)));
  }
}

/**
 * @param {Tally} order
 * @param {typeof get} read
 */
async function storiesOf(order, read) {
  /** @type {RollCall} */
  const { id, kind, unable, reasons = {} } = await read(commandPath(order.id), { safety: "false", stale: "ok" });
  const deed = { evacuate: "evacuate", reassign: "move", notice: "follow a notice" }[kind];
  return unable.map((name) => ({
    id,
    name,
    key: `${id} unable ${name} ${JSON.stringify(reasons[name] ?? "")}`,
    title: `${name} is unable to ${deed}`,
    words: reasons[name] ?? `the order is to ${addressee(order)}`,
    isGrave: kind === "evacuate",
  }));
}
