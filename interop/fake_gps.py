"""A radio whose gpsd says what the test tells it to."""

import json
import os
import socketserver
import subprocess
import threading
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest import mock

from interop.gateway import GatewayCase
from interop.rig import DEVICE


class FakeGpsCase(GatewayCase):
    # Whether each poll's fix is only a millisecond newer than the last.
    lags = False
    # How far the clock of a prompt receiver is ahead of the machine's.
    ahead = timedelta()
    # What the radio's kernel says of the machine's clock.
    is_synchronised = False

    def mode(self) -> int:
        """In gpsd's terms, in which 1 is no fix."""
        return 3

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
                        time = case.made_at.isoformat()
                        if b"POLL" in line:
                            fix = {"mode": case.mode(), "time": time, "lat": case.lat, "lon": -120.2}
                            self.wfile.write(json.dumps({"class": "POLL", "tpv": [fix]}).encode() + b"\n")

        self.gpsd = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Gpsd)
        self.gpsd.daemon_threads = True
        threading.Thread(target=self.gpsd.serve_forever, daemon=True).start()
        self.addCleanup(self.gpsd.server_close)
        self.addCleanup(self.gpsd.shutdown)

    def start_radio(self) -> None:
        address = f"gpsd://127.0.0.1:{self.gpsd.server_address[1]}"
        library, source = self.home / "synchronised.so", Path(__file__).with_name("synchronised.c")
        if not library.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), SYNCHRONISED=f"{self.is_synchronised:d}"):
            self.start(DEVICE, "node", f"incident/nodes/{DEVICE}", "--gps", address)
