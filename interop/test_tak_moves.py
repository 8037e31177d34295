"""A handset is not left with a reassignment that another move has overruled."""

from interop.gateway import GatewayCase
from interop.handset import remarks
from interop.rig import CREW, DEVICE, eventually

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


class MovedUnitTest(GatewayCase):
    shape = "2x1x1x1"

    def test_a_unit_s_handsets_get_the_orders_of_the_chain_that_it_has_now(self) -> None:
        self.start_all()
        self.gateway("d1-s1")
        leader = self.handset()
        self.order("notice", "d1", "Hold the line", "--node", "d1")
        leader.expect_chat("Hold the line")
        self.run_verb("unit", "move", "d1-s1", "--under", "d2")
        self.assertIn("not been cancelled", remarks(leader.expect_chat("NO LONGER FOR THIS UNIT")))
        self.order("evacuate", "d2", "South road", "--node", "d2")
        leader.expect_chat("South road")
        newcomer = self.nameless("NEWCOMER")
        newcomer.send(newcomer.position())
        newcomer.expect_chat("South road")
        self.assertNotIn("Hold the line", str(newcomer.chats()))
        self.run_verb("unit", "move", "d1-s1", "--under", "d1")
        leader.expect_chat("Hold the line")

    def test_they_get_the_old_chain_s_evacuations_until_the_new_one_has_the_move(self) -> None:
        self.start_all()
        self.gateway("d1-s1")
        leader = self.handset()
        self.stop("d2")
        self.run_verb("unit", "move", "d1-s1", "--under", "d2")
        eventually(lambda: self.read("status", "--node", "d1-s1")["chain"][0]["unit"] == "d2")
        self.order("evacuate", "d1", "North road", "--node", "d1")
        leader.expect_chat("North road")
