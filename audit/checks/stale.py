"""A picture that may be old says so, and names the units that its node has not heard."""

from collections.abc import Iterator

from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.paths import PATH_S, covered
from audit.record import Call, Fault
from audit.tree import chain, parent, tier, within

PICTURE = ("roster", "positions", "summary", "summaries", "whereabouts", "commands", "tallies", "maydays")


def _picture_reads(facts: Facts) -> Iterator[Call]:
    """No one owes a revoked radio its picture."""
    return (call for part in PICTURE for call in facts.reads(part) if call.node not in facts.tree.retired)


def _unheard_below(facts: Facts, unit: str, since: float, words: dict[str, float], call: Call) -> set[str]:
    """The units, at or below a child, that must be named because word of them can't have come since a time."""
    covered_unit = call.query.get("unit", call.node)
    if not (within(unit, covered_unit) or within(covered_unit, unit)):
        return set()
    if tier(unit) == "crew":
        devices = [d for d in facts.lasting_members(unit, call.end) if d not in facts.tree.late]
        return set() if words[unit] >= since or all(words[d] >= since for d in devices) else {unit}
    if words[unit] >= since:
        # It vouches for those whom it has heard since its own start.
        was_off = any(kill.start <= since < kill.end for kill in facts.disks.kills(unit))
        since = since if was_off else facts.disks.started_at(unit, since)
    children = facts.tree.children(unit)
    return {name for child in children for name in _unheard_below(facts, child, since, words, call)}


def current_means_heard(facts: Facts, verdict: Verdict) -> None:
    """Since its start, word can have come from its parent's side, and from each child unit that the read covers
    or else from all of that child's children. No time that passes replaces it."""
    for call in _picture_reads(facts):
        node = call.node
        if call.stale or not (since := facts.disks.started_at(node, call.start)):
            continue
        words = facts.contacts.last_words(node, call.end)
        children = facts.tree.children(node)
        unheard = {name for child in children for name in _unheard_below(facts, child, since, words, call)}
        outside = (unit for unit in facts.tree.units if not within(unit, node))
        if node != "ic" and all(words[unit] < since for unit in outside):
            unheard.add(parent(node))
        verdict.expect(
            not unheard, call, f"is given as current, with no word since {since:.1f} from", sorted(unheard)
        )


def stale_reads_are_marked(facts: Facts, verdict: Verdict) -> None:
    """A node that is catching up gives what it has if asked to, with no one twice, and says that it is stale."""
    calls = facts.record.calls
    refused_until = {(c.node, c.boot): c.start for c in calls if c.route == "/v1/summary" and c.status == 503}
    for call in calls:
        if call.purpose == "stale" and call.status and verdict.expect(call.ok, call, "failed:", call.reply):
            names = [row["device"] for row in call.reply["members"]]
            verdict.expect(len(names) == len(set(names)), call, "lists a device twice")
            if call.end <= refused_until.get((call.node, call.boot), 0):
                verdict.expect(call.stale, call, "is not marked as stale")


def stale_names_the_unheard(facts: Facts, verdict: Verdict) -> None:
    """A ready node's reply is stale exactly if it names units. At the end none is."""
    for call in _picture_reads(facts):
        unheard = call.reply.get("unheard", [])
        # Only maydays are answered while a node is still catching up.
        unexplained = call.stale and not unheard and call.route != "/v1/maydays"
        verdict.expect(not unexplained, call, "is stale, but names no one")
        verdict.expect(call.stale or not unheard, call, "is given as current, but has not heard", unheard)
        verdict.expect(set(unheard) <= set(facts.tree.units), call, "names what is no unit:", unheard)
        if call.purpose == "final":
            verdict.expect(not call.stale, call, "is still stale at the end, for", unheard)
    for call in facts.final_reads("status"):
        unheard = call.node not in facts.tree.retired and call.reply.get("unheard")
        verdict.expect(not unheard, call, "has still not heard", unheard)


def _is_steady(node: str, faults: list[Fault], minute: tuple[float, float]) -> bool:
    """Whether those in a node's reach stayed the same. What happens beyond a lasting cut changes nothing for it."""
    lasting = [
        f for f in faults if f.kind in ("cut", "mute", "kill") and covered([(f.start, f.end)], *minute)
    ]
    sides = [set(f.nodes) for f in lasting if f.kind == "cut" and node in f.nodes]
    return all(
        f in lasting or (f.kind != "stall" and any(side.isdisjoint(f.nodes) for side in sides))
        for f in faults
    )


def catching_up_ends(facts: Facts, verdict: Verdict) -> None:
    """Once those in reach have stayed the same for 60 s, a node is ready with them, or alone.
    It no longer names a unit that has had a path for as long. One that has moved has new units to hear, but not
    those above all of its crews."""
    for call in facts.reads("status"):
        minute = (call.start - PATH_S, call.end)
        faults = [f for f in facts.record.faults if f.start < minute[1] and minute[0] < f.end]
        if minute[0] < facts.record.notes["load"].at or call.node in facts.tree.retired:
            continue
        if _is_steady(call.node, faults, minute):
            verdict.expect_in_time(call.reply["state"] == "ready", call, "is still catching up after 60 s")
        crews = facts.crews(call.node, *minute) if tier(call.node) == "device" else set()
        restarted = {fault.nodes[0] for fault in faults if fault.kind == "kill"}
        for unit in set(call.reply.get("unheard", [])) & set(facts.tree.units):
            if len(crews) > 1 and not all(within(crew, unit) for crew in crews):
                continue
            heard = covered(facts.paths.with_path(call.node, unit), *minute) and restarted.isdisjoint(
                chain(unit)
            )
            verdict.expect_in_time(not heard, call, "names", unit, "as unheard after 60 s with a path")
