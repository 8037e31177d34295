"""A handset's point reaches the node with its stated error and its true age."""

import json
import re
import time
from collections.abc import Callable
from datetime import timedelta

from interop.gateway import GatewayCase
from interop.handset import Handset
from interop.rig import DEVICE, eventually

RING = [[-121.60, 39.70], [-121.59, 39.70], [-121.59, 39.71], [-121.60, 39.71], [-121.60, 39.70]]
# About 1 km north of it.
NEAR = (39.719, -121.595)


def with_error(event: bytes, metres: int) -> bytes:
    return event.replace(b'ce="9999999.0"', f'ce="{metres}"'.encode())


class FixQualityTest(GatewayCase):
    def evacuation(self) -> tuple[str, ...]:
        (self.home / "area.json").write_text(json.dumps({"type": "Polygon", "coordinates": [RING]}))
        return ("order", "evacuate", "ic", "Leave the drainage", "--area", "area.json", "--wait")

    def assert_is_bound(self) -> None:
        order = self.read(*self.evacuation())["id"]
        self.assertEqual(self.read("orders", order)["applied"], 1)

    def test_an_emergency_s_point_keeps_its_error(self) -> None:
        handset = self.in_contact()
        handset.send(with_error(handset.alert(at=NEAR), 5000))
        handset.expect_chat("MAYDAY saved")
        self.assert_is_bound()

    def test_so_does_the_new_point_of_a_repeat(self) -> None:
        handset = self.in_contact()
        handset.send(with_error(handset.alert(at=(39.8, -121.595)), 5))
        handset.expect_chat("MAYDAY saved")
        handset.send(with_error(handset.alert(at=NEAR), 9999))
        eventually(lambda: NEAR[0] in self.latitudes())
        self.assert_is_bound()

    def test_an_emergency_that_repeats_a_fix_keeps_the_error_of_that(self) -> None:
        handset = self.in_contact()
        handset.send(with_error(handset.position(NEAR), 9999))
        eventually(self.latitudes)
        handset.send(handset.alert(at=NEAR))
        handset.expect_chat("MAYDAY saved")
        self.assert_is_bound()

    def test_a_point_placed_by_hand_spares_no_one(self) -> None:
        handset = self.in_contact()
        handset.send(handset.position(NEAR, how="h-e"))
        eventually(self.latitudes)
        self.assert_is_bound()

    def assert_ages(self, handset: Handset, keys: str) -> None:
        eventually(lambda: self.read("status", "--node", DEVICE)["uptime_ms"] > 6000)
        made = f"{handset.now() - timedelta(seconds=5):%Y-%m-%dT%H:%M:%S.%fZ}"
        sent_at = time.monotonic()
        handset.send(re.sub(f' ({keys})="[^"]*"', rf' \1="{made}"', handset.position(NEAR).decode()).encode())
        eventually(self.latitudes)
        least_ms = 5000 + (time.monotonic() - sent_at) * 1000
        age_ms = self.telemetry()[-1]["age_ms"]
        self.assertTrue(age_ms is None or age_ms > least_ms - 1000, age_ms)

    def test_a_fix_is_as_old_as_its_start(self) -> None:
        self.assert_ages(self.alone(), "start")

    def test_so_is_one_that_was_held_up(self) -> None:
        self.assert_ages(self.alone(), "start|time")

    def slow_handset(self) -> Handset:
        self.start(DEVICE)
        self.gateway()
        eventually(lambda: self.read("status", "--node", DEVICE)["uptime_ms"] > 9000)
        return self.nameless(skew_s=-8)

    def assert_follows_another_source(self, handset: Handset, event: Callable[[], bytes]) -> None:
        self.run_verb("emit", "--node", DEVICE, "--position", "39.9,-121.5")
        # The gateway's reading of the node's uptime may be a little low.
        time.sleep(2)
        handset.send(event())
        eventually(lambda: NEAR[0] in self.latitudes())

    def test_a_slow_clock_loses_no_point_placed_by_hand(self) -> None:
        handset = self.slow_handset()
        self.assert_follows_another_source(handset, lambda: handset.position(NEAR, how="h-e"))

    def test_nor_the_new_point_of_an_emergency(self) -> None:
        handset = self.slow_handset()
        handset.send(handset.alert())
        handset.expect_chat("MAYDAY saved")
        self.assert_follows_another_source(handset, lambda: handset.alert(at=NEAR))

    def test_a_point_placed_by_hand_that_was_held_up_is_not_new(self) -> None:
        handset = self.alone()
        eventually(lambda: self.read("status", "--node", DEVICE)["uptime_ms"] > 6000)
        made = f"{handset.now() - timedelta(seconds=5):%Y-%m-%dT%H:%M:%S.%fZ}"
        point = handset.position(NEAR, how="h-e").decode()
        sent_at = time.monotonic()
        handset.send(re.sub(' (start|time)="[^"]*"', rf' \1="{made}"', point).encode())
        eventually(lambda: NEAR[0] in self.latitudes())
        age_ms = self.telemetry()[-1]["age_ms"]
        # Taken after the read, so that a slow one can't make the point look old enough.
        since_sent_ms = (time.monotonic() - sent_at) * 1000
        self.assertTrue(age_ms is None or age_ms > since_sent_ms + 4000, age_ms)
