"""The gateway says that no order stands only when it can know that."""

import random
import string

from interop.gateway import GatewayCase
from interop.handset import remarks
from interop.rig import CREW, DEVICE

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
            handset.expect_chat("No order stands")
        for node, port, handset in gateways:
            with self.subTest(node):
                self.stop(node)
                handset.expect_chat("not answering")
                newcomer = self.nameless("NEWCOMER", port)
                newcomer.send(newcomer.position())
                self.assertIn("may have missed one", remarks(newcomer.expect_chat("CANCELLED")))
                self.start(node)
                newcomer.expect_chat("No order stands")


class UnitTest(GatewayCase):
    def test_a_unit_gives_no_all_clear_for_its_parts(self) -> None:
        self.start_all()
        self.gateway("d1-s1")
        handset = self.handset()
        order = self.order("evacuate", "d1-s1", "Go south")
        self.order("evacuate", CREW, "Go north")
        handset.expect_chat("Go south")
        self.run_verb("cancel", order)
        for part in ["CANCELLED", "No order stands"]:
            self.assertRegex(remarks(handset.expect_chat(part)), "for all of d1-s1.* Orders to parts of it")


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
