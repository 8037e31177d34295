"""What a node says that it can't tell. Each doubt must have a cause, and end when a person answers it."""

from audit.checks.left import is_visitor, knew_it_there
from audit.checks.repeats import SETTLED_S
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.paths import covered
from audit.model.writes import Command
from audit.record import Call
from audit.tree import chain, tier


def _answered_at(facts: Facts, call: Call, what: str) -> float | None:
    """When the device's holder last began such a write, if this start has saved one."""
    writes = (w for w in facts.writes.saved(call.node, what) if w.boot == call.boot and w.end < call.start)
    return max((write.start for write in writes), default=None)


def _reassigned_to(facts: Facts, call: Call, since: float) -> set[str]:
    """Where the reassignments lead that were issued after a time, and may be in the device's inbox."""
    entries = (entry for entry in facts.inboxes[call.node].ever if entry.after < call.end)
    orders = (command.issue for entry in entries if (command := facts.commands.get(entry.id)))
    return {order.body["to"] for order in orders if "to" in order.body and order.end > since}


def _device_statuses(facts: Facts) -> list[Call]:
    """A revoked radio's card no longer counts."""
    calls = (call for call in facts.reads("status") if tier(call.node) == "device")
    return [call for call in calls if not facts.radios.is_revoked(call.node, call.end)]


def crew_doubts_have_cause(facts: Facts, verdict: Verdict) -> None:
    """`maybe_crew` is where a reassignment leads, or where the device was on a disk that it has lost or regained.
    Once its holder has answered, only a later reassignment can raise the question again."""
    for call in _device_statuses(facts):
        if other := call.reply.get("maybe_crew"):
            answered_at = _answered_at(facts, call, "placement")
            causes = _reassigned_to(facts, call, answered_at or 0)
            if facts.disks.lost_between(call.node, 0, call.end) and (causes or not answered_at):
                causes |= facts.crews(call.node, 0, call.end) | _reassigned_to(facts, call, 0)
            verdict.expect(other in causes - {call.reply["parent"]}, call, "asks for no cause about", other)


def capability_doubts_have_cause(facts: Facts, verdict: Verdict) -> None:
    """`maybe_capabilities` needs a lost disk, is what the device once had, and ends when they are set again."""
    for call in _device_statuses(facts):
        if (other := call.reply.get("maybe_capabilities")) is not None:
            writes = facts.writes.saved(call.node, "capabilities")
            had = [
                facts.radios.rows[call.node]["capabilities"],
                *(w.body for w in writes if w.start < call.end),
            ]
            has_cause = other in had and facts.disks.lost_between(call.node, 0, call.end)
            is_open = _answered_at(facts, call, "capabilities") is None
            verdict.expect(has_cause and is_open, call, "asks for no cause about", other)


def maybe_left_has_cause(facts: Facts, verdict: Verdict) -> None:
    """It names devices that have been in the command's reach and out of it, and that are in no other list. Only `ic` and an
    issuer that has lost its disk give it, unless the issuer may have had no proof of a stay. No node gives it for one that
    the issuer knew to be there at the issue. Any other holder of the roll call only repeats what one of those two gives."""
    listed = {
        (call.reply["id"], device)
        for call in facts.reads("roll_call")
        if call.node in ("ic", facts.commands[call.reply["id"]].issuer)
        for device in call.reply.get("maybe_left", [])
    }
    for call in facts.reads("roll_call"):
        roll, command = call.reply, facts.commands[call.reply["id"]]
        has_lost_it = call.node == command.issuer and not facts.disks.keeps(command.issue, call.end)
        for device in roll.get("maybe_left", []):
            lacks_proof = roll["state"] != "standing" or is_visitor(command, device)
            is_repeated = call.node != command.issuer and (roll["id"], device) in listed
            may_doubt = call.node == "ic" or has_lost_it or lacks_proof or is_repeated
            has_cause = device in facts.tree.changes or (
                may_doubt and not knew_it_there(facts, command, device)
            )
            verdict.expect(has_cause, call, "has no cause to doubt", device)
            has_left = any(
                facts.visited(radio, command.reach, 0, call.end)
                and not facts.stayed_in(radio, command.reach, 0, call.end)
                for radio in facts.tree.radios_of(device)
            )
            verdict.expect(has_left, call, "doubts", device, "which never left its reach")
            is_listed = device in roll["applied_names"] + roll["pending"] + roll["left"]
            verdict.expect(not is_listed, call, "both lists and doubts", device)


def maybe_targets_have_cause(facts: Facts, verdict: Verdict) -> None:
    """It is for an expired command, and names devices that have come into its target and are in no other list."""
    for call in facts.reads("roll_call"):
        roll, command = call.reply, facts.commands[call.reply["id"]]
        for device in roll.get("maybe_targets", []):
            radios = facts.tree.radios_of(device)
            has_come = any(facts.visited(radio, command.target, 0, call.end) for radio in radios) and (
                device in facts.tree.changes or len(facts.crews(device, 0, call.end)) > 1
            )
            is_listed = device in roll["applied_names"] + roll["pending"] + roll["left"]
            has_cause = roll["state"] == "expired" and has_come and not is_listed
            verdict.expect(has_cause, call, "has no cause to doubt", device)


def _may_lack_age(facts: Facts, command: Command, call: Call) -> bool:
    """A command loses its age where a unit on its way restarts. It may also come without, if it follows a device
    that moves or goes round a break by way of another device."""
    span = (command.issue.start, call.end)
    crews = facts.crews(call.node, *span)
    units = {command.issuer, *(unit for crew in crews for unit in chain(crew))}
    return (
        len(crews) > 1
        or any(facts.disks.started_at(unit, call.end) > command.issue.start for unit in units)
        or not covered(facts.paths.with_path(call.node, command.issuer), *span)
    )


def entry_doubts_have_cause(facts: Facts, verdict: Verdict) -> None:
    """An entry can be late only if the radio has started since the issue. A cancellation's order may be unseen if the radio
    can't prove it younger than its start."""
    for call in facts.reads("inbox"):
        started = facts.disks.started_at(call.node, call.end)
        for entry in call.reply["entries"]:
            codes, command = (
                {doubt["code"] for doubt in entry.get("doubts", [])},
                facts.commands.get(entry["id"]),
            )
            if command and "maybe_late" in codes:
                verdict.expect(started > command.issue.start, call, "has no cause for maybe_late on", command)
            if command and "maybe_unseen" in codes:
                has_cause = started > command.issue.start - SETTLED_S or _may_lack_age(facts, command, call)
                verdict.expect(has_cause, call, "has no cause for maybe_unseen on", command)


def strangers_were_heard(facts: Facts, verdict: Verdict) -> None:
    """`stranger` is another crew, whose packets have reached the device since its start."""
    for call in _device_statuses(facts):
        if crew := call.reply.get("stranger"):
            heard = facts.contacts.heard_by(
                call.node, facts.disks.started_at(call.node, call.start), call.end
            )
            verdict.expect(crew in heard - {call.reply["parent"]}, call, "says that it hears only", crew)
