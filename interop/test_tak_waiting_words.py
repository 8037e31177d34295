"""What a holder wrote while the radio's node was down does not pass for new, or for another's."""

import time

from interop.gateway import GatewayCase, number
from interop.handset import Handset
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
