"""One `echelon node` process, its disk, and recorded calls to it."""

import asyncio
import ctypes
import random
import resource
import shutil
import signal
import subprocess
import tomllib
import uuid
from functools import cached_property, partial
from pathlib import Path

from audit.record import Call, Json, Recorder
from audit.rig.http import Address, Enough, request
from audit.rig.relay import Relay
from audit.rig.roster import Roster

START_S = 30
_PR_SET_PDEATHSIG = 1
_LIBC = ctypes.CDLL(None)


class NodeFailed(Exception):
    """A node exited, or did not start, on its own."""


def _prepare_child(file_limit: int) -> None:
    _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    resource.setrlimit(resource.RLIMIT_FSIZE, (file_limit, resource.RLIM_INFINITY))


def _address(text: str) -> Address:
    host, port = text.split(":")
    return host, int(port)


class Node:
    def __init__(
        self,
        name: str,
        binary: Path,
        folders: Path,
        units: list[str],
        roster: Roster,
        relay: Relay,
        recorder: Recorder,
    ):
        folder = folders / roster.folder(name)
        self.name = name
        self.boot = 0
        self.running = asyncio.Event()
        self.writing = asyncio.Lock()
        """Held until a write is answered, so each node's writes have one order."""
        self._calls_in_flight = 0
        self._roster = roster
        self._folder = folder
        self._data = folder / "data"
        self._relay = relay
        self._recorder = recorder
        self._process: subprocess.Popen[bytes] | None = None
        self._api: Address = ("127.0.0.1", 0)
        self._command = [str(binary), "node", str(folder), "--listen=127.0.0.1:0", "--api=127.0.0.1:0"]
        self._command += [f"--peer={roster.signs[u]}={relay.address_of(u)}" for u in units if u != name]

    @cached_property
    def token(self) -> str:
        return (self._folder / "api.token").read_text().strip()

    def make_folder(self, like: "Node", key: str) -> None:
        """Makes an enrolled radio's folder from the key that `ic` gave."""
        self._folder.mkdir()
        for name in ("node.toml", "settings.toml", "addresses.txt", "directory.bin"):
            shutil.copy(like._folder / name, self._folder)
        (self._folder / "node.key").write_text(key)
        (self._folder / "api.token").write_text(uuid.uuid4().hex)

    def spawn(self, file_limit: int = resource.RLIM_INFINITY) -> subprocess.Popen[bytes]:
        """Starts a process on this node's folder, which dies with the audit even after a SIGKILL."""
        with (self._folder / "log").open("ab") as log:
            return subprocess.Popen(
                self._command,
                stdout=log,
                stderr=log,
                process_group=0,
                restore_signals=False,  # SIGXFSZ stays ignored, so `limit_files` gives write errors
                preexec_fn=partial(_prepare_child, file_limit),  # noqa: PLW1509 - the audit has one thread
            )

    async def start_briefly(self, for_s: float) -> None:
        """Starts and kills the node, out of reach of the relay and of clients."""
        self._process = self.spawn()
        await asyncio.sleep(for_s)
        self.raise_if_exited()
        self.kill()

    async def start(self, file_limit: int = resource.RLIM_INFINITY) -> None:
        bound = self._data / "bound.toml"
        bound.unlink(missing_ok=True)
        self._process = self.spawn(file_limit)
        deadline = self._recorder.now() + START_S
        while not (bound.exists() and "api" in (addresses := tomllib.loads(bound.read_text()))):
            self.raise_if_exited()
            if self._recorder.now() > deadline:
                raise NodeFailed(f"{self.name} did not start in {START_S} s; see {self._folder}/log")
            await asyncio.sleep(0.005)
        self._api = _address(addresses["api"])
        self._relay.attach(self.name, _address(addresses["listen"]))
        self.boot += 1
        self.running.set()

    def raise_if_exited(self) -> None:
        if self._process and (status := self._process.poll()) is not None:
            raise NodeFailed(f"{self.name} exited with status {status}; see {self._folder}/log")

    def kill(self) -> None:
        self.running.clear()
        self._relay.detach(self.name)
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    async def until_calls_end(self) -> None:
        """A reply that a killed process had sent may be read later, and must not pass for its successor's."""
        while self._calls_in_flight:
            await asyncio.sleep(0.001)

    def send_signal(self, number: signal.Signals) -> None:
        assert self._process
        self._process.send_signal(number)

    def limit_files(self, size: int) -> None:
        """With a size of 0, every write to a file fails, as on a full disk."""
        assert self._process
        resource.prlimit(self._process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    async def copy_disk(self) -> None:
        self.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.1)
        shutil.rmtree(self._folder / "copy", ignore_errors=True)
        shutil.copytree(self._data, self._folder / "copy")
        self.send_signal(signal.SIGCONT)

    def replace_disk(self, disk: str, rng: random.Random) -> None:
        """Leaves a `damaged` store, an `empty` disk, or the copy that `copy_disk` took: as new files if `old`,
        and in the same files if `overwritten`. If `swapped`, it changes to its other disk, empty at first."""
        copy, other, aside = (self._folder / name for name in ("copy", "other", "aside"))
        if disk == "damaged":
            for file in sorted((self._data / "store").iterdir()):
                file.write_bytes(rng.randbytes(file.stat().st_size))
        elif disk == "overwritten":
            for file in self._data.rglob("*"):
                if file.is_file() and not (copy / file.relative_to(self._data)).exists():
                    file.unlink()
            shutil.copytree(copy, self._data, dirs_exist_ok=True)
        elif disk == "swapped":
            self._data.rename(aside)
            if other.exists():
                other.rename(self._data)
            aside.rename(other)
        else:
            shutil.rmtree(self._data)
            if disk == "old":
                copy.rename(self._data)

    async def call(
        self,
        method: str,
        path: str,
        purpose: str,
        body: Json = None,
        key: str | None = None,
        headers: dict[str, str] | None = None,
        enough: Enough = bool,
    ) -> Call:
        """Makes one call, as soon as the node runs."""
        while not self.running.is_set():
            await self.running.wait()
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        if key:
            headers["Idempotency-Key"] = key
        boot, start, roster = self.boot, self._recorder.now(), self._roster
        self._calls_in_flight += 1
        try:
            status, reply = await request(
                self._api, method, roster.path_to_send(path), headers, roster.to_send(body), enough
            )
        finally:
            self._calls_in_flight -= 1
        reply = roster.to_record(reply)
        call = Call(
            self.name, boot, method, path, body, key, purpose, start, self._recorder.now(), status, reply
        )
        self._recorder.write(call)
        return call

    async def get(self, path: str, purpose: str = "watch") -> Call:
        return await self.call("GET", path, purpose)

    async def write(self, method: str, path: str, body: Json = None) -> Call:
        key = uuid.uuid4().hex if method == "POST" else None
        async with self.writing:
            return await self.insist(method, path, "write", body, key)

    async def insist(self, method: str, path: str, purpose: str, body: Json, key: str | None) -> Call:
        """Repeats a call under one key until it is answered, across restarts."""
        while (call := await self.call(method, path, purpose, body, key)).status == 0:
            await asyncio.sleep(0.1)
            self.raise_if_exited()
        return call
