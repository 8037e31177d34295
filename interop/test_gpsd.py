"""A device's own fixes, from a real gpsd that gpsfake feeds."""

import os
import signal
import subprocess
import time
from functools import reduce
from operator import xor

from interop.gateway import GatewayCase
from interop.rig import DEVICE, eventually


def sentence(body: str) -> str:
    return f"${body}*{reduce(xor, body.encode()):02X}\r\n"


def cycle(second: int, degrees: int | None) -> str:
    """A receiver that has lost its fix may go on giving a point."""
    clock, point = f"12{second // 60:02}{second % 60:02}.00", f"{degrees or 10}30.0000,N,12012.0000,W"
    fix = sentence(f"GPGGA,{clock},{point},{'1,08' if degrees else '0,02'},0.9,545.4,M,46.9,M,,")
    return fix + sentence(f"GPRMC,{clock},{'A' if degrees else 'V'},{point},0.0,0.0,140826,,")


class GpsdTest(GatewayCase):
    def receiver(self, cycles: list[int | None]) -> "subprocess.Popen[bytes]":
        log = self.home / "receiver.nmea"
        log.write_text("".join(cycle(second, degrees) for second, degrees in enumerate(cycles)), newline="")
        command = ["gpsfake", "--singleshot", "--quiet", "--cycle", "0.2", "--port", "2947", str(log)]
        # Its first line asks for whichever Python is first, and only the system's has its module.
        path = {"PATH": "/usr/sbin:/usr/bin"}
        fake = subprocess.Popen(command, env=path, stderr=subprocess.DEVNULL, start_new_session=True)
        self.addCleanup(self.unplug, fake)
        return fake

    def unplug(self, fake: "subprocess.Popen[bytes]") -> None:
        if fake.poll() is None:
            os.killpg(fake.pid, signal.SIGKILL)
        fake.wait()

    def test_fixes_are_reported_until_they_are_lost_and_again_from_a_new_gpsd(self) -> None:
        self.start_all()
        self.stop(DEVICE)
        self.start(DEVICE, "node", f"incident/nodes/{DEVICE}", "--gps", "gpsd://127.0.0.1")
        self.assertIn("refused", self.logged(DEVICE, "no position from the GPS")["cause"])

        fake = self.receiver([39] * 40 + [None] * 1000)
        [shown] = eventually(lambda: self.read("positions")["features"])
        self.assertEqual(shown["geometry"]["coordinates"], [-120.2, 39.5])
        eventually(lambda: (self.read("positions")["features"][0]["properties"]["age_ms"] or 0) > 8000)
        saved = self.latitudes()
        time.sleep(3)
        self.assertEqual((self.latitudes(), set(saved)), (saved, {39.5}))

        self.unplug(fake)
        self.receiver([40] * 1000)
        eventually(lambda: self.latitudes()[-1] == 40.5)
        self.assertIsNotNone(self.telemetry()[-1]["age_ms"])

    def test_a_handset_s_mayday_stays_with_it_though_the_radio_has_a_receiver(self) -> None:
        self.start(DEVICE, "node", f"incident/nodes/{DEVICE}", "--gps", "gpsd://127.0.0.1")
        self.receiver([40] * 1000)
        self.gateway()
        eventually(self.latitudes)
        handset = self.handset()
        handset.send(handset.alert(at=(40.503, -120.2)))
        handset.expect_chat("MAYDAY saved")
        count = len(self.latitudes())
        eventually(lambda: len(self.latitudes()) > count + 1)
        [mayday] = self.maydays()
        self.assertEqual(mayday["last_position"]["lat"], 40.503)

    def test_a_unit_or_a_wrong_address_is_refused(self) -> None:
        for node, address, cause in [
            ("ic", "gpsd://127.0.0.1:2947", "only a device has a position"),
            (DEVICE, "127.0.0.1:2947", "gpsd://HOST:PORT"),
            (DEVICE, "gpsd://127.0.0.1:99999", "gpsd://HOST:PORT"),
        ]:
            self.assertIn(cause, self.attempt("node", f"incident/nodes/{node}", "--gps", address).stderr)
