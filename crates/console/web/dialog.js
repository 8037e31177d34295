// Asks before a write, and stays open until the write is saved or given up.

import { explain, Writer } from "./api.js";
import { button, h, redraw, warning } from "./dom.js";
import { Feed } from "./feed.js";
import { uncovered } from "./taps.js";

/** @import { Child } from "./dom.js" */

/**
 * @typedef {object} Question
 * @property {() => Child[]} body Its heading and fields. It is drawn again as figures change.
 * @property {() => string} yes
 * @property {boolean} [isGrave]
 * @property {boolean} [isUrgent] Whether even the second half of a double tap may send it.
 * @property {(writer: Writer, field: (name: string) => string) => Promise<unknown>} act
 */

/** @type {{question: Question, writer: Writer, isBusy: boolean, problem: string, key: number} | undefined} */
let open;
let asks = 0;
const BLANK = /^[\p{White_Space}\p{Default_Ignorable_Code_Point}]*$/u;

/** @param {Question} question */
export function ask(question) {
  if (open?.isBusy) return;
  open = { question, writer: new Writer(), isBusy: false, problem: "", key: asks++ };
  redraw();
  requestAnimationFrame(() => document.querySelector("dialog")?.showModal());
}

/** @param {SubmitEvent} event */
async function submit(event) {
  event.preventDefault();
  const asked = open;
  if (!asked || asked.isBusy) return;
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
    close();
  } catch (error) {
    Object.assign(asked, { isBusy: false, problem: explain(error) });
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

function close() {
  document.querySelector("dialog")?.close();
  uncovered();
}

export function dialog() {
  if (!open) return null;
  const { question, isBusy, problem, key } = open;
  // Leaving while a write is out would hide whether it was saved. A browser may close a dialog even if told not to.
  const onclose = (/** @type {Event} */ { target }) => {
    if (open?.key !== key) return;
    if (open.isBusy) /** @type {HTMLDialogElement} */ (target).showModal();
    else open = undefined;
    redraw();
  };
  const oncancel = (/** @type {Event} */ event) => {
    if (open?.isBusy) event.preventDefault();
  };
  const yes = { class: question.isGrave ? "danger" : "primary", "data-urgent": question.isUrgent };
  return h(
    "dialog",
    { key, onclose, oncancel, closedby: isBusy && "none", "aria-labelledby": "question" },
    h(
      "form",
      { onsubmit: submit, onkeydown: sendOnlyByButton },
      question.body(),
      problem && warning(problem),
      h(
        "footer",
        {},
        button("", "Go back", close, { disabled: isBusy }),
        h("button", yes, isBusy ? "Saving…" : question.yes()),
      ),
    ),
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
