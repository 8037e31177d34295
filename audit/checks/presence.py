"""Rosters and summaries at every moment: no one twice, no one dropped, presence as the paths say."""

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.paths import PATH_S, covered
from audit.tree import sign, tier


def counted_once(facts: Facts, verdict: Verdict) -> None:
    for call in facts.reads("roster"):
        names = [row["device"] for row in call.reply["members"]]
        verdict.expect(len(names) == len(set(names)), call, "lists a device twice")
        unit = call.reply["unit"]
        # A call sign whose radio is replaced is on the roster all through.
        lasting = (d for d in facts.tree.devices if facts.tree.changes.get(d, "replace") == "replace")
        unlisted = (device for device in lasting if device not in names)
        dropped = [
            d for d in unlisted if all(facts.stayed_in(r, unit, 0, call.end) for r in facts.tree.radios_of(d))
        ]
        verdict.expect(not dropped, call, "has dropped", dropped)
    for call in facts.reads("summary"):
        summary = call.reply
        ever = len({sign(r) for r in facts.tree.radios if facts.visited(r, summary["unit"], 0, call.end)})
        counts = [summary["present"], *(reading["count"] for reading in summary["readings"].values())]
        verdict.expect(summary["devices"] <= ever, call, "counts", summary["devices"], "of", ever, "devices")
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
