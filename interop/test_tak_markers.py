"""A marker that waits for the node is saved, or its handset is told that it was not."""

import time

from interop.gateway import GatewayCase
from interop.handset import Handset
from interop.rig import DEVICE, eventually


class MarkerTest(GatewayCase):
    def place(self, handset: Handset, numbers: range) -> None:
        for n in numbers:
            handset.send(handset.marker("a-h-G", f"Spot-{n}"))
            handset.expect_chat("NOT SENT YET")

    def test_markers_that_came_slowly_are_saved_and_a_later_connection_hears_of_the_rest(self) -> None:
        handset = self.alone()
        self.stop(DEVICE)
        self.place(handset, range(15))
        time.sleep(61)  # The limit is 20 a minute.
        self.place(handset, range(15, 36))
        handset.socket.close()
        handset = self.handset()
        self.start(DEVICE)
        eventually(lambda: len(self.saved("marker")) == 35)
        handset.expect_chat("NOT PASSED ON")

    def test_a_later_connection_hears_of_an_emergencys_words_that_waited_and_were_refused(self) -> None:
        handset = self.alone()
        self.stop(DEVICE)
        for n in range(9):
            handset.send(handset.alert(f"air: {n}"))
            handset.expect_chat("NOT SENT YET")
        handset.socket.close()
        handset = self.handset()
        self.start(DEVICE)
        handset.expect_chat("changed too often")
