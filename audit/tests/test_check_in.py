"""The rig lets `ic` lose its disk only once a change to the roster has left it."""

import asyncio
import unittest
from collections import defaultdict
from unittest.mock import AsyncMock, Mock, patch

from audit.rig.check_in import CheckIn
from audit.tree import Tree


class Spreading(unittest.IsolatedAsyncioTestCase):
    async def test_the_end_of_the_load_does_not_end_the_wait(self) -> None:
        tree = Tree("1x1x1x1", {})
        listed = Mock(ok=True, reply={"members": [{"device": "stolen", "kind": "drone"}]})
        gone = Mock(ok=True, reply={"members": []})
        nodes = {name: Mock(get=AsyncMock(side_effect=[listed, gone])) for name in tree.units}
        incident = Mock(tree=tree, nodes=nodes, left_s=lambda: 0)
        check_in = CheckIn(incident, Mock(), Mock(turns=defaultdict(asyncio.Lock)))
        await check_in.until_shown("d1", "stolen", None)
        self.assertEqual(nodes["d1"].get.await_count, 2)


@patch("audit.rig.check_in.STEP_S", 0.5)
class Steps(unittest.IsolatedAsyncioTestCase):
    def check_in(self, left_s: float) -> CheckIn:
        incident = Mock(tree=Tree("1x1x1x1", {}), nodes={"ic": Mock()}, left_s=lambda: left_s)
        return CheckIn(incident, Mock(), Mock())

    async def test_a_step_that_never_ends_fails_the_run(self) -> None:
        with self.assertRaisesRegex(RuntimeError, "spreading took over"):
            async with self.check_in(0).step("spreading"):
                await asyncio.Event().wait()

    async def test_its_time_starts_at_the_end_of_the_load(self) -> None:
        async with self.check_in(60).step("spreading"):
            self.assertTrue(await asyncio.sleep(0.6, True))
