"""Commands, as each device's inbox shows them."""

from audit.checks.verdict import Verdict
from audit.model.facts import EXPIRY_SLACK_S, Facts
from audit.model.inboxes import Entry
from audit.model.writes import Command
from audit.tree import sign, tier


def _entries(facts: Facts) -> list[tuple[str, Entry, Command]]:
    return [
        (device, entry, facts.commands[entry.id])
        for device, inbox in facts.inboxes.items()
        for entry in inbox.ever
        if entry.id in facts.commands
    ]


def _bound(facts: Facts, command: Command, device: str, start: float, end: float) -> bool:
    """Whether the command surely bound the device all through a span."""
    if tier(command.target) == "device":
        return device == command.target and facts.stayed_in(device, command.issuer, command.issue.start, end)
    return facts.stayed_in(device, command.target, start, end)


def inbox_is_durable(facts: Facts, verdict: Verdict) -> None:
    for device, inbox in facts.inboxes.items():
        verdict.expect(not inbox.rewritten, device, "lost or changed inbox entries:", *inbox.rewritten[:1])


def commands_are_true(facts: Facts, verdict: Verdict) -> None:
    """Whatever is shown was issued in those words, and only its targets take it."""
    for call, item in facts.command_sightings():
        command = facts.commands.get(item["id"])
        if verdict.expect(command, call, "shows what no one issued:", item) and command:
            issued = {"issuer": command.issuer, "to": None, **command.issue.body}
            if "target" in item and facts.names_rightly(call, item["target"], command.target, command.issue):
                del issued["target"]
            verdict.expect(all(item[k] == issued[k] for k in item.keys() & issued), call, "changed", command)
            cancelled = "cancelled" in (item.get("state"), item.get("type"))
            asked = any(cancel.start < call.end for cancel in command.cancels)
            verdict.expect(asked or not cancelled, call, "shows as cancelled", command)
            if item.get("state") == "expired":
                earliest = command.issue.start + command.lifetime_s - EXPIRY_SLACK_S
                verdict.expect(call.end >= earliest, call, "shows as expired", command)
    for device, entry, command in _entries(facts):
        if entry.type != "cancelled":
            inside = facts.visited(
                device, command.target, max(entry.after, command.issue.start), entry.seen.end
            )
            verdict.expect(
                sign(device) == command.target or inside, device, "took", command, "but is no target"
            )


def commands_arrive(facts: Facts, verdict: Verdict) -> None:
    for command in filter(facts.must_stand, facts.commands.values()):
        for device in facts.tree.devices:
            taken = facts.inboxes[device].taken(command.id)
            in_unit = tier(command.target) != "device" and command.target in facts.final_chain(device)
            if in_unit or _bound(facts, command, device, facts.final_at, facts.end):
                held = any(entry.id == command.id for entry in facts.inboxes[device].last)
                verdict.expect(held, device, "took, but lost for good," if taken else "never took", command)
            due = facts.paths.deadline(device, command.issuer, command.issue.end)
            in_time = due < facts.final_at and facts.disks.lost_at(command.issuer, command.issue.end) > due
            if in_time and _bound(facts, command, device, command.issue.start, due):
                verdict.expect(taken and taken[0].after <= due, device, "lacked", command, f"at {due:.1f}")


def once_and_in_order(facts: Facts, verdict: Verdict) -> None:
    latest: dict[tuple[str, str], Command] = {}
    for device, entry, command in _entries(facts):
        if entry.type == "applied":
            first = facts.inboxes[device].taken(command.id)[0]
            verdict.expect(first is entry, device, "applied", command, f"again by {entry.seen.end:.1f}")
            before = latest.setdefault((device, command.issuer), command)
            if verdict.expect(
                before.issue.end <= command.issue.end, device, "applied", command, "after", before
            ):
                latest[device, command.issuer] = command


def repeats_have_cause(facts: Facts, verdict: Verdict) -> None:
    for device, entry, command in _entries(facts):
        if entry.type != "repeat":
            continue
        seen = entry.seen.end
        verdict.expect(all(e.id != entry.id for e in entry.held), device, "repeats what it holds:", command)
        later_applied = any(
            other.issuer == command.issuer and other.issue.end > command.issue.end
            for who, earlier, other in _entries(facts)
            if who == device and earlier.type == "applied" and earlier.seen.end <= seen
        )
        newcomer = tier(command.target) != "device" and not facts.stayed_in(device, command.target, 0, seen)
        newcomer |= device in facts.tree.late
        # No one owes a revoked radio an answer about its disk.
        if (revocation := facts.radios.revocations.get(device)) and revocation.start < seen:
            continue
        # An issuer can release only what it issued before its loss.
        released = any(command.issue.start < loss.start < seen for loss in facts.disks.losses(command.issuer))
        # A device's own loss casts no doubt on what is issued once it has had 60 s of a path.
        in_doubt = any(
            loss.start < seen and command.issue.start < facts.paths.deadline(device, command.issuer, loss.end)
            for loss in facts.disks.losses(device)
        )
        has_cause = (newcomer and later_applied) or released or in_doubt
        verdict.expect(has_cause, device, "has no cause to repeat", command)


def expired_are_skipped(facts: Facts, verdict: Verdict) -> None:
    """A node that was off may not know for how long, so the deadline runs from the last start."""
    for device, entry, command in _entries(facts):
        if entry.type != "cancelled":
            starts = [
                f.end for f in facts.record.faults if f.kind == "kill" and f.start and f.end < entry.seen.end
            ]
            last = max([command.issue.end, *starts]) + command.lifetime_s + EXPIRY_SLACK_S
            verdict.expect(entry.after <= last, device, "took", command, f"after {entry.after:.1f}, expired")


def cancel_wins(facts: Facts, verdict: Verdict) -> None:
    def knew(node: str, command: Command, at: float, until: float) -> bool:
        calls = (call for call in command.cancels + command.shown_cancelled if call.node == node)
        return any(call.end < at and facts.disks.lost_at(node, call.end) > until for call in calls)

    for device, entry, command in _entries(facts):
        if entry.type != "cancelled":
            in_inbox = any(e.id == entry.id and e.type == "cancelled" for e in entry.held)
            late = in_inbox or knew(device, command, entry.after, entry.seen.end)
            verdict.expect(not late, device, "took", command, "after seeing it cancelled")
    for call, item in facts.command_sightings():
        if item.get("state") == "standing" and (shown := facts.commands.get(item["id"])):
            verdict.expect(
                not knew(call.node, shown, call.start, call.end), call, "shows", shown, "standing again"
            )
    for command in facts.commands.values():
        if facts.survives(command.cancels + command.shown_cancelled) and not facts.expires_near_end(command):
            for device in facts.tree.devices:
                if types := [entry.type for entry in facts.inboxes[device].last if entry.id == command.id]:
                    verdict.expect(types[-1] == "cancelled", device, "was never told of cancelled", command)
