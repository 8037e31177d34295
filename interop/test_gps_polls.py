"""gpsd can show no fix for the same part of every second, while it builds its next report."""

import time

from interop.fake_gps import FakeGpsCase
from interop.rig import eventually


class PollTest(FakeGpsCase):
    first_poll: float | None = None

    def mode(self) -> int:
        self.first_poll = self.first_poll or time.monotonic()
        return 1 if (time.monotonic() - self.first_poll + 0.05) % 1 < 0.5 else 3

    def test_a_radio_that_first_polls_in_that_part_gets_its_fixes(self) -> None:
        self.start_radio()
        eventually(lambda: self.first_poll)
        # About half of the polls find a fix. Twelve of them would give three or fewer by chance in one run of 14.
        time.sleep(48)
        self.assertGreater(len(self.latitudes()), 12)
