"""A mayday is up in its device's strike team and at every unit above until someone clears it, and no longer."""

from audit.checks.ages import expect_age
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.registers import possible
from audit.model.writes import is_at
from audit.record import Call
from audit.tree import parent, tier


def listed(call: Call) -> set[str]:
    return {item["id"] for item in call.reply["maydays"]}


def covers(facts: Facts, call: Call, mayday: Call, since: float) -> bool:
    """Whether a list is surely of a unit that the mayday's device has been in since a time.
    A device's list is of its strike team."""
    if tier(call.node) != "device":
        return facts.stayed_in(mayday.node, call.query.get("unit", call.node), since, call.end)
    if call.node == mayday.node or facts.radios.is_revoked(call.node, call.end):
        return call.node == mayday.node
    team = parent(min(facts.crews(call.node, since, call.end)))
    return all(facts.stayed_in(device, team, since, call.end) for device in (call.node, mayday.node))


def uncleared(facts: Facts, until: float) -> dict[str, Call]:
    """The maydays that had been raised by a time, and that no one had begun to clear."""
    return {
        name: event
        for name, event in facts.writes.maydays.items()
        if event.end < until and all(clear.start > until for clear in facts.writes.clears[name])
    }


def maydays_are_true(facts: Facts, verdict: Verdict) -> None:
    """Each one listed was raised by that device in those words, is listed once, and shows its age."""
    for call in facts.reads("maydays"):
        items = call.reply["maydays"]
        verdict.expect(len(listed(call)) == call.reply["total"] == len(items), call, "miscounts")
        for item in items:
            event = facts.writes.maydays.get(item["id"])
            if verdict.expect(event, call, "lists what no one raised:", item) and event:
                true = (item["text"] or None) == event.body.get("text")
                true &= item["position"] == event.body.get("position")
                true &= facts.names_rightly(call, item["device"], event.node, event)
                verdict.expect(true, call, "changed", item)
                expect_age(verdict, call, item["id"], item["age_ms"], event.end)


def maydays_have_positions(facts: Facts, verdict: Verdict) -> None:
    """The last position is one that the radio saved, at its true age. A revocation does not erase it,
    and at the end it is the newest."""
    located: set[tuple[str, int, str]] = set()
    for call in facts.reads("maydays"):
        for item in call.reply["maydays"]:
            if not (mayday := facts.writes.maydays.get(item["id"])):
                continue
            place, key = item.get("last_position"), (call.node, call.boot, item["id"])
            if not place:
                erased = key in located and facts.radios.is_revoked(mayday.node, call.end)
                verdict.expect(not erased, call, "has lost the position of", item["id"])
            elif sources := [e for e in facts.writes.saved_at(mayday.node, **place) if e.start < call.end]:
                located.add(key)
                expect_age(verdict, call, item["id"], item["last_position_age_ms"], sources[-1].end)
            else:
                verdict.expect(False, call, "has", item["id"], "where its radio never was:", place)
            owed = call.purpose == "final" and mayday.node not in facts.tree.retired
            if owed and (call.node, call.query.get("unit")) in _final_holders(facts, mayday):
                fixes = [(e, e) for e in facts.writes.saved(mayday.node, "events") if "position" in e.body]
                newest = possible(facts.changes(None, fixes), facts.final_at, facts.end)
                right = any(is_at(event, place) if event else not place for event in newest)
                verdict.expect(right, call, "has", item["id"], "at", place, "which is not the newest")


def maydays_arrive(facts: Facts, verdict: Verdict) -> None:
    """Within 60 s of a path, at ancestors and across the strike team. A full disk is no excuse."""
    for call in facts.reads("maydays"):
        started = facts.disks.started_at(call.node, call.end)
        for name, event in uncleared(facts, call.end).items():
            if event.node != call.node and covers(facts, call, event, event.start):
                due = facts.paths_with_full_disks.deadline(event.node, call.node, max(event.end, started))
                revoked = facts.radios.is_revoked(event.node, due)
                if due < call.start and facts.disks.keeps(event, due) and not revoked:
                    verdict.expect_in_time(name in listed(call), call, "lacks", name, f"due at {due:.1f}")


def maydays_stay_up(facts: Facts, verdict: Verdict) -> None:
    """At any time, a node lists each uncleared one that its disk holds, of a device that never left."""
    for call in facts.reads("maydays"):
        for name, event in uncleared(facts, call.end).items():
            had = (c for c in facts.mayday_sightings[name][call.node] if c.end < call.start)
            if any(facts.disks.keeps(c, call.end) for c in had) and covers(facts, call, event, 0):
                verdict.expect(name in listed(call), call, "has dropped the mayday", name, "of", event.node)


def clearings_hold(facts: Facts, verdict: Verdict) -> None:
    """A node that cleared a mayday never lists it again, wherever the device goes or if the notice is cancelled."""
    for call in facts.reads("maydays"):
        for name, clears in facts.writes.clears.items():
            for clear in clears:
                if clear.node == call.node and clear.end < call.start and facts.disks.keeps(clear, call.end):
                    verdict.expect(name not in listed(call), call, "has", name, "open again")


def _must_end_open(facts: Facts, mayday: str) -> bool | None:
    """None where a lost disk leaves that open."""
    clears = facts.writes.clears[mayday]
    notices = [facts.commands[clear.reply["notice"]] for clear in clears if clear.reply["notice"]]
    if facts.survives(clears + [call for notice in notices for call in notice.shown]):
        return False
    sightings = [call for calls in facts.mayday_sightings[mayday].values() for call in calls]
    return (not clears and facts.survives(sightings)) or None


def _final_holders(facts: Facts, mayday: Call) -> set[tuple[str, str | None]]:
    """Each node that is owed a mayday at the end, with the `unit` of its list."""
    if mayday.node in facts.tree.retired:
        # A revoked radio's word on where it is no longer counts.
        return {("ic", None)}
    crew = facts.final_crews[mayday.node]
    own_lists = [*facts.final_chain(crew), *facts.members(parent(crew))]
    return {*((node, None) for node in own_lists), *((c, parent(crew)) for c in facts.tree.siblings(crew))}


def maydays_settle(facts: Facts, verdict: Verdict) -> None:
    """At the end each is open on all that are owed it, or on no node at all, whatever was lost or moved."""
    final = {(c.node, c.query.get("unit")): listed(c) for c in facts.final_reads("maydays")}
    for name, event in facts.writes.maydays.items():
        open_on = sorted({node for (node, _), names in final.items() if name in names})
        lacking = sorted({key[0] for key in _final_holders(facts, event) if name not in final.get(key, ())})
        match _must_end_open(facts, name):
            case True:
                verdict.expect(not lacking, name, "of", event.node, "is not open on", lacking)
            case False:
                verdict.expect(not open_on, name, "of", event.node, "was cleared, but is open on", open_on)
            case None:
                agreed = not (open_on and lacking)
                verdict.expect(agreed, name, "of", event.node, "is open on", open_on, "and not on", lacking)


def maydays_follow_their_callers(facts: Facts, verdict: Verdict) -> None:
    """At the end no list has the mayday of a device that is elsewhere. A revoked radio's stay where it was."""
    for call in facts.final_reads("maydays"):
        if call.node in facts.tree.retired:
            continue
        unit = parent(facts.final_crews[call.node]) if tier(call.node) == "device" else call.node
        for name in listed(call) & facts.writes.maydays.keys():
            if (caller := facts.writes.maydays[name].node) not in facts.tree.retired:
                is_there = call.query.get("unit", unit) in facts.final_chain(caller)
                verdict.expect(is_there, call, "lists", name, "of", caller, "which is elsewhere")
