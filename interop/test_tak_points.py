"""Points that look like a handset's new position, and are not."""

import os
import subprocess
import time
from datetime import timedelta
from pathlib import Path
from unittest import mock

from interop.gateway import GatewayCase
from interop.rig import DEVICE, eventually

NORTH = (39.5, -120.9)
TOWER = (39.136, -120.9)
APP = '<takv platform="ATAK-CIV"/>'
# Longer than a fix may be old.
SLEEP_S = 15


def rough(event: bytes, error_m: str = "5000") -> bytes:
    return event.replace(b'ce="9999999.0"', f'ce="{error_m}"'.encode())


def of_exercise(event: bytes, opex: str = "e-DRILL") -> bytes:
    return event.replace(b"<event ", f'<event opex="{opex}" '.encode())


class PointTest(GatewayCase):
    def drawn(self) -> list[float | None]:
        return [(mayday["last_position"] or {}).get("lat") for mayday in self.maydays()]

    def test_a_huge_error_is_not_taken_for_the_unknown(self) -> None:
        handset = self.alone()
        handset.send(rough(handset.position(), "150000"))
        handset.expect_chat("may be far off")
        self.assertEqual(self.latitudes(), [])

    def test_a_fix_that_waited_through_a_sleep_is_old(self) -> None:
        library, lead = self.home / "asleep.so", self.home / "lead"
        source = Path(__file__).with_name("asleep.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        lead.write_bytes(bytes(SLEEP_S))
        self.start(DEVICE)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), LEAD_FILE=str(lead)):
            self.gateway()
        handset = self.handset()
        handset.send(handset.position())
        eventually(self.latitudes)
        self.pause(f"tak-{DEVICE}")
        time.sleep(1)
        handset.send(handset.position(NORTH))
        time.sleep(SLEEP_S)
        lead.unlink()
        self.resume(f"tak-{DEVICE}")
        handset.settle()
        time.sleep(3)
        self.assertEqual(self.latitudes(), [39.1])
        handset.send(handset.position(TOWER))
        handset.expect_chat("being sent now")
        self.assertIn("not a new one", str(handset.chats()))
        eventually(lambda: self.latitudes() == [39.1, 39.136])

    def test_fixes_that_keep_their_distance_behind_the_clock_have_no_age(self) -> None:
        self.start(DEVICE)
        self.gateway()
        handset = self.nameless()
        handset.skew = timedelta(minutes=-10)
        for point in [NORTH, TOWER]:
            handset.send(handset.position(point, more=APP))
            time.sleep(1)
        handset.expect_chat("not its age")
        eventually(lambda: self.latitudes() == [TOWER[0]])
        handset.skew = timedelta()
        handset.send(handset.position(more=APP))
        eventually(lambda: self.latitudes() == [TOWER[0], 39.1])
        ages = [event["age_ms"] for event in self.telemetry() if event["position"]]
        self.assertEqual([age is None for age in ages], [True, False])

    def test_a_drone_is_never_its_pilot(self) -> None:
        self.start(DEVICE)
        self.gateway()
        pilot = self.nameless()
        for more in ["", APP]:
            pilot.send(pilot.event("a-f-A-M-H-Q", "UAS-1", f'<__group name="Cyan"/>{more}', NORTH))
            time.sleep(1.5)
        pilot.send(pilot.position(more=APP))
        self.assertEqual(eventually(self.latitudes), [39.1])

    def test_an_app_takes_the_position_from_a_tracker_that_came_first_on_its_connection(self) -> None:
        self.start(DEVICE)
        self.gateway()
        app = self.nameless()
        app.send(app.event("a-f-G-E-V", "TRUCK", '<__group name="Cyan"/>', NORTH))
        eventually(self.latitudes)
        app.send(app.position(more=APP))
        eventually(lambda: self.latitudes() == [39.5, 39.1])

    def test_a_rough_fix_moves_no_mayday_and_a_rough_alert_says_so(self) -> None:
        handset = self.alone()
        handset.send(handset.position(), handset.alert())
        handset.expect_chat("MAYDAY saved")
        handset.send(rough(handset.position(TOWER)), rough(handset.alert(at=TOWER)))
        handset.expect_chat("MAYDAY saved")
        self.assertEqual(self.drawn(), [39.1, 39.1])
        self.assertIn("the point may be 5 km off Was at 39.13600", self.texts()[0])
        self.assertIn(
            "POSITION NOT SENT: your handset says that its fix may be far off", str(handset.chats())
        )
        for lat, error_m, how in [(39.2, "250", "m-g"), (39.3, "9999", "m-g"), (39.4, "5000", "h-e")]:
            handset.send(rough(handset.position((lat, -120.9), how=how), error_m))
            eventually(lambda: self.drawn() == [lat, lat])  # noqa: B023

    def test_a_caller_with_only_a_rough_fix_is_on_the_map_and_marked(self) -> None:
        handset = self.alone()
        handset.send(rough(handset.alert(at=TOWER)))
        handset.expect_chat("MAYDAY saved")
        self.assertEqual(self.drawn(), [39.136])
        self.assertIn("the point may be 5 km off", self.texts()[0])

    def test_an_exercise_is_marked_and_neither_moves_nor_cancels_a_real_call(self) -> None:
        handset = self.alone()
        handset.send(of_exercise(handset.position(), "o-FIRE"), handset.alert())
        handset.expect_chat("MAYDAY saved")
        handset.send(
            of_exercise(handset.position(NORTH), "s"), of_exercise(handset.marker("b-r-f-h-c", "Dummy"))
        )
        handset.send(of_exercise(handset.alert("Drill", NORTH)))
        handset.expect_chat("MAYDAY saved")
        self.assertRegex(self.texts()[0], "^EXERCISE: 911 Alert .* Was at 39.50000")
        self.assertIn("NOT PASSED ON: what your app marks as an exercise", str(handset.chats()))
        handset.send(of_exercise(handset.cancel()))
        handset.expect_chat("Your mayday is cancelled")
        self.assertEqual((self.drawn(), self.saved("casevac")), ([39.1], []))
