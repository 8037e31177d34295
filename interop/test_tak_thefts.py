"""A radio's handset is told what has become of a stolen relay's deeds."""

from interop.gateway import GatewayCase
from interop.handset import attributes
from interop.rig import CREW, DEVICE, eventually

TEAM = "d1-s1"
ABOVE = ["ic", "d1"]


class TheftTest(GatewayCase):
    def part_from_command(self) -> None:
        for node in ABOVE:
            self.stop(node)

    def report_theft(self) -> None:
        self.stop(TEAM)
        # They would find `ic` and hand it the thief's deed before the theft is reported, so that the deed would stand.
        self.pause(CREW, DEVICE)
        self.start("ic")
        eventually(lambda: self.read("status")["state"] == "ready")
        self.run_verb("unit", "replace", TEAM, "--stolen", "--out", "spare")
        self.resume(CREW, DEVICE)
        self.start("d1")
        self.start(TEAM, "node", "spare")

    def test_a_cancellation_that_was_a_thief_s_is_put_in_doubt(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", TEAM, "Leave now", "--node", TEAM)
        handset.expect_chat("Leave now")
        self.part_from_command()
        self.run_verb("cancel", order, "--node", TEAM)
        handset.expect_chat("CANCELLED")
        self.report_theft()
        handset.expect_chat("may still hold")

    def test_a_route_that_a_thief_has_changed_stands_again(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", TEAM, "South road", "--node", TEAM)
        first = handset.expect_chat("EVACUATE: South road")
        eventually(lambda: self.read("orders")["commands"])
        self.part_from_command()
        self.order("evacuate", "--replaces", order, "Into the canyon", "--node", TEAM)
        handset.expect_chat("Into the canyon")
        self.report_theft()
        again = handset.expect_chat("EVACUATE: South road")
        self.assertNotEqual(attributes(first, "detail/__chat"), attributes(again, "detail/__chat"))

    def test_a_mayday_that_a_thief_cleared_is_open_again_until_it_is_cleared_again(self) -> None:
        handset = self.in_contact()
        handset.send(handset.alert("Trapped"))
        mayday = eventually(lambda: self.maydays("ic"))[0]["id"]
        self.part_from_command()
        self.run_verb("clear", mayday, "--node", TEAM)
        first = handset.expect_chat("This radio's mayday is cleared")
        self.report_theft()
        eventually(self.maydays)
        self.assertFalse(self.read("maydays", "--node", DEVICE).get("cleared"))
        handset.expect_chat("OPEN AGAIN")
        handset.send(handset.cancel())
        second = handset.expect_chat("This radio's mayday is cleared")
        self.assertNotEqual(attributes(first, "detail/__chat"), attributes(second, "detail/__chat"))
