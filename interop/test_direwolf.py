"""A crew and three devices on one channel, each behind a real modem."""

import socket

from interop.channel import BAUD, channel, serial_cable
from interop.rig import CREW, DEVICE, IncidentTest, eventually

DEVICES = [f"{CREW}-u{number}" for number in [1, 2, 3]]


class DirewolfTest(IncidentTest):
    shape = "1x1x1x3"
    init_options = ("--nets=crew", f"--net-kbps={BAUD / 1000}", "--key-up-ms=20", "--delay-ms=30")

    def setUp(self) -> None:
        super().setUp()
        self.modems = dict(zip([CREW, *DEVICES], self.enterContext(channel(self.home, 4)), strict=True))

    def start_crew(self, addresses: dict[str, str]) -> None:
        for name in ["ic", "d1", "d1-s1"]:
            self.start(name)
        for name, modem in self.modems.items():
            role = "own" if name == CREW else "parent"
            with (self.home / f"incident/nodes/{name}/node.toml").open("a") as config:
                config.write(f'[radio]\n{role} = "{addresses.get(name, modem.address)}"\n')
            self.start(name)
        for name in ["ic", *self.modems]:
            eventually(lambda: self.read("status", "--node", name)["state"] == "ready")  # noqa: B023

    def assert_all_confirm(self) -> None:
        roll_call = self.read("order", "evacuate", "ic", "Leave by the south road", "--wait")
        self.assertEqual((roll_call["targets"], roll_call["applied"]), (3, 3))

    def await_mayday(self, text: str) -> None:
        eventually(lambda: text in self.run_verb("maydays"))

    def test_they_confirm_an_evacuation_and_raise_a_mayday_past_another_programs_traffic(self) -> None:
        self.start_crew({})
        with socket.create_connection(("127.0.0.1", self.modems[DEVICE].port)) as stranger:
            call_signs = bytes(letter << 1 for letter in b"APRS  0N0CALL") + b"\x61"

            def is_counted() -> bool:
                stranger.sendall(b"\xc0\x00" + call_signs + b"\x03\xf0>Testing\xc0")
                return self.read("status", "--node", CREW)["counters"]["net_frames_foreign"] > 0

            eventually(is_counted)
        self.assert_all_confirm()
        self.run_verb("mayday", "Trapped below the ridge", "--node", DEVICE)
        self.await_mayday("Trapped below the ridge")

    def test_a_mayday_waits_while_a_serial_radio_is_unplugged(self) -> None:
        port = self.home / "ttyUSB0"
        with serial_cable(self.modems[DEVICE], port):
            self.start_crew({DEVICE: f"kiss://{port}?baud=115200"})
            self.assert_all_confirm()
        self.logged(DEVICE, "lost the radio")
        self.run_verb("mayday", "Cable pulled", "--node", DEVICE)
        self.assertNotIn("Cable pulled", self.run_verb("maydays"))
        with serial_cable(self.modems[DEVICE], port):
            self.await_mayday("Cable pulled")
