"""The rig lets `ic` lose its disk only once a change to the roster has left it."""

import asyncio
import unittest
from collections import defaultdict
from unittest.mock import AsyncMock, Mock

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
