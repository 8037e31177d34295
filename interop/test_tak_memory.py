"""What the gateway remembers saves a call that its radio has lost, and never overrules what has happened since."""

import json
import time
import xml.etree.ElementTree as ET
from pathlib import Path

from interop.gateway import GatewayCase, number
from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE, OTHER_DEVICE, eventually

GATEWAY = f"tak-{DEVICE}"


def cancels(handset: Handset) -> list[str | None]:
    return [event.get("uid") for event in handset.seen if event.get("type") == "b-a-o-can"]


class LostCallTest(GatewayCase):
    def lose_call(self) -> Handset:
        handset = self.alone()
        handset.send(handset.alert("Trapped"))
        handset.expect_chat("MAYDAY saved")
        self.lose_disk()
        return handset

    def test_a_mayday_that_is_lost_before_it_has_left_is_raised_again_and_not_told_as_cleared(self) -> None:
        handset = self.lose_call()
        self.start_all()
        self.assertIn("LOST", remarks(handset.expect("b-t-f", lambda chat: "Trapped" in remarks(chat))))
        [mayday] = eventually(lambda: self.maydays("ic"))
        self.assertIn("Trapped", mayday["text"])
        handset.settle()
        self.assertEqual(cancels(handset), [])
        self.run_verb("clear", mayday["id"])
        self.assertNotEqual(handset.expect("b-a-o-can").get("uid"), handset.expect("b-a-o-can").get("uid"))
        self.assertEqual(len(self.saved("mayday", "ic")), 1)

    def test_a_lost_mayday_is_raised_again_for_a_crew_that_is_cut_off(self) -> None:
        self.lose_call()
        self.gateway()
        self.start(DEVICE)
        self.start(CREW)
        self.assertIn("Trapped", eventually(lambda: self.texts(CREW))[0])

    def test_a_lost_mayday_keeps_the_words_that_its_repeat_lacks(self) -> None:
        handset = self.alone()
        handset.send(handset.alert("Trapped"))
        handset.expect_chat("MAYDAY saved")
        handset.send(handset.alert(at=(39.2, -120.9)))
        handset.expect_chat("open already")
        self.lose_disk()
        self.start_all()
        [mayday] = eventually(lambda: self.maydays("ic"))
        self.assertIn("Trapped", mayday["text"])
        self.assertIn("39.2", f"{mayday['position']} {mayday['text']}")

    def test_a_lost_mayday_that_is_cancelled_is_not_raised_again(self) -> None:
        handset = self.lose_call()
        handset.send(handset.cancel())
        handset.expect_chat("NOT SENT YET")
        self.start_all()
        handset.expect_chat("Your mayday is cancelled")
        time.sleep(3)  # Calls are reviewed every second.
        self.assertEqual(self.saved("mayday"), [])


class RestartTest(GatewayCase):
    def hold_repeat(self) -> None:
        handset = self.in_contact()
        handset.send(handset.alert())
        handset.expect_chat("MAYDAY saved")
        [mayday] = eventually(lambda: self.maydays("ic"))
        handset.send(handset.alert())
        handset.expect_chat("open already")
        time.sleep(3)  # A clearing's age is known to about a second.
        self.stop(GATEWAY)
        self.run_verb("clear", mayday["id"])
        eventually(lambda: not self.maydays())

    def test_a_repeat_is_not_raised_for_a_clearing_that_came_while_the_gateway_was_down(self) -> None:
        self.hold_repeat()
        time.sleep(3)
        self.gateway()
        time.sleep(8)  # Longer than a notice is waited for.
        self.assertEqual(len(self.saved("mayday")), 1)

    def test_a_repeat_that_nothing_dates_is_raised_and_moves_no_device(self) -> None:
        self.hold_repeat()
        memory = Path(self.memory, "memory-8087.json")
        kept = json.loads(memory.read_text())
        # As the first memories were written.
        del kept["owner"], kept["callers"], kept["calls"][0]["first"], kept["calls"][0]["repeat"]["heard_at"]
        kept["calls"][0]["caller"] = "ANDROID-1"
        memory.write_text(json.dumps(kept))
        time.sleep(3)
        self.gateway()
        [mayday] = eventually(self.maydays)
        self.assertEqual((mayday["position"], "Was at 39.1" in mayday["text"]), (None, True))
        engine = self.handset("ENGINE")
        engine.send(engine.position())
        engine.expect_chat("Another handset")

    def test_a_lost_fix_stays_lost(self) -> None:
        handset = self.alone()
        handset.send(handset.position())
        self.await_memory(lambda memory: self.latitudes() and memory["receptions"])
        for _ in range(2):
            self.gateway()
            handset = self.handset()
            handset.send(handset.position(how="h-e", more='<precisionlocation geopointsrc="GPS"/>'))
            handset.expect_chat("no fix")

    def test_a_call_through_a_replacement_radio_is_no_repeat_of_the_old_radios(self) -> None:
        handset = self.in_contact()
        handset.send(handset.alert())
        handset.expect_chat("MAYDAY saved")
        eventually(lambda: self.maydays("ic"))
        self.await_call_done()
        self.stop(GATEWAY)
        self.stop(DEVICE)
        self.run_verb("enrol", DEVICE, "--replace")
        self.start(DEVICE)
        self.await_contact()
        self.gateway()
        handset = self.handset()
        handset.send(handset.alert(at=(39.2, -120.9)))
        outcome = handset.expect("b-t-f", lambda chat: "stays up until" in remarks(chat))
        self.assertIn("MAYDAY saved", remarks(outcome))
        eventually(lambda: 39.2 in [mayday["last_position"]["lat"] for mayday in self.maydays("ic")])

    def ordered(self) -> tuple[Handset, str, ET.Element]:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "South road")
        return handset, order, handset.expect_chat("South road")

    def accepted(self) -> tuple[Handset, str, ET.Element]:
        handset, order, chat = self.ordered()
        handset.send(handset.answer(chat, f"accept {number(chat)}"))
        handset.expect_chat("Saved on the radio")
        return handset, order, chat

    def answer_and_restart(self, *words: str) -> str:
        """Leaves the node running, and the answers in the memory of a stopped gateway."""
        handset, order, chat = self.ordered()
        self.stop(DEVICE)
        for word in words:
            handset.send(handset.answer(chat, f"{word} {number(chat)}"))
            handset.expect_chat("NOT SENT YET")
        self.stop(GATEWAY)
        self.start(DEVICE)
        return order

    def outcome(self) -> str:
        self.gateway()
        handset = self.nameless()
        handset.send(handset.position())
        return remarks(handset.expect_chat("for order"))

    def test_an_unable_that_waited_overrides_no_answer_at_the_node(self) -> None:
        order = self.answer_and_restart("unable")
        self.run_verb("reply", order, "accepted", "--node", DEVICE)
        self.assertIn("ACCEPTED stands", self.outcome())
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["unable"], [])

    def test_an_answer_is_taken_while_a_restarted_gateway_waits_for_its_node(self) -> None:
        handset, order, chat = self.ordered()
        self.stop(DEVICE)
        for word in ["accept", "unable"]:
            self.gateway()
            handset = self.handset()
            handset.send(handset.answer(chat, f"{word} {number(chat)}"))
            self.assertIn("NOT SENT YET", remarks(handset.expect_chat("NOT ")))
        self.start(DEVICE)
        eventually(lambda: self.read("orders", order)["unable"])

    def withdraw(self, handset: Handset, chat: ET.Element) -> None:
        """An UNABLE waits for the node, and then the radio reboots."""
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"unable {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        self.stop(GATEWAY)
        self.start(DEVICE)

    def test_an_unable_that_waited_replaces_the_accept_before_it_but_only_once(self) -> None:
        handset, order, chat = self.accepted()
        self.withdraw(handset, chat)
        memory = Path(self.memory, "memory-8087.json")
        backup = memory.read_bytes()
        self.assertIn("Saved on the radio: UNABLE", self.outcome())
        eventually(lambda: self.read("orders", order)["unable"])

        self.stop(GATEWAY)
        self.run_verb("reply", order, "accepted", "--node", DEVICE)
        memory.write_bytes(backup)
        self.assertIn("ACCEPTED stands", self.outcome())
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["unable"], [])

    def test_an_unable_that_waited_replaces_an_earlier_accept_from_another_interface(self) -> None:
        handset, order, chat = self.ordered()
        self.run_verb("reply", order, "accepted", "--node", DEVICE)
        time.sleep(3)  # The gateway reads the answers up to five times a second.
        self.withdraw(handset, chat)
        self.assertIn("Saved on the radio: UNABLE", self.outcome())
        eventually(lambda: self.read("orders", order)["unable"])

    def test_an_unable_that_waited_overrides_no_accept_that_was_given_again_since(self) -> None:
        handset, order, chat = self.accepted()
        self.withdraw(handset, chat)
        for reply in ["unable", "accepted"]:
            self.run_verb("reply", order, reply, "--node", DEVICE)
        self.assertIn("ACCEPTED stands", self.outcome())
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["unable"], [])

    def test_an_unable_that_waited_replaces_an_accept_that_was_given_again_before_it(self) -> None:
        handset, order, chat = self.accepted()
        for reply in ["unable", "accepted"]:
            self.run_verb("reply", order, reply, "--node", DEVICE)
        time.sleep(3)
        self.withdraw(handset, chat)
        self.assertIn("Saved on the radio: UNABLE", self.outcome())

    def test_an_unable_that_waited_overrides_no_accept_that_was_repeated_since(self) -> None:
        handset, order, chat = self.accepted()
        self.withdraw(handset, chat)
        self.run_verb("reply", order, "accepted", "--node", DEVICE)
        self.assertIn("ACCEPTED stands", self.outcome())
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["unable"], [])

    def test_an_unable_that_waited_replaces_an_accept_that_was_repeated_before_it(self) -> None:
        handset, order, chat = self.accepted()
        self.run_verb("reply", order, "accepted", "--node", DEVICE)
        time.sleep(3)
        self.withdraw(handset, chat)
        self.assertIn("Saved on the radio: UNABLE", self.outcome())

    def test_the_last_of_two_answers_that_waited_is_saved(self) -> None:
        order = self.answer_and_restart("accept", "unable")
        self.assertIn("Saved on the radio: UNABLE", self.outcome())
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["unable"], [DEVICE])


class TwoRadiosTest(GatewayCase):
    shape = "1x2x1x2"

    def test_a_revoked_callers_mayday_is_not_shown_as_cancelled_when_the_radio_leaves_its_team(self) -> None:
        handset = self.in_contact()
        self.run_verb("emit", "--node", OTHER_DEVICE, "--kind", "mayday", "--text", "Trapped")
        handset.expect("b-a-o-tbl")
        self.run_verb("revoke", OTHER_DEVICE)
        eventually(lambda: self.maydays()[0]["revoked"])
        time.sleep(3)  # The gateway reads the list every 2 s.
        self.order("reassign", DEVICE, "Join them", "--to", CREW.replace("s1", "s2"))
        eventually(lambda: not self.maydays())
        while not cancels(handset) and "may still be open" not in str(handset.chats()):
            handset.expect_any()
        self.assertEqual(cancels(handset), [])

    def test_only_an_emergency_goes_along_when_the_gateway_moves_to_another_radio(self) -> None:
        handset = self.in_contact()
        self.order("evacuate", DEVICE, "Private")
        order = self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"unable {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        handset.send(handset.alert("Trapped"))
        handset.expect_chat("NOT SENT YET")
        self.stop(GATEWAY)
        self.gateway(OTHER_DEVICE)
        self.assertIn("Trapped", eventually(lambda: self.texts(OTHER_DEVICE))[0])
        handset = self.nameless()
        handset.send(handset.position())
        handset.expect_chat("South road")
        self.assertNotIn("Private", str(handset.chats()))
        self.assertRegex(str(handset.chats()), "NOT SENT: your answer.*no longer followed")
        self.assertEqual(self.read("orders", order, "--node", OTHER_DEVICE)["unable"], [])
