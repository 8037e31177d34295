// Keeps a tap from pressing what its owner did not aim at, when the page changes under the finger.

/** How long a person takes to see that the page has changed. */
const SETTLE_MS = 700;
/** How far apart the two halves of a double tap may land. */
const SLOP_PX = 40;
const NUDGE_PX = 4;

/** @type {{button: Element, x: number, y: number, at: number} | undefined} The last tap, if it was on a button. */
let last;
let isEcho = false;

/**
 * Whether this tap repeats the last, whose button has since gone or been covered. A button that is `data-urgent` takes
 * any tap.
 * @param {PointerEvent} event
 */
function echoes({ clientX, clientY, timeStamp, target }) {
  if (!last || timeStamp - last.at >= SETTLE_MS) return false;
  if (Math.hypot(clientX - last.x, clientY - last.y) > SLOP_PX) return false;
  if (target instanceof Element && target.closest("[data-urgent]")) return false;
  return !(target instanceof Node && last.button.contains(target)) && !isStillAt(last);
}

/** @param {{button: Element, x: number, y: number}} tap */
const isStillAt = ({ button, x, y }) => button.contains(document.elementFromPoint(x, y));

/** @param {PointerEvent} event */
function notice(event) {
  const { clientX: x, clientY: y, timeStamp: at, target } = event;
  const button = target instanceof Element && target.closest("button");
  isEcho = echoes(event);
  if (isEcho && last) last.at = Math.max(last.at, at);
  else last = button ? { button, x, y, at } : undefined;
}

/** @param {MouseEvent} event */
function dropIfEcho(event) {
  const isByKey = event.type === "click" && event.detail === 0;
  if (!isEcho || isByKey) return;
  event.preventDefault();
  event.stopImmediatePropagation();
}

addEventListener("pointerdown", notice, { capture: true });
for (const type of /** @type {const} */ (["pointerdown", "mousedown", "pointerup", "click", "dblclick"])) {
  addEventListener(type, dropIfEcho, { capture: true });
}

/** @type {WeakMap<Element, number>} When each button that acts without asking came to be where it is. */
const arrived = new WeakMap();
const instantButtons = () => [...document.querySelectorAll("[data-instant]")];

/** @param {Element} button */
function unsettle(button) {
  const now = performance.now();
  arrived.set(button, now);
  button.setAttribute("aria-disabled", "true");
  setTimeout(() => arrived.get(button) === now && button.removeAttribute("aria-disabled"), SETTLE_MS + 1);
}

/**
 * Makes a change to the page, and notes which of the buttons that are `data-instant` it has moved or added.
 * @param {() => void} change
 */
export function watchingMoves(change) {
  const before = new Map(instantButtons().map((button) => [button, button.getBoundingClientRect()]));
  change();
  const moved = instantButtons().filter((button) => {
    const [was, is] = [before.get(button), button.getBoundingClientRect()];
    return !was || Math.hypot(is.x - was.x, is.y - was.y) > NUDGE_PX;
  });
  moved.forEach(unsettle);
}

/** To be called as a dialog closes, which may be long after the tap that sent it. */
export function uncovered() {
  if (last?.button.closest("dialog")) last.at = performance.now();
  instantButtons().forEach(unsettle);
}

/**
 * Whether a `data-instant` button had been in its place for long enough to be what was aimed at. A key presses the
 * button that has the focus, wherever that has gone.
 * @param {MouseEvent} click
 */
export const wasAimed = ({ currentTarget, timeStamp, detail }) =>
  detail === 0 || timeStamp - (arrived.get(/** @type {Element} */ (currentTarget)) ?? 0) >= SETTLE_MS;
