"""Enrolled radios count at once, and revoked ones are shut out and uncounted."""

from audit.checks.events import held, keys
from audit.checks.evidence import released
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.paths import PATH_S
from audit.record import Call
from audit.tree import OLD, sign, tier


def enrolled_count_at_once(facts: Facts, verdict: Verdict) -> None:
    """`ic` lists a new radio from its enrolment on, and a replacement starts where the old radio was."""
    for device, enrolment in facts.radios.enrolments.items():
        replaces = bool(enrolment.body.get("replace"))
        crews = facts.crews(device + OLD, 0, enrolment.end) if replaces else {enrolment.body["crew"]}
        verdict.expect(enrolment.reply["crew"] in crews, enrolment, "put it in", enrolment.reply["crew"])
        lost = facts.disks.lost_at("ic", enrolment.end)
        for call in facts.reads("roster"):
            if call.node == call.reply["unit"] == "ic" and enrolment.end < call.start and call.end < lost:
                listed = device in map(facts.radios.in_row, call.reply["members"])
                verdict.expect(listed, call, "does not list the enrolled", device)


def revoked_stay_uncounted(facts: Facts, verdict: Verdict) -> None:
    """Once a node knows, the radio is in none of its rosters, and in the roll calls only of earlier commands, as released.
    A later command names it only if that reached it ahead of the news. By the end all know."""
    for call in facts.reads("roster"):
        for row in call.reply["members"]:
            if (radio := facts.radios.in_row(row)) in facts.radios.revocations:
                verdict.expect(radio in facts.radios.counted(sign(radio), call), call, "lists", radio)
    gone = [sign(radio) for radio in facts.tree.retired if sign(radio) not in facts.tree.devices]
    for call in facts.reads("roll_call"):
        parts = ("applied_names", "accepted_names", "unable", "pending", "left")
        for device in gone:
            named = any(device in call.reply[part] for part in parts)
            if device in released(call.reply):
                issue = facts.commands[call.reply["id"]].issue
                was_counted = any(
                    issue.start < facts.radios.knew_since(issue.node, radio, issue.end)
                    for radio in facts.tree.radios_of(device)
                )
                verdict.expect(
                    was_counted or _outran_revocation(facts, call, device),
                    call,
                    f"releases {device}, which was revoked before the issue",
                )
            else:
                is_counted = facts.radios.counted(device, call)
                verdict.expect(not named or is_counted, call, "names the revoked", device)


def _outran_revocation(facts: Facts, call: Call, device: str) -> bool:
    """Whether the radio's own inbox had the command, which was issued before its crews knew."""
    command = facts.commands[call.reply["id"]]
    return any(
        facts.inboxes[radio].taken(command.id) and command.issue.start < _shut_out_since(facts, radio)
        for radio in facts.tree.radios_of(device)
    )


def _shut_out_since(facts: Facts, radio: str) -> float:
    """When every crew that the radio could reach had shown that it knew, for good."""
    crews = {c for crew in facts.crews(radio, 0, facts.end) for c in facts.tree.siblings(crew)}
    return max(facts.radios.knew_since(crew, radio, facts.end) for crew in crews)


def revoked_are_shut_out(facts: Facts, verdict: Verdict) -> None:
    """From then on nothing passes to or from the radio, and within 60 s it has no link."""
    shown = {
        key: call
        for call in facts.reads("events")
        if tier(call.node) != "device"
        for entry in call.reply["events"]
        for key in keys(entry)
    }
    for radio in facts.tree.retired:
        since = _shut_out_since(facts, radio)
        for key, event in facts.writes.events.items():
            if event.node == radio and event.start > since:
                verdict.expect(
                    key not in shown, shown.get(key), "has", key, f"of {radio}, shut out at {since:.1f}"
                )
        for command in facts.commands.values():
            if command.issue.start > since:
                verdict.expect(not facts.inboxes[radio].taken(command.id), radio, "still got", command)
        if since + PATH_S < facts.final_at:
            up = [link["peer"] for link in facts.final[radio, "/v1/status"].reply["links"] if link["up"]]
            verdict.expect(not up, radio, "still has a link to", up)


def revoked_are_told(facts: Facts, verdict: Verdict) -> None:
    """A radio learns of its revocation within 60 s of a path, says so, and then takes no writes. No other does."""
    told: dict[str, Call] = {}
    for call in facts.reads("status"):
        if call.reply.get("revoked"):
            told.setdefault(call.node, call)
            verdict.expect(facts.radios.is_revoked(call.node, call.end), call, "takes itself for revoked")
        elif revocation := facts.radios.revocations.get(call.node):
            since = max(revocation.end, facts.disks.started_at(call.node, call.end))
            due = facts.paths.deadline(call.node, "ic", since)
            verdict.expect_in_time(
                call.start < due, call, f"has not been told of its revocation by {due:.1f}"
            )
    for call in facts.writes.answered:
        if (status := told.get(call.node)) and status.end < call.start and status.boot == call.boot:
            verdict.expect(call.status == 403, call, "was not refused by a radio that knew it was revoked")


def their_events_stay(facts: Facts, verdict: Verdict) -> None:
    """A revoked radio's critical event stays on each disk that had it, and reaches `ic` from there."""
    holdings = {unit: held(facts, unit) for unit in facts.tree.units}
    for key, event in facts.writes.events.items():
        if event.node in facts.tree.retired and event.body["class"] == "critical":
            # A follower may see it come by a detour after that node's final read.
            in_time = (
                c for c in facts.critical_sightings[key] if c.end < facts.final_at or c.purpose == "final"
            )
            holders = {call.node for call in in_time if facts.disks.keeps(call)}
            holders.discard(event.node)
            for unit in holders and holders | {"ic"}:
                verdict.expect(key in holdings[unit], unit, "lacks", key, "of the revoked", event.node)
