// Calls to the server that this page came from, and the token that they need.

import { inBrowser } from "./storage.js";

const TOKEN = "echelon token";
const PATIENCE_MS = 10_000;

/** The server answered, and said no. Any other error leaves the outcome unknown. */
export class Refusal extends Error {
  /** @param {{code: string, message: string}} error */
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** A link carries the token after `#`, which browsers never send. It is taken out of the address bar at once. */
export function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return false;
  keepToken(token);
  history.replaceState(null, "", location.pathname);
  return true;
}

/**
 * Drops what no token has, such as a line break that was copied with it.
 * @param {string} token
 */
export const keepToken = (token) => inBrowser.keep(TOKEN, token.replace(/[^!-~]/g, ""));

export const hasToken = () => inBrowser.recall(TOKEN) !== null;

export const onlyReads = () => inBrowser.recall(TOKEN)?.startsWith("read-") === true;

export function signOut() {
  inBrowser.keep(TOKEN, null);
  location.reload();
}

/**
 * @param {string} path
 * @param {RequestInit} request
 * @param {Record<string, string>} headers
 */
async function send(path, request, headers = {}) {
  const authorization = `Bearer ${inBrowser.recall(TOKEN)}`;
  const signal = AbortSignal.timeout(PATIENCE_MS);
  // Relative to the page, which a proxy may serve under any path.
  const response = await fetch(`.${path}`, { signal, ...request, headers: { ...headers, authorization } });
  if (response.ok) return response;
  const { error } = await response.json();
  throw error.code === "outcome_unknown" ? new Error(error.message) : new Refusal(error);
}

/** @param {Parameters<typeof send>} request */
const call = async (...request) => (await send(...request)).json();

/**
 * @template T
 * @param {string} path
 * @param {Record<string, string>} query
 * @returns {Promise<T>}
 */
export const get = (path, query = {}) => call(`${path}?${new URLSearchParams(query)}`, { priority: "low" });

/**
 * For a read that a leader's radio passes to its relay, and answers itself if that takes 19 s.
 * @template T
 * @param {string} path
 * @param {Record<string, string>} query
 * @param {AbortSignal} [stop]
 * @returns {Promise<T>}
 */
export function getByAir(path, query = {}, stop = undefined) {
  const either = new AbortController();
  for (const signal of [stop, AbortSignal.timeout(3 * PATIENCE_MS)])
    signal?.addEventListener("abort", () => either.abort(signal.reason));
  return call(`${path}?${new URLSearchParams(query)}`, { priority: "low", signal: either.signal });
}

/** @type {Promise<unknown>} */
let turn = Promise.resolve();

/**
 * For reads by air that can wait. They share one of the browser's six connections, so that a mayday finds one free.
 * @type {typeof get}
 */
export function getInTurn(path, query) {
  const read = turn.then(() => getByAir(path, query));
  turn = read.catch(() => {});
  return read;
}

/**
 * @param {string} path
 * @param {Record<string, string>} query
 * @returns {Promise<ImageBitmap | undefined>} Nothing if the node has no such image.
 */
export async function getImage(path, query) {
  const response = await send(`${path}?${new URLSearchParams(query)}`, { priority: "low" }).catch((error) => {
    if (!isNotFound(error)) throw error;
  });
  return response ? createImageBitmap(await response.blob()).catch(() => undefined) : undefined;
}

/**
 * Asks whom an order would be for, and saves nothing.
 * @param {object} order
 */
export const preview = (order) => call("/v1/commands/preview", { method: "POST", body: JSON.stringify(order) });

/**
 * It may take any time.
 * @param {string} path
 * @param {Record<string, string>} query
 */
export const getLongFile = async (path, query) =>
  (await send(`${path}?${new URLSearchParams(query)}`, { priority: "low", signal: null })).blob();

/**
 * Sets a value, which is safe to do twice.
 * @param {string} path
 * @param {object} fields
 */
export const put = (path, fields) =>
  call(path, { method: "PUT", body: JSON.stringify(fields), priority: "high" }, { "content-type": "application/json" });

/**
 * @param {string} path
 * @param {Record<string, string>} query
 */
export const remove = (path, query) =>
  call(`${path}?${new URLSearchParams(query)}`, { method: "DELETE", priority: "high" });

export const newKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/**
 * The node saves at most one write with each key, however late a copy of it comes.
 * @template T
 * @param {string} path
 * @param {object} fields
 * @param {string} key
 * @returns {Promise<T>}
 */
export const post = (path, fields, key) =>
  call(
    path,
    { method: "POST", body: JSON.stringify(fields), priority: "high" },
    { "content-type": "application/json", "idempotency-key": key },
  );

/** @param {unknown} error */
export const isConflict = (error) => error instanceof Refusal && error.code === "conflict";

/** @param {unknown} error */
export const isNotFound = (error) => error instanceof Refusal && error.code === "not_found";

/** A write was changed and tried again, and its earlier form turns out to have been saved. */
export class AlreadySaved extends Error {}

/** Sends the writes of one question. Every try goes with the same key, even if it was changed, so only one is saved. */
export class Writer {
  /** @type {Map<string, {key: string, forms: Set<string>}>} By path. */
  #tries = new Map();

  /**
   * @template T
   * @param {string} path
   * @param {object} fields
   * @returns {Promise<T>}
   */
  async post(path, fields = {}) {
    const tries = this.#tries.get(path) ?? { key: newKey(), forms: new Set() };
    this.#tries.set(path, tries);
    const form = JSON.stringify(fields);
    const isFirstTry = !tries.forms.has(form);
    tries.forms.add(form);
    try {
      return await post(path, fields, tries.key);
    } catch (error) {
      const isOnlyForm = tries.forms.size === 1;
      // A form whose only try was refused can't turn out to have been saved.
      if (isFirstTry && error instanceof Refusal) tries.forms.delete(form);
      if (!isConflict(error) || isOnlyForm) throw error;
      this.#tries.delete(path);
      throw new AlreadySaved();
    }
  }
}

/** @param {string} id */
export const commandPath = (id) => `/v1/commands/${encodeURIComponent(id)}`;

/** @param {unknown} error */
export function explain(error) {
  if (error instanceof AlreadySaved) {
    return "Your earlier try was saved after all, as it was before you changed it. This one was not. Send it again only if you want both.";
  }
  return error instanceof Refusal
    ? `Refused: ${error.message}`
    : "The node did not answer, so this may not have been saved. Try again.";
}
