"""An evacuation whose entry waits behind its issuer's earlier orders reaches a handset at once."""

import secrets

from interop.gateway import GatewayCase, number
from interop.handset import remarks
from interop.rig import CREW, DEVICE, eventually

EARLIER = 40


class AlertTest(GatewayCase):
    kbps = 20

    def test_it_goes_out_once_its_answer_waits_and_the_earlier_orders_are_marked(self) -> None:
        handset = self.in_contact()
        self.pause(CREW)
        # Or else, if the orders are slow to save, it finds another relay and gets them in turn.
        self.pause(DEVICE)
        for place in range(EARLIER):
            self.order("notice", "ic", f"Briefing {place}. {secrets.token_urlsafe(700)}")
        order = self.order("evacuate", "ic", "Go south")
        self.resume(CREW)
        self.resume(DEVICE)
        eventually(lambda: '"alert"' in self.run_verb("inbox", "--node", DEVICE, "--json"))
        self.pause(CREW)

        chat = handset.expect_chat("EVACUATE: Go south")
        self.assertNotIn("REPEAT", remarks(chat))
        handset.send(handset.answer(chat, f"ACCEPT {number(chat)}"))
        handset.expect_chat("still getting earlier orders")
        self.resume(CREW)
        last = handset.expect_chat(f"Briefing {EARLIER - 1}.")
        self.assertIn(f"gave it before order {number(chat)}", remarks(last))
        eventually(lambda: self.read("orders", order)["accepted"] == 1)
        handset.settle()
        self.assertEqual(sum("EVACUATE: Go south" in text for text in handset.chats()), 1)
