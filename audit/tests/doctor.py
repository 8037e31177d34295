"""A real record to doctor.

`calm.jsonl.xz` is the record of `python3 -m audit --binary PATH --plan calm --keep`, packed with `xz`.
"""

import lzma
import unittest
from pathlib import Path

from audit.checks import judge
from audit.model.facts import Facts
from audit.record import Json, Record

LINES = lzma.decompress(Path(__file__).with_name("calm.jsonl.xz").read_bytes()).decode().splitlines()


class Doctored(unittest.TestCase):
    def setUp(self) -> None:
        self.record = Record.parse(LINES)
        self.facts = Facts(self.record)

    def broken(self) -> set[str]:
        return {check for (_, check), verdict in judge(self.record).items() if verdict.violations}

    def final(self, node: str, path: str) -> Json:
        return self.facts.final[node, f"/v1/{path}"].reply

    def final_events(self, node: str, of_class: str) -> tuple[list[Json], Json]:
        """A node's last list of events, and the first of one class in it."""
        events = self.final(node, "events?after=")["events"]
        return events, next(event for event in events if event["class"] == of_class)
