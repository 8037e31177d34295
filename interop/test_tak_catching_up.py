"""A gateway that starts while its radio is catching up."""

import json
import threading
from http.server import ThreadingHTTPServer

from interop import test_tak_swaps
from interop.gateway import GatewayCase
from interop.rig import DEVICE


class NeverReady(test_tak_swaps.EarlierNode):
    """A real node behind it does the work, but its status says that it has yet to catch up."""

    def respond(self, status: int, body: bytes) -> None:
        if self.path.startswith("/v1/status"):
            body = json.dumps(json.loads(body) | {"state": "catching_up"}).encode()
        super().respond(status, body)


class CatchingUpTest(GatewayCase):
    def test_an_evacuation_that_has_come_in_this_start_goes_out_at_once(self) -> None:
        self.start_all()
        self.order("evacuate", "ic", "South road", "--wait")
        front = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 16999), NeverReady))
        vars(front).update(node=self.logged(DEVICE, "running")["api"], has_lost_sight=False)
        threading.Thread(target=front.serve_forever).start()
        self.addCleanup(front.shutdown)
        self.start("tak", "tak", "--node", DEVICE, "--api", "127.0.0.1:16999", "--certs", self.memory)
        self.handset().expect_chat("South road")
