"""A handset is not left with a reassignment that another move has overruled."""

from interop.gateway import GatewayCase
from interop.handset import remarks
from interop.rig import CREW, DEVICE

OTHER = "d1-s1-c2"


class MoveTest(GatewayCase):
    shape = "1x1x2x1"

    def test_an_overruled_reassignment_is_called_off_and_never_reads_as_an_order(self) -> None:
        handset = self.in_contact()
        self.order("reassign", DEVICE, "Join them", "--to", OTHER)
        self.assertTrue(remarks(handset.expect_chat("Join them")).startswith("REASSIGN"))
        self.run_verb("move", CREW, "--node", DEVICE)
        self.assertIn(f"crew is {CREW}", remarks(handset.expect_chat("DO NOT MOVE")))
        self.gateway()
        newcomer = self.nameless("NEWCOMER")
        newcomer.send(newcomer.position())
        newcomer.expect_chat("DO NOT MOVE")
        self.assertNotIn("Join them", str(newcomer.chats()))
