// The browser's storage. What a full or forbidden one refuses is kept in memory, for as long as the page is open.

/** @type {Map<string, string | null>} */
const refused = new Map();

/** @param {string} name */
export function recall(name) {
  try {
    return refused.has(name) ? (refused.get(name) ?? null) : localStorage.getItem(name);
  } catch {
    return null;
  }
}

/**
 * @param {string} name
 * @param {string | null} value Null removes it.
 */
export function keep(name, value) {
  try {
    if (value === null) localStorage.removeItem(name);
    else localStorage.setItem(name, value);
    refused.delete(name);
  } catch {
    refused.set(name, value);
  }
}
