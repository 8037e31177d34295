"""A roll call is evidence: it keeps those who are revoked, and passes for whole only if it sees its whole target."""

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Call, Json
from audit.tree import tier, within

NOTICED_WITHIN_S = 75
"""How long a node may take to notice that it has lost a path."""


def released(roll: Json) -> set[str]:
    return {row["device"] for row in roll.get("released", [])}


def _targets(roll: Json) -> set[str]:
    return {*roll["applied_names"], *roll["pending"], *roll["left"]}


def _is_revoked(facts: Facts, device: str, call: Call) -> bool:
    return any(facts.radios.is_revoked(radio, call.end) for radio in facts.tree.radios_of(device))


def revoked_are_released(facts: Facts, verdict: Verdict) -> None:
    """A revocation takes no name off the issuer's roll call. Only the revoked are released, and they are not awaited."""
    earlier: dict[str, list[Call]] = {}
    for call in facts.reads("roll_call"):
        roll, command = call.reply, facts.commands[call.reply["id"]]
        for device in released(roll):
            verdict.expect(_is_revoked(facts, device, call), call, "releases", device, "which no one revoked")
            verdict.expect(device not in roll["pending"], call, "both releases and awaits", device)
        if call.node != command.issuer or roll.get("stale"):
            continue
        calls = earlier.setdefault(command.id, [])
        kept = (c.reply for c in calls if c.end <= call.start and facts.disks.keeps(c, call.end))
        named = {device for reply in kept for device in _targets(reply) | released(reply)}
        calls.append(call)
        still = (
            _targets(roll) | released(roll) | {*roll.get("maybe_left", []), *roll.get("maybe_targets", [])}
        )
        for device in sorted(named):
            # A replacement that has saved a cancellation, and never had the command, is in no list.
            if _is_revoked(facts, device, call) and device not in facts.tree.devices:
                verdict.expect(device in still, call, "has dropped the revoked", device)


def released_rows_match(facts: Facts, verdict: Verdict) -> None:
    """A released device's row says what the lists do. A reassignment counts as applied only once it has moved."""
    for call in facts.reads("roll_call"):
        roll, command = call.reply, facts.commands[call.reply["id"]]
        for row in roll.get("released", []):
            listed = [row["device"] in roll[part] for part in ("applied_names", "accepted_names", "unable")]
            had_order = row["had_order"] and (listed[0] or not command.reassigns)
            said = [had_order, row["reply"] == "accepted", row["reply"] == "unable"]
            verdict.expect(said == listed, call, "contradicts its lists in", row)


def whole_means_in_reach(facts: Facts, verdict: Verdict) -> None:
    """Any unit in the target may have a newcomer who lacks the command, unless that is a reassignment."""
    for call in facts.reads("roll_call"):
        roll, command = call.reply, facts.commands[call.reply["id"]]
        if roll.get("stale") or "partial" in roll or command.reassigns or tier(command.target) == "device":
            continue
        words = facts.contacts.last_words(call.node, call.end)
        units = (unit for unit in facts.tree.units if within(unit, command.target))
        lost = [unit for unit in units if words[unit] < call.start - NOTICED_WITHIN_S]
        verdict.expect(not lost, call, "passes for whole, with no word of", lost)
