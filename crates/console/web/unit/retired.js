// Retired radios that an order still waits for. They have left the roster, so only the roll call knows where they were.

import { button, h, quoted } from "../dom.js";
import { askToStopWaiting } from "./reshape.js";

/**
 * Those that have not confirmed their retirement.
 * @param {import("../types.js").Status} status
 */
export const leaving = ({ doubts }) => new Set(doubts?.find(({ code }) => code === "may_not_know_retired")?.names);

/**
 * Offers a command post to end the wait for each retired crew. One that still serves is never offered, as that would retire it.
 * @param {import("./desk.js").Desk} desk
 */
export function retiredCrews(desk) {
  const crews = Object.entries(desk.lingering.value ?? {});
  const awaited = crews.map(([crew, all]) => ({ crew, radios: all.filter((name) => desk.offRoster.all.has(name)) }));
  return awaited
    .filter(({ crew, radios }) => radios.length > 0 && desk.lacks(crew))
    .map(({ crew, radios }) =>
      h(
        "p.doubt",
        { key: `retired ${crew}` },
        [quoted(crew), " is retired, but not all of its radios have confirmed that. "],
        button("", ["Stop waiting for ", quoted(crew), "…"], () => askToStopWaiting(crew, radios)),
      ),
    );
}
