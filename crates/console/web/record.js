// The record of one order or one device: who was told what, and when.

import { get, getLongFile, Refusal } from "./api.js";
import { button, h, quoted, redraw, showModal, warning } from "./dom.js";
import { uncovered } from "./taps.js";
import { count } from "./words.js";

/**
 * @typedef {{time: string, what: string, id?: string, device?: string, unit?: string, by?: string, kind?: string, to?: string, text?: string}} Line
 * @typedef {{title: string, query: Record<string, string>, lines: Line[], subjects: Map<string, string>, total: number, isWhole: boolean, problem: string}} Reading
 */

/** An order to everyone has over 100,000 lines, which are better sorted in a spreadsheet. */
const SHOWN_MAX = 500;

/** The lines that have the words of the order or mayday that their id names. */
const OPENINGS = ["order", "targeted", "maybe_targeted", "mayday"];
const SUBJECT_MAX = 60;

/** @param {Line} line */
function subject({ what, kind = what, text = "" }) {
  const letters = [...text];
  return `${kind}${text && ": "}${letters.slice(0, SUBJECT_MAX).join("")}${letters.length > SUBJECT_MAX ? "…" : ""}`;
}

/** @type {Reading | undefined} */
let open;
const element = () => /** @type {HTMLDialogElement | null} */ (document.querySelector("dialog.record"));

/** @param {unknown} error */
const explain = (error) =>
  error instanceof Refusal ? `Refused: ${error.message}` : "The node did not give the whole record. Try again.";

/**
 * Strike teams and crews keep no record.
 * @param {import("./types.js").Status} status
 * @param {string} title
 * @param {Record<string, string>} query
 */
export const recordButton = ({ tier }, title, query, label = "Record…") =>
  !["strike", "crew"].includes(tier) && button("small", label, () => read(title, query));

/**
 * @param {string} title
 * @param {Record<string, string>} query
 */
async function read(title, query) {
  /** @type {Reading} */
  const reading = { title, query, lines: [], subjects: new Map(), total: 0, isWhole: false, problem: "" };
  open = reading;
  showModal(element);
  try {
    for (let after = ""; open === reading && !reading.isWhole; redraw()) {
      /** @type {{lines: Line[], next: string | null}} */
      const { lines, next } = await get("/v1/record/lines", { ...query, after });
      reading.lines = reading.lines.concat(lines).slice(-SHOWN_MAX);
      for (const line of lines)
        if (line.id && OPENINGS.includes(line.what)) reading.subjects.set(line.id, subject(line));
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

/**
 * @param {Line} line
 * @param {Reading} reading
 */
function row({ time, what, id, device, unit, by, kind, to, text }, { query, subjects }) {
  const details = [what !== "gap" && kind, by && `by ${by}`, to && `to ${to}`].filter(Boolean).join(" ");
  return h(
    "tr",
    {},
    h("td", {}, time.replace("T", " ").replace("Z", "")),
    h(
      "td",
      { class: ["gap", "unable", "mayday", "safe_withdrawn", "account_removed"].includes(what) && "bad" },
      what.replaceAll("_", " "),
    ),
    h("td", {}, quoted(device ?? unit ?? "")),
    !query.id && h("td", {}, id && [h("p", {}, quoted(subjects.get(id) ?? "")), h("small", {}, id)]),
    h("td", {}, quoted(details), details && text && ": ", text && quoted(text)),
  );
}

/** @param {Reading} reading */
function extent({ total, isWhole, problem }) {
  if (!isWhole) return problem ? "These lines are not all." : "Reading…";
  const rest = total > SHOWN_MAX ? `. These are the last ${SHOWN_MAX}, and the download has them all` : "";
  return `${count(total, "line")}, each with the time when this node learned it${rest}.`;
}

/** @param {import("./dom.js").Child} beside What must stay within reach while it is open. */
export function recordDialog(beside) {
  const reading = open;
  if (!reading) return null;
  const onclose = () => {
    open = undefined;
    uncovered();
    redraw();
  };
  const heads = ["Time (UTC)", "What", "Who", !reading.query.id && "Order or mayday", "Details"].map(
    (head) => head && h("th", { scope: "col" }, head),
  );
  return h(
    "dialog.record",
    { key: "record", onclose, "aria-labelledby": "record" },
    h("h2", { id: "record" }, "Record of ", quoted(reading.title)),
    h("p.note", { role: "status" }, extent(reading)),
    h(
      "table",
      {},
      h("thead", {}, h("tr", {}, heads)),
      h(
        "tbody",
        {},
        reading.lines.map((line) => row(line, reading)),
      ),
    ),
    reading.problem && warning(reading.problem),
    h(
      "footer",
      {},
      button("", "Close", () => element()?.close()),
      button("primary", "Download CSV", () => download(reading)),
    ),
    beside,
  );
}
