"""A client that follows a stream or a cursor misses nothing, and is told nothing twice."""

from collections import Counter, defaultdict

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Call
from audit.streams import listed, streamed


def _calls(facts: Facts, purpose: str) -> dict[str, Call]:
    return {call.node: call for call in facts.record.calls if call.purpose == purpose}


def stream_matches_lists(facts: Facts, verdict: Verdict) -> None:
    """A stream begins with what the node had just listed."""
    lists = _calls(facts, "before stream")
    for node, call in _calls(facts, "stream").items():
        if verdict.expect(call.ok and lists[node].ok, call, "failed"):
            due, (sent, _) = listed(lists[node]), streamed(node, call.reply)
            verdict.expect(
                sent[: len(due)] == due, call, "sent", len(sent), "entries, not the", len(due), "listed"
            )


def streams_resume(facts: Facts, verdict: Verdict) -> None:
    """A stream goes on from an id, across restarts. It may repeat if the node has lost its disk, or a unit has
    lost events that a full one never took, but it skips nothing."""
    lists, earlier = _calls(facts, "before resumed stream"), _calls(facts, "early stream")
    for node, call in _calls(facts, "resumed stream").items():
        early = earlier[node]
        if verdict.expect(call.ok and lists[node].ok, call, "failed") and early.ok:
            due = listed(lists[node])
            sent = streamed(node, early.reply)[0] + streamed(node, call.reply)[0]
            was_unsaved = node in facts.tree.units and not facts.disks.keeps(early, call.end)
            if was_unsaved or facts.disks.lost_between(node, early.start, call.end):
                verdict.expect(set(due) <= set(sent), call, "skipped", set(due) - set(sent))
            else:
                verdict.expect(sent[: len(due)] == due, call, "did not go on from", early)


def cursors_hold(facts: Facts, verdict: Verdict) -> None:
    """Following `next` through one start of a unit gives each of its critical events once."""
    followed: dict[tuple[str, int], Counter[str]] = defaultdict(Counter)
    for call in facts.reads("events"):
        if call.purpose == "watch":
            followed[call.node, call.boot].update(entry["id"] for entry in call.reply["events"])
    for (node, boot), times in followed.items():
        twice = [name for name, count in times.items() if count > 1]
        verdict.expect(not twice, node, "in start", boot, "gave a follower", twice, "twice")
    for node, call in _calls(facts, "before stream").items():
        if node in facts.tree.units:
            skipped = [name for _, name, _ in listed(call) if name not in followed[node, call.boot]]
            verdict.expect(not skipped, node, "never gave a follower", skipped)
