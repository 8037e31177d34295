"""The rig records when it was starved, and the model counts on no link then."""

import unittest
from unittest.mock import AsyncMock, Mock, patch

from audit.model.paths import Paths, covered
from audit.record import Fault, Note, Record
from audit.rig.stalls import Stalls
from audit.tree import Tree

CALM = [0.125] * 16


class Rig(unittest.IsolatedAsyncioTestCase):
    async def wait(self, *beats: float) -> tuple[float, list[Fault]]:
        """When a quiet minute ends, and the stalls, if the first beats take these times."""
        clock, gaps, stalls = [0.0], iter(beats), list[Fault]()
        sleep = AsyncMock(side_effect=lambda _: clock.append(clock[-1] + next(gaps, 0.125)))
        with patch("asyncio.sleep", sleep):
            await Stalls(Mock(now=lambda: clock[-1], write=stalls.append)).until_quiet_for(60)
        return clock[-1], stalls

    async def test_short_stalls_excuse_nothing(self) -> None:
        self.assertEqual(await self.wait(3, *CALM, 3), (60, []))

    async def test_late_beats_in_a_row_are_one_stall_and_start_the_minute_again(self) -> None:
        self.assertEqual(await self.wait(*CALM, 2, 0.25, 2.75), (67, [Fault("stall", [], 2, 7)]))

    async def test_a_stall_that_outlasts_the_minute_counts(self) -> None:
        self.assertEqual(await self.wait(70), (130, [Fault("stall", [], 0, 70)]))


class Model(unittest.TestCase):
    def paths(self, *faults: Fault) -> Paths:
        record = Record(faults=list(faults), notes={"contacts": Note("contacts", 200, {"d1 ic": [[10, 20]]})})
        return Paths(Tree("1x1x1x1", {}), record, (0, 200), lambda *_: set())

    def test_a_deadline_starts_again_after_a_stall(self) -> None:
        self.assertEqual(self.paths(Fault("stall", [], 30, 40)).deadline("d1", "ic", 0), 100)

    def test_a_stall_is_not_sure_to_break_a_path(self) -> None:
        self.assertFalse(covered(self.paths(Fault("stall", [], 30, 40)).without_path("d1", "ic"), 32, 38))
