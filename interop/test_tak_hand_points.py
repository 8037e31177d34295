"""A point that was placed by hand is weighed against the position that a radio has, or gets back."""

import time

from interop.gateway import UNITS, GatewayCase
from interop.handset import RIDGE, Handset
from interop.rig import DEVICE, eventually

NORTH = (39.5, -120.9)


class HandPointTest(GatewayCase):
    def call(self, *words: str) -> None:
        self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", *words)

    def drawn_at(self, node: str) -> list[float | None]:
        return [(mayday["last_position"] or {}).get("lat") for mayday in self.maydays(node)]

    def repeat(self, tablet: Handset, at: tuple[float, float]) -> None:
        """Returns once a report has had its turn, as its battery shows."""
        count = len(self.telemetry())
        eventually(lambda: tablet.send(tablet.position(at, how="h-e")) or len(self.telemetry()) > count)

    def test_a_lost_point_replaces_an_earlier_position_that_the_crew_gives_back(self) -> None:
        tablet = self.in_contact()
        tablet.send(tablet.position(NORTH))
        eventually(lambda: self.read("positions")["features"])
        for unit in UNITS:
            self.pause(unit)
        time.sleep(4)  # The two must differ in age by more than an age's error.
        self.stop(DEVICE)
        self.start(DEVICE)
        self.repeat(tablet, RIDGE)
        self.lose_disk()
        self.start(DEVICE)
        self.repeat(tablet, RIDGE)
        tablet.expect_chat("Place yourself again")
        self.call()
        self.resume(*UNITS)
        eventually(lambda: self.repeat(tablet, RIDGE) or self.drawn_at("ic") == [39.1])

    def test_a_point_that_was_never_saved_moves_no_mayday_whose_age_is_lost(self) -> None:
        tablet = self.alone()
        self.stop(DEVICE)
        tablet.send(tablet.position(NORTH, how="h-e"))
        tablet.expect_chat("POSITION NOT SENT")
        self.start(DEVICE)
        self.call("--position", "39.1,-120.9")
        self.stop(DEVICE)
        self.start(DEVICE)
        self.repeat(tablet, NORTH)
        self.assertEqual(self.drawn_at(DEVICE), [39.1])
        tablet.expect_chat("Place yourself again")
