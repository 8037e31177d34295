"""A gateway whose node is slow to answer."""

import socket
import socketserver
import threading
import time
from contextlib import suppress

from interop.gateway import GatewayCase
from interop.rig import DEVICE, eventually

DELAY_S = 0.2


def carry(source: socket.socket, sink: socket.socket, slow: threading.Event) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            time.sleep(DELAY_S if slow.is_set() else 0)
            sink.sendall(data)


class SlowNodeTest(GatewayCase):
    def slow_gateway(self, slow: threading.Event) -> None:
        host, port = self.start(DEVICE)["api"].split(":")

        class Relay(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(OSError), socket.create_connection((host, int(port))) as node:
                    threading.Thread(
                        target=carry, args=(self.request, node, threading.Event()), daemon=True
                    ).start()
                    carry(node, self.request, slow)

        relay = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay)
        relay.daemon_threads = True
        threading.Thread(target=self.enterContext(relay).serve_forever, daemon=True).start()
        self.addCleanup(relay.shutdown)
        token = (self.home / "incident/nodes" / DEVICE / "api.token").read_text().strip()
        api = f"127.0.0.1:{relay.server_address[1]}"
        self.start("tak", "tak", "--api", api, "--token", token, "--certs", self.memory)

    def test_a_fix_right_after_a_mayday_moves_its_caller(self) -> None:
        self.slow_gateway(slow := threading.Event())
        # A date before the node's start would count as unknown, and not as old.
        eventually(lambda: self.read("status", "--node", DEVICE)["uptime_ms"] > 2000)
        handset = self.handset()
        handset.send(handset.alert())
        handset.expect_chat("MAYDAY saved")
        slow.set()
        handset.send(handset.position((39.3, -120.9)))
        eventually(lambda: self.maydays()[0]["last_position"]["lat"] == 39.3)
