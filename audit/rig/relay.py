"""Slow, lossy radios on loopback.

Each node has one stand-in socket. What A sends to B's stand-in reaches B from A's stand-in, so
replies cross the relay too. The relay sends only to the ports of the running nodes.
"""

import asyncio
import random
import socket
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from audit.record import Fault, Recorder
from audit.rig.http import Address

BYTES_PER_S = 20_000 / 8
LOSS = 0.3
DELAY_S = 0.02
HEADER_BYTES = 28
MTU = 1280
QUEUE_BYTES = 3000
CONTACT_GAP_S = 5
FIRST_HANDSHAKE_BYTE = 0xC0
"""A datagram that starts lower is a frame: a number of up to four bytes, and then sealed ones."""
CANARY = "canary-word"
"""Part of every text that the clients send, so that it can be looked for on the air."""


def _loopback_socket() -> socket.socket:
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.bind(("127.0.0.1", 0))
    sock.setblocking(False)
    return sock


class Relay:
    def __init__(self, nodes: list[str], recorder: Recorder, rng: random.Random) -> None:
        self.tally: Counter[str] = Counter()
        self.sealed_bytes: Counter[int] = Counter()
        """How often each value was sent in the sealed part of a frame."""
        self.contacts: dict[str, list[list[float]]] = defaultdict(list)
        """By `SOURCE TARGET`, the spans in which packets were delivered at most `CONTACT_GAP_S` apart."""
        self._recorder = recorder
        self._rng = rng
        self._loop = asyncio.get_running_loop()
        self._stand_ins = {name: _loopback_socket() for name in nodes}
        self._stranger = _loopback_socket()
        self._listening: dict[str, Address] = {}
        self._names: dict[Address, str] = {}
        self._busy_until: dict[tuple[str, str], float] = {}
        self._faults: list[Fault] = []
        self._delivered: deque[tuple[str, str, bytes]] = deque(maxlen=20_000)
        for name, sock in self._stand_ins.items():
            self._loop.add_reader(sock, self._receive, name)

    def address_of(self, name: str) -> str:
        return f"127.0.0.1:{self._stand_ins[name].getsockname()[1]}"

    def attach(self, name: str, address: Address) -> None:
        self._listening[name] = address
        self._names[address] = name

    def detach(self, name: str) -> None:
        if address := self._listening.pop(name, None):
            del self._names[address]

    @contextmanager
    def blocking(self, kind: str, nodes: list[str]) -> Iterator[None]:
        """Holds a `cut` or a `mute`, and records it."""
        fault = Fault(kind, nodes, self._recorder.now())
        self._faults.append(fault)
        try:
            yield
        finally:
            self._faults.remove(fault)
            fault.end = self._recorder.now()
            self._recorder.write(fault)

    def interfere(self) -> None:
        """Sends a node noise, or a packet that it has had before, whole or damaged."""
        if not self._delivered:
            return
        rng = self._rng
        source, target, packet = rng.choice(self._delivered)
        kind = rng.choice(["replayed", "replayed", "flipped", "truncated", "garbage"])
        at = rng.randrange(len(packet))
        if kind == "flipped":
            packet = packet[:at] + bytes([packet[at] ^ 1 << rng.randrange(8)]) + packet[at + 1 :]
        elif kind == "truncated":
            packet = packet[:at]
        elif kind == "garbage":
            packet = rng.randbytes(rng.randrange(1500))
        if address := self._listening.get(target):
            rng.choice([self._stand_ins[source], self._stranger]).sendto(packet, address)
            self.tally[kind] += 1

    def close(self) -> None:
        self._listening.clear()
        for sock in (*self._stand_ins.values(), self._stranger):
            self._loop.remove_reader(sock)
            sock.close()

    def _receive(self, target: str) -> None:
        """Takes all that waits. At one packet for each turn of a busy loop, a unit's would queue for seconds."""
        with suppress(BlockingIOError):
            while True:
                packet, address = self._stand_ins[target].recvfrom(65_536)
                if packet and (source := self._names.get(address)):
                    self._carry(source, target, packet)

    def _carry(self, source: str, target: str, packet: bytes) -> None:
        size = len(packet) + HEADER_BYTES
        self.tally["sent"] += 1
        self.tally["readable"] += CANARY.encode() in packet
        self.tally["oversized"] += size > MTU
        if packet[0] < FIRST_HANDSHAKE_BYTE:
            self.sealed_bytes.update(packet[4:])
        now = self._loop.time()
        free_at = max(now, self._busy_until.get((source, target), now))
        if size > MTU or (free_at - now) * BYTES_PER_S + size > QUEUE_BYTES:
            return
        sent_at = self._busy_until[source, target] = free_at + size / BYTES_PER_S
        if self._rng.random() >= LOSS and not self._blocked(source, target):
            self._loop.call_at(sent_at + DELAY_S, self._deliver, source, target, packet)

    def _blocked(self, source: str, target: str) -> bool:
        return any(fault.blocks(source, target) for fault in self._faults)

    def _deliver(self, source: str, target: str, packet: bytes) -> None:
        if target in self._listening and not self._blocked(source, target):
            self._stand_ins[source].sendto(packet, self._listening[target])
            self._delivered.append((source, target, packet))
            self.tally["delivered"] += 1
            now, spans = round(self._recorder.now(), 2), self.contacts[f"{source} {target}"]
            if not spans or now - spans[-1][1] > CONTACT_GAP_S:
                spans.append([now, now])
            spans[-1][1] = now
