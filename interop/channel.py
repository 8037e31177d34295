"""Unchanged direwolf modems on one channel. Pipes carry their sound, in real time, in place of radios."""

import os
import pty
import random
import select
import socket
import subprocess
import threading
import time
import tty
from array import array
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from interop.rig import eventually

BAUD = 19_200
SAMPLES_PER_S = 96_000
TICK_S = 0.004
TICK_BYTES = 2 * round(SAMPLES_PER_S * TICK_S)
FIRST_PORT = 8001


@contextmanager
def repeating(step: Callable[[], None]) -> Iterator[None]:
    """Calls `step` again and again on a thread of its own."""
    stopping = threading.Event()

    def run() -> None:
        while not stopping.is_set():
            step()

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


class Modem:
    def __init__(self, home: Path, port: int, cleanup: ExitStack) -> None:
        self.port, self.address = port, f"kiss+tcp://127.0.0.1:{port}"
        settings = [
            f"ADEVICE stdin file:sound{port},raw",
            f"ARATE {SAMPLES_PER_S}",
            f"MODEM {BAUD}",
            "AGWPORT 0",
            f"KISSPORT {port}",
        ]
        (home / f"modem{port}.conf").write_text("\n".join(settings) + "\n")
        os.mkfifo(home / f"sound{port}")
        self.speaker = os.open(home / f"sound{port}", os.O_RDWR | os.O_NONBLOCK)
        heard, self.microphone = os.pipe()
        os.set_blocking(self.microphone, False)
        for descriptor in [self.speaker, heard, self.microphone]:
            cleanup.callback(os.close, descriptor)
        with (home / f"modem{port}.log").open("wb") as log:
            command = ["direwolf", "-c", f"modem{port}.conf", "-t", "0", "-q", "hd"]
            process = subprocess.Popen(command, cwd=home, stdin=heard, stdout=log, stderr=log)
        cleanup.callback(cleanup.enter_context(process).kill)

    def is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def sound(self) -> bytes:
        """What it sends in this tick. It writes a whole transmission at once."""
        try:
            return os.read(self.speaker, TICK_BYTES).ljust(TICK_BYTES, b"\0")
        except BlockingIOError:
            return b""


def mix(sounds: list[bytes]) -> bytes:
    samples = zip(*(array("h", sound) for sound in sounds), strict=True)
    return array("h", (sum(each) // len(sounds) for each in samples)).tobytes()


@contextmanager
def channel(home: Path, count: int) -> Iterator[list[Modem]]:
    """A modem hears the sum of those that are sending. While it sends, or none does, it hears hiss."""
    with ExitStack() as cleanup:
        modems = [Modem(home, FIRST_PORT + index, cleanup) for index in range(count)]
        due = time.monotonic()

        def tick() -> None:
            nonlocal due
            due += TICK_S
            time.sleep(max(0, due - time.monotonic()))
            sounds, hiss = [modem.sound() for modem in modems], random.randbytes(TICK_BYTES)
            air = mix([sound for sound in sounds if sound]) or hiss
            for modem, own in zip(modems, sounds, strict=True):
                with suppress(BlockingIOError):
                    os.write(modem.microphone, hiss if own else air)

        with repeating(tick):
            for modem in modems:
                eventually(modem.is_listening)
            yield modems


@contextmanager
def serial_cable(modem: Modem, device: Path) -> Iterator[None]:
    """Puts the modem behind a pseudo-terminal. The one that direwolf offers can't be unplugged."""
    with ExitStack() as cleanup:
        line = cleanup.enter_context(socket.create_connection(("127.0.0.1", modem.port)))
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        near, far = pty.openpty()
        cleanup.callback(os.close, near)
        cleanup.callback(os.close, far)
        tty.setraw(far)
        os.set_blocking(near, False)
        device.symlink_to(os.ttyname(far))
        cleanup.callback(device.unlink)

        def carry() -> None:
            for source in select.select([near, line.fileno()], [], [], 0.1)[0]:
                with suppress(BlockingIOError):
                    os.write(line.fileno() if source == near else near, os.read(source, 4096))
                line.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, True)

        with repeating(carry):
            yield
