"""A range may show a critical event's values only if the same start may have saved both."""

import unittest

from audit.model.writes import Writes
from audit.record import Call

PLACE = {"lat": 39.0, "lon": -120.0}


def attempt(kind: str, boot: int, at: float, status: int = 201) -> Call:
    body, reply = {"class": kind, "position": PLACE}, {"log": kind, "number": 1}
    return Call("d1-s1-c1-u1", boot, "POST", "/v1/events", body, kind, "write", at, at, status, reply)


def shown_in_range(*criticals: Call) -> list[str]:
    entry = {"log": "telemetry", "last": 1, "whole": False, "position": PLACE}
    writes = Writes([attempt("telemetry", 1, 1), *criticals])
    return [event.body["class"] for event in writes.newest_in(entry)]


class Ranges(unittest.TestCase):
    def test_one_that_was_sent_before_a_kill_and_answered_after_it(self) -> None:
        shown = shown_in_range(attempt("critical", 1, 2, status=0), attempt("critical", 2, 3))
        self.assertEqual(shown, ["telemetry", "critical"])

    def test_one_of_a_later_start(self) -> None:
        self.assertEqual(shown_in_range(attempt("critical", 2, 3)), ["telemetry"])
