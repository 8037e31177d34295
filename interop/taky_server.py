"""An incident beside taky, a TAK server."""

import socket
import subprocess

from interop.gateway import GatewayCase
from interop.rig import eventually


def is_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class TakyCase(GatewayCase):
    def takyctl(self, *words: str) -> None:
        subprocess.run(["takyctl", *words], cwd=self.home, check=True, capture_output=True)

    def set_up_server(self, *options: str) -> None:
        here = ["--host", "localhost", "--bind-ip", "127.0.0.1", "--public-ip", "127.0.0.1"]
        self.takyctl("setup", *here, *options, "agency")

    def serve(self, port: int) -> None:
        self.running["taky"] = subprocess.Popen(["taky", "-l", "error"], cwd=self.home / "agency")
        eventually(lambda: is_open(port))
