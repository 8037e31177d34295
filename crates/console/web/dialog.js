// Asks before a write, and stays open until the write is saved or given up.

import { explain, Refusal, Writer } from "./api.js";
import { button, h, redraw, showModal, warning } from "./dom.js";
import { Feed } from "./feed.js";
import { uncovered } from "./taps.js";

/** @import { Child } from "./dom.js" */

/**
 * @typedef {object} Question
 * @property {() => Child[]} body Its heading and fields. It is drawn again as figures change.
 * @property {() => string} yes
 * @property {boolean} [isGrave]
 * @property {boolean} [isUrgent] Whether even the second half of a double tap may send it, and it waits for no other question.
 * @property {() => boolean} [isRelayed] Whether the node holds a write that it could not answer, and goes on trying it.
 * @property {(writer: Writer, field: (name: string) => string) => Promise<unknown>} act
 */

/** @typedef {{question: Question, writer: Writer, isBusy: boolean, problem: string, id: string, isAside?: boolean}} Asked */

/** @type {Asked[]} The top one first. Another is beneath it only if an urgent one came while its write was out. */
let open = [];
let asks = 0;
const BLANK = /^[\p{White_Space}\p{Default_Ignorable_Code_Point}]*$/u;

/** @param {Asked} asked */
const elementOf = ({ id }) => /** @type {HTMLDialogElement | null} */ (document.getElementById(id));

/** @param {Question} question */
export function ask(question) {
  const busy = open.filter(({ isBusy }) => isBusy);
  if (busy.length > 0 && !question.isUrgent) return;
  const asked = { question, writer: new Writer(), isBusy: false, problem: "", id: `asked-${asks++}` };
  open = [asked, ...busy];
  showModal(() => elementOf(asked));
}

/** Takes the open question off the screen, with all that is typed in it, and returns what brings it back. */
export function setAside() {
  const asked = /** @type {Asked} */ (open[0]);
  asked.isAside = true;
  close(asked);
  return () => {
    asked.isAside = false;
    showModal(() => elementOf(asked));
  };
}

/** Whether a question is open that an urgent one would take the place of. */
export const mayInterrupt = () => open[0] !== undefined && !open[0].question.isUrgent;

/**
 * @param {Asked} asked
 * @param {SubmitEvent} event
 */
async function submit(asked, event) {
  event.preventDefault();
  if (asked.isBusy) return;
  const element = /** @type {HTMLFormElement} */ (event.target);
  // The browser takes any character as filling a required field.
  for (const field of element.querySelectorAll("input, textarea")) {
    if ("value" in field && BLANK.test(String(field.value))) field.value = "";
  }
  if (!element.reportValidity()) return;
  const form = new FormData(element);
  Object.assign(asked, { isBusy: true, problem: "" });
  redraw();
  try {
    await asked.question.act(asked.writer, (name) => String(form.get(name) ?? "").trim());
    asked.isBusy = false;
    close(asked);
  } catch (error) {
    Object.assign(asked, { isBusy: false, problem: explain(error) });
    if (!(error instanceof Refusal) && asked.question.isRelayed?.()) close(asked);
  }
  Feed.refreshAll();
  redraw();
}

/**
 * Enter in a one-line field would send the form, though it is also how a suggestion is picked.
 * @param {KeyboardEvent} event
 */
function sendOnlyByButton(event) {
  const isField = event.target instanceof HTMLInputElement || event.target instanceof HTMLSelectElement;
  if (event.key === "Enter" && isField) event.preventDefault();
}

/** @param {Asked} asked */
function close(asked) {
  elementOf(asked)?.close();
  uncovered();
}

/** @param {Child[]} beside What must stay within reach while a question is open. */
export const dialogs = (...beside) => open.map((asked) => dialog(asked, beside));

/**
 * @param {Asked} asked
 * @param {Child[]} beside
 */
function dialog(asked, beside) {
  const { question, isBusy, problem, id } = asked;
  // Leaving while a write is out would hide whether it was saved. A browser may close a dialog even if told not to.
  const onclose = () => {
    if (asked.isBusy) elementOf(asked)?.showModal();
    else if (!asked.isAside && !elementOf(asked)?.open) open = open.filter((other) => other !== asked);
    redraw();
  };
  const oncancel = (/** @type {Event} */ event) => {
    if (asked.isBusy) event.preventDefault();
  };
  const yes = { class: question.isGrave ? "danger" : "primary", "data-urgent": question.isUrgent };
  return h(
    "dialog",
    { key: id, id, onclose, oncancel, closedby: isBusy && "none", "aria-labelledby": "question" },
    h(
      "form",
      { onsubmit: (/** @type {SubmitEvent} */ event) => submit(asked, event), onkeydown: sendOnlyByButton },
      question.body(),
      problem && warning(problem),
      h(
        "footer",
        {},
        button("", "Go back", () => close(asked), { disabled: isBusy }),
        h("button", yes, isBusy ? "Saving…" : question.yes()),
      ),
    ),
    beside,
  );
}

/** @param {Child[]} words */
export const heading = (...words) => h("h2", { id: "question" }, words);

/**
 * In a text area Enter starts a line, so a key that is held down sends nothing. It has no `maxlength`, which would
 * cut a paste in silence: the node refuses a text that is too long, and says by how much.
 * @param {string} label
 * @param {import("./dom.js").Props} props
 */
export const textField = (label, props = {}) =>
  h("label", { key: "text" }, label, h("textarea", { name: "text", rows: 2, ...props }));
