// An evacuation that the radio shows at once, while its entry in the inbox waits for earlier orders.

/** @import { Entry } from "../types.js" */
/** @import { Order } from "./cards.js" */

/**
 * Its target and its age are not told.
 * @param {Entry} entry
 * @param {number} readAt
 * @returns {Order}
 */
export const asAlert = (entry, readAt) => ({
  ...entry,
  ...{ state: "standing", target: "", to: null, clears: null, age_ms: null, expires_s: null, readAt },
  ...{ applied: 0, accepted: 0, unable: 0, pending: 0, left: 0 },
  awaits: "Act on it now. Your radio will take your answer shortly.",
});
