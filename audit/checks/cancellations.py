"""A cancellation wins, follows its command into each inbox, and has a roll call of its own."""

from audit.checks.roll_calls import stayed_targets
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.writes import Command
from audit.record import Call


def _seen_by(command: Command, node: str, at: float) -> list[Call]:
    return [call for call in command.cancels + command.shown_cancelled if call.node == node and call.end < at]


def _holds(facts: Facts, command: Command, node: str, at: float, until: float) -> bool:
    return any(facts.disks.keeps(call, until) for call in _seen_by(command, node, at))


def _is_untold(facts: Facts, command: Command, device: str) -> bool:
    """Whether a device showed a command on a disk that it lost before the cancellation, and nothing of it since."""
    inbox = facts.inboxes[device]
    first = min((cancel.start for cancel in command.cancels), default=0.0)
    return (
        bool(inbox.taken(command.id))
        and not any(loss.start >= first for loss in facts.disks.losses(device))
        and not facts.radios.is_revoked(device, facts.end)
    )


def cancel_wins(facts: Facts, verdict: Verdict) -> None:
    """Once seen, on any disk, it bars `applied`. While the disk holds it, it also bars a repeat and standing."""
    for device, entry, command in facts.takings():
        in_inbox = any(e.id == entry.id and e.type == "cancelled" for e in entry.held)
        seen = entry.type == "applied" and _seen_by(command, device, entry.after)
        barred = in_inbox or seen or _holds(facts, command, device, entry.after, entry.seen.end)
        verdict.expect(not barred, device, "has as", entry.type, command, "after seeing it cancelled")
    for call, item in facts.command_sightings():
        if item.get("state") == "standing" and (shown := facts.commands.get(item["id"])):
            again = _holds(facts, shown, call.node, call.start, call.end)
            verdict.expect(not again, call, "shows", shown, "standing again")
    for command in facts.commands.values():
        if facts.stays_cancelled(command):
            for device in facts.tree.devices:
                if types := [entry.type for entry in facts.inboxes[device].last if entry.id == command.id]:
                    verdict.expect(types[-1] == "cancelled", device, "was never told of cancelled", command)
                else:
                    verdict.expect(not _is_untold(facts, command, device), device, "lost cancelled", command)


def neighbours_tell_first(facts: Facts, verdict: Verdict) -> None:
    """After a start, a device takes no command that every neighbour it has heard since knew to be cancelled."""
    for device, entry, command in facts.takings():
        started, until = facts.disks.started_at(device, entry.after), entry.seen.end
        if command.cancels and started and (neighbours := facts.contacts.heard_by(device, started, until)):
            told = all(_holds(facts, command, neighbour, started, until) for neighbour in neighbours)
            verdict.expect(not told, device, "took", command, "which was cancelled on", sorted(neighbours))


def _lacked_later(facts: Facts, command: Command, radio: str, at: float) -> bool:
    """Whether a radio still showed a command, and not its cancellation, after a time and on the same disk."""
    first = min(cancel.start for cancel in command.cancels)
    return any(
        call.start > at and not facts.disks.lost_between(radio, first, call.end)
        for call in command.shown_standing[radio]
    )


def _may_have_saved(facts: Facts, command: Command, radio: str, roll_call: Call, word_left: float) -> bool:
    """Whether a radio can have saved a cancellation by the time that its last word left for a roll call."""
    first = min(cancel.start for cancel in command.cancels)
    return (
        bool(facts.contacts.heard_by(radio, first, word_left))
        and not any(span.start < first and word_left < span.end for span in facts.disks.full_spans(radio))
        and not _lacked_later(facts, command, radio, roll_call.end)
    )


def cancellations_name_the_missing(facts: Facts, verdict: Verdict) -> None:
    """Whom a node has known as a target is pending until it has saved the cancellation. At the end no one is."""
    named: dict[tuple[str, str], list[Call]] = {}
    for call in facts.reads("roll_call"):
        roll, command = call.reply, facts.commands[call.reply["id"]]
        calls = named.setdefault((call.node, command.id), [])
        calls.append(call)
        if roll["state"] != "cancelled" or not command.cancels:
            continue
        words = facts.contacts.last_words(call.node, call.end)
        earlier = (c.reply for c in calls if c.end <= call.start and facts.disks.keeps(c, call.end))
        known = {device for reply in (roll, *earlier) for device in reply["applied_names"]}
        for device in sorted((known | stayed_targets(facts, command, call.end)) - set(roll["pending"])):
            radios = facts.tree.radios_of(device)
            if not any(facts.radios.is_revoked(radio, call.end) for radio in radios):
                saved = any(_may_have_saved(facts, command, radio, call, words[radio]) for radio in radios)
                verdict.expect(saved, call, "does not wait for", device, "which can't have confirmed its end")
        if call.purpose == "final" and facts.stays_cancelled(command):
            verdict.expect(not roll["pending"], call, "still waits for", roll["pending"])
