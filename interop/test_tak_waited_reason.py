"""The reason of an answer that has waited for the node."""

from interop.gateway import GatewayCase, number
from interop.rig import DEVICE


class WaitedReasonTest(GatewayCase):
    def test_it_does_not_replace_a_later_one(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "Go north", "--wait")
        chat = handset.expect_chat("Go north")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"unable {number(chat)}: flat tyre"))
        handset.expect_chat("NOT SENT YET")
        self.pause(f"tak-{DEVICE}")
        self.start(DEVICE)
        self.await_contact()
        self.run_verb("reply", order, "unable", "trapped by fire", "--node", DEVICE)
        self.resume(f"tak-{DEVICE}")
        handset.expect_chat("for order")
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["reasons"], {DEVICE: "trapped by fire"})
