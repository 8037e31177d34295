"""Fixes that wait in a buffer before gpsd keep their true age."""

import json
import socketserver
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta

from interop.gateway import GatewayCase
from interop.rig import DEVICE, eventually


class BacklogTest(GatewayCase):
    def setUp(self) -> None:
        """Its gpsd gives a fix that is only a millisecond newer at each poll."""
        super().setUp()
        self.made_at, self.lat, self.is_up = datetime.now(UTC), 39.5, True
        case = self

        class Gpsd(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                with suppress(ConnectionError):
                    while (line := self.rfile.readline()) and case.is_up:
                        case.made_at += timedelta(milliseconds=1)
                        fix = {"mode": 3, "time": case.made_at.isoformat(), "lat": case.lat, "lon": -120.2}
                        if b"POLL" in line:
                            self.wfile.write(json.dumps({"class": "POLL", "tpv": [fix]}).encode() + b"\n")

        self.gpsd = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Gpsd)
        self.gpsd.daemon_threads = True
        threading.Thread(target=self.gpsd.serve_forever, daemon=True).start()
        self.addCleanup(self.gpsd.server_close)
        self.addCleanup(self.gpsd.shutdown)

    def start_radio(self) -> None:
        address = f"gpsd://127.0.0.1:{self.gpsd.server_address[1]}"
        self.start(DEVICE, "node", f"incident/nodes/{DEVICE}", "--gps", address)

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

    def test_open_2661_nor_does_the_first_start_after_a_boot(self) -> None:
        self.made_at -= timedelta(seconds=300)
        made_by, self.is_up = time.monotonic() - 300, False
        self.start_radio()
        time.sleep(2)
        self.is_up = True
        eventually(self.latitudes)
        with self.assertRaisesRegex(AssertionError, "bug 2661"):
            self.assert_is_older_than(made_by, "bug 2661")
