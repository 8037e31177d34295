"""The radios: private links behind a TUN device, and KISS modems on shared channels.

Host N listens at 10.1.0.N. It is dialled at the one of its two terminals that works, 10.2.0.N or 10.3.0.N,
which are routed to the TUN device. The air has its own process, as nets keep time.
"""

import asyncio
import fcntl
import os
import random
import struct
import subprocess
from collections import Counter, defaultdict, deque
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection

BYTES_PER_S = 2500
FAST_KBPS = 256
TERMINALS = (2, 3)
LOSS = 0.3
DELAY_S = 0.02
QUEUE_S = 1.2
KEY_UP_S = 0.01
SENSE_S = 0.002
"""How long a carrier is on the air before another modem senses it."""
MODEM_S = 0.01
FRAMING_BYTES = 4
PORT = 17000
MODEM_PORTS = {"parent": 8001, "own": 8002, "standby": 8003}
_TUNSETIFF, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
_FEND, _FESC = b"\xc0", b"\xdb"


def listens_at(host: int) -> str:
    return f"10.1.0.{host}:{PORT}"


def dialled_at(host: int, terminal: int = TERMINALS[0]) -> str:
    return f"10.{terminal}.0.{host}:{PORT}"


def modem_at(host: int, role: str) -> str:
    return f"kiss+tcp://127.0.1.{host}:{MODEM_PORTS[role]}"


def _turn_round(packet: bytearray, terminal: int) -> None:
    """Makes it come from its sender's terminal, and go to where its receiver listens."""
    packet[13], packet[17] = terminal, 1
    packet[10:12] = packet[26:28] = bytes(2)  # UDP's checksum is optional
    packet[10:12] = (-int.from_bytes(packet[:20]) % 0xFFFF).to_bytes(2)


@dataclass
class Carrier:
    modem: "Modem"
    start: float
    end: float


class Modem(asyncio.Protocol):
    """Waits while it senses a carrier, and then sends all that it has. Two that start together collide."""

    def __init__(self, air: "Air", role: str) -> None:
        self.air, self.role = air, role
        self._unparsed = b""
        self._frames: list[bytes] = []
        self._carrier = Carrier(self, 0, 0)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport
        self.host = int(transport.get_extra_info("sockname")[0].rpartition(".")[2])
        self.air.modems.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.air.modems.discard(self)

    @property
    def channel(self) -> str | None:
        return self.air.knobs.get((self.host, self.role))

    def data_received(self, data: bytes) -> None:
        *frames, self._unparsed = (self._unparsed + data).split(_FEND)
        waiting = bool(self._frames)
        self._frames += [frame for frame in frames if frame[:1] == b"\0"]
        if self._frames and not waiting:
            self._send()

    def _send(self) -> None:
        air, now, channel = self.air, self.air.loop.time(), self.channel
        if channel is None:
            self._frames.clear()
            return
        if self._carrier.end <= now:
            if sensed := self._audible(channel, now, now - SENSE_S):
                air.loop.call_at(max(carrier.end for carrier in sensed), self._send)
                return
            self._carrier = Carrier(self, now, now + KEY_UP_S)
            air.carriers[channel].append(self._carrier)
        for frame in self._frames:
            start = self._carrier.end
            self._carrier.end += (len(frame) - 1 - frame.count(_FESC) + FRAMING_BYTES) / BYTES_PER_S
            end = self._carrier.end
            air.loop.call_at(end + MODEM_S, self._deliver, channel, frame, start, end)
        self._frames.clear()

    def _audible(self, channel: str, ends_after: float, starts_before: float) -> list[Carrier]:
        return [
            c
            for c in self.air.carriers[channel]
            if c.end > ends_after and c.start < starts_before and self.air.carries(c.modem.host, self.host)
        ]

    def _deliver(self, channel: str, frame: bytes, start: float, end: float) -> None:
        air = self.air
        for other in air.modems:
            if other is self or other.channel != channel or not air.carries(self.host, other.host):
                continue
            if any(carrier.modem is not self for carrier in other._audible(channel, start, end)):
                air.tally["frames collided"] += 1
            elif air.rng.random() >= LOSS:
                air.tally["frames heard"] += 1
                other.transport.write(_FEND + frame + _FEND)


class Air:
    def __init__(self, control: Connection, seed: int) -> None:
        self.loop = asyncio.get_running_loop()
        self.rng = random.Random(seed)
        self.tally: Counter[str] = Counter()
        self.modems: set[Modem] = set()
        self.knobs: dict[tuple[int, str], str] = {}
        self.carriers: dict[str, deque[Carrier]] = defaultdict(lambda: deque(maxlen=24))
        self._control = control
        self._blocked: set[tuple[int, int]] = set()
        self._fast: set[tuple[int, int]] = set()
        self._terminals: dict[int, int] = defaultdict(lambda: TERMINALS[0])
        self._free_at: dict[tuple[int, int], float] = {}
        self._ended = False
        self._tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self._tun, _TUNSETIFF, struct.pack("16sH22x", b"air", _TUN_WITHOUT_HEADER))
        routes = (
            "link set lo up\nlink set air up\naddr add 10.1.0.0/16 dev lo\nroute add 10.2.0.0/15 dev air\n"
        )
        subprocess.run(["ip", "-batch", "-"], input=routes, text=True, check=True)

    def carries(self, source: int, target: int) -> bool:
        return (source, target) not in self._blocked

    async def serve(self) -> None:
        """Answers once when it is ready, and at the end with its tally and the spans in which it stalled."""
        for role, port in MODEM_PORTS.items():
            await self.loop.create_server(partial(Modem, self, role), "0.0.0.0", port)
        self.loop.add_reader(self._tun, self._route)
        self.loop.add_reader(self._control, self._obey)
        self._control.send(None)
        stalls = []
        while not self._ended:
            before = self.loop.time()
            await asyncio.sleep(0.05)
            lag = self.loop.time() - before - 0.05
            self.tally["ticks"] += 1
            self.tally["ticks over 10 ms late"] += lag > 0.01
            if lag > 2:
                stalls.append((before, self.loop.time()))
        self._control.send((dict(self.tally), stalls))

    def _obey(self) -> None:
        match self._control.recv():
            case ("tune", host, role, channel):
                self.knobs[host, role] = channel
            case ("links", blocked, fast, terminals):
                self._blocked, self._fast = blocked, fast
                self._terminals |= terminals
            case _:
                self._ended = True

    def _route(self) -> None:
        with suppress(BlockingIOError):
            while packet := bytearray(os.read(self._tun, 2048)):
                if packet[0] != 0x45 or packet[9] != 17:  # only UDP over IPv4
                    continue
                link, now = (packet[15], packet[19]), self.loop.time()
                rate = FAST_KBPS * 125 if link in self._fast else BYTES_PER_S
                sent = max(now, self._free_at.get(link, now)) + len(packet) / rate
                if sent - now > QUEUE_S or packet[17] != self._terminals[link[1]]:
                    continue
                self._free_at[link] = sent
                if self.carries(*link) and self.rng.random() >= LOSS:
                    _turn_round(packet, self._terminals[link[0]])
                    self.tally["packets heard"] += 1
                    self.loop.call_at(sent + DELAY_S, os.write, self._tun, packet)


def run(control: Connection, seed: int) -> None:
    async def serve() -> None:
        await Air(control, seed).serve()

    asyncio.run(serve())
