"""The gateway with a mover, and with a stand-in for an `ic` of 40,000 devices."""

import contextlib
import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from interop.handset import Handset
from interop.rig import CREW, DEVICE, IncidentTest

DEVICES = 40_000


class MoverTest(IncidentTest):
    shape = "1x2x1x1"

    def test_orders_follow_a_device_that_is_reassigned(self):
        self.start_all()
        self.start("tak", "tak", "--node", DEVICE)
        handset = Handset()
        self.addCleanup(handset.socket.close)
        handset.send(handset.position())
        order = self.read("order", "reassign", CREW, "Join them", "--to", "d1-s2-c1")["id"]
        handset.expect_chat("REASSIGN to d1-s2-c1: Join them")
        self.run_verb("order", "evacuate", "d1-s2", "South road")
        handset.expect_chat("South road")
        self.assertNotIn("ENDED", str(handset.chats()))
        self.run_verb("cancel", order)
        handset.expect_chat("CANCELLED")


class StandIn(BaseHTTPRequestHandler):
    def do_GET(self):
        path = self.path.split("?")[0].removeprefix("/v1/")
        if "wait=" in self.path:
            time.sleep(0.1)
        body = json.dumps(self.reply(path, self.server.commands)).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        with contextlib.suppress(ConnectionError):
            self.end_headers()
            self.wfile.write(body)

    def reply(self, path, commands):
        match path:
            case "status":
                return {
                    "node": "ic",
                    "tier": "ic",
                    "state": "ready",
                    "links": [],
                    "chain": [],
                    "counters": {},
                }
            case "revisions":
                unchanged = dict.fromkeys(
                    ["status", "roster", "readings", "roll_calls", "events", "inbox"], 0
                )
                return unchanged | {"boot": "", "next": "", "commands": len(commands)}
            case "commands":
                return {"commands": commands}
            case "maydays":
                return {"maydays": [], "total": 0, "next": "", "stale": False}
            case "positions":
                return {"type": "FeatureCollection", "features": [feature(n) for n in range(DEVICES)]}

    def log_message(self, *_):
        pass


def feature(number):
    properties = {"device": f"u{number}", "age_ms": None, "readings": {}}
    return {"type": "Feature", "geometry": {"type": "Point", "coordinates": [1, 2]}, "properties": properties}


class LargeTest(IncidentTest):
    def test_an_order_overtakes_the_markers_of_a_slow_handset_and_none_is_lost(self):
        node = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 17000), StandIn))
        node.commands = []
        threading.Thread(target=node.serve_forever).start()
        self.addCleanup(node.shutdown)
        self.start("tak", "tak")
        slow, quick = Handset(), Handset(uid="ANDROID-2")
        slow.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * 1024)
        for handset in [slow, quick]:
            self.addCleanup(handset.socket.close)
            handset.send(handset.position())
        last = f"echelon-{max(f'u{n}' for n in range(DEVICES))}"
        quick.expect("a-f-G-U-C", lambda marker: marker.get("uid") == last)
        order = {
            "id": "1",
            "issuer": "ic",
            "kind": "evacuate",
            "target": "ic",
            "text": "",
            "state": "standing",
        }
        node.commands = [order]
        quick.expect_chat("EVACUATE")

        slow.expect_chat("EVACUATE")
        self.assertLess(len(slow.seen), DEVICES / 40)
        slow.expect("a-f-G-U-C", lambda marker: marker.get("uid") == last)
        self.assertEqual(
            len({event.get("uid") for event in slow.seen if event.get("type") == "a-f-G-U-C"}), DEVICES
        )
