"""The gateway gives the device's position from the right handset, and admits the right handsets."""

import re
import shutil
import ssl
import subprocess
import time
from configparser import ConfigParser
from datetime import timedelta

from pytak.client_functions import get_ssl_ctx, read_pref_package  # type: ignore[import-untyped]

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


class DoorTest(GatewayCase):
    def make_certificates(self, *names: str) -> None:
        commands = [["echelon", "tak-cert", name, "--host", "127.0.0.1", "--node", DEVICE] for name in names]
        runs = [subprocess.Popen(command, cwd=self.home, stdout=subprocess.DEVNULL) for command in commands]
        self.assertEqual([run.wait() for run in runs], [0] * len(names))

    def serve(self) -> None:
        self.start("tak", "tak", "--node", DEVICE, "--tls")

    def secure(self, name: str) -> Handset:
        settings = read_pref_package(str(self.home / f"{name}.zip"))
        config = ConfigParser()
        config[name] = settings
        context = get_ssl_ctx(config[name])
        context.load_verify_locations(settings["PYTAK_TLS_CLIENT_CAFILE"])
        handset = self.nameless(name, 8089)
        handset.socket = self.enterContext(context.wrap_socket(handset.socket, server_hostname="127.0.0.1"))
        handset.settle()
        return handset

    def test_packages_that_are_made_at_once_all_connect(self) -> None:
        names = [f"saw-{n}" for n in range(10)]
        self.make_certificates(*names)
        self.serve()
        for name in names:
            self.secure(name)

    def test_a_revoked_handset_gives_up_the_position(self) -> None:
        self.make_certificates("lost")
        self.make_certificates("spare")
        self.start(DEVICE)
        self.serve()
        lost, spare = self.secure("lost"), self.secure("spare")
        lost.send(lost.position())
        eventually(self.latitudes)
        self.run_verb("tak-cert", "lost", "--revoke", "--node", DEVICE)
        self.assertRaises((ssl.SSLError, ConnectionError), lost.expect, "nothing")
        spare.send(spare.position(NORTH))
        eventually(lambda: 39.5 in self.latitudes())

    def test_a_node_that_hangs_does_not_keep_the_port_closed(self) -> None:
        self.start(DEVICE)
        self.pause(DEVICE)
        began = time.monotonic()
        self.gateway()
        self.assertLess(time.monotonic() - began, 9, "a call to the node is given up after 10 s")
        self.handset()

    def revoke_and_restore(self, *names: str) -> None:
        """Leaves the node stopped, and these of its folders as they were before `lost` was revoked."""
        folder = self.home / "incident/nodes" / DEVICE
        self.make_certificates("lost", "spare")
        self.stop(DEVICE)
        shutil.copytree(folder, self.home / "backup")
        self.start(DEVICE)
        self.assertEqual(self.run_verb("tak-cert", "lost", "--revoke", "--node", DEVICE), "Revoked lost.\n")
        if "data" in names:
            eventually(lambda: self.saved("tak_revocation", "ic"))
        self.stop(DEVICE)
        for name in names:
            shutil.rmtree(folder / name)
            shutil.copytree(self.home / "backup" / name, folder / name)

    def test_the_radio_keeps_a_revocation_that_a_restored_folder_lacks(self) -> None:
        self.start(DEVICE)
        self.revoke_and_restore("tak")
        self.start(DEVICE)
        self.serve()
        self.assertRaises((ssl.SSLError, ConnectionError), self.secure, "lost")
        self.secure("spare")

    def test_a_restored_radio_gets_a_revocation_back_from_its_crew(self) -> None:
        self.start_all()
        self.revoke_and_restore("tak", "data")
        self.serve()
        lost = self.secure("lost")
        self.start(DEVICE)
        self.assertRaises((ssl.SSLError, ConnectionError), lost.expect, "nothing")
        self.secure("spare")

    def test_open_a_replacement_radio_keeps_a_revoked_handset_out_of_a_restored_folder(self) -> None:
        self.start_all()
        self.revoke_and_restore("tak", "data")
        self.run_verb("enrol", DEVICE, "--replace")
        shutil.copytree(self.home / "backup/tak", self.home / "incident/nodes" / DEVICE / "tak")
        self.start(DEVICE)
        self.await_contact()
        self.serve()
        # Expected to fail, and only here.
        shut_out = self.assertRaises((ssl.SSLError, ConnectionError), msg="bug T4")
        with self.assertRaisesRegex(AssertionError, "bug T4"), shut_out:
            self.secure("lost")

    def test_open_a_restored_folder_keeps_a_revoked_handset_out(self) -> None:
        self.make_certificates("lost")
        folder = self.home / "incident/nodes" / DEVICE / "tak"
        shutil.copytree(folder, self.home / "backup")
        self.run_verb("tak-cert", "lost", "--revoke", "--node", DEVICE)
        shutil.rmtree(folder)
        shutil.copytree(self.home / "backup", folder)
        self.serve()
        # Expected to fail, and only here.
        shut_out = self.assertRaises((ssl.SSLError, ConnectionError), msg="bug T4")
        with self.assertRaisesRegex(AssertionError, "bug T4"), shut_out:
            self.secure("lost")
