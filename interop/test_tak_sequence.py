"""A unit has no inbox, and its gateway still gives one issuer's orders in their order, or says that it has not."""

import shutil
import time

from interop.gateway import GatewayCase
from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE, eventually


class SequenceTest(GatewayCase):
    shape = "2x1x1x1"

    def newcomer(self) -> Handset:
        handset = self.nameless("NEWCOMER")
        handset.send(handset.position())
        return handset

    def held(self, count: int, node: str = CREW) -> None:
        eventually(lambda: len(self.read("orders", "--node", node, "--all", "--stale")["commands"]) == count)

    def empty_command(self) -> None:
        """Leaves its node stopped."""
        self.stop("ic")
        shutil.rmtree(self.home / "incident/nodes/ic/data")

    def test_an_order_that_a_later_one_has_overtaken_says_so_and_takes_its_place(self) -> None:
        for node in ["ic", "d1"]:
            self.start(node)
        self.order("evacuate", "ic", "Go south")
        self.held(1, "d1")
        self.pause("d1")
        self.empty_command()
        time.sleep(3)  # The two must differ in age by more than an age's error.
        for node in ["ic", "d2", "d2-s1", "d1-s1", CREW, DEVICE]:
            self.start(node)
        self.order("evacuate", "ic", "Go north")
        self.gateway(CREW)
        handset = self.handset()
        handset.expect_chat("Go north")
        self.resume("d1")
        self.assertRegex(remarks(handset.expect_chat("Go south")), "REPEAT: .* out of order")
        self.assertIn("Go south", remarks(self.newcomer().expect_chat("EVACUATE")))

    def test_an_order_from_an_emptied_issuer_goes_after_those_of_its_lost_disk(self) -> None:
        self.start_all()
        self.order("notice", "ic", "Weather")
        self.stop("ic")
        self.start("ic")
        self.order("evacuate", "ic", "Go south")
        self.held(2)
        self.empty_command()
        time.sleep(3)  # The two must differ in age by more than an age's error.
        others = [name for name in self.running if name != "ic"]
        self.pause(*others)
        self.start("ic")
        self.order("evacuate", "ic", "Go north")
        self.resume(*others)
        self.held(3)
        self.gateway(CREW)
        self.assertIn("Go south", remarks(self.newcomer().expect_chat("EVACUATE")))

    def test_the_ends_that_a_newcomer_gets_are_those_of_the_last_orders(self) -> None:
        self.start_all()
        for n in range(33):
            self.run_verb("cancel", self.order("notice", "ic", f"Weather {n}"))
        last = self.order("evacuate", "ic", "Go south")
        self.run_verb("cancel", last)
        self.order("notice", "ic", "Lunch")
        self.held(35)
        self.gateway(CREW)
        handset = self.newcomer()
        handset.expect_chat("Lunch")
        self.assertIn("(evacuate)", [chat for chat in handset.chats() if "CANCELLED" in chat][-1])
