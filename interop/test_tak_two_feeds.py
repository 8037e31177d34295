"""Two feeds to one server keep their memories apart."""

import json
import os
from unittest import mock

from interop.gateway import GatewayCase
from interop.rig import eventually

SERVER = ("--server", "tcp://127.0.0.1:9000")


class TwoFeedsTest(GatewayCase):
    def test_a_feed_with_another_node_s_token_keeps_out_of_the_folder_of_ic(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.home / "state")))
        api = self.start("d1")["api"]
        token = (self.home / "incident/nodes/d1/read.token").read_text()
        self.start("feed", "tak", *SERVER, "--api", api, "--token", token)
        [memory] = eventually(lambda: list(self.home.glob("**/memory-*.json")))
        self.assertTrue(memory.is_relative_to(self.home / "state"), memory)

    def test_a_second_feed_on_one_memory_is_refused(self) -> None:
        self.start("ic")
        self.start("d1")
        self.start("feed", "tak", *SERVER, "--certs", self.memory)
        eventually(lambda: any(name.endswith(".json") for name in os.listdir(self.memory)))
        second = self.attempt("tak", *SERVER, "--certs", self.memory, "--node", "d1")
        self.assertIn("a folder of its own", second.stderr)

    def test_a_feed_takes_along_what_an_earlier_release_kept_in_the_folder_of_ic(self) -> None:
        self.enterContext(mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.home / "state")))
        api, former = self.start("d1")["api"], self.home / "incident/nodes/ic/tak"
        token = (self.home / "incident/nodes/d1/read.token").read_text()
        feed = ("feed", "tak", *SERVER, "--api", api, "--token", token)
        self.start(*feed, "--certs", str(former))
        [old] = eventually(
            lambda: [it for it in former.glob("*.json") if json.loads(it.read_text())["owner"]]
        )
        self.stop("feed")
        self.stop("d1")
        self.start(*feed)
        [new] = eventually(lambda: list(self.home.glob("state/**/memory-*.json")))
        self.assertIsNotNone(json.loads(new.read_text())["owner"])
        eventually(lambda: not old.exists())
