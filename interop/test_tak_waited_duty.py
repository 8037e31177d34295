"""A change of duty that has waited for the node."""

import time

from interop.gateway import GatewayCase
from interop.handset import remarks
from interop.rig import DEVICE


class WaitedDutyTest(GatewayCase):
    def test_going_on_shift_does_not_overrule_a_later_going_off(self) -> None:
        handset = self.alone()
        chat = handset.expect("b-t-f")
        self.stop(DEVICE)
        for _ in range(2):
            handset.send(handset.answer(chat, "on shift"))
            handset.expect_chat("NOT SENT YET")
        self.pause(f"tak-{DEVICE}")
        self.start(DEVICE)
        self.run_verb("duty", "off", "--node", DEVICE)
        self.resume(f"tak-{DEVICE}")
        for _ in range(2):
            handset.expect_chat("put off shift since")
        self.assertTrue(self.read("status", "--node", DEVICE).get("off_shift"))

    def test_it_does_overrule_an_earlier_one(self) -> None:
        handset = self.alone()
        chat = handset.expect("b-t-f")
        self.run_verb("duty", "off", "--node", DEVICE)
        time.sleep(2)  # Two changes that are closer than one call to the node can't be put in order.
        self.pause(DEVICE)
        handset.send(handset.answer(chat, "on shift"))
        handset.expect_chat("NOT SENT YET")
        self.resume(DEVICE)
        handset.expect_chat("Saved on the radio")
        self.assertFalse(self.read("status", "--node", DEVICE).get("off_shift"))

    def test_a_later_going_off_stands_after_a_restart_of_the_node(self) -> None:
        handset = self.alone()
        chat = handset.expect("b-t-f")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, "on shift"))
        handset.expect_chat("NOT SENT YET")
        self.pause(f"tak-{DEVICE}")
        self.start(DEVICE)
        self.run_verb("duty", "off", "--node", DEVICE)
        self.stop(DEVICE)
        self.start(DEVICE)
        self.assertTrue(self.read("status", "--node", DEVICE).get("off_shift"))
        self.resume(f"tak-{DEVICE}")
        while not any(outcome in remarks(chat) for outcome in ("Saved on the radio", "NOT SENT:")):
            chat = handset.expect("b-t-f")
        self.assertTrue(self.read("status", "--node", DEVICE).get("off_shift"))

    def test_an_earlier_one_gives_way_after_a_restart_of_the_node(self) -> None:
        self.start(DEVICE)
        self.run_verb("duty", "off", "--node", DEVICE)
        self.gateway()
        handset = self.handset()
        chat = handset.expect("b-t-f")
        time.sleep(2)  # The gateway reads the duty in the background.
        self.stop(DEVICE)
        handset.send(handset.answer(chat, "on shift"))
        handset.expect_chat("NOT SENT YET")
        self.start(DEVICE)
        handset.expect_chat("Saved on the radio")
        self.assertFalse(self.read("status", "--node", DEVICE).get("off_shift"))
