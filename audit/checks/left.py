"""Who moved out of a command's reach before it arrived."""

from collections import defaultdict

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.writes import Command
from audit.record import Call
from audit.tree import chain, within


def _final_roll_calls(facts: Facts) -> list[tuple[Command, list[Call]]]:
    calls = defaultdict(list)
    for call in facts.final_reads("roll_call"):
        calls[call.reply["id"]].append(call)
    return [(c, calls[c.id]) for c in facts.commands.values() if facts.must_stand(c)]


def left_converges(facts: Facts, verdict: Verdict) -> None:
    """At the end the issuer, the units above it and those down to its target name the same devices."""
    for command, calls in _final_roll_calls(facts):
        lists = {call.node: sorted(call.reply["left"]) for call in calls}
        verdict.expect(len({*map(tuple, lists.values())}) <= 1, command, "has different `left`:", lists)


def _was_awaited(facts: Facts, command: Command, device: str) -> bool:
    """Whether it was a target at the issue, and known as one: from the start, or by a read on a kept disk."""
    issue = command.issue
    if not facts.bound(command, device, issue.start, issue.end):
        return False
    rolls = (call for call in command.shown if "pending" in call.reply and facts.disks.keeps(call))
    from_the_start = facts.stayed_in(device, command.reach, 0, issue.end)
    was_pending = any(device in call.reply["pending"] for call in rolls)
    return from_the_start or was_pending or knew_it_there(facts, command, device)


def is_visitor(command: Command, device: str) -> bool:
    """Whether it is from another division than the issuer, which then can't tell an old card of it from news."""
    return command.issuer != "ic" and command.issuer.split("-")[0] != device.split("-")[0]


def knew_it_there(facts: Facts, command: Command, device: str) -> bool:
    """Whether a current roster of the issuing start had a device in the command's reach, where it stayed until the issue."""
    issue = command.issue
    if not (facts.disks.keeps(issue) and facts.bound(command, device, issue.start, issue.end)):
        return False
    return any(
        (call.boot == issue.boot and call.end < issue.start and not call.stale)
        and any(
            row["device"] == device and within(row["crew"], command.reach) for row in call.reply["members"]
        )
        and facts.stayed_in(device, command.reach, call.start, issue.end)
        for call in facts.reads("roster", command.issuer)
    )


def leavers_are_named(facts: Facts, verdict: Verdict) -> None:
    """A target never drops out of the roll call, whoever has lost a disk."""
    for command, calls in _final_roll_calls(facts):
        for device in set(facts.tree.devices) - set(facts.tree.late):
            if command.reach not in facts.final_chain(device) and _was_awaited(facts, command, device):
                may_doubt = is_visitor(command, device) and not knew_it_there(facts, command, device)
                for call in calls:
                    named = device in call.reply["left"] + call.reply["applied_names"]
                    named |= may_doubt and device in call.reply.get("maybe_left", [])
                    verdict.expect(named, call, "has dropped", device, "which left after the issue")


def _knew_it_gone(facts: Facts, unit: str, device: str, command: Command) -> bool:
    """Whether a unit had shown, before the issue, that a device was not in the target, where it never came again.
    If the device had joined the target, the unit must first have shown that, or it may only have yet to hear."""
    joined_at = max(move.start for move in facts.moves.own_view[device] if within(move.value, command.target))
    knew_it_there = not joined_at
    for call in facts.reads("roster", unit):
        covers = call.reply["unit"] == unit or within(command.target, call.reply["unit"])
        if not (covers and call.end < command.issue.start and facts.disks.keeps(call, command.issue.end)):
            continue
        rows = call.reply["members"]
        if any(row["device"] == device and within(row["crew"], command.target) for row in rows):
            knew_it_there |= call.end > joined_at
        elif knew_it_there and not facts.visited(device, command.target, call.start, facts.end):
            return True
    return False


def earlier_movers_are_not_named(facts: Facts, verdict: Verdict) -> None:
    """A device is not `left` if each unit from its old crew up to the issuer knew it gone before the issue."""
    for command, calls in _final_roll_calls(facts):
        for device in set(facts.tree.devices) - set(facts.tree.late):
            crews = [crew for crew in facts.crews(device, 0, facts.end) if within(crew, command.target)]
            units = {unit for crew in crews for unit in chain(crew) if within(unit, command.issuer)}
            if units and all(_knew_it_gone(facts, unit, device, command) for unit in units):
                for call in calls:
                    named = device in call.reply["left"]
                    verdict.expect(not named, call, "has as left", device, "which had gone before the issue")
