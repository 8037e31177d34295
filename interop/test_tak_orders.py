"""No fault makes the gateway misstate an order, or keep its end from a handset."""

from pathlib import Path

from interop.gateway import UNITS, GatewayCase, number
from interop.handset import remarks
from interop.rig import CREW, DEVICE, eventually


class OrderTest(GatewayCase):
    def inbox(self) -> str:
        return self.run_verb("inbox", "--node", DEVICE)

    def test_an_answer_from_a_stalled_connection_overrides_no_newer_one(self) -> None:
        old = self.in_contact()
        order = self.order("evacuate", "ic", "South road")
        chat = old.expect_chat("South road")
        late, new = old.answer(chat, f"accept {number(chat)}"), self.handset()
        new.send(new.answer(chat, f"unable {number(chat)}"))
        new.expect_chat("Saved on the radio: UNABLE")
        old.send(late)
        new.expect_chat("came late")
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["unable"], [DEVICE])

    def test_after_a_reboot_an_order_can_be_answered_and_goes_before_a_newer_one(self) -> None:
        handset = self.in_contact()
        self.order("evacuate", "ic", "Go south")
        chat = handset.expect_chat("Go south")
        self.pause(*UNITS)
        self.stop(DEVICE)
        self.start(DEVICE)
        self.gateway()
        handset = self.handset()
        handset.send(handset.answer(chat, f"unable {number(chat)}"))
        handset.expect_chat("Saved on the radio: UNABLE")
        self.resume(*UNITS)
        self.order("evacuate", "ic", "Go north")
        handset.expect_chat("Go north")
        self.assertIn("Go south", str(handset.chats()))

    def test_an_accept_that_waited_survives_a_restart_but_overrides_nothing_from_a_backup(self) -> None:
        handset = self.in_contact()
        order = self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        self.stop(DEVICE)
        handset.send(handset.answer(chat, f"accept {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        memory = Path(self.memory, "memory-8087.json")
        backup = memory.read_bytes()
        self.back_up_stopped()
        self.gateway()
        self.start(DEVICE)
        handset = self.handset()
        handset.expect_chat("Saved on the radio: ACCEPTED")
        handset.send(handset.answer(chat, f"unable {number(chat)}"))
        eventually(lambda: self.read("orders", order)["unable"])
        self.stop(f"tak-{DEVICE}")
        self.lose_disk(has_backup=True)
        memory.write_bytes(backup)
        self.start(DEVICE)
        self.gateway()
        self.handset().expect_chat("UNABLE stands")
        self.assertEqual(self.read("orders", order)["unable"], [DEVICE])

    def test_a_radio_that_has_heard_no_one_does_not_say_that_no_order_stands(self) -> None:
        handset = self.alone()
        handset.send(handset.answer(handset.expect_chat("CUT OFF"), "unable 1234"))
        self.assertIn("may have missed one", remarks(handset.expect_chat("NOT PASSED ON")))

    def test_a_handset_that_was_away_hears_that_contact_is_back(self) -> None:
        away = self.alone()
        away.expect_chat("CUT OFF")
        self.stop(f"tak-{DEVICE}")
        for unit in UNITS:
            self.start(unit)
        self.await_contact()
        self.gateway()
        back = self.nameless()
        back.send(back.position())
        back.expect_chat("In contact with command")

    def test_an_end_is_told_once_however_many_follow_it_and_whatever_restarts(self) -> None:
        away = self.in_contact()
        self.gateway(CREW, 8088)
        at_crew = self.handset(port=8088)
        evacuation = self.order("evacuate", "ic", "South road")
        told = f"CANCELLED: order {number(away.expect_chat('South road'))} from ic (evacuate)"
        at_crew.expect_chat("South road")
        self.stop(f"tak-{DEVICE}")
        self.run_verb("cancel", evacuation)
        at_crew.expect_chat(told)
        for notice in [self.order("notice", "ic", f"Weather {n}") for n in range(40)]:
            self.run_verb("cancel", notice)
        self.order("notice", "ic", "Last")
        at_crew.expect_chat("Last")
        ends = [e.get("uid") for e in at_crew.seen if remarks(e).startswith("CANCELLED")]
        self.assertEqual(len(ends), len(set(ends)))
        eventually(lambda: "Last" in self.inbox())
        self.gateway()
        back = self.nameless()
        back.send(back.position())
        back.expect_chat(told)

    def test_an_order_from_a_units_disk_has_a_warning_until_contact_is_back(self) -> None:
        self.start_all()
        self.order("evacuate", "ic", "South road")
        eventually(lambda: "South road" in self.inbox())
        self.gateway(CREW)
        handset = self.handset()
        handset.expect_chat("South road")
        self.pause(*UNITS[1:])
        self.stop(CREW)
        self.start(CREW)

        def has_warning() -> bool:
            newcomer = self.nameless()
            newcomer.send(newcomer.position())
            with newcomer.socket:
                return "would not know" in remarks(newcomer.expect_chat("South road"))

        eventually(has_warning)
        self.resume(*UNITS[1:])
        eventually(lambda: not has_warning())

    def test_a_refusal_reaches_a_handset_that_has_connected_again(self) -> None:
        handset = self.in_contact()
        self.order("evacuate", "ic", "South road")
        chat = handset.expect_chat("South road")
        self.pause(*UNITS)
        self.lose_disk()
        handset.send(handset.answer(chat, f"unable {number(chat)}"))
        handset.expect_chat("NOT SENT YET")
        self.start(DEVICE)
        handset.expect_chat("NOT SENT: the radio refused")
        # That connection might have been dead.
        again = self.nameless()
        again.send(again.position())
        again.expect_chat("NOT SENT: the radio refused")
