"""After the quiet minute, summaries and positions equal what the devices saved."""

from collections import Counter, defaultdict

from audit.checks.converged import capabilities, other_capabilities
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.registers import possible
from audit.record import Call, Json


def _latest(facts: Facts, values: list[tuple[Json, Call]]) -> list[Json]:
    return possible(facts.changes(None, values), facts.final_at, facts.end)


def _shown_at_ic(facts: Facts) -> dict[str, Json]:
    features = facts.final["ic", "/v1/positions"].reply.get("features", [])
    return defaultdict(dict, {f["properties"]["device"]: f["properties"]["readings"] for f in features})


def positions_are_newest(facts: Facts, verdict: Verdict) -> None:
    """A device that lost its disk may have several newest values, unless it has saved one since."""
    for device in facts.tree.devices:
        events = facts.writes.saved(device, "events")
        places = _latest(facts, [(e.body["position"], e) for e in events if "position" in e.body])
        readings: dict[str, list[tuple[float, Call]]] = defaultdict(list)
        for event in events:
            for name, value in event.body.get("readings", {}).items():
                readings[name].append((value, event))
        newest = {name: _latest(facts, values) for name, values in readings.items()}
        for node in facts.final_chain(device):
            features = facts.final[node, "/v1/positions"].reply.get("features", [])
            own = [feature for feature in features if feature["properties"]["device"] == device]
            place = dict(zip(("lon", "lat"), own[0]["geometry"]["coordinates"], strict=True)) if own else None
            verdict.expect(place in places, node, "shows", device, "at", place, "not", places[-1])
            shown = own[0]["properties"]["readings"] if own else {}
            right = all(shown.get(name) in newest.get(name, []) for name in shown.keys() | newest)
            verdict.expect(right, node, "shows", device, "with", shown, "not", newest)


def summaries_are_exact(facts: Facts, verdict: Verdict) -> None:
    """Members' readings are those that `ic` shows, which `positions_are_newest` checks."""
    own, readings, other = capabilities(facts), _shown_at_ic(facts), other_capabilities(facts)

    def sure(device: str) -> Counter[str]:
        return Counter(own[device]) & Counter(other.get(device, own[device]))

    for unit in facts.tree.units:
        members = facts.members(unit)
        totals: Counter[str] = sum((sure(device) for device in members), Counter())
        true = {"devices": len(members), "present": len(members), "capabilities": dict(totals)}
        true["readings"] = _aggregate([readings[device] for device in members])
        events = [event for device in members for event in facts.writes.saved(device, "events")]
        # A device's clearing is an event too, unless another had come first.
        clears = [clear for device in members for clear in facts.writes.saved(device, "clear")]
        events += clears
        repeated = [clear for clear in clears if len(facts.writes.clears[clear.reply["id"]]) > 1]
        least = sum(facts.disks.keeps(event) for event in events if event not in repeated)
        calls = [call for call in facts.final_reads("summary") if call.query["unit"] == unit]
        for call in calls:
            wrong = {
                name: (call.reply[name], value) for name, value in true.items() if call.reply[name] != value
            }
            verdict.expect(not wrong, call, "has, in place of the truth:", wrong)
            count = call.reply["events"]
            verdict.expect(
                least <= count <= len(events), call, count, "events, not", least, "to", len(events)
            )
        counts = {call.reply["events"]: call.node for call in calls}
        verdict.expect(len(counts) == 1, "the count of events in", unit, "differs:", counts)


def _aggregate(members: list[dict[str, float]]) -> Json:
    tenths: dict[str, list[int]] = defaultdict(list)
    for readings in members:
        for name, value in readings.items():
            tenths[name].append(round(value * 10))
    return {
        name: {
            "count": len(values),
            "sum": sum(values) / 10,
            "min": min(values) / 10,
            "max": max(values) / 10,
        }
        for name, values in tenths.items()
    }
