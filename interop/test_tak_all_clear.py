"""The gateway never says that no order stands, as one may be on its way."""

import random
import string
import time

from interop.gateway import GatewayCase
from interop.handset import remarks
from interop.rig import CREW, DEVICE, eventually

# It takes seconds to cross the links, as nothing shortens it.
LONG = "Go north " + "".join(random.Random(1).choices(string.ascii_letters + string.digits, k=980))


class DeadNodeTest(GatewayCase):
    def test_a_dead_node_gives_no_all_clear(self) -> None:
        on_radio = self.in_contact()
        self.gateway(CREW, 8088)
        gateways = [(DEVICE, 8087, on_radio), (CREW, 8088, self.handset(port=8088))]
        order = self.order("evacuate", "ic", "Go south")
        for *_, handset in gateways:
            handset.expect_chat("Go south")
        self.run_verb("cancel", order)
        for *_, handset in gateways:
            self.assertIn("may be on its way", remarks(handset.expect_chat("CANCELLED")))
        for node, port, handset in gateways:
            with self.subTest(node):
                self.stop(node)
                handset.expect_chat("not answering")
                newcomer = self.nameless("NEWCOMER", port)
                newcomer.send(newcomer.position())
                self.assertIn("may have missed one", remarks(newcomer.expect_chat("CANCELLED")))
                self.start(node)
        for _, port, _ in gateways:
            eventually(lambda: "may be on its way" in self.end_for_newcomer(port))  # noqa: B023

    def end_for_newcomer(self, port: int) -> str:
        newcomer = self.nameless("NEWCOMER", port)
        newcomer.send(newcomer.position())
        with newcomer.socket:
            return remarks(newcomer.expect_chat("CANCELLED"))

    def test_no_length_of_quiet_gives_an_all_clear(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "Go south")
        handset.expect_chat("Go south")
        self.run_verb("cancel", order)
        handset.expect_chat("CANCELLED")
        time.sleep(70)  # Longer than an order takes when none is queued before it.
        newcomer = self.handset("NEWCOMER")
        self.assertIn("may be on its way", remarks(newcomer.expect_chat("CANCELLED")))
        handset.settle()
        self.assertNotIn("No order stands", str(handset.chats()))


class UnitTest(GatewayCase):
    def test_a_unit_gives_no_all_clear_for_its_parts(self) -> None:
        self.start_all()
        self.gateway("d1-s1")
        handset = self.handset()
        order = self.order("evacuate", "d1-s1", "Go south")
        self.order("evacuate", CREW, "Go north")
        handset.expect_chat("Go south")
        self.run_verb("cancel", order)
        self.assertRegex(
            remarks(handset.expect_chat("CANCELLED")), "for all of d1-s1.* Orders to parts of it"
        )


class SlowLinkTest(GatewayCase):
    kbps = 10

    def test_a_cancellation_that_overtakes_a_newer_order_is_no_all_clear(self) -> None:
        on_radio = self.in_contact()
        self.gateway(CREW, 8088)
        handsets = [on_radio, self.handset(port=8088)]
        first = self.order("evacuate", "ic", "Go south")
        for handset in handsets:
            handset.expect_chat("Go south")
        self.order("evacuate", "ic", LONG)
        self.run_verb("cancel", first)
        for handset in handsets:
            handset.expect_chat("Go north")
            if "CANCELLED" not in str(handset.chats()):
                handset.expect_chat("CANCELLED")
            self.assertNotIn("No order stands", str(handset.chats()))
