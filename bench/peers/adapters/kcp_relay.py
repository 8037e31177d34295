"""A hop-by-hop relay on KCP: no delay, 10 ms interval, fast resend, no congestion window.

Options: nodelay=2 (linear back-off) | 1; resend=1; telemetry=udp | kcp (a second conversation);
copies=1 (how many times each data packet of the order conversation is sent; not a feature of KCP itself);
signature=0 (bytes added to each order, standing for a signature that costs no time to make or check).
"""

import os
import select
import socket
import threading
import time
from ctypes import CFUNCTYPE, PyDLL, c_int, c_long, c_void_p, create_string_buffer, string_at

import kcp.extension

from bench.peers.host import CONFIRM, ORDER, TELEMETRY, Host, Send

C = PyDLL(kcp.extension.__file__)  # the reference C library; the package's own class cannot ask for nodelay 2
C.ikcp_create.restype = c_void_p
PUSH = 81


class Conversation:
    def __init__(self, host: Host, local: str, remote: str, arriving: str, bulk: bool) -> None:
        self.arriving, self.peer = arriving, (remote, 4000 + bulk)
        self.plain = bulk and host.options.get("telemetry", "udp") == "udp"
        self.copies = 1 if bulk else int(host.options.get("copies", 1))
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((local, self.peer[1]))
        self.kcp = c_void_p(C.ikcp_create(1, None))
        self.callback = CFUNCTYPE(c_int, c_void_p, c_int)(
            lambda data, size: self.output(string_at(data, size))
        )
        C.ikcp_setoutput(self.kcp, self.callback)
        C.ikcp_setmtu(self.kcp, 1252)
        C.ikcp_nodelay(
            self.kcp, int(host.options.get("nodelay", 2)), 10, int(host.options.get("resend", 1)), 1
        )

    def output(self, packet: bytes) -> int:
        has_data = PUSH in packet[4::24]  # the command bytes: 24-byte acknowledgements come first, then data
        return sum(self.socket.sendto(packet, self.peer) for _ in range(self.copies if has_data else 1))

    def tick(self) -> None:
        C.ikcp_update(self.kcp, int(time.monotonic() * 1000) % 2**32)

    def send(self, message: bytes) -> None:
        self.tick()
        if self.plain:
            self.output(message)
        else:
            C.ikcp_send(self.kcp, message, len(message))
        C.ikcp_flush(self.kcp)

    def receive(self) -> list[bytes]:
        packet, buffer = self.socket.recv(2000), create_string_buffer(2000)
        if self.plain:
            return [packet]
        self.tick()
        C.ikcp_input(self.kcp, packet, c_long(len(packet)))
        return list(
            iter(lambda: buffer.raw[:n] if (n := C.ikcp_recv(self.kcp, buffer, 2000)) > 0 else b"", b"")
        )


def start(host: Host) -> Send:
    routes: dict[str, Conversation] = {}  # by the kind that each sends
    if host.parent:
        routes[CONFIRM] = Conversation(host, host.up_address, host.parent, ORDER, bulk=False)
        routes[TELEMETRY] = Conversation(host, host.up_address, host.parent, "", bulk=True)
    if host.child:
        routes[ORDER] = Conversation(host, host.down_address, host.child, CONFIRM, bulk=False)
        routes[""] = Conversation(host, host.down_address, host.child, TELEMETRY, bulk=True)
    lock = threading.RLock()

    def send(kind: str, payload: bytes) -> None:
        with lock:
            routes[kind].send(payload)

    def serve() -> None:
        while True:
            ready = select.select([route.socket for route in routes.values()], [], [], 0.01)[0]
            with lock:
                for route in routes.values():
                    for message in route.receive() if route.socket in ready else []:
                        (host.deliver if route.arriving in host.receives else send)(route.arriving, message)
                    route.tick()
                    C.ikcp_flush(route.kcp)  # acknowledge now, not at the next interval

    threading.Thread(target=serve, daemon=True).start()
    signature = os.urandom(int(host.options.get("signature", 0)))
    return lambda kind, payload: send(kind, payload + signature if kind == ORDER else payload)
