// The browser's storage. What a full or forbidden one refuses is kept in memory, for as long as the page is open.

/** A proxy may serve several nodes from one origin, each under a path of its own. */
const PLACE = new URL(".", location.href).pathname.slice(0, -1);

class Shelf {
  /** @type {Map<string, string | null>} */
  #refused = new Map();
  #storage;

  /** @param {() => Storage} storage Even naming a forbidden one throws. */
  constructor(storage) {
    this.#storage = storage;
  }

  /** @param {string} name */
  recall(name) {
    try {
      return this.#refused.has(name) ? (this.#refused.get(name) ?? null) : this.#storage().getItem(name + PLACE);
    } catch {
      return null;
    }
  }

  /**
   * @param {string} name
   * @param {string | null} value Null removes it.
   */
  keep(name, value) {
    try {
      if (value === null) this.#storage().removeItem(name + PLACE);
      else this.#storage().setItem(name + PLACE, value);
      this.#refused.delete(name);
    } catch {
      this.#refused.set(name, value);
    }
  }
}

/** Shared by all of the browser's pages of this node. */
export const inBrowser = new Shelf(() => localStorage);
/** Outlasts a reload, and no other tab sees it. */
export const inTab = new Shelf(() => sessionStorage);
