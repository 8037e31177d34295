"""A unit that is cut off may have cleared a mayday, and that swallows no later call."""

import time

from interop.gateway import GatewayCase
from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE, eventually

OTHER_CREW = "d1-s2-c1"


class RidgeTest(GatewayCase):
    shape = "1x2x1x1"

    def first_call(self) -> tuple[Handset, str]:
        handset = self.in_contact()
        handset.send(handset.alert())
        handset.expect_chat("MAYDAY saved")
        return handset, eventually(lambda: self.maydays("ic"))[0]["id"]

    def move(self, crew: str) -> None:
        self.run_verb("move", crew, "--node", DEVICE)
        eventually(lambda: [mayday["crew"] for mayday in self.maydays("ic")] == [crew])
        eventually(lambda: all(up["in_reach"] for up in self.read("status", "--node", DEVICE)["chain"]))
        self.await_contact()

    def clear_unheard(self, mayday: str, crew: str) -> None:
        """The crew has it still, as it has not heard of its caller's move."""
        others = [name for name in self.running if name != crew and not name.startswith("tak-")]
        self.pause(*others)
        self.start(crew)
        self.run_verb("clear", mayday, "--node", crew)
        self.stop(crew)
        self.resume(*others)
        time.sleep(2)  # A clearing's age is known to about a second.

    def test_a_call_after_a_move_reaches_command_before_the_former_crews_clearing(self) -> None:
        handset, first = self.first_call()
        self.stop(CREW)
        self.move(OTHER_CREW)
        self.clear_unheard(first, CREW)
        handset.send(handset.alert())
        self.assertIn("MAYDAY saved", remarks(handset.expect_chat("stays up until")))
        handset.send(handset.alert())
        self.assertIn("open already", remarks(handset.expect_chat("stays up until")))
        eventually(lambda: len(self.maydays("ic")) == 2)
        self.stop(DEVICE)
        self.start(CREW)
        eventually(lambda: [mayday["id"] != first for mayday in self.maydays("ic")] == [True])

    def test_a_repeat_is_raised_however_late_an_earlier_clearing_comes(self) -> None:
        handset, first = self.first_call()
        self.await_call_done()
        # The gateway never sees the radio in the crew that clears.
        self.stop(f"tak-{DEVICE}")
        self.move(OTHER_CREW)
        eventually(lambda: self.maydays(OTHER_CREW))
        self.stop(OTHER_CREW)
        self.move(CREW)
        self.clear_unheard(first, OTHER_CREW)
        self.gateway()
        handset = self.handset()
        handset.send(handset.alert())
        self.assertIn("open already", remarks(handset.expect_chat("stays up until")))
        time.sleep(130)  # Over twice the time in which a clearing reaches a radio that is in contact.
        self.start(OTHER_CREW)
        eventually(lambda: [mayday["id"] != first for mayday in self.maydays("ic")] == [True])
