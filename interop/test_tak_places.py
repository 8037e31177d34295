"""The gateway gives the device's position from the right handset."""

import re
import time
from datetime import timedelta

from interop.gateway import UNITS, GatewayCase
from interop.handset import RIDGE, Handset, remarks
from interop.rig import DEVICE, eventually

NORTH = (39.5, -120.9)


class PositionTest(GatewayCase):
    def test_a_caller_keeps_the_position_with_no_new_fix_no_connection_and_a_new_gateway(self) -> None:
        caller = self.alone()
        caller.send(caller.alert(at=NORTH))
        caller.expect_chat("MAYDAY saved")
        caller.socket.close()
        self.gateway()
        engine = self.handset("ENGINE")
        engine.send(engine.position())
        engine.expect_chat("Another handset")
        [mayday] = self.maydays()
        self.assertEqual(mayday["last_position"]["lat"], 39.5)
        self.run_verb("clear", mayday["id"], "--node", DEVICE)

        def report() -> bool:
            engine.send(engine.position())
            return 39.1 in self.latitudes()

        eventually(report)

    def report(self, handset: Handset, at: tuple[float, float], how: str = "m-g") -> str:
        """Returns what the chat then says of its position."""
        handset.send(handset.position(at, how=how))
        return remarks(handset.expect("b-t-f", lambda chat: "position" in remarks(chat).lower()))

    def follows(self, handset: Handset, lat: float) -> None:
        handset.send(handset.position((lat, -120.9)))
        handset.settle()
        handset.settle()
        self.assertNotIn("Another handset", str(handset.chats()))
        eventually(lambda: (self.maydays()[0]["last_position"] or {}).get("lat") == lat)

    def test_an_idle_point_placed_by_hand_takes_over_from_no_one(self) -> None:
        phone, tablet = self.alone(), self.handset("TABLET")
        phone.send(phone.position())
        eventually(self.latitudes)
        self.assertIn("Another handset", self.report(tablet, NORTH, "h-e"))
        self.assertIn("no fix", self.report(phone, (0, 0)))
        self.assertIn("Place yourself again", self.report(tablet, NORTH, "h-e"))
        self.assertIn("being sent now", self.report(phone, (39.2, -120.9)))
        eventually(lambda: 39.2 in self.latitudes())  # That chat may have been about the first fix.
        self.assertIn("no fix", self.report(phone, (0, 0)))
        self.assertIn("being sent now", self.report(tablet, (39.3, -120.9), "h-e"))
        self.assertEqual(self.latitudes(), [39.1, 39.2, 39.3])

    def test_a_restart_of_the_gateway_makes_no_point_placed_by_hand_new(self) -> None:
        phone, tablet = self.alone(), self.handset("TABLET")
        phone.send(phone.position((39.2, -120.9), how="h-e"))
        eventually(self.latitudes)
        tablet.send(tablet.position(NORTH, how="h-e"))
        tablet.settle()
        phone.send(phone.position((39.123456, -120.9), how="h-e"))
        eventually(lambda: 39.12346 in self.latitudes())
        before = self.latitudes()
        self.gateway()
        phone, tablet = self.handset(), self.handset("TABLET")
        count = len(self.telemetry())
        tablet.send(tablet.position(NORTH, how="h-e"))
        tablet.settle()
        phone.send(phone.position((39.123456, -120.9), how="h-e"))
        eventually(lambda: len(self.telemetry()) > count)  # Its battery is saved.
        self.assertEqual(self.latitudes(), before)
        phone.settle()
        self.assertNotIn("POSITION NOT SENT", str(phone.chats()))

    def stand(self, handset: Handset, at: tuple[float, float]) -> list[float]:
        """Returns the saved latitudes once a report of a point placed by hand has had its turn."""
        count = len(self.telemetry())
        eventually(lambda: handset.send(handset.position(at, how="h-e")) or len(self.telemetry()) > count)
        return self.latitudes()

    def test_a_point_placed_by_hand_is_saved_again_only_if_it_is_lost_for_good(self) -> None:
        handset = self.alone()
        self.assertEqual([self.stand(handset, RIDGE) for _ in range(2)], [[39.1]] * 2)
        self.lose_disk()
        self.start(DEVICE)
        self.assertEqual([self.stand(handset, RIDGE) for _ in range(2)], [[]] * 2)
        for unit in UNITS:
            self.start(unit)
        self.await_contact()
        eventually(lambda: self.stand(handset, RIDGE))
        self.assertEqual([self.stand(handset, RIDGE) for _ in range(2)], [[39.1]] * 2)

    def test_a_caller_s_point_placed_by_hand_is_saved_again_on_a_radio_that_hears_no_one(self) -> None:
        caller = self.alone()
        self.stand(caller, RIDGE)
        caller.send(caller.alert())
        caller.expect_chat("MAYDAY saved")
        self.stand(caller, RIDGE)
        self.lose_disk()
        self.start(DEVICE)
        self.assertEqual([self.stand(caller, RIDGE) for _ in range(2)], [[39.1]] * 2)

    def test_no_lost_disk_puts_an_idle_point_placed_by_hand_over_a_later_mayday(self) -> None:
        tablet = self.in_contact()
        self.stand(tablet, NORTH)
        self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", "--position", "39.1,-120.9")
        eventually(lambda: self.maydays("ic"))
        self.lose_disk()
        self.pause(*UNITS)
        self.start(DEVICE)
        self.stand(tablet, NORTH)
        self.resume(*UNITS)
        self.await_contact()
        self.stand(tablet, NORTH)
        self.assertEqual(self.maydays()[0]["last_position"]["lat"], 39.1)

    def test_a_point_placed_by_hand_while_the_node_is_down_gives_way_to_a_later_mayday(self) -> None:
        self.alone()
        self.stop(DEVICE)
        tablet = self.handset("TABLET")
        self.assertIn("NOT SENT", self.report(tablet, NORTH, "h-e"))
        self.start(DEVICE)
        self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", "--position", "39.1,-120.9")
        self.assertEqual([self.stand(tablet, NORTH) for _ in range(2)], [[]] * 2)
        self.assertEqual(self.maydays()[0]["last_position"]["lat"], 39.1)

    def test_no_restart_puts_an_idle_point_placed_by_hand_over_a_later_position(self) -> None:
        tablet = self.alone()
        self.assertEqual(self.stand(tablet, NORTH), [39.5])
        self.run_verb("emit", "--node", DEVICE, "--position", "39.1,-120.9")
        self.stop(DEVICE)
        self.start(DEVICE)
        self.assertEqual([self.stand(tablet, NORTH) for _ in range(2)], [[39.5, 39.1]] * 2)
        self.gateway()
        tablet = self.handset()
        self.assertEqual([self.stand(tablet, NORTH) for _ in range(2)], [[39.5, 39.1]] * 2)

    def test_a_point_placed_by_hand_while_the_node_is_down_replaces_its_position_after_a_reboot(self) -> None:
        tablet = self.alone()
        self.assertEqual(self.stand(tablet, NORTH), [39.5])
        self.stop(DEVICE)
        self.assertIn("NOT SENT", self.report(tablet, RIDGE, "h-e"))
        time.sleep(3)  # The gateway writes its memory in the background.
        self.gateway()
        self.start(DEVICE)
        self.assertEqual(self.stand(self.handset(), RIDGE), [39.5, 39.1])

    def test_an_alert_that_is_passed_on_gives_the_position_to_no_earlier_caller(self) -> None:
        gone = self.alone()
        gone.send(gone.alert())
        gone.expect_chat("MAYDAY saved")
        gone.send(gone.cancel())
        gone.expect_chat("is cancelled")
        gone.socket.close()
        engine = self.handset("ENGINE")
        engine.send(gone.alert("Passed on", NORTH))
        engine.expect_chat("MAYDAY saved")
        engine.send(engine.position((39.3, -120.9)))
        eventually(lambda: 39.3 in self.latitudes())
        engine.settle()
        self.assertNotIn("Another handset", str(engine.chats()))
        self.assertEqual(self.maydays()[0]["last_position"]["lat"], 39.5)

    def test_a_newcomer_is_not_taken_for_a_nameless_caller_that_has_left(self) -> None:
        self.alone()
        caller = self.nameless("SAW")
        caller.send(caller.event("b-a-o-tbl", "alert-7"))
        caller.expect_chat("MAYDAY saved")
        self.gateway()
        newcomer, count = self.handset("NEWCOMER"), len(self.telemetry())
        newcomer.send(newcomer.position(NORTH))
        eventually(
            lambda: (
                newcomer.settle()
                or "Another handset" in str(newcomer.chats())
                or len(self.telemetry()) > count
            )
        )
        [mayday] = self.maydays()
        self.assertEqual(mayday["last_position"]["lat"], 39.1)
        newcomer.send(newcomer.alert(at=NORTH))
        newcomer.expect_chat("MAYDAY saved")
        self.assertEqual([mayday["last_position"]["lat"] for mayday in self.maydays()], [39.5, 39.1])

    def test_a_caller_with_no_fix_has_the_position_once_its_fix_returns(self) -> None:
        engine, caller = self.alone(), self.handset("SAW")
        engine.send(engine.position())
        eventually(self.latitudes)
        caller.send(caller.alert(at=(0, 0)))
        caller.expect_chat("MAYDAY saved")
        self.follows(caller, 39.5)
        self.assertIn("Another handset", self.report(engine, RIDGE))

    def test_a_caller_that_names_itself_late_is_known_on_any_later_connection(self) -> None:
        engine, caller = self.alone(), self.nameless("SAW")
        caller.send(caller.event("b-a-o-tbl", "alert-7"))
        caller.expect_chat("MAYDAY saved")
        self.assertIn("Another handset", self.report(self.handset("NEWCOMER"), NORTH))
        caller.socket.close()
        self.assertIn("Another handset", self.report(engine, NORTH))
        # It looks like any newcomer, until it sends the same alert.
        caller = self.handset("SAW")
        self.assertIn("send it again", self.report(caller, (39.2, -120.9)))
        caller.send(caller.event("b-a-o-tbl", "alert-7"))
        caller.expect_chat("open already")
        self.follows(self.handset("SAW"), 39.2)

        caller = self.handset("SAW")
        caller.send(caller.event("b-a-o-can", "alert-7", '<emergency cancel="true"/>'))
        caller.expect_chat("is cancelled")
        caller = self.nameless("SAW")
        caller.send(caller.event("b-a-o-tbl", "alert-8"), caller.position())
        caller.expect_chat("MAYDAY saved")
        self.gateway()
        self.assertIn("Another handset", self.report(self.handset("STRANGER"), NORTH))
        self.follows(self.handset("SAW"), 39.3)

    def test_a_repeated_alert_carries_its_new_place_after_a_restart_or_for_another(self) -> None:
        beacon = self.alone()
        beacon.send(beacon.alert())
        beacon.expect_chat("MAYDAY saved")
        self.gateway()
        beacon = self.handset()
        beacon.send(beacon.alert(at=NORTH))
        eventually(lambda: self.maydays()[0]["last_position"]["lat"] == 39.5)
        other = self.nameless("OTHER")
        beacon.send(other.alert(uid="relayed"), other.alert(at=(39.7, -120.9), uid="relayed"))
        eventually(lambda: "Was at 39.70000" in str(self.texts()))

    def test_a_point_placed_by_hand_is_offered_until_it_is_saved(self) -> None:
        self.gateway()
        handset = self.nameless(skew_s=-120)

        def report() -> None:
            handset.send(handset.position(NORTH, how="h-e"))

        report()
        handset.expect_chat("not a new one")
        time.sleep(0.6)  # A clock shows that it runs only as time passes.
        report()
        handset.expect_chat("POSITION NOT SENT: can't connect")
        self.start(DEVICE)

        def is_saved() -> bool:
            report()
            return self.latitudes() == [39.5]

        eventually(is_saved)

    def test_an_old_fix_is_old_in_an_emergency_and_with_no_zone(self) -> None:
        handset = self.alone()
        handset.skew = timedelta(minutes=-20)
        [old] = re.findall(b'start=".*?"', handset.position())
        handset.skew = timedelta()
        handset.send(re.sub(b'start=".*?"', old, handset.position(more="<emergency/>")).replace(b'Z"', b'"'))
        self.assertIn("Was at 39.1", eventually(self.texts)[0])
        self.assertEqual(self.latitudes(), [])
