"""Plants wrong answers in the record of a `-reach` plan, to show that each rule of those plans can fail.

From the repository's root: python3 -m audit.field.lies RECORD
"""

import sys
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy
from dataclasses import replace
from pathlib import Path

from audit.field.history import History
from audit.field.reach import REPEATER
from audit.field.rules import reach, routes, safety
from audit.field.verdict import Verdict
from audit.record import Call, Json, Record


def _all_safe(roll: Json) -> None:
    roll["safe_answers"] += [{"device": row["device"], "text": ""} for row in roll["not_safe"]]


def _all_accounted(roll: Json) -> None:
    roll["accounted"] += [{"device": row["device"], "by": "ic", "text": ""} for row in roll["not_safe"]]


def _none_safe(roll: Json) -> None:
    roll["not_safe"] += roll["safe_answers"] + roll["accounted"]
    roll.update(safe_answers=[], accounted=[], applied_names=[])


def _forged_entries(inbox: Json) -> None:
    inbox["entries"] = [entry | {"by": "nobody", "replaces": []} for entry in reversed(inbox["entries"])]


def _first_routes_only(inbox: Json) -> None:
    inbox["entries"] = [entry for entry in inbox["entries"] if not entry.get("replaces")]


LIES: list[tuple[str, Callable[[Json], object]]] = [
    ("/v1/commands/", _all_safe),
    ("/v1/commands/", _all_accounted),
    ("/v1/commands/", _none_safe),
    ("/v1/commands/", lambda roll: roll.update(state="replaced")),
    ("/v1/inbox", _forged_entries),
    ("/v1/inbox", _first_routes_only),
    ("/v1/inbox", lambda inbox: inbox.update(entries=[])),
    ("/v1/maydays", lambda reply: reply.update(maydays=[])),
    ("/v1/roster", lambda roster: roster.update(members=[])),
    ("/v1/status", lambda status: status.update(via=REPEATER)),
    ("/v1/health", lambda health: health.update(faults=[])),
]


def _told(route: str, lie: Callable[[Json], object], call: Call) -> Call:
    if call.ok and call.method == "GET" and call.route.startswith(route):
        call = replace(call, reply=deepcopy(call.reply))
        with suppress(KeyError):  # Only an evacuation's roll call says who is safe.
            lie(call.reply)
    return call


def _judge(record: Record, calls: list[Call]) -> Verdict:
    history, verdict = History(replace(record, calls=calls)), Verdict()
    for rules in (safety, routes, reach):
        rules.judge(history, verdict)
    return verdict


def main(path: Path) -> int:
    record = Record.parse(path.read_text().splitlines())
    true = _judge(record, record.calls)
    taken = [
        replace(c, status=200) if c.path == "/v1/commands" and c.status == 403 else c for c in record.calls
    ]
    caught = {rule for _, rule in _judge(record, taken).failures}
    for route, lie in LIES:
        verdict = _judge(record, [_told(route, lie, call) for call in record.calls])
        caught |= {
            key[1] for key, all in verdict.failures.items() if len(all) > len(true.failures.get(key, []))
        }
    for rule, cases in sorted(true.cases.items()):
        print(f"{'caught' if rule in caught else 'MISSED'} {rule}: {cases} cases")
    return 0 if caught >= true.cases.keys() else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
