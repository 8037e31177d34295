/**
 * Does the work again only when an argument differs from the last call's.
 * @template {unknown[]} A
 * @template R
 * @param {(...args: A) => R} work
 * @returns {(...args: A) => R}
 */
export function remembered(work) {
  /** @type {{args: A, result: R} | undefined} */
  let last;
  return (...args) => {
    if (!last?.args.every((arg, place) => arg === args[place])) last = { args, result: work(...args) };
    return last.result;
  };
}
