// Gets a token that the server takes, from the link or from the reader.

import { get, hasToken, keepToken, Refusal, signOut, takeTokenFromLink } from "./api.js";
import { ask, heading } from "./dialog.js";
import { h, show, warning } from "./dom.js";

/** @import { Child } from "./dom.js" */

/**
 * @template T
 * @param {string} path A read that needs the token.
 * @param {Child[]} advice Where to find the token.
 * @returns {Promise<T>} Its reply.
 */
export async function signIn(path, advice) {
  takeTokenFromLink();
  addEventListener("hashchange", () => takeTokenFromLink() && location.reload());
  for (;;) {
    if (!hasToken()) await askForToken(advice, "");
    try {
      return await get(path);
    } catch (error) {
      if (error instanceof Refusal && error.code === "unauthorized") {
        await askForToken(advice, "That token is not the one for this address.");
      } else {
        show(() => [h("main.card.sign-in", { role: "alert" }, "The node does not answer. Still trying.")]);
        await new Promise((resolve) => setTimeout(resolve, 1000));
      }
    }
  }
}

/**
 * @param {Child[]} advice
 * @param {string} problem
 * @returns {Promise<void>}
 */
function askForToken(advice, problem) {
  return new Promise((resolve) => {
    const onsubmit = (/** @type {SubmitEvent} */ event) => {
      event.preventDefault();
      const form = /** @type {HTMLFormElement} */ (event.target);
      keepToken(String(new FormData(form).get("token")));
      // If it is wrong, the next must not be pasted onto its end.
      form.reset();
      resolve();
    };
    const token = h("input", { name: "token", type: "password", required: true, autofocus: true });
    const form = h(
      "form",
      { onsubmit },
      h("h1", {}, "Sign in to Echelon"),
      h("p", {}, advice),
      h("label", {}, "Token", token),
      problem && warning(problem),
      h("footer", {}, h("button.primary", {}, "Sign in")),
    );
    show(() => [h("main.card.sign-in", {}, form)]);
  });
}

/** A slip of the finger must not lock anyone out in the middle of an emergency. */
export function askToSignOut() {
  ask({
    body: () => [heading("Sign out?"), h("p", {}, "You will need this node's link or token to come back.")],
    yes: () => "Forget the token",
    act: async () => signOut(),
  });
}
