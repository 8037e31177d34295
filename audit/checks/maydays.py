"""A mayday is up at its device and every unit above it until someone clears it, and no longer."""

from collections.abc import Iterator

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Call
from audit.tree import tier


def _maydays(facts: Facts) -> dict[str, Call]:
    return {e.reply["id"]: e for e in facts.writes.events.values() if e.body.get("kind") == "mayday"}


def _sightings(facts: Facts, mayday: Call) -> list[Call]:
    return [mayday, *facts.critical_sightings[mayday.reply["log"], mayday.reply["number"]]]


def _lists(calls: list[Call]) -> Iterator[tuple[Call, set[str]]]:
    return (
        (call, {item["id"] for item in call.reply["maydays"]})
        for call in calls
        if not call.reply.get("stale")
    )


def maydays_are_true(facts: Facts, verdict: Verdict) -> None:
    """Each one listed was raised by that device in those words, is listed once, and shows its age."""
    raised = _maydays(facts)
    for call in facts.reads("maydays"):
        items = call.reply["maydays"]
        verdict.expect(
            len({item["id"] for item in items}) == call.reply["total"] == len(items), call, "miscounts"
        )
        for item in items:
            event = raised.get(item["id"])
            if verdict.expect(event, call, "lists what no one raised:", item) and event:
                true = (item["text"] or None) == event.body.get("text")
                true &= facts.names_rightly(call, item["device"], event.node, event)
                verdict.expect(true, call, "changed", item)
                least_ms = (call.start - event.end) * 1000 - 1
                aged = item["age_ms"] is None or item["age_ms"] >= least_ms
                verdict.expect(
                    aged, call, "gives", item["id"], "as", item["age_ms"], f"ms old, not {least_ms:.0f}"
                )


def maydays_stay_up(facts: Facts, verdict: Verdict) -> None:
    """At any time, a node lists each uncleared one that its disk holds, of a device that never left."""
    raised = _maydays(facts)
    for call, listed in _lists(facts.reads("maydays")):
        for name, event in raised.items():
            had = (c for c in _sightings(facts, event) if c.node == call.node and c.end < call.start)
            if (
                any(facts.disks.lost_at(call.node, c.end) > call.end for c in had)
                and (call.node == event.node or facts.stayed_in(event.node, call.node, 0, call.end))
                and all(clear.start > call.end for clear in facts.writes.clears[name])
            ):
                verdict.expect(name in listed, call, "has dropped the mayday", name, "of", event.node)


def maydays_settle(facts: Facts, verdict: Verdict) -> None:
    """At the end each is open all the way up, or else cleared all the way up, whatever was lost or moved."""
    final = {call.node: listed for call, listed in _lists(facts.final_reads("maydays"))}
    verdict.expect(
        final.keys() == set(facts.tree.nodes), "no current list on", set(facts.tree.nodes) - set(final)
    )
    for name, event in _maydays(facts).items():
        retired = event.node in facts.tree.retired
        if not facts.survives(_sightings(facts, event)):
            continue
        # A revoked radio's word on where it is no longer counts.
        above = ["ic"] if retired else facts.final_chain(event.node)
        clears = facts.writes.clears[name]
        own = [clear for clear in clears if tier(clear.node) == "device"]
        notices = [facts.commands[clear.reply["notice"]] for clear in clears if clear.reply["notice"]]
        if not own and all(map(facts.must_not_stand, notices)):
            lacking = [node for node in above if name not in final.get(node, {name})]
            verdict.expect(not lacking, name, "of", event.node, "is not open on", lacking)
        elif any(facts.must_stand(n) and n.issuer in above for n in notices) or (
            facts.survives(own) and not notices
        ):
            still = [node for node in above if name in final.get(node, set())]
            verdict.expect(not still, name, "of", event.node, "was cleared, but is open on", still)
