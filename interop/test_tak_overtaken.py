"""What a holder said earlier undoes nothing that was said later, wherever it has waited."""

import json
import time

from interop.gateway import GatewayCase, number
from interop.handset import Handset, remarks
from interop.rig import DEVICE, eventually

GATEWAY = f"tak-{DEVICE}"
OUTSIDE, INSIDE = (39.0, -120.9), (39.1, -120.9)
# Longer than a chat may take and still count as prompt.
STALL_S = 3


def outcome(handset: Handset) -> str:
    return remarks(handset.expect("b-t-f", lambda it: remarks(it).startswith(("NOT SENT:", "Saved"))))


class OvertakenTest(GatewayCase):
    def standing(self, order: str) -> str:
        not_safe = self.read("orders", order, "--node", DEVICE)["not_safe"]
        return str(not_safe[0]["why"]) if not_safe else "safe"

    def test_a_safe_that_was_held_up_on_its_way_overrules_no_later_unable(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        held_up = handset.answer(chat, f"SAFE {number(chat)}")
        time.sleep(STALL_S)
        self.run_verb("reply", order, "unable", "Road is cut", "--node", DEVICE)
        time.sleep(STALL_S)
        handset.send(held_up)
        self.assertRegex(outcome(handset), "NOT SENT: your SAFE .* UNABLE stands")
        self.assertEqual(self.standing(order), "unable")
        handset.send(handset.answer(chat, f"SAFE {number(chat)}"))
        self.assertIn("Saved on the radio: SAFE", outcome(handset))

    def test_an_accept_that_has_waited_ends_no_later_safe(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"ACCEPT {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        self.pause(GATEWAY)
        self.start(DEVICE)
        self.run_verb("reply", order, "safe", "--node", DEVICE)
        self.resume(GATEWAY)
        self.assertRegex(outcome(handset), "NOT SENT: your ACCEPT .* SAFE stands")
        self.assertEqual(self.standing(order), "safe")

    def test_an_accept_that_is_said_twice_while_it_waits_ends_the_safe_before_it(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        handset.send(handset.answer(chat, f"SAFE {number(chat)}: at the ranch"))
        handset.expect_chat("Saved on the radio")
        self.stop(DEVICE)
        for _ in range(2):
            handset.send(handset.answer(chat, f"ACCEPT {number(chat)}: moving on"))
            handset.expect_chat("NOT SENT YET")
        self.start(DEVICE)
        self.assertIn("Saved on the radio: ACCEPTED", outcome(handset))
        self.assertEqual(self.standing(order), "on_the_way")

    def test_a_safe_that_has_waited_does_not_outlast_a_return_into_the_area(self) -> None:
        handset = self.in_contact()
        ring = [[-121, 39.05], [-120.8, 39.05], [-120.8, 39.2], [-121, 39.2], [-121, 39.05]]
        area = self.home / "area.json"
        area.write_text(json.dumps({"type": "Polygon", "coordinates": [ring]}))
        order = self.order("evacuate", "ic", "South road", "--area", str(area))
        chat = handset.expect_chat("South road")
        eventually(lambda: handset.send(handset.position(OUTSIDE)) or self.latitudes())
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"SAFE {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        self.pause(GATEWAY)
        self.start(DEVICE)
        self.run_verb("emit", "--node", DEVICE, "--position", "39.1,-120.9")
        self.resume(GATEWAY)
        self.assertRegex(outcome(handset), "NOT SENT: your SAFE .* seen in the area")
        self.assertNotEqual(self.standing(order), "safe")

    def test_going_on_shift_that_lay_unread_overrules_no_later_going_off(self) -> None:
        handset = self.alone()
        chat = handset.expect("b-t-f")
        self.pause(GATEWAY)
        handset.send(handset.answer(chat, "on shift"))
        time.sleep(STALL_S)
        self.run_verb("duty", "off", "--node", DEVICE)
        self.resume(GATEWAY)
        self.assertIn("NOT SENT: your going on shift", outcome(handset))
        self.assertTrue(self.read("status", "--node", DEVICE).get("off_shift"))

    def test_a_second_gateway_on_the_radio_moves_no_mayday(self) -> None:
        caller = self.alone()
        self.start("second", "tak", "--node", DEVICE, "--listen", "127.0.0.1:8088", "--certs", self.memory)
        mate = self.handset("MATE", 8088)
        caller.send(caller.position(INSIDE), caller.alert("Trapped", INSIDE))
        caller.expect_chat("MAYDAY saved")
        caller.socket.close()
        # By then the mayday would have followed, as it does every 2 s.
        eventually(lambda: mate.send(mate.position(OUTSIDE)) or self.latitudes().count(OUTSIDE[0]) > 4)
        [mayday] = self.maydays()
        self.assertEqual((mayday["last_position"] or mayday["position"])["lat"], INSIDE[0])

    def test_open_a_second_gateway_moves_no_mayday_that_is_raised_on_the_radio(self) -> None:
        holder = self.alone()
        self.start("second", "tak", "--node", DEVICE, "--listen", "127.0.0.1:8088", "--certs", self.memory)
        mate = self.handset("MATE", 8088)
        eventually(lambda: mate.send(mate.position(OUTSIDE)) or self.latitudes())
        eventually(lambda: holder.send(holder.position(INSIDE)) or self.latitudes()[-1] == INSIDE[0])
        self.run_verb("mayday", "Trapped", "--node", DEVICE)
        mate.expect("b-a-o-tbl")
        count = len(self.telemetry())
        eventually(lambda: mate.send(mate.position(OUTSIDE)) or len(self.telemetry()) > count + 2)
        with self.assertRaisesRegex(AssertionError, "bug 6321"):
            self.assertEqual(self.maydays()[0]["last_position"]["lat"], INSIDE[0], "bug 6321")
