"""A radio whose gpsd says what the test tells it to."""

import json
import socketserver
import threading
from contextlib import suppress
from datetime import UTC, datetime, timedelta

from interop.gateway import GatewayCase
from interop.rig import DEVICE


class FakeGpsCase(GatewayCase):
    # Whether each poll's fix is only a millisecond newer than the last.
    lags = False
    # How far the clock of a prompt receiver is ahead of the machine's.
    ahead = timedelta()

    def setUp(self) -> None:
        super().setUp()
        self.made_at, self.lat, self.is_up = datetime.now(UTC), 39.5, True
        case = self

        class Gpsd(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                with suppress(ConnectionError):
                    while (line := self.rfile.readline()) and case.is_up:
                        next_in_backlog = case.made_at + timedelta(milliseconds=1)
                        case.made_at = next_in_backlog if case.lags else datetime.now(UTC) + case.ahead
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
