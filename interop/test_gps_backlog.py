"""Fixes that wait in a buffer before gpsd keep their true age."""

import time
from collections.abc import Callable
from datetime import timedelta

from interop.fake_gps import FakeGpsCase
from interop.rig import DEVICE, eventually


class BacklogTest(FakeGpsCase):
    lags = True

    def break_off(self, meanwhile: Callable[[], None]) -> float:
        """Returns a time by which the last fix had been made."""
        self.start_radio()
        eventually(self.latitudes)
        made_by, self.is_up = time.monotonic() + 1, False
        time.sleep(5)
        meanwhile()
        self.lat, self.is_up = 40.5, True
        eventually(lambda: self.latitudes()[-1:] == [40.5])
        return made_by

    def test_a_reconnection_does_not_make_them_new(self) -> None:
        self.assert_is_older_than(self.break_off(lambda: None), "it passed for new")

    def assert_is_older_than(self, made_by: float, message: str) -> None:
        least_ms = (time.monotonic() - made_by) * 1000
        age_ms = self.telemetry()[-1]["age_ms"]
        self.assertTrue(age_ms is None or age_ms >= least_ms, f"{message}: {age_ms} < {least_ms}")

    def test_nor_does_a_restart(self) -> None:
        def restart() -> None:
            self.stop(DEVICE)
            self.start_radio()
            time.sleep(2)

        self.assert_is_older_than(self.break_off(restart), "it passed for new")

    def test_nor_does_the_first_start_of_a_machine_whose_clock_is_synchronised(self) -> None:
        self.is_synchronised = True
        self.made_at -= timedelta(seconds=300)
        made_by, self.is_up = time.monotonic() - 300, False
        self.start_radio()
        time.sleep(2)
        self.is_up = True
        eventually(self.latitudes)
        self.assert_is_older_than(made_by, "it passed for new")

    def test_open_a_synchronised_clock_that_is_steadily_ahead_of_the_receiver_gives_a_doubt(self) -> None:
        self.is_synchronised, self.lags, self.ahead = True, False, timedelta(seconds=-180)
        self.start_radio()
        eventually(lambda: len(self.latitudes()) > 5)
        with self.assertRaisesRegex(AssertionError, "bug 6324"):
            self.assertIn("clock", str(self.read("status", "--node", DEVICE).get("doubts")), "bug 6324")

    def test_a_machine_s_clock_that_is_fast_and_not_synchronised_makes_no_fix_old(self) -> None:
        self.lags, self.ahead = False, timedelta(seconds=-300)
        self.start_radio()
        eventually(lambda: len(self.latitudes()) > 2)
        self.assertLess(self.telemetry()[-1]["age_ms"], 5000)

    def test_a_clock_that_is_set_back_by_more_than_a_restart_takes_is_no_backlog(self) -> None:
        # The machine's clock is a minute slow, so it can't vouch for the receiver's.
        self.lags, self.ahead = False, timedelta(seconds=78)
        self.start_radio()
        eventually(self.latitudes)
        time.sleep(20)
        self.stop(DEVICE)
        self.ahead, self.lat = timedelta(seconds=60), 40.5
        self.start_radio()
        eventually(lambda: self.latitudes()[-1:] == [40.5])
        age_ms = self.telemetry()[-1]["age_ms"]
        self.assertTrue(age_ms is not None and age_ms < 5000, age_ms)
