"""A change of duty that has waited for the node."""

from interop.gateway import GatewayCase
from interop.rig import DEVICE


class WaitedDutyTest(GatewayCase):
    def test_open_going_on_shift_does_not_overrule_a_later_going_off(self) -> None:
        handset = self.alone()
        chat = handset.expect("b-t-f")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, "on shift"))
        handset.settle()
        self.pause(f"tak-{DEVICE}")
        self.start(DEVICE)
        self.run_verb("duty", "off", "--node", DEVICE)
        self.resume(f"tak-{DEVICE}")
        handset.expect_chat("Saved on the radio")
        with self.assertRaisesRegex(AssertionError, "bug 2410"):
            self.assertTrue(self.read("status", "--node", DEVICE).get("off_shift"), "bug 2410")
