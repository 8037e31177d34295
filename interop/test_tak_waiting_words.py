"""What a holder wrote while the radio's node was down does not pass for new, or for another's."""

import time

from interop.gateway import GatewayCase, number
from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE

MATE = "d1-s1-c1-u2"


class WaitingTest(GatewayCase):
    shape = "1x1x1x2"

    def write_while_down(self) -> Handset:
        handset = self.in_contact()
        self.order("notice", "ic", "Briefing")
        from_gateway = handset.expect_chat("Briefing")
        self.run_verb("say", CREW, "Hello", "--node", MATE)
        from_crew = handset.expect_chat("Hello")
        self.stop(DEVICE)
        for chat, words in [(from_gateway, "off shift"), (from_crew, "Road is clear")]:
            handset.send(handset.answer(chat, words))
            handset.expect_chat("NOT SENT YET")
        return handset

    def test_a_message_tells_of_its_wait_and_an_old_off_shift_is_not_saved(self) -> None:
        self.write_while_down()
        time.sleep(31)
        self.gateway()
        self.start(DEVICE)
        handset = self.nameless()
        handset.send(handset.position())
        handset.expect_chat(f'DELIVERED to {CREW}: "(1 min late) Road is clear"')
        self.assertIn("NOT SENT: your going off shift", str(handset.chats()))
        self.assertNotIn("off_shift", self.read("status", "--node", DEVICE))

    def test_a_report_tells_of_its_wait_and_is_saved_once(self) -> None:
        handset = self.in_contact()
        self.stop(DEVICE)
        casevac = handset.marker("b-r-f-h-c", "MED.1", "<remarks>Tourniquet on just now</remarks>")
        handset.send(casevac)
        handset.expect_chat("NOT SENT YET")
        time.sleep(31)
        handset.send(casevac)
        self.start(DEVICE)
        handset.expect_chat("is saved on the radio.")
        handset.send(casevac, handset.marker("b-m-p-s-m", "Spot"))
        handset.expect_chat("Marker Spot")
        [text] = self.saved("casevac")
        self.assertRegex(text, r"^\(\d+ min late\) CASEVAC")

    def test_an_accept_that_has_waited_replaces_an_unable_that_was_given_before_it(self) -> None:
        handset = self.in_contact()
        self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        handset.send(handset.answer(chat, f"UNABLE {number(chat)}"))
        handset.expect_chat("Saved on the radio: UNABLE")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"ACCEPT {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        self.start(DEVICE)
        self.assertIn("Saved on the radio: ACCEPTED", remarks(handset.expect_chat("for order")))

    def test_an_answer_or_a_shift_in_all_chat_rooms_is_refused_aloud(self) -> None:
        handset = self.in_contact()
        self.order("evacuate", "ic", "South road")
        answer = f"UNABLE {number(handset.expect_chat('South road'))} road is cut"
        for words, refusal in [(answer, "NOT AN ANSWER"), ("off shift", "SHIFT NOT CHANGED")]:
            detail = f'<__chat id="All Chat Rooms"/><link uid="{handset.uid}"/><remarks>{words}</remarks>'
            handset.send(handset.event("b-t-f", f"GeoChat.{handset.uid}.All Chat Rooms.1", detail))
            handset.expect_chat("Saved on the radio: your message")
            self.assertIn(refusal, str(handset.chats()))

    def test_neither_goes_to_another_radio(self) -> None:
        self.write_while_down()
        self.stop(f"tak-{DEVICE}")
        self.gateway(MATE)
        handset = self.nameless()
        handset.send(handset.position())
        handset.expect_chat(f"NOT SENT: your message to {CREW}. It was for another radio")
        self.assertNotIn("off_shift", self.read("status", "--node", MATE))

    def test_an_answer_that_does_not_count_is_refused_aloud_in_a_unit_s_chat_too(self) -> None:
        handset = self.in_contact()
        self.run_verb("say", CREW, "Hello", "--node", MATE)
        from_crew = handset.expect_chat("Hello")
        self.order("evacuate", "ic", "South road")
        handset.send(
            handset.answer(from_crew, f"UNABLE {number(handset.expect_chat('South road'))}; cut off")
        )
        handset.expect_chat("NOT AN ANSWER")
