// The console that a node serves: a device's page or a unit's, whichever the node is.

import { onlyReads } from "./api.js";
import { Contact } from "./contact.js";
import { devicePage } from "./device/page.js";
import { h, show } from "./dom.js";
import { signIn } from "./sign-in.js";
import { unitPage } from "./unit/page.js";

// In a browser that is too old, a note has taken the page's place.
if (!document.getElementById("page")) await new Promise(() => {});

/** @type {import("./types.js").Status} */
const status = await signIn("/v1/status", [
  "Open the link that ",
  h("code", {}, "echelon console"),
  " prints, or paste the text of ",
  h("code", {}, "api.token"),
  " from this node's folder.",
]);
document.body.classList.toggle("only-reads", onlyReads());
show((status.tier === "device" ? devicePage : unitPage)(new Contact(status)));
