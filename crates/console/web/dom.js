// Keeps the page in step with a description of it. Strings only ever become text nodes, so no one's text is markup.

import { watchingMoves } from "./taps.js";

/**
 * Attributes, and `on...` listeners. `key` keeps an element, and so its focus, as its siblings come and go.
 * @typedef {Record<string, string | number | boolean | null | undefined | ((event: never) => unknown)>} Props
 * @typedef {{tag: string, props: Props, children: (Child | Child[])[]}} Tag
 * @typedef {Tag | string | Element} Part An Element is put in place as it is, and its owner looks after it.
 * @typedef {Part | number | false | null | undefined} Child
 */

/** @type {WeakMap<Node, {id: string, props: Props}>} */
const drawnFrom = new WeakMap();

/**
 * @param {string} selector A tag's name, then any classes: `button.danger`.
 * @param {Props} props
 * @param {(Child | Child[])[]} children
 * @returns {Tag}
 */
export function h(selector, props = {}, ...children) {
  const [tag = "div", ...classes] = selector.split(".");
  const names = [...classes, props.class].filter(Boolean).join(" ");
  return { tag, props: { ...props, class: names || null }, children };
}

/**
 * With no key, an element goes by its place among its siblings, counting those that are left out. So a button never
 * becomes its neighbour when another comes or goes. An option goes by its value, since what the reader chose is an element.
 * @param {Tag} tag
 * @param {string} place
 */
const identity = ({ tag, props }, place) => `${tag} ${props[tag === "option" ? "value" : "key"] ?? `\n${place}`}`;

/**
 * @param {Element} parent
 * @param {Tag["children"]} children
 */
function render(parent, children) {
  /** @type {Map<string, Node[]>} */
  const spare = new Map();
  for (const node of parent.childNodes) {
    if (node instanceof Text || drawnFrom.has(node)) {
      const id = drawnFrom.get(node)?.id ?? "text";
      spare.set(id, [...(spare.get(id) ?? []), node]);
    }
  }
  /** @type {(child: Child, place: string) => Node | []} */
  const nodeOf = (child, place) => {
    const part = typeof child === "number" ? String(child) : child;
    if (!part) return [];
    if (part instanceof Element) return part;
    if (typeof part === "string") {
      const text = spare.get("text")?.shift() ?? new Text();
      if (text.nodeValue !== part) text.nodeValue = part;
      return text;
    }
    const id = identity(part, place);
    const found = spare.get(id)?.shift();
    return update(found instanceof HTMLElement ? found : document.createElement(part.tag), part, id);
  };
  const nodes = children.flatMap((group, at) => [group].flat().flatMap((child, n) => nodeOf(child, `${at} ${n}`)));
  arrange(parent, nodes);
}

/**
 * A node that is moved loses the focus, so the others move round the one that has it.
 * @param {Element} parent
 * @param {Node[]} nodes
 */
function arrange(parent, nodes) {
  const kept = new Set(nodes);
  for (const node of [...parent.childNodes]) if (!kept.has(node)) node.remove();
  nodes.forEach((node, place) => {
    const occupant = () => parent.childNodes[place] ?? null;
    if (occupant() === node) return;
    if (node.parentNode !== parent || !node.contains(document.activeElement)) parent.insertBefore(node, occupant());
    while (occupant() !== node) occupant()?.remove();
  });
}

/**
 * @param {HTMLElement} element
 * @param {Tag} tag
 * @param {string} id
 */
function update(element, tag, id) {
  const before = drawnFrom.get(element)?.props ?? {};
  for (const name of Object.keys({ ...before, ...tag.props })) {
    const value = tag.props[name];
    if (name === "key" || value === before[name]) continue;
    if (name.startsWith("on")) Reflect.set(element, name, value ?? null);
    else if (name === "style") element.style.cssText = String(value ?? "");
    else if (value == null || (value === false && !name.startsWith("aria-"))) element.removeAttribute(name);
    else element.setAttribute(name, String(value));
  }
  drawnFrom.set(element, { id, props: tag.props });
  render(element, tag.children);
  return element;
}

/** @type {() => Child[]} */
let view = () => [];
let isDue = false;
let mustDrawAgain = () => false;
/** In one frame. */
const DRAWINGS_MAX = 4;
/** Longer than a gloved press. Something that only rests on the screen stops the page for no longer. */
const PRESS_MS = 1000;
/** @type {ReturnType<typeof setTimeout> | undefined} While a control is being pressed. */
let press;

/** Draws the page before the next frame. */
export function redraw() {
  if (isDue) return;
  isDue = true;
  requestAnimationFrame(drawUnlessPressed);
}

/** A control that moves between the two ends of a press gets no click. */
function drawUnlessPressed() {
  if (!press) drawIfDue();
}

/** @param {PointerEvent} down */
function beginPress({ target }) {
  const isControl = target instanceof Element && target.closest("button, summary, label, a, .row");
  if (isControl) press ??= setTimeout(endPress, PRESS_MS);
}

function endPress() {
  clearTimeout(press);
  press = undefined;
  if (isDue) requestAnimationFrame(drawUnlessPressed);
}

addEventListener("pointerdown", beginPress, { capture: true });
for (const end of ["click", "pointercancel"]) addEventListener(end, endPress, { capture: true });

/**
 * Opens a dialog that the next drawing has. Keys that came while it waited for a frame would be lost.
 * @param {() => HTMLDialogElement | null} find
 */
export function showModal(find) {
  redraw();
  drawIfDue();
  find()?.showModal();
}

function drawIfDue() {
  if (!isDue) return;
  isDue = false;
  watchingMoves(() => {
    let drawings = 0;
    do render(/** @type {Element} */ (document.getElementById("page")), view());
    while (mustDrawAgain() && ++drawings < DRAWINGS_MAX);
  });
}

/** @param {() => boolean} look Looks at the page as it was laid out, and says whether it must be drawn again. */
export function afterEachDrawing(look) {
  mustDrawAgain = look;
}

// Keys may come faster than frames, and each must act on the page as the one before left it.
addEventListener("keydown", drawIfDue, { capture: true });

/** @param {() => Child[]} page */
export function show(page) {
  view = page;
  redraw();
}

/**
 * A button that draws the page again after its action.
 * @param {string} classes
 * @param {Child | Child[]} label
 * @param {(click: MouseEvent) => unknown} action
 * @param {Props} props
 */
export function button(classes, label, action, props = {}) {
  const onclick = (/** @type {MouseEvent} */ click) => {
    action(click);
    redraw();
  };
  return h("button", { type: "button", class: classes, onclick, ...props }, label);
}

/**
 * Someone's own words or name, set apart so that right-to-left marks in it can't reorder what is around it.
 * @param {string} text
 */
export const quoted = (text) => h("bdi", {}, text);

// Ages grow even while nothing is heard.
setInterval(redraw, 1000);

/** @param {string} problem Why what the user asked for was not done, or no longer holds. */
export const warning = (problem, key = "problem") => h("p.problem", { key, role: "alert" }, "⚠ ", problem);
