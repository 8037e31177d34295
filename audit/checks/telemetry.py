"""Telemetry: every number covered at every ancestor, and coarsened only as promised."""

from collections import defaultdict
from itertools import pairwise

from audit.checks.events import Key, crews_around, held, keys
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.model.paths import PATH_S
from audit.model.writes import is_at
from audit.record import Call
from audit.tree import chain

WORST = {"wind_kph": 1, "humidity_pct": -1}
"""The readings whose worst value is kept, with the sign that makes worse greater."""


def _kept_telemetry(facts: Facts) -> dict[Key, Call]:
    events = ((key, e) for key, e in facts.writes.events.items() if e.node not in facts.tree.retired)
    return {key: e for key, e in events if e.body["class"] == "telemetry" and facts.disks.keeps(e)}


def _report(verdict: Verdict, gaps: dict[tuple[str, str], list[Call]], problem: str) -> None:
    """One verdict for each node and log, so that one gap is not a hundred violations."""
    for (node, log), events in gaps.items():
        span = f"from {events[0].start:.1f} to {events[-1].end:.1f}" if events else ""
        verdict.expect(not events, node, problem, len(events), "events of", log, "saved", span)


def ranges_cover(facts: Facts, verdict: Verdict) -> None:
    holdings = {unit: held(facts, unit) for unit in facts.tree.units}
    gaps: dict[tuple[str, str], list[Call]] = defaultdict(list)
    for key, event in _kept_telemetry(facts).items():
        present_day = facts.final_chain(event.node)
        owed = [
            [
                u
                for u in chain(crew)
                if u in present_day or not facts.disks.lost_between(u, event.start, facts.end)
            ]
            for crew in sorted(crews_around(facts, event))
        ]
        for unit in min(owed, key=lambda units: sum(key not in holdings[unit] for unit in units)):
            gaps[unit, key[0]] += [event] * (key not in holdings[unit])
    _report(verdict, gaps, "does not cover")


def short_outages_fill_in(facts: Facts, verdict: Verdict) -> None:
    """The load leaves every link room, so only an outage of over 60 s, or a lost disk, may coarsen."""
    whole = {
        unit: {(entry["log"], entry["last"]) for entry in facts.final_events[unit] if entry["whole"]}
        for unit in facts.tree.units
    }
    gaps: dict[tuple[str, str], list[Call]] = defaultdict(list)
    for key, event in _kept_telemetry(facts).items():
        for unit in set.intersection(*(set(chain(crew)) for crew in crews_around(facts, event))):
            up = [(0.0, facts.record.notes["load"].at), *facts.paths.with_path(event.node, unit)]
            outages = [(a[1], b[0]) for a, b in pairwise(up)]
            if any(end - start > PATH_S and end > event.start for start, end in outages):
                continue
            if not facts.disks.lost_between(unit, event.start, facts.end):
                gaps[unit, key[0]] += [event] * (key not in whole[unit])
    _report(verdict, gaps, "has not filled in")


def worst_values_survive(facts: Facts, verdict: Verdict) -> None:
    for node, entries in facts.final_events.items():
        shown: dict[tuple[Key, str], float] = defaultdict(lambda: float("-inf"))
        for entry in entries:
            for name, sign in WORST.items():
                for values in (entry["readings"], entry.get("worst") or {}):
                    for key in keys(entry) if name in values else []:
                        shown[key, name] = max(shown[key, name], sign * values[name])
        for key in held(facts, node) & facts.writes.events.keys():
            readings = facts.writes.events[key].body.get("readings", {})
            for name in WORST.keys() & readings.keys():
                kept = shown[key, name] >= WORST[name] * readings[name]
                verdict.expect(kept, node, "folded away", name, readings[name], "of", key)


def ranges_keep_the_newest(facts: Facts, verdict: Verdict) -> None:
    """A range has the newest readings, the newest position to within 10 m, and no value that was not saved."""
    for node, entries in facts.final_events.items():
        for entry in entries:
            if entry["whole"] or not (newest := facts.writes.newest_in(entry)):
                continue
            near = any(is_at(event, entry["position"]) for event in newest)
            shown = {(name, entry["readings"].get(name)) for name in newest[0].body.get("readings", {})}
            verdict.expect(near and shown <= _readings(newest), node, "has", entry, "not", newest[0].body)
            so_far = [e for e in facts.writes.saved(newest[0].node, "events") if e.end <= newest[-1].end]
            invented = {*entry["readings"].items(), *entry.get("worst", {}).items()} - _readings(so_far)
            verdict.expect(not invented, node, "has", invented, "in", entry["id"], "which no one saved")


def _readings(events: list[Call]) -> set[tuple[str, float]]:
    return {reading for event in events for reading in event.body.get("readings", {}).items()}
