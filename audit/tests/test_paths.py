"""A device whose team is cut off has a path only if packets pass both ways to another crew."""

import unittest

from audit.model.paths import Paths, covered
from audit.record import Fault, Note, Record
from audit.tree import Tree

MOVER, OLD_CREW, NEW_CREW = "d1-s1-c1-u1", "d1-s1-c1", "d1-s2-c1"
UP, DOWN = f"{MOVER} {OLD_CREW}", f"{OLD_CREW} {MOVER}"


def pathless(contacts: dict[str, list[list[int]]], *faults: Fault) -> bool:
    """Whether the mover surely had no path to its division from 20 to 80 s."""
    record = Record(faults=[Fault("cut", ["d1-s2", NEW_CREW], 10, 90), *faults])
    record.notes["contacts"] = Note("contacts", 100, contacts)
    paths = Paths(Tree("1x2x1x1", {}), record, (0, 100), lambda *_: {NEW_CREW})
    return covered(paths.without_path(MOVER, "d1"), 20, 80)


class OldCrew(unittest.TestCase):
    def test_packets_both_ways_are_a_path(self) -> None:
        self.assertFalse(pathless({UP: [[40, 50]], DOWN: [[40, 50]]}))

    def test_no_packets_are_no_path(self) -> None:
        self.assertTrue(pathless({}))

    def test_packets_one_way_are_no_path(self) -> None:
        self.assertTrue(pathless({UP: [[40, 50]]}))
        self.assertTrue(pathless({UP: [[30, 40]], DOWN: [[50, 60]]}))

    def test_packets_before_the_minute_are_no_path(self) -> None:
        self.assertTrue(pathless({UP: [[0, 15]], DOWN: [[0, 15]]}))

    def test_an_old_crew_that_is_cut_off_is_no_path(self) -> None:
        self.assertTrue(pathless({UP: [[40, 50]], DOWN: [[40, 50]]}, Fault("cut", [MOVER, OLD_CREW], 10, 90)))

    def test_a_full_disk_makes_no_path(self) -> None:
        self.assertTrue(pathless({}, Fault("full", ["ic"], 40, 50)))
        self.assertTrue(pathless({}, Fault("full", [MOVER], 40, 50)))

    def test_a_full_disk_may_carry_one(self) -> None:
        self.assertFalse(pathless({UP: [[40, 50]], DOWN: [[40, 50]]}, Fault("full", [OLD_CREW], 30, 60)))
