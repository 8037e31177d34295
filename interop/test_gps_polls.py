"""gpsd can show no fix for the same part of every second, while it builds its next report."""

import time

from interop.fake_gps import FakeGpsCase
from interop.rig import eventually


class PollTest(FakeGpsCase):
    """The daemon's own tests count the fixes in each minute, in virtual time."""

    # When the last poll came, if it found no fix.
    missed_at: float | None = 0

    def mode(self) -> int:
        """A poll that comes a whole second after a miss is in that part again, however slow the machine is."""
        now = time.monotonic()
        is_in_step = self.missed_at is not None and now - self.missed_at > 0.95
        self.missed_at = now if is_in_step or now % 1 < 0.5 else None
        return 3 if self.missed_at is None else 1

    def test_a_radio_that_first_polls_in_that_part_gets_its_fixes(self) -> None:
        self.start_radio()
        eventually(lambda: len(self.latitudes()) > 12)
