// The page of `echelon up`: it puts strike teams behind ridges, flies repeaters over them, and opens any node's console.

import { explain, get, Writer } from "../api.js";
import { button, h, quoted, show } from "../dom.js";
import { Feed } from "../feed.js";
import { signIn } from "../sign-in.js";

/** @typedef {{name: string, console: string, is_behind_ridge: boolean, below: Place[]}} Place */
/** @typedef {{name: string, console: string, over: string | null}} Repeater */
/** @typedef {Place & {repeaters: Repeater[]}} Field */

const PATH = "/v1/field";
/** @type {Field} */
const first = await signIn(PATH, ["Open the link that ", h("code", {}, "echelon up"), " prints."]);
/** @type {Feed<Field>} */
const field = new Feed(
  () => get(PATH),
  () => 2000,
);
let problem = "";

/**
 * @param {Place | Repeater} place
 * @param {string} classes
 */
const link = (place, classes = "") =>
  h("a", { href: place.console, target: "_blank", class: classes }, quoted(place.name));

/**
 * @param {string} path
 * @param {object} change
 */
async function play(path, change) {
  problem = "";
  await new Writer().post(path, change).catch((error) => {
    problem = explain(error);
  });
  field.refresh();
}

/**
 * @param {Place} team
 * @param {Repeater} repeater
 */
function flightButton(team, { name, over }) {
  const isOverhead = over === team.name;
  const words = isOverhead ? ["Fly ", quoted(name), " away"] : ["Fly ", quoted(name), " over it"];
  return button("", words, () => play("/v1/flight", { repeater: name, over: isOverhead ? null : team.name }), {
    key: name,
  });
}

/** @param {Place} team */
function strikeTeam(team) {
  const isBehind = team.is_behind_ridge;
  const { repeaters } = field.value ?? first;
  const crew = (/** @type {Place} */ crew) =>
    h(
      "details",
      {},
      h("summary", {}, quoted(crew.name)),
      h(
        "p",
        {},
        link(crew, "crew"),
        crew.below.map((it) => link(it)),
      ),
    );
  return h(
    "section.card.team",
    { class: isBehind && "behind", "aria-label": team.name },
    h("h3", {}, link(team), h("small", {}, isBehind ? "▲ Behind a ridge" : "In the open")),
    button(isBehind ? "primary" : "", isBehind ? "Bring back" : "Send behind a ridge", () =>
      play("/v1/ridge", { unit: team.name, behind: !isBehind }),
    ),
    isBehind && repeaters.map((repeater) => flightButton(team, repeater)),
    team.below.map(crew),
  );
}

show(() => {
  const ic = field.value ?? first;
  const trouble = field.error ? "echelon up has stopped. Start it again, and open the link that it prints." : problem;
  return [
    h(
      "header.bar",
      {},
      h("img", { src: "icon.svg", alt: "" }),
      h("div.who", {}, h("h1", {}, "The field"), h("small", {}, "Emulated terrain and radios")),
      h("a.button.primary", { href: ic.console, target: "_blank" }, "Open incident command's console"),
    ),
    trouble && h("div.banner.grave", { key: "trouble", role: "alert" }, "⚠ ", trouble),
    h(
      "main.field",
      {},
      h(
        "ol",
        {},
        h("li", {}, "Send a strike team behind a ridge. Its radios still hear each other, and no one else."),
        h("li", {}, "In incident command's console, evacuate everyone, and see who is missing the order."),
        h("li", {}, "Open a crew below, and a device in it, to see what a firefighter sees or to send a mayday."),
        h("li", {}, "Fly a repeater over the team, or bring the team back, and watch the roll call fill."),
      ),
      h(
        "p",
        {},
        ic.repeaters.flatMap((it) => [
          link(it),
          ...(it.over ? [" is over ", quoted(it.over), ". "] : [" is at its base. "]),
        ]),
        ic.repeaters.length === 0 && [
          "There is no repeater yet. To add one: ",
          h("code", {}, 'echelon unit add "Air Attack" --repeater'),
        ],
      ),
      ic.below.map((division) =>
        h("section", {}, h("h2", {}, "Division ", link(division)), h("div.teams", {}, division.below.map(strikeTeam))),
      ),
    ),
  ];
});
