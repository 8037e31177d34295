"""No fault makes the gateway drop a call for help, or end one that is open."""

import time
import xml.etree.ElementTree as ET

from interop.gateway import UNITS, GatewayCase
from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE, OTHER_DEVICE, eventually


class CallTest(GatewayCase):
    def call(self, handset: Handset, text: str = "") -> None:
        handset.send(handset.alert(text))
        handset.expect_chat("MAYDAY saved")

    def test_a_repeat_is_raised_once_the_radio_learns_of_a_clearing_that_came_before_it(self) -> None:
        handset = self.in_contact()
        self.call(handset)
        [first] = eventually(lambda: self.maydays("ic"))
        self.pause(*UNITS[:-1])
        self.run_verb("clear", first["id"])
        self.pause("ic")
        time.sleep(2)  # A clearing's age is known to about a second.
        handset.send(handset.alert())
        handset.settle()
        self.resume(*UNITS)
        eventually(lambda: [mayday for mayday in self.maydays("ic") if mayday["id"] != first["id"]])

    def test_a_repeat_is_not_raised_for_a_clearing_that_came_after_it(self) -> None:
        handset = self.in_contact()
        self.call(handset)
        handset.send(handset.alert())
        handset.expect_chat("open already")
        time.sleep(3)
        self.run_verb("clear", eventually(lambda: self.maydays("ic"))[0]["id"])
        handset.expect_chat("mayday is cleared")
        time.sleep(8)  # Longer than a notice is waited for.
        self.assertEqual(len(self.saved("mayday")), 1)

    def test_an_old_disk_swallows_no_call_and_undoes_no_cancel(self) -> None:
        handset = self.alone()
        self.call(handset)
        [first] = self.maydays()
        self.back_up()
        handset.send(handset.cancel())
        handset.expect_chat("Your mayday is cancelled")
        self.lose_disk(has_backup=True)
        self.start(DEVICE)
        self.call(handset)
        eventually(lambda: [mayday["id"] != first["id"] for mayday in self.maydays()] == [True])

    def test_a_cancel_from_a_stalled_connection_clears_no_newer_call(self) -> None:
        old = self.alone()
        self.call(old)
        late, new = old.cancel(), self.handset()
        self.call(new, "again")
        old.send(late)
        new.expect_chat("NOT CANCELLED")
        self.assertIn("again", str(self.texts()))

    def test_words_that_begin_the_old_ones_are_new(self) -> None:
        handset = self.alone()
        self.call(handset, "air: 25")
        self.call(handset, "air: 2")

    def test_words_that_go_back_to_earlier_ones_are_new(self) -> None:
        handset = self.alone()
        self.call(handset, "Trapped")
        self.call(handset, "Safe")
        for outcome in ["MAYDAY saved", "open already"]:
            handset.send(handset.alert("Trapped"))
            self.assertIn(outcome, remarks(handset.expect_chat("stays up until")))
        self.assertEqual(["Trapped" in text for text in self.texts()], [True, False, True])

    def test_an_alert_with_no_remarks_is_new_after_one_with_some(self) -> None:
        handset = self.alone()
        self.call(handset)
        self.call(handset, "Safe")
        handset.send(handset.alert())
        self.assertIn("MAYDAY saved", remarks(handset.expect_chat("stays up until")))
        self.assertEqual(["Safe" in text for text in self.texts()], [False, True, False])

    def test_each_wording_beyond_the_limit_is_refused_in_chat(self) -> None:
        handset = self.alone()
        for air in range(8):
            self.call(handset, f"air {air}")
        for words in ["air 8", "Trapped"]:
            handset.send(handset.alert(words))
            handset.expect_chat("changed too often")

    def test_words_that_were_lost_do_not_end_up_as_the_newest(self) -> None:
        handset = self.alone()
        self.call(handset, "Can wait")
        self.lose_disk()
        self.start(DEVICE)
        self.call(handset, "Trapped")
        for unit in UNITS:
            self.start(unit)
        eventually(lambda: "Can wait" in str(self.texts("ic")))
        eventually(lambda: "Trapped" in self.texts("ic")[0])

    def test_earlier_words_are_new_though_the_radio_cannot_date_its_maydays(self) -> None:
        handset = self.in_contact()
        for count in range(1, 5):
            self.call(handset, f"words {count}")
            eventually(lambda: len(self.maydays("ic")) == count)  # noqa: B023
            self.lose_disk()
            if count == 4:
                for unit in UNITS:
                    self.stop(unit)
                for unit in UNITS:
                    self.start(unit)
            self.start(DEVICE)
            self.await_contact()
        first = next(count for text in self.texts() for count in "123" if f"words {count}" in text)
        handset.send(handset.alert(f"words {first}"))
        self.assertIn("MAYDAY saved", remarks(handset.expect_chat("stays up until")))

    def test_an_emergency_waits_across_a_restart_of_the_gateway_and_is_saved_once(self) -> None:
        self.gateway()
        handset = self.handset()
        handset.send(handset.alert("Trapped"))
        handset.expect_chat("NOT SENT YET")
        self.gateway()
        self.start(DEVICE)
        self.handset().expect_chat("MAYDAY saved")
        [text] = self.texts()
        self.assertIn("Trapped Was at 39.1", text)

    def test_a_cancel_waits_for_a_lost_mayday_and_holds_up_no_later_call_or_cancel(self) -> None:
        handset = self.in_contact()
        self.call(handset, "first")
        eventually(lambda: self.maydays("ic"))
        self.pause(*UNITS)
        self.lose_disk()
        handset.send(handset.cancel())
        handset.expect_chat("NOT SENT YET")
        self.start(DEVICE)
        self.call(handset, "second")
        handset.send(handset.cancel())
        eventually(lambda: not self.maydays())
        self.call(handset, "third")
        self.resume(*UNITS)
        handset.expect_chat("Your mayday is cancelled")
        eventually(lambda: ["third" in text for text in self.texts("ic")] == [True])

    def test_bytes_that_are_not_xml_are_answered_while_more_keep_coming(self) -> None:
        handset = self.alone()
        handset.send(b"\xbf\x1f\x12\x1d\x0a\x09b-a-o-tbl\x2a\x02H1")

        def chatter() -> list[str]:
            handset.send(b"\xbf\x1f\x12\x1d\x0a\x09a-f-G-U-C\x2a\x02H1")
            return self.texts()

        eventually(chatter)
        chatter()
        handset.expect_chat("reads no protobuf")
        self.assertEqual(len(self.texts()), 1)

    def test_one_cancel_clears_both_parts_of_an_alert_that_stalled(self) -> None:
        handset = self.alone()
        alert = b'<event type="b-a-o-tbl" how="m-g" uid="5550100-9-1-1"><detail><remarks>Hurt</remarks></detail></event>'
        handset.send(alert[:30])
        handset.expect_chat("damaged")
        handset.send(alert[30:], handset.cancel())
        handset.expect_chat("Your mayday is cancelled")
        self.assertEqual(self.texts(), [])

    def test_a_cancel_that_comes_twice_clears_no_other_alert(self) -> None:
        handset = self.alone()
        self.call(handset)
        handset.send(handset.alert("tracker", uid=handset.uid))
        cancel = handset.event("b-a-o-can", "5550100-9-1-1", handset.link())
        handset.send(cancel)
        handset.expect_chat("Your mayday is cancelled")
        handset.send(cancel)
        handset.expect_chat("NOT CANCELLED")
        self.assertIn("tracker", str(self.texts()))

    def test_an_alert_that_is_sent_back_raises_nothing(self) -> None:
        handset = self.alone()
        handset.send(handset.alert())
        handset.send(ET.tostring(handset.expect("b-a-o-tbl")))
        handset.expect_chat("NOT PASSED ON: what came from Echelon")
        self.assertEqual(len(self.texts()), 1)

    def test_a_handset_hears_of_a_clearing_that_it_and_the_gateway_missed(self) -> None:
        handset = self.alone()
        self.call(handset)
        alert = handset.expect("b-a-o-tbl")
        self.stop(f"tak-{DEVICE}")
        self.run_verb("clear", self.maydays()[0]["id"], "--node", DEVICE)
        self.gateway()
        handset = self.nameless()
        handset.send(handset.position())
        handset.expect_chat("This radio's mayday is cleared")
        self.assertIn(("b-a-o-can", alert.get("uid")), [(e.get("type"), e.get("uid")) for e in handset.seen])

    def test_a_list_that_is_longer_than_a_page_is_shown_whole_and_hides_no_clearing(self) -> None:
        self.start(DEVICE)
        for n in range(150):
            self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", "--text", f"{n} {'help ' * 190}")
        self.gateway()
        handset = self.handset()
        oldest = handset.expect("b-a-o-tbl", lambda alert: remarks(alert).startswith("0 "))
        events = self.read("events", "--node", DEVICE, "--class", "critical")["events"]
        self.run_verb("clear", events[0]["id"], "--node", DEVICE)
        self.assertEqual(handset.expect("b-a-o-can").get("uid"), oldest.get("uid"))

    def test_a_casevac_is_saved_again_only_if_the_node_has_lost_it(self) -> None:
        handset = self.alone()
        casevac = handset.marker("b-r-f-h-c", "Medic")
        handset.send(casevac)
        handset.expect_chat("is saved on the radio.")
        self.gateway()
        handset = self.handset()
        handset.send(casevac)
        handset.expect_chat("saved on the radio already")
        self.assertEqual(len(self.saved("casevac")), 1)
        self.lose_disk()
        self.start(DEVICE)
        handset.send(casevac)
        handset.expect_chat("is saved on the radio.")
        self.assertEqual(len(self.saved("casevac")), 1)

    def test_a_casevac_with_an_emergency_keeps_its_form_and_moves_no_device(self) -> None:
        handset = self.alone()
        handset.send(handset.marker("b-r-f-h-c", "Medic", '<_medevac_ hoist="true"/><emergency/>'))
        self.assertIn("hoist", eventually(lambda: self.saved("casevac"))[0])
        [mayday] = self.maydays()
        self.assertEqual(mayday["last_position"]["lat"], 40.5)
        self.assertEqual(self.read("positions", "--node", DEVICE, "--stale")["features"], [])
        self.assertIn("Was at 40.5", mayday["text"])

    def test_a_gateway_with_a_damaged_memory_and_no_way_to_write_still_raises_a_call(self) -> None:
        folder = self.home / "incident/nodes" / DEVICE / "tak"
        (folder / "memory-8087.json.new").mkdir(parents=True)
        (folder / "memory-8087.json").write_text('{"format": 1, "err')
        self.start(DEVICE)
        self.start("tak", "tak", "--node", DEVICE)
        self.call(self.handset())
        self.logged("tak", "a restart would lose what waits")


class MoverTest(GatewayCase):
    shape = "1x2x1x2"

    def test_a_caller_who_leaves_the_team_is_not_shown_as_cancelled(self) -> None:
        handset = self.in_contact()
        self.run_verb("emit", "--node", OTHER_DEVICE, "--kind", "mayday", "--text", "Trapped")
        handset.expect("b-a-o-tbl")
        self.order("reassign", OTHER_DEVICE, "Join them", "--to", CREW.replace("s1", "s2"))
        self.assertIn("Trapped", remarks(handset.expect_chat("may still be open")))
        self.assertNotIn("b-a-o-can", [event.get("type") for event in handset.seen])
