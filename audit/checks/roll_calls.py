"""Acknowledgments: never false at any moment, and complete at the end."""

from audit.checks.evidence import released
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.writes import Command
from audit.record import Call
from audit.tree import sign, tier

AGE_ERROR_S = 5
"""`ic` may take another unit's command to have expired this much too early."""


def _answers(facts: Facts, device: str, command: str) -> list[Call]:
    return [call for call in facts.writes.saved(device, "reply") if call.reply["id"] == command]


def _most_targets(facts: Facts, command: Command, call: Call) -> int:
    inside = {sign(radio) for radio in facts.tree.radios if facts.visited(radio, command.target, 0, call.end)}
    return 1 if tier(command.target) == "device" else len(inside)


def _speakers(facts: Facts, device: str, call: Call) -> list[str]:
    """An earlier radio speaks for its call sign only if the node may hold that the command is not for the new one."""
    command, enrolment = facts.commands[call.reply["id"]], facts.radios.enrolments.get(device)
    if device in released(call.reply):
        return facts.tree.radios_of(device)
    if enrolment is None:
        return facts.radios.counted(device, call)
    has_expired = call.reply["state"] == "expired"
    came_late = has_expired and enrolment.end > command.issue.start + command.lifetime_s - AGE_ERROR_S
    is_bound = facts.bound(command, device, 0, call.end) or (
        call.purpose == "final" and not has_expired and facts.binds_at_end(command, device)
    )
    return facts.radios.counted(device, call) if is_bound and not came_late else facts.tree.radios_of(device)


def never_false(facts: Facts, verdict: Verdict) -> None:
    for call in facts.reads("roll_call"):
        roll, command = call.reply, call.reply["id"]
        applied = roll["applied_names"]
        names = applied + roll["left"]
        # After a cancellation, those who have not confirmed it are pending, whatever else they are.
        names += [name for name in roll["pending"] if roll["state"] != "cancelled" or name not in names]
        verdict.expect(len(set(roll["pending"])) == len(roll["pending"]), call, "awaits a device twice")
        # And one that saved the cancellation without having taken the command is a target in no list.
        most = (
            _most_targets(facts, facts.commands[command], call)
            if roll["state"] == "cancelled"
            else len(names)
        )
        adds_up = (roll["applied"], roll["accepted"]) == (len(applied), len(roll["accepted_names"]))
        adds_up &= len(names) <= roll["targets"] <= most
        verdict.expect(adds_up and len(set(names)) == len(names), call, "does not add up:", roll)
        for device in applied:
            taken = [e for r in _speakers(facts, device, call) for e in facts.inboxes[r].taken(command)]
            verdict.expect(
                any(entry.after < call.end for entry in taken), call, "falsely names", device, "as applied"
            )
            if (issued := facts.commands[command]).reassigns:
                to, radios = issued.issue.body["to"], facts.tree.radios_of(device)
                has_moved = any(facts.visited(radio, to, issued.issue.start, call.end) for radio in radios)
                verdict.expect(has_moved, call, "names", device, "as applied, which never moved")
        for word, devices in (("accepted", roll["accepted_names"]), ("unable", roll["unable"])):
            for device in devices:
                answers = (a for r in _speakers(facts, device, call) for a in _answers(facts, r, command))
                said = [a.body["reply"] for a in answers if a.start < call.end]
                verdict.expect(word in said, call, "falsely names", device, "as", word)


def _may_have_stayed(facts: Facts, command: Command, device: str) -> bool:
    """Whether it has had a reassignment, which another of its moves may have overruled."""
    if not command.reassigns or facts.moves.surely_obeyed(command, device):
        return False
    radios, enrolment = facts.tree.radios_of(device), facts.radios.enrolments.get(device)
    entries = {entry.id for radio in radios for entry in facts.inboxes[radio].ever}
    rivals = (other for other in facts.commands.values() if other.reassigns and other is not command)
    has_rival = (
        any(other.id in entries for other in rivals)
        or any(facts.writes.saved(radio, "placement") for radio in radios)
        or (enrolment is not None and "crew" in enrolment.body)
    )
    return command.id in entries and has_rival and not facts.moves.was_finished(command, device)


def _is_in_doubt(facts: Facts, command: Command, device: str) -> bool:
    """Of several orders that are in doubt, a device asks about one."""
    asks_of = {call.reply.get("maybe_crew") for call in facts.final_reads("status") if call.node == device}
    rolls = (call.reply for call in facts.final_reads("roll_call"))
    awaited_by = (facts.commands[roll["id"]] for roll in rolls if device in roll["pending"])
    awaited_in = {other.issue.body["to"] for other in awaited_by if other.reassigns}
    return _may_have_stayed(facts, command, device) and bool(asks_of & awaited_in)


def complete_at_end(facts: Facts, verdict: Verdict) -> None:
    for command in filter(facts.must_stand, facts.commands.values()):
        call = facts.final[command.issuer, f"/v1/commands/{command.id}?names=true"]
        kept = sorted({seen.node for seen in [command.issue, *command.shown] if facts.disks.keeps(seen)})
        if not verdict.expect(call.ok, call, "has no roll call, though it was on the kept disks of", kept):
            continue
        roll = call.reply
        pending = [device for device in roll["pending"] if not _is_in_doubt(facts, command, device)]
        verdict.expect(not pending, command, "is still pending for", pending)
        for device in facts.tree.devices:
            if any(entry.id == command.id for entry in facts.inboxes[device].last):
                is_elsewhere = command.issue.body.get("to") not in facts.final_chain(device)
                has_stayed = is_elsewhere and _may_have_stayed(facts, command, device)
                names = roll["applied_names"] + (roll["left"] + roll["pending"]) * has_stayed
                verdict.expect(device in names, command, "does not name", device, "as applied")
            elif device in facts.members(command.target) and (
                not command.reassigns or facts.moves.listed(command, device)
            ):
                listed = (
                    roll["applied_names"]
                    + roll["pending"]
                    + roll["left"] * (not facts.binds_at_end(command, device))
                )
                verdict.expect(device in listed, command, "does not list its target", device)
            answers = _answers(facts, device, command.id)
            if answers and all(map(facts.disks.keeps, answers)):
                word = answers[-1].body["reply"]
                names = roll["unable" if word == "unable" else "accepted_names"]
                verdict.expect(device in names, command, "does not name", device, "as", word)


def stayed_targets(facts: Facts, command: Command, until: float) -> set[str]:
    """The call signs that a command is to, and that have never been out of its reach."""
    return {
        device
        for device in facts.lasting_members(command.reach, until)
        if command.target in (command.reach, device) and not (command.reassigns and device in facts.tree.late)
    }


def everyone_is_listed(facts: Facts, verdict: Verdict) -> None:
    """At any moment a roll call names all who never left its target, no stranger, and as `left` only movers."""
    for call in facts.reads("roll_call"):
        roll, command = call.reply, facts.commands[call.reply["id"]]
        if roll["state"] == "standing":
            unlisted = stayed_targets(facts, command, call.end) - {*roll["applied_names"], *roll["pending"]}
            unlisted -= {device for device in roll["left"] if _may_have_stayed(facts, command, device)}
            verdict.expect(not unlisted, call, "has neither as applied nor as pending", sorted(unlisted))
        for device in roll["pending"] + roll["left"]:
            radios = facts.tree.radios_of(device)
            bound = device == command.target or any(
                facts.visited(r, command.target, 0, call.end) for r in radios
            )
            if command.reassigns and radios:
                bound &= any(facts.moves.listed(command, radio) is not False for radio in radios)
            verdict.expect(bound, call, "waits for", device, "which was never a target")
