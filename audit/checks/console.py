"""The reads that the console draws from say what the plain ones say."""

from audit.checks.verdict import Verdict
from audit.model.facts import Facts


def console_reads_agree(facts: Facts, verdict: Verdict) -> None:
    for call in facts.final_reads("whereabouts"):
        units, devices = call.reply["units"], call.reply["devices"]
        rows = zip(
            devices["name"],
            (units[crew]["name"] for crew in devices["crew"]),
            devices["present"],
            strict=True,
        )
        true = [(device, facts.final_crews[device], True) for device in facts.members(call.node)]
        verdict.expect(sorted(rows) == sorted(true), call, "has", devices["name"], "not", true)
    for call in facts.final_reads("summaries"):
        for summary in call.reply["summaries"]:
            plain = facts.final[call.node, f"/v1/summary?unit={summary['unit']}"].reply
            parts = ("devices", "present", "capabilities", "events", "readings", "roster_digest")
            verdict.expect(all(summary[p] == plain.get(p) for p in parts), call, "has", summary, "not", plain)
    for call in facts.final_reads("tallies"):
        for tally in call.reply["tallies"]:
            roll = facts.final.get((call.node, f"/v1/commands/{tally['id']}?names=true"))
            if roll and roll.ok and facts.must_stand(facts.commands[tally["id"]]):
                counts = {part: roll.reply[part] for part in ("applied", "accepted")}
                counts |= {part: len(roll.reply[part]) for part in ("unable", "pending", "left")}
                verdict.expect(counts == {p: tally[p] for p in counts}, call, "has", tally, "not", counts)
