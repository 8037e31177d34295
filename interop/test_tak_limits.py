"""The gateway with a mover, with crowds, and with stand-ins for a troubled device and an `ic` of 40,000."""

import contextlib
import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE, IncidentTest, eventually

DEVICES = 40_000
ORDER = {"id": "1", "issuer": "ic", "kind": "evacuate", "target": "ic", "text": "Go", "state": "standing"}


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


class CrowdTest(IncidentTest):
    def handset(self, uid):
        handset = Handset(uid=uid)
        self.addCleanup(handset.socket.close)
        handset.send(handset.position())
        return handset

    def test_no_crowd_of_connections_keeps_an_emergency_out(self):
        self.start(DEVICE)
        self.start("tak", "tak", "--node", DEVICE)
        early = self.handset("early")
        early.settle()
        for crowd in [["storm"] * 200, [f"storm-{n}" for n in range(200)]]:
            for uid in crowd:
                self.handset(uid).settle()
            for caller in [early, self.handset(f"after-{uid}")]:
                caller.send(caller.alert(uid=f"{caller.uid} {uid}"))
                caller.expect_chat("MAYDAY saved")

    def test_no_flood_from_one_handset_keeps_another_from_waiting_for_the_node(self):
        self.start(DEVICE)
        self.start("tak", "tak", "--node", DEVICE)
        flood, caller = self.handset("flood"), self.handset("caller")
        self.stop(DEVICE)
        flood.send(*(flood.alert(uid=str(n)) for n in range(300)))
        flood.expect_chat("NOT SENT: your emergency")
        flood.settle()
        caller.send(caller.alert("Trapped"))
        caller.expect_chat("NOT SENT YET")
        self.start(DEVICE)
        caller.expect_chat("MAYDAY saved")


class StandIn(BaseHTTPRequestHandler):
    def do_GET(self):
        path = self.path.split("?")[0].removeprefix("/v1/")
        if "wait=" in self.path:
            time.sleep(0.1)
        self.respond(200, self.reply(path, self.server.commands))

    def respond(self, status, reply):
        body = json.dumps(reply).encode()
        self.send_response(status)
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


class TroubledDevice(StandIn):
    """It has heard no one since it started, holds a repeat, and refuses every write."""

    def reply(self, path, commands):
        match path:
            case "status":
                return super().reply(path, commands) | {"node": DEVICE, "tier": "device", "unheard": [CREW]}
            case "inbox":
                entry = ORDER | {"type": "repeat", "reason": "before_start"}
                return {"entries": [] if "after=1" in self.path else [entry], "next": "1"}
            case "commands":
                return {"commands": [ORDER], "stale": True, "unheard": [CREW]}
            case "positions":
                return {"type": "FeatureCollection", "features": []}
        return super().reply(path, commands)

    def do_POST(self):
        self.server.writes.append(self.rfile.read(int(self.headers["Content-Length"])).decode())
        self.server.keys.add((self.server.writes[-1], self.headers["Idempotency-Key"]))
        status, code = self.server.refusal
        self.respond(status, {"error": {"code": code, "message": f"because of {code}"}})


class ForgetfulDevice(TroubledDevice):
    """It has caught up, is cut off from command, and forgets an order as soon as that has ended."""

    def do_GET(self):
        if self.path.startswith("/v1/commands/"):
            self.respond(404, {"error": {"code": "not_found", "message": "no such command"}})
        else:
            super().do_GET()

    def reply(self, path, commands):
        match path:
            case "status":
                chain = [{"unit": "ic", "in_reach": False}]
                return super().reply(path, commands) | {"unheard": [], "chain": chain}
            case "revisions":
                return super().reply(path, commands) | {"boot": self.server.boot}
            case "inbox":
                entries = [order | {"type": "applied"} for order in commands if "after=1" not in self.path]
                return {"entries": entries, "next": "1" if commands or "after=1" in self.path else "0"}
            case "commands":
                self.server.has_listed.set()
                return {"commands": commands}
        return super().reply(path, commands)


class StandInTest(IncidentTest):
    def stand_in(self, handler):
        node = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 17000), handler))
        node.commands, node.writes, node.keys = [], [], set()
        node.boot, node.has_listed = "first", threading.Event()
        threading.Thread(target=node.serve_forever).start()
        self.addCleanup(node.shutdown)
        self.start("tak", "tak")
        return node

    def test_a_repeat_is_shown_and_every_refusal_is_told_and_holds_up_no_emergency(self):
        node = self.stand_in(TroubledDevice)
        node.refusal = (403, "forbidden")
        handset = Handset()
        self.addCleanup(handset.socket.close)
        handset.send(handset.position(at=(0, 0)))
        chat = handset.expect_chat("EVACUATE: Go")
        self.assertRegex(remarks(chat), "(?s)^EVACUATE.*REPEAT: .*had it already.*out of contact")
        for event, told in [
            (handset.position(), "POSITION NOT SENT"),
            (handset.alert("first"), "refused your emergency"),
            (handset.marker("b-r-f-h-c", "Medic"), "refused CASEVAC Medic"),
            (handset.answer(chat, "accept 1"), "refused your answer"),
        ]:
            handset.send(event)
            handset.expect_chat(f"{told}: because of forbidden" if "answer" not in told else told)

        node.refusal = (507, "storage")
        handset.send(handset.alert("second"), handset.alert("third", uid="other"))
        handset.expect_chat("NOT SENT YET: your emergency: because of storage")
        eventually(lambda: str(node.writes).count("third") > 1)
        self.assertEqual(str(node.writes).count("first"), 1)
        [key] = {key for write, key in node.keys if "third" in write}
        self.assertTrue(key, "a try that a stalled disk saves late must not be saved again")

    def test_an_order_that_a_cut_off_node_has_forgotten_never_goes_out_as_plainly_standing(self):
        node = self.stand_in(ForgetfulDevice)
        node.refusal = (403, "forbidden")

        def told():
            handset = Handset()
            self.addCleanup(handset.socket.close)
            handset.send(handset.position(at=(0, 0)))
            return remarks(handset.expect("b-t-f", lambda chat: "from ic" in remarks(chat)))

        node.has_listed.wait()  # The order must arrive after the gateway's first read.
        node.commands = [ORDER]
        self.assertRegex(told(), r"^EVACUATE: Go\n[^\n]*$")
        memory = self.home / "incident/nodes/ic/tak/memory-8087.json"
        eventually(lambda: memory.exists() and "Go" in memory.read_text())
        for boot, words in [("second", "may have ended"), ("first", "ENDED")]:
            self.stop("tak")
            node.commands, node.boot = [], boot
            self.start("tak", "tak")
            self.assertIn(words, told())

    def test_an_order_overtakes_the_markers_of_a_slow_handset_and_none_is_lost(self):
        node = self.stand_in(StandIn)
        slow, quick = Handset(), Handset(uid="ANDROID-2")
        slow.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * 1024)
        for handset in [slow, quick]:
            self.addCleanup(handset.socket.close)
            handset.send(handset.position())
        last = f"echelon-{max(f'u{n}' for n in range(DEVICES))}"
        quick.expect("a-f-G-U-C", lambda marker: marker.get("uid") == last)
        node.commands = [ORDER]
        quick.expect_chat("EVACUATE")

        slow.expect_chat("EVACUATE")
        self.assertLess(len(slow.seen), DEVICES / 40)
        slow.expect("a-f-G-U-C", lambda marker: marker.get("uid") == last)
        self.assertEqual(
            len({event.get("uid") for event in slow.seen if event.get("type") == "a-f-G-U-C"}), DEVICES
        )
