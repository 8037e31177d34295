"""Rosters and summaries at every moment: no one twice, no one dropped, presence as the paths say."""

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.paths import PATH_S, covered
from audit.tree import sign, tier

HEARD_S = 1
"""A reply may be made this long before a packet that has already arrived takes effect."""


def counted_once(facts: Facts, verdict: Verdict) -> None:
    for call in facts.reads("roster"):
        names = [row["device"] for row in call.reply["members"]]
        verdict.expect(len(names) == len(set(names)), call, "lists a device twice")
        dropped = [d for d in facts.lasting_members(call.reply["unit"], call.end) if d not in names]
        verdict.expect(not dropped, call, "has dropped", dropped)
    for call in facts.reads("summary"):
        summary = call.reply
        ever = len({sign(r) for r in facts.tree.radios if facts.visited(r, summary["unit"], 0, call.end)})
        counts = [summary["present"], *(reading["count"] for reading in summary["readings"].values())]
        least = len(facts.lasting_members(summary["unit"], call.end))
        verdict.expect(
            least <= summary["devices"] <= ever,
            call,
            "counts",
            summary["devices"],
            "devices, not",
            least,
            "to",
            ever,
        )
        verdict.expect(
            max(counts) <= ever, call, "counts", max(counts), "of", ever, "as present or reporting"
        )


def presence_follows_paths(facts: Facts, verdict: Verdict) -> None:
    for call in facts.reads("roster"):
        if tier(call.node) == "device":
            continue
        minute = (call.start - PATH_S, call.end)
        for row in call.reply["members"]:
            device = facts.radios.in_row(row)
            revocation = facts.radios.revocations.get(device)
            if (revocation and revocation.start < call.end) or not facts.stayed_in(
                device, call.node, *minute
            ):
                continue
            if covered(facts.paths.with_path(device, call.node), *minute):
                verdict.expect(row["present"], call, "shows", device, "absent after 60 s with a path")
            if covered(facts.paths.without_path(device, call.node), *minute):
                verdict.expect(not row["present"], call, "shows", device, "present after 60 s without a path")


def reach_follows_paths(facts: Facts, verdict: Verdict) -> None:
    """A node may be wrong about who is in reach while routes change, but not for 60 s, nor at the end."""
    runs: dict[tuple[str, int], dict[tuple[str, bool], float]] = {}
    for call in facts.reads("status"):
        chain = call.reply["chain"] if call.node not in facts.tree.retired else []
        before = runs.get((call.node, call.boot), {})
        claims = [(link["unit"], link["in_reach"]) for link in chain]
        shown_since = runs[call.node, call.boot] = {claim: before.get(claim, call.start) for claim in claims}
        for (unit, shown), since in shown_since.items():
            if since < call.start - PATH_S or call.purpose == "final":
                against = (facts.paths.without_path if shown else facts.paths.with_path)(call.node, unit)
                wrong = covered(against, call.start - PATH_S, call.end)
                verdict.expect(
                    not wrong, call, "has", unit, "in reach" if shown else "out of reach", "wrongly"
                )


def dead_links_stay_down(facts: Facts, verdict: Verdict) -> None:
    """A link that was shown as down is up again only if its peer has been heard since."""
    down_at: dict[tuple[str, int, str], float] = {}
    for call in facts.reads("status"):
        for link in call.reply["links"]:
            key = (call.node, call.boot, link["peer"])
            if not link["up"]:
                down_at[key] = call.start
            elif (since := down_at.pop(key, None)) is not None:
                heard = (
                    link["silent_ms"] is not None and link["silent_ms"] / 1000 <= call.end - since + HEARD_S
                )
                verdict.expect(
                    heard, call, "has", link["peer"], "up again after", link["silent_ms"], "ms of silence"
                )
