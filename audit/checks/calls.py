"""What single calls, and the air, must look like."""

from collections import Counter

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Call

NOISE_CHI_SQUARED = 450
"""Random bytes give about 255, and more than this less than once in 10^11 runs."""
NEVER_CATCHING_UP = ("/v1/status", "/v1/events", "/v1/inbox", "/v1/maydays")


def _changes_something(facts: Facts, call: Call) -> bool:
    """A write that only says again what was said before may need no disk."""
    what = call.route.rpartition("/")[2]
    if what == "placement":
        return all(
            move.value != call.body["crew"]
            for move in facts.moves.own_view[call.node]
            if move.start < call.start
        )
    earlier = [c for c in facts.writes.answered if c.ok and c.path == call.path and c.start < call.start]
    if what in ("cancel", "clear"):
        return not earlier
    said = [c.body for c in earlier if c.node == call.node]
    if what == "capabilities":
        return bool(call.body) and call.body not in [*said, facts.radios.rows[call.node]["capabilities"]]
    return what != "reply" or call.body not in said


def full_disk_refuses(facts: Facts, verdict: Verdict) -> None:
    for call in facts.writes.answered:
        during = any(f.start < call.start and call.end < f.end for f in facts.disks.full_spans(call.node))
        if during and _changes_something(facts, call):
            verdict.expect(not call.ok, call, "succeeded on a disk that takes no writes")


def second_process_refused(facts: Facts, verdict: Verdict) -> None:
    status = facts.record.notes["second process"].value
    verdict.expect(status == 1, "a second process on one folder ended with status", status)


def _was_current(facts: Facts, call: Call) -> bool:
    """Whether the node was ready and had heard everyone, by its last status before a call and by any next one."""
    statuses = [status for status in facts.reads("status", call.node) if status.boot == call.boot]
    before = [status for status in statuses if status.end < call.start][-1:]
    after = [status for status in statuses if status.start > call.end][:1]
    replies = (status.reply for status in before + after)
    return bool(before) and all(reply["state"] == "ready" and not reply.get("unheard") for reply in replies)


def writes_succeed(facts: Facts, verdict: Verdict) -> None:
    """A running node takes writes at once, even while it catches up, under ids that never collide."""
    for call in facts.writes.answered:
        if call.status == 403 and facts.radios.is_revoked(call.node, call.end):
            continue
        if call.status == 503:
            verdict.expect(not _was_current(facts, call), call, "was put off by a current node:", call.reply)
        if call.route.endswith(("/cancel", "/reply")) and call.status in (404, 409, 503):
            # A node may not know the command yet, or any more, and an answer may contradict an earlier one.
            command = facts.commands[call.route.split("/")[3]]
            own = call.node == command.issuer and facts.disks.keeps(command.issue)
            verdict.expect(not own or facts.expires_near_end(command), call, "was refused:", call.reply)
        elif (
            call.status in (403, 503)
            and call.route == "/v1/commands"
            and call.body["target"] in facts.inboxes
        ):
            # The issuer rightly refuses to command a device that it believes to be elsewhere, or can't place.
            radios = facts.tree.radios_of(call.body["target"])
            stayed = all(facts.stayed_in(radio, call.node, 0, call.end) for radio in radios)
            verdict.expect(not stayed, call, "was refused:", call.reply)
        elif call.status == 404 and call.route == "/v1/commands":
            new_name = facts.tree.changes.get(call.body["target"]) in ("enrol", "reissue")
            verdict.expect(
                new_name and facts.may_not_know(call, call.body["target"]), call, "was refused:", call.reply
            )
        elif call.status == 409 and call.route.endswith("/clear"):
            earlier = (clear.start < call.end for clear in facts.writes.clears[call.route.split("/")[3]])
            verdict.expect(any(earlier), call, "was refused, but no one had cleared it:", call.reply)
        elif call.status in (403, 404, 503) and call.route.endswith("/clear"):
            # Since the node listed the mayday, the device may have left it, or the node lost its disk.
            mayday = facts.writes.maydays[call.route.split("/")[3]]
            stayed = call.node == mayday.node or facts.stayed_in(mayday.node, call.node, 0, call.end)
            lost = facts.disks.lost_between(call.node, mayday.start, call.end)
            verdict.expect(lost or not stayed, call, "was refused:", call.reply)
        elif call.status == 503 and call.route in ("/v1/enrolments", "/v1/revocations"):
            verdict.expect(call.boot > 1, call, "was refused by an `ic` that had caught up:", call.reply)
        elif call.status == 507:
            full = any(f.start < call.end and call.start < f.end for f in facts.disks.full_spans(call.node))
            verdict.expect(full, call, "was refused with room on the disk:", call.reply)
        else:
            verdict.expect(call.ok, call, "was refused:", call.reply)
    ids = Counter(
        call.reply["id"] for call in facts.writes.answered if call.status == 201 and "id" in call.reply
    )
    for name, uses in ids.items():
        verdict.expect(uses == 1, name, "was given to", uses, "writes")


def retries_repeat(facts: Facts, verdict: Verdict) -> None:
    first = {call.key: call for call in facts.writes.answered}
    for call in facts.record.calls:
        if call.purpose == "repeat" and call.status:
            was = first[call.key]
            # A revocation is repeated to learn whether it has left `ic` by now.
            has_left = {key: value for key, value in was.reply.items() if key != "only_here"}
            same = call.status == was.status and call.reply in (was.reply, has_left)
            verdict.expect(same, call, "gave", call.reply, "after", was.reply)


def refusals_match(facts: Facts, verdict: Verdict) -> None:
    for call in facts.record.calls:
        if call.purpose.startswith("refused"):
            code = call.reply["error"]["code"] if call.status >= 400 else None
            verdict.expect(call.purpose == f"refused {call.status} {code}", call, call.purpose, call.reply)


def reads_succeed(facts: Facts, verdict: Verdict) -> None:
    """Only a kill may leave a read or a repeat unanswered, and only documented errors may refuse a read."""
    kills = [fault for fault in facts.record.faults if fault.kind == "kill"]
    for call in facts.record.calls:
        if call.purpose not in ("watch", "final") and (call.purpose, call.status) != ("repeat", 0):
            continue
        if call.status == 0:
            killed = any(k.nodes == [call.node] and call.start < k.end and k.start < call.end for k in kills)
            verdict.expect(killed, call, "got no reply:", call.reply)
        else:
            # A cursor may be handed to a node that has just lost the disk which gave it out.
            allowed = (200, 404, 503, 400) if call.query.get("after") else (200, 404, 503)
            verdict.expect(call.status in allowed, call, "failed:", call.reply)
            if call.status == 503 and call.route in NEVER_CATCHING_UP:
                verdict.expect(call.reply["error"]["code"] == "busy", call, "failed:", call.reply)


def air_is_private(facts: Facts, verdict: Verdict) -> None:
    air: Counter[str] = Counter(facts.record.notes["air"].value)
    verdict.expect(air["delivered"] and air["replayed"] and air["garbage"], "the relay did too little:", air)
    verdict.expect(not air["readable"], air["readable"], "packets held a client's text in the clear")
    verdict.expect(not air["oversized"], air["oversized"], "packets were over the radios' MTU")


def frames_look_random(facts: Facts, verdict: Verdict) -> None:
    """Text is packed before it is sealed, so it would not show on the air even with no cipher."""
    counts = facts.record.notes["sealed bytes"].value
    mean = sum(counts) / len(counts)
    if verdict.expect(mean, "the relay saw no frames"):
        spread = sum((count - mean) ** 2 for count in counts) / mean
        verdict.expect(spread < NOISE_CHI_SQUARED, f"frames are not noise: chi squared is {spread:.0f}")
