"""The node behind a gateway is replaced while the gateway runs, or is of an earlier release."""

import contextlib
import json
import threading
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from interop.gateway import UNITS, GatewayCase, number
from interop.handset import remarks
from interop.rig import CREW, DEVICE, OTHER_DEVICE, eventually


class SwapTest(GatewayCase):
    def replace(self) -> None:
        self.run_verb("enrol", DEVICE, "--replace")
        self.start(DEVICE)
        self.await_contact()

    def test_a_restart_takes_the_radio_that_the_gateway_has_served_for_its_own(self) -> None:
        handset = self.in_contact()
        self.stop(DEVICE)
        self.replace()
        order = self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        handset.send(handset.alert("Trapped"))
        handset.expect_chat("MAYDAY saved")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"unable {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        self.gateway()
        self.start(DEVICE)
        self.assertIn(
            "Saved on the radio: UNABLE", remarks(self.handset().expect_chat(f"order {number(chat)}"))
        )
        eventually(lambda: self.read("orders", order)["unable"])
        engine = self.handset("ENGINE")
        engine.send(engine.position())
        engine.expect_chat("Another handset")

    def test_a_replacement_under_a_running_gateway_loses_no_call_and_no_end(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "South road")
        handset.expect_chat("South road")
        for unit in UNITS:
            self.stop(unit)
        handset.send(handset.alert("Trapped"))
        handset.expect_chat("MAYDAY saved")
        self.stop(DEVICE)
        for unit in UNITS:
            self.start(unit)
        eventually(lambda: self.read("status")["state"] == "ready")
        self.replace()
        self.assertIn("Trapped", eventually(lambda: self.texts("ic"))[0])
        self.run_verb("cancel", order)
        handset.expect("b-t-f", lambda chat: remarks(chat).startswith(("CANCELLED", "ENDED")))


class OtherRadioTest(GatewayCase):
    shape = "1x1x1x2"

    def test_a_running_gateway_gives_another_radio_an_emergency_and_no_answer(self) -> None:
        self.start_all()
        radio, nodes = self.home / "radio", self.home / "incident/nodes"
        radio.symlink_to(nodes / DEVICE)
        self.start("tak", "tak", "--node", "./radio", "--certs", self.memory)
        handset = self.handset()
        self.order("evacuate", DEVICE, "Private")
        handset.expect_chat("Private")
        order = self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        self.stop(DEVICE)
        for event in [handset.answer(chat, f"accept {number(chat)}"), handset.alert("Trapped")]:
            handset.send(event)
            handset.expect_chat("NOT SENT YET")
        radio.unlink()
        radio.symlink_to(nodes / OTHER_DEVICE)
        self.assertIn("It was for another radio", remarks(handset.expect_chat(f"order {number(chat)}")))
        eventually(lambda: handset.settle() or f"another radio now, {OTHER_DEVICE}" in str(handset.chats()))
        self.assertIn("Trapped", eventually(lambda: self.texts(OTHER_DEVICE))[0])
        self.assertEqual(self.read("orders", order, "--node", OTHER_DEVICE)["accepted"], 0)
        newcomer = self.handset("NEWCOMER")
        newcomer.expect_chat("South road")
        self.assertNotIn("Private", str(newcomer.chats()))


class EarlierNode(BaseHTTPRequestHandler):
    """A real node behind it does the work. Like 5f514d1, it knows no `id` in a read of the maydays."""

    def do_GET(self):
        if self.path.startswith("/v1/maydays") and "id=" in self.path:
            message = (
                "the query is not valid: id: unknown field `id`, expected one of `unit`, `after`, `wait`"
            )
            return self.respond(
                400, json.dumps({"error": {"code": "bad_request", "message": message}}).encode()
            )
        with (
            contextlib.suppress(OSError, HTTPException),
            contextlib.closing(HTTPConnection(self.server.node)) as node,
        ):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            node.request(self.command, self.path, body, dict(self.headers))
            response = node.getresponse()
            body = response.read()
            if self.path.startswith("/v1/maydays") and self.server.has_lost_sight:
                body = json.dumps(json.loads(body) | {"maydays": [], "total": 0}).encode()
            self.respond(response.status, body)

    do_POST = do_GET

    def respond(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class EarlierReleaseTest(GatewayCase):
    shape = "1x1x1x2"

    def serve_through_front(self) -> ThreadingHTTPServer:
        self.await_contact()
        front = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 16999), EarlierNode))
        front.node, front.has_lost_sight = self.logged(DEVICE, "running")["api"], False
        threading.Thread(target=front.serve_forever).start()
        self.addCleanup(front.shutdown)
        self.start("tak", "tak", "--node", DEVICE, "--api", "127.0.0.1:16999", "--certs", self.memory)
        return front

    def test_a_replaced_radio_s_mayday_that_leaves_the_list_is_not_called_cleared(self) -> None:
        self.start_all()
        self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", "--text", "Trapped")
        eventually(lambda: self.read("status")["state"] == "ready" and self.maydays("ic"))
        self.await_contact()
        self.stop(DEVICE)
        self.run_verb("enrol", DEVICE, "--replace")
        self.start(DEVICE)
        front = self.serve_through_front()
        handset = self.handset()
        handset.expect("b-a-o-tbl")
        front.has_lost_sight = True  # As when the new radio moves to another team.
        told = handset.expect("b-t-f", lambda chat: "Trapped" in remarks(chat) and "again" in remarks(chat))
        self.assertIn("LOST a mayday", remarks(told))

    def test_a_mayday_of_an_earlier_start_that_its_radio_clears_is_cancelled(self) -> None:
        self.start_all()
        self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", "--text", "Trapped")
        self.stop(DEVICE)
        self.start(DEVICE)
        self.serve_through_front()
        handset = self.handset()
        handset.expect("b-a-o-tbl")
        self.run_verb("clear", self.maydays()[0]["id"], "--node", DEVICE)
        handset.expect_chat("mayday is cleared: Trapped")

    def test_a_mayday_that_is_cleared_is_cancelled_or_no_longer_followed(self) -> None:
        self.start_all()
        self.serve_through_front()
        handset = self.handset()
        for clearer in [CREW, DEVICE]:
            handset.send(handset.alert(clearer))
            handset.expect_chat("MAYDAY saved")
            [mayday] = eventually(lambda: self.maydays(CREW))
            self.run_verb("clear", mayday["id"], "--node", clearer)
            handset.expect("b-a-o-can")
            eventually(lambda: not self.maydays(CREW))
        call = self.read("emit", "--node", OTHER_DEVICE, "--kind", "mayday", "--text", "Mate")["id"]
        handset.expect("b-a-o-tbl", lambda alert: "Mate" in remarks(alert))
        self.run_verb("clear", call, "--node", OTHER_DEVICE)
        handset.expect_chat("may still be open: Mate")
        self.assertEqual(len(self.saved("mayday")), 2)
