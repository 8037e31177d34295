"""The gateway's rules, with a handset on real nodes."""

import re
import shutil
from datetime import datetime, timedelta

from interop.handset import RIDGE, Handset, attributes, remarks
from interop.rig import CREW, DEVICE, OTHER_DEVICE, IncidentTest, eventually


def number(chat):
    return re.search(r"\nOrder (\d{4}) ", remarks(chat))[1]


class GatewayTest(IncidentTest):
    def gateway(self, node=DEVICE, port=8087):
        self.start(f"tak-{node}", "tak", "--node", node, "--listen", f"127.0.0.1:{port}")

    def handset(self, *args, **options):
        handset = Handset(*args, **options)
        self.addCleanup(handset.socket.close)
        handset.send(handset.position(at=(0, 0)))
        return handset

    def order(self, *words):
        return self.read("order", *words)["id"]

    def saved(self, kind):
        return self.read("events", "--node", DEVICE, "--class", kind)["events"]

    def test_only_a_persons_answer_is_accepted_and_text_stays_text(self):
        self.start_all()
        self.gateway()
        handset = self.handset()
        text = '</remarks></detail></event><b>Sortez</b> & "vite" ]]> à l\'est\r\n🔥'
        order = self.order("evacuate", "ic", text + "\x07")
        chat = handset.expect_chat("EVACUATE")
        self.assertIn(text + "\ufffd", remarks(chat))
        details = attributes(chat, "detail/__chat")
        _, sender, conversation, message = chat.get("uid").split(".")
        self.assertEqual((conversation, message), (handset.uid, details["messageId"]))
        self.assertEqual((details["id"], details["chatroom"]), (handset.uid, "Sawyer"))
        self.assertEqual(attributes(chat, "detail/__chat/chatgrp")["uid0"], sender)
        self.assertEqual(handset.seen[0].get("uid"), sender, "ATAK must know the sender first")

        handset.send(*(handset.event(kind, message) for kind in ["b-t-f-d", "b-t-f-r"]))
        handset.send(handset.answer(chat, "ok"))
        handset.expect_chat("NOT PASSED ON")
        roll_call = self.read("orders", order, "--node", DEVICE)
        self.assertEqual((roll_call["accepted"], roll_call["unable"]), (0, []))

        handset.send(handset.answer(chat, f"unable {number(chat)}"))
        eventually(lambda: self.read("orders", order)["unable"] == [DEVICE])
        handset.send(handset.answer(chat, f"Accept {number(chat)}"))
        handset.expect_chat("Saved on the radio: ACCEPTED")
        eventually(lambda: self.read("orders", order)["accepted"] == 1)

    def test_an_order_that_has_ended_is_called_off_and_never_sent_again(self):
        self.start_all()
        self.gateway()
        self.gateway(CREW, 8088)
        handsets = [self.handset(), self.handset(8088)]
        self.order("notice", OTHER_DEVICE, "Not yours")
        first, _ = self.order("evacuate", "d1", "North road"), self.order("evacuate", "ic", "South road")
        chats = [(handset.expect_chat("North"), handset.expect_chat("South")) for handset in handsets]
        node = self.home / "incident/nodes" / DEVICE
        self.stop(DEVICE)
        shutil.copytree(node / "data", self.home / "old")
        self.start(DEVICE)
        self.run_verb("cancel", first)
        for handset, (north, south) in zip(handsets, chats, strict=True):
            called_off = remarks(handset.expect_chat(f"CANCELLED: order {number(north)}"))
            self.assertTrue(called_off.endswith(f"Standing orders: {number(south)}."))
        # It must reach the handsets first, even on a slow disk.
        self.order("notice", "ic", "Brief", "--expires", "15")
        for handset in handsets:
            handset.expect_chat("ENDED")

        for name in [f"tak-{DEVICE}", DEVICE, CREW]:
            self.stop(name)
        shutil.rmtree(node / "data")
        shutil.copytree(self.home / "old", node / "data")
        self.start(DEVICE)
        self.gateway()
        again = self.handset()
        again.settle()
        self.start(CREW)
        self.assertEqual(again.expect_chat("South road").get("uid"), chats[0][1].get("uid"))
        self.assertNotIn("North road", str(again.chats()))
        self.assertNotIn("Not yours", str([handset.chats() for handset in handsets]))

    def test_a_mayday_is_saved_once_and_stays_up_until_it_is_cleared(self):
        self.start_all()
        self.gateway()
        self.gateway("ic", 8088)
        firefighter, commander = self.handset(), self.handset(8088)
        for byte in firefighter.alert():
            firefighter.send(bytes([byte]))
        firefighter.send(firefighter.alert(), firefighter.alert())
        firefighter.expect_chat("MAYDAY saved")
        alert = commander.expect("b-a-o-tbl")
        self.assertIn("Peña <7>", remarks(alert))
        self.assertNotIn("5550100", remarks(alert))
        self.assertEqual(commander.expect("b-a-o-tbl").get("uid"), alert.get("uid"), "it is repeated")
        marker = self.handset(8088).expect("a-f-G-U-C")
        self.assertEqual(attributes(alert, "detail/link")["uid"], marker.get("uid"))

        self.stop(f"tak-{DEVICE}")
        self.gateway()
        firefighter = self.handset()
        firefighter.send(firefighter.alert(), firefighter.cancel(), firefighter.alert())
        cancel = commander.expect("b-a-o-can")
        self.assertEqual(cancel.get("uid"), alert.get("uid"))
        self.assertEqual(attributes(cancel, "detail/emergency")["cancel"], "true")
        second = commander.expect("b-a-o-tbl", lambda event: event.get("uid") != alert.get("uid"))
        self.assertEqual([event["kind"] for event in self.saved("critical")], ["mayday", "clear", "mayday"])
        self.run_verb("clear", self.read("maydays")["maydays"][0]["id"])
        commander.expect("b-a-o-can", lambda event: event.get("uid") == second.get("uid"))
        self.handset(8088).expect("b-a-o-can", lambda event: event.get("uid") == second.get("uid"))

        commander.send(commander.alert())
        commander.expect_chat("NOT PASSED ON: ic is a unit")

    def test_a_mayday_waits_for_a_node_that_is_down_even_after_its_handset_has_gone(self):
        self.start(DEVICE)
        self.gateway()
        handset = self.handset()
        handset.expect_chat("CUT OFF from command")
        self.stop(DEVICE)
        handset.send(*[handset.alert()] * 1000)
        handset.expect_chat("NOT SENT YET")
        handset.settle()
        handset.socket.close()
        self.start(DEVICE, "node", f"incident/nodes/{DEVICE}", "--api", "127.0.0.1:0")
        self.assertEqual(len(eventually(lambda: self.saved("critical"))), 1)
        self.assertNotIn("too many", str(handset.chats()))

    def test_only_a_new_fix_of_the_carrier_is_a_position(self):
        self.start(DEVICE)
        self.gateway()
        handset = self.handset()
        # A report that waits behind a slow write is dropped as stale, so each follows the last one's saving.
        eventually(lambda: self.saved("telemetry"))

        def position_saved(report, battery):
            handset.send(report.replace(b'battery="80"', b'battery="%d"' % battery))
            wanted = {"battery_pct": battery}
            return eventually(lambda: [e for e in self.saved("telemetry") if e["readings"] == wanted])[0][
                "position"
            ]

        self.assertIsNone(position_saved(handset.position(at=(0, 0)), 1))
        ridge, fix = {"lat": RIDGE[0], "lon": RIDGE[1]}, handset.position()
        self.assertEqual(position_saved(fix, 2), ridge)
        self.assertIsNone(position_saved(fix, 3), "the same fix again")
        self.assertEqual(position_saved(handset.position(how="h-e"), 4), ridge)
        self.assertIsNone(position_saved(handset.position(how="h-e"), 5), "still where a hand put it")
        handset.skew = timedelta(hours=-1)
        self.assertIsNone(position_saved(handset.position(), 6), "stale on arrival")
        self.assertEqual(position_saved(handset.position(), 7), ridge, "its clock was only set back")

        second = self.handset(uid="ANDROID-2")
        second.send(second.position(at=(1, 1)))
        second.expect_chat("Another handset")
        handset.send(handset.event("a-f-G-U-C", "someone-seen", at=(2, 2)))
        handset.settle()
        self.assertEqual(position_saved(handset.position(), 8), ridge)
        self.assertEqual(
            {(event["position"] or ridge)["lat"] for event in self.saved("telemetry")}, {RIDGE[0]}
        )

    def test_the_picture_goes_out_by_the_handsets_clock(self):
        self.start_all()
        self.gateway("ic")
        handset = self.handset(skew=timedelta(days=4000))
        handset.settle()
        self.run_verb("emit", "--node", OTHER_DEVICE, "--reading", "battery_pct=9")
        before = handset.now()
        self.run_verb("emit", "--node", DEVICE, "--position", "39.1,-120.9", "--reading", "battery_pct=55")
        marker = handset.expect("a-f-G-U-C")
        self.assertEqual(attributes(marker, "detail/contact")["callsign"], DEVICE)
        self.assertEqual(attributes(marker, "detail/status")["battery"], "55")
        self.assertEqual(attributes(marker, "point")["lon"], "-120.9")
        time = datetime.fromisoformat(marker.get("time"))
        self.assertTrue(before - timedelta(hours=1) < time <= handset.now(), time)

    def test_a_post_from_a_web_page_raises_nothing(self):
        self.start(DEVICE)
        self.gateway()
        page = Handset()
        self.addCleanup(page.socket.close)
        page.send(b"POST / HTTP/1.1\r\n\r\n", page.alert())
        self.assertRaises(ConnectionError, page.expect, "nothing")
        self.assertEqual(self.saved("critical"), [])
