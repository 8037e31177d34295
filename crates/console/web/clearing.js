// Clearing maydays, which a device and a unit both do.

import { Refusal } from "./api.js";

/**
 * @param {import("./api.js").Writer} writer
 * @param {import("./types.js").Mayday[]} maydays Only those that the reader was shown.
 * @param {string} text
 */
export async function clear(writer, maydays, text) {
  for (const { id } of maydays) {
    await writer.post(`/v1/maydays/${encodeURIComponent(id)}/clear`, { text }).catch((error) => {
      // Someone else has cleared it meanwhile.
      if (!(error instanceof Refusal && error.code === "conflict")) throw error;
    });
  }
}
