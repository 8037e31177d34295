"""Chat goes from one radio's handset to another's, and an answer takes its reason to command."""

from interop.gateway import GatewayCase, number
from interop.handset import attributes
from interop.rig import CREW, DEVICE, eventually

MATE = "d1-s1-c1-u2"


class ChatTest(GatewayCase):
    shape = "1x1x1x2"

    def test_a_handset_has_its_crew_mate_on_its_map_and_not_itself(self) -> None:
        handset = self.in_contact()
        handset.send(handset.position())
        self.run_verb("emit", "--node", MATE, "--position", "39.2,-120.8")
        marker = handset.expect("a-f-G-U-C")
        self.assertEqual(attributes(marker, "detail/contact")["callsign"], MATE)
        self.assertEqual(attributes(marker, "point")["lat"], "39.2")

    def test_a_warning_reaches_a_crew_mate_who_answers_it(self) -> None:
        lookout = self.in_contact()
        self.gateway(MATE, 8088)
        mate = self.handset("ANDROID-2", 8088)
        detail = f'<__chat id="All Chat Rooms"/><link uid="{lookout.uid}"/><remarks>Spot fire</remarks>'
        lookout.send(lookout.event("b-t-f", f"GeoChat.{lookout.uid}.All Chat Rooms.1", detail))
        lookout.expect_chat(f'DELIVERED to {CREW}: "Spot fire"')
        chat = mate.expect_chat(f"{DEVICE} to {CREW}: Spot fire")
        self.assertEqual(attributes(chat, "detail/__chat")["senderCallsign"], CREW)
        mate.send(mate.answer(chat, "Moving <now>"))
        lookout.expect_chat(f"{MATE} to {CREW}: Moving <now>")

        order = self.order("evacuate", "ic", "South road")
        chat = mate.expect_chat("South road")
        mate.send(mate.answer(chat, f"unable {number(chat)} the road is cut"))
        eventually(lambda: self.read("orders", order)["reasons"] == {MATE: "the road is cut"})

    def test_an_answer_that_is_sent_to_a_unit_counts_in_the_roll_call(self) -> None:
        handset = self.in_contact()
        self.run_verb("say", CREW, "Hello", "--node", MATE)
        from_crew = handset.expect_chat("Hello")
        order = self.order("evacuate", "ic", "South road")
        words = f"UNABLE {number(handset.expect_chat('South road'))} the road is cut"
        handset.send(handset.answer(from_crew, words))
        handset.expect_chat(f'DELIVERED to {CREW}: "{words}"')
        eventually(lambda: self.read("orders", order)["reasons"] == {DEVICE: "the road is cut"})

    def test_a_chat_takes_its_holder_off_shift_and_a_crew_mate_s_marker_says_so(self) -> None:
        handset = self.in_contact()
        self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        for words, is_off in [("Off shift.", True), ("on shift", False)]:
            handset.send(handset.answer(chat, words))
            handset.expect_chat(f"you are {'off' if is_off else 'on'} shift")
            self.assertEqual("off_shift" in self.read("status", "--node", DEVICE), is_off)
        self.run_verb("emit", "--node", MATE, "--position", "39.2,-120.8")
        handset.expect("a-f-G-U-C")
        self.run_verb("duty", "off", "--node", MATE)
        eventually(lambda: "Off shift" in handset.expect("a-f-G-U-C").findtext("detail/remarks", ""))

    def test_chat_waits_for_a_node_that_the_gateway_has_yet_to_hear(self) -> None:
        self.start_all()
        self.stop(DEVICE)
        self.gateway()
        lookout = self.handset()
        detail = f'<__chat id="All Chat Rooms"/><link uid="{lookout.uid}"/><remarks>Spot fire</remarks>'
        lookout.send(lookout.event("b-t-f", f"GeoChat.{lookout.uid}.All Chat Rooms.1", detail))
        lookout.expect_chat("NOT SENT YET")
        self.start(DEVICE)
        lookout.expect_chat(f'DELIVERED to {CREW}: "Spot fire"')
