// The record of one order or one device: who was told what, and when.

import { get, getLongFile, Refusal } from "./api.js";
import { button, h, quoted, redraw, warning } from "./dom.js";
import { uncovered } from "./taps.js";
import { count } from "./words.js";

/**
 * @typedef {{time: string, what: string, device?: string, unit?: string, by?: string, kind?: string, to?: string, text?: string}} Line
 * @typedef {{title: string, query: Record<string, string>, lines: Line[], total: number, isWhole: boolean, problem: string}} Reading
 */

/** An order to everyone has over 100,000 lines, which are better sorted in a spreadsheet. */
const SHOWN_MAX = 500;

/** @type {Reading | undefined} */
let open;

/** @param {unknown} error */
const explain = (error) =>
  error instanceof Refusal ? `Refused: ${error.message}` : "The node did not give the whole record. Try again.";

/**
 * Strike teams and crews keep no record.
 * @param {import("./types.js").Status} status
 * @param {string} title
 * @param {Record<string, string>} query
 */
export const recordButton = ({ tier }, title, query) =>
  !["strike", "crew"].includes(tier) && button("small", "Record…", () => read(title, query));

/**
 * @param {string} title
 * @param {Record<string, string>} query
 */
async function read(title, query) {
  /** @type {Reading} */
  const reading = { title, query, lines: [], total: 0, isWhole: false, problem: "" };
  open = reading;
  redraw();
  requestAnimationFrame(() => document.querySelector("dialog")?.showModal());
  try {
    for (let after = ""; open === reading && !reading.isWhole; redraw()) {
      /** @type {{lines: Line[], next: string | null}} */
      const { lines, next } = await get("/v1/record/lines", { ...query, after });
      reading.lines = reading.lines.concat(lines).slice(-SHOWN_MAX);
      reading.total += lines.length;
      reading.isWhole = next === null;
      after = next ?? "";
    }
  } catch (error) {
    reading.problem = explain(error);
    redraw();
  }
}

/** @param {Reading} reading */
async function download(reading) {
  try {
    const href = URL.createObjectURL(await getLongFile("/v1/record", reading.query));
    const name = `record ${Object.values(reading.query).join(" ")}.csv`;
    Object.assign(document.createElement("a"), { href, download: name }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    reading.problem = explain(error);
    redraw();
  }
}

/** @param {Line} line */
function row({ time, what, device, unit, by, kind, to, text }) {
  const details = [what !== "gap" && kind, by && `by ${by}`, to && `to ${to}`].filter(Boolean).join(" ");
  return h(
    "tr",
    {},
    h("td", {}, time.replace("T", " ").replace("Z", "")),
    h("td", { class: ["gap", "unable", "mayday"].includes(what) && "bad" }, what.replaceAll("_", " ")),
    h("td", {}, quoted(device ?? unit ?? "")),
    h("td", {}, quoted(details), details && text && ": ", text && quoted(text)),
  );
}

/** @param {Reading} reading */
function extent({ total, isWhole, problem }) {
  if (!isWhole) return problem ? "These lines are not all." : "Reading…";
  const rest = total > SHOWN_MAX ? `. These are the last ${SHOWN_MAX}, and the download has them all` : "";
  return `${count(total, "line")}, each with the time when this node learned it${rest}.`;
}

export function recordDialog() {
  const reading = open;
  if (!reading) return null;
  const onclose = () => {
    open = undefined;
    uncovered();
    redraw();
  };
  const heads = ["Time (UTC)", "What", "Who", "Details"].map((head) => h("th", { scope: "col" }, head));
  return h(
    "dialog.record",
    { key: "record", onclose, "aria-labelledby": "record" },
    h("h2", { id: "record" }, "Record of ", quoted(reading.title)),
    h("p.note", { role: "status" }, extent(reading)),
    h("table", {}, h("thead", {}, h("tr", {}, heads)), h("tbody", {}, reading.lines.map(row))),
    reading.problem && warning(reading.problem),
    h(
      "footer",
      {},
      button("", "Close", () => document.querySelector("dialog")?.close()),
      button("primary", "Download CSV", () => download(reading)),
    ),
  );
}
