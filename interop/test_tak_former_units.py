"""What a handset is told of the orders and maydays that a move has parted from its node."""

import xml.etree.ElementTree as ET

from interop.gateway import GatewayCase, number
from interop.handset import Handset, attributes, remarks
from interop.rig import CREW, DEVICE, OTHER_DEVICE, eventually

TEAM = "d1-s1"


def message_id(chat: ET.Element) -> str:
    return attributes(chat, "detail/__chat")["messageId"]


class FormerOrderTest(GatewayCase):
    shape = "2x1x1x1"

    def evacuated(self, node: str, issuer: str, target: str) -> tuple[Handset, str, ET.Element]:
        self.start_all()
        self.gateway(node)
        handset = self.handset()
        order = self.order("evacuate", target, "Go north", "--node", issuer, "--wait")
        return handset, order, handset.expect_chat("Go north")

    def move(self, division: str) -> None:
        self.run_verb("unit", "move", TEAM, "--under", division)

    def test_a_former_division_s_order_to_the_unit_by_name_is_not_current(self) -> None:
        leader, _, _ = self.evacuated(TEAM, "d1", TEAM)
        self.gateway(DEVICE, 8088)
        holder = self.handset("ANDROID-2", 8088)
        self.move("d2")
        leader.expect_chat("NO LONGER FOR THIS UNIT")
        self.assertIn("EVACUATE: Go north", remarks(holder.expect_chat("YOUR FORMER UNIT'S")))
        self.order("evacuate", "d2", "Go south", "--node", "d2")
        self.assertRegex(remarks(holder.expect_chat("Go south")), "^EVACUATE")

    def test_each_leaving_and_return_is_a_new_chat_to_a_handset_that_was_away(self) -> None:
        leader, _, first = self.evacuated(TEAM, "d1", "d1")
        ids = [message_id(first)]
        for division, words in [("d2", "NO LONGER"), ("d1", "Go north"), ("d2", "NO LONGER")]:
            self.move(division)
            leader.expect_chat(words)
            returning = self.nameless("ANDROID-2")
            returning.send(returning.position())
            ids.append(message_id(returning.expect_chat(words)))
        self.assertEqual(len(set(ids)), 4)

    def test_a_gateway_that_first_starts_after_the_move_tells_of_the_former_evacuation(self) -> None:
        self.start_all()
        self.order("evacuate", "d1", "Go north", "--node", "d1", "--wait")
        self.move("d2")
        eventually(lambda: "Go north" not in str(self.read("orders", "--node", TEAM).get("commands")))
        eventually(lambda: self.read("status", "--node", TEAM)["parent"] == "d2")
        eventually(lambda: "also_under" not in str(self.read("units", "--node", TEAM)))
        self.gateway(TEAM)
        self.handset().expect_chat("NO LONGER FOR THIS UNIT")

    def test_a_cancellation_that_comes_after_the_move_is_told(self) -> None:
        leader, order, _ = self.evacuated(TEAM, "d1", "d1")
        self.move("d2")
        leader.expect_chat("NO LONGER FOR THIS UNIT")
        self.run_verb("cancel", order, "--node", "d1")
        leader.expect_chat("CANCELLED")

    def test_an_order_that_a_moved_radio_loses_with_its_disk_is_not_said_to_have_ended(self) -> None:
        holder, _, chat = self.evacuated(DEVICE, "ic", "d1")
        self.move("d2")
        eventually(lambda: self.read("status", "--node", DEVICE)["chain"][2]["unit"] == "d2")
        eventually(lambda: "also_under" not in str(self.read("units", "--node", DEVICE)))
        self.lose_disk()
        self.start(DEVICE)
        self.assertRegex(remarks(holder.expect_chat("from ic (evacuate)")), "^NO LONGER FOLLOWED")
        holder.send(holder.answer(chat, f"UNABLE {number(chat)}"))
        self.assertIn("may still stand", remarks(holder.expect_chat("NOT PASSED ON")))


class FormerMateTest(GatewayCase):
    shape = "1x2x1x2"

    def test_an_alert_goes_when_the_clearing_comes_after_its_caller_has_left(self) -> None:
        handset = self.in_contact()
        mayday = self.read("mayday", "Broken leg", "--node", OTHER_DEVICE)["id"]
        alert = handset.expect("b-a-o-tbl")
        eventually(lambda: self.maydays("ic"))
        self.order("reassign", OTHER_DEVICE, "--to", "d1-s2-c1", "--wait")
        handset.expect_chat("may still be open")
        self.run_verb("clear", mayday)
        eventually(lambda: not self.maydays(OTHER_DEVICE))
        self.order("reassign", OTHER_DEVICE, "--to", CREW)
        self.assertEqual(handset.expect("b-a-o-can").get("uid"), alert.get("uid"))
