"""The processes of one run, their disks, and the recorded calls to them."""

import asyncio
import itertools
import json
import os
import random
import shutil
import subprocess
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from pathlib import Path

from audit.field import air
from audit.record import Call, Fault, Json, Recorder
from audit.rig.http import request
from audit.tree import TIERS, Tree, parent, tier

POSTS = ("ic", "ic2")
API_PORT = 8000
START_S = 30
ROLES = {
    "device": ["parent"],
    "crew": ["parent", "own", "standby"],
    "strike": ["own", "standby"],
    "repeater": ["own"],
}


class Node:
    """A name, and the radio or relay that now has it."""

    def __init__(self, incident: "Incident", name: str, tier: str, parent: str | None) -> None:
        self.incident, self.name, self.tier = incident, name, tier
        self.parent = parent
        """As its status last gave it."""
        self.boot = 0
        self.up = False
        self.gone = False
        self.fast = tier == "ic"
        self.terminal = air.TERMINALS[0]
        self.faulty = asyncio.Lock()
        self.writing = asyncio.Lock()
        self.paging = asyncio.Lock()
        self._calls_in_flight = 0

    def install(self, folder: Path, host: int) -> None:
        self.folder, self.host, self.disk = folder, host, folder / "data"
        self._token = (folder / "api.token").read_text().strip()
        self.disk.mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", self.disk], check=True)

    def _spawn(self) -> None:
        command = [str(self.incident.binary), "node", str(self.folder)]
        command += [f"--listen={air.listens_at(self.host)}", f"--api=127.0.2.{self.host}:{API_PORT}"]
        if self.incident.nets:
            command += [f"--radio={r}={air.modem_at(self.host, r)}" for r in ROLES.get(self.tier, [])]
        with (self.folder / "log").open("ab") as log:
            # SIGXFSZ stays ignored, so that a limit on file sizes gives write errors.
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, process_group=0, restore_signals=False
            )

    async def start(self) -> None:
        self._spawn()
        deadline = self.incident.now() + START_S
        while (await self._request("GET", "/v1/status", None, None))[0] != 200:
            self.raise_if_exited()
            if self.incident.now() > deadline:
                raise RuntimeError(f"{self.name} did not start in {START_S} s; see {self.folder}/log")
            await asyncio.sleep(0.05)
        self.boot += 1
        self.up = True

    def raise_if_exited(self) -> None:
        if (status := self.process.poll()) is not None:
            raise RuntimeError(f"{self.name} exited with status {status}; see {self.folder}/log")

    async def kill(self) -> None:
        self.raise_if_exited()
        self.up = False
        self.process.kill()
        while self.process.poll() is None or self._calls_in_flight:
            await asyncio.sleep(0.01)

    def wipe(self) -> None:
        for path in self.disk.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def fill(self) -> Path:
        ballast = self.disk / "ballast"
        with ballast.open("wb") as file, suppress(OSError):
            while os.write(file.fileno(), bytes(1 << 20)):
                pass
        return ballast

    async def _request(self, method: str, path: str, body: Json, key: str | None) -> tuple[int, Json]:
        headers = {"Authorization": f"Bearer {self._token}", "Idempotency-Key": key or ""}
        return await request((f"127.0.2.{self.host}", API_PORT), method, path, headers, body, bool)

    async def call(
        self, method: str, path: str, body: Json = None, key: str | None = None, purpose: str = "load"
    ) -> Call:
        """A call to a node that is down is not made or recorded, and has the status 0."""
        now = self.incident.now()
        call = Call(self.name, self.boot, method, path, body, key, purpose, now, now, 0, None)
        if self.up:
            self._calls_in_flight += 1
            call.status, call.reply = await self._request(method, path, body, key)
            self._calls_in_flight -= 1
            call.end = self.incident.now()
            if call.ok and purpose == "load":
                call.reply.pop("counters", None)
            self.incident.recorder.write(call)
        return call

    async def insist(self, path: str, body: Json = None) -> Call:
        """Repeats a POST under one key until it is answered, whatever happens to the disk meanwhile."""
        key = uuid.uuid4().hex
        async with self.writing:
            host = self.host
            while not (call := await self.call("POST", path, body, key)).status:
                await asyncio.sleep(0.2)
                if self.gone or self.host != host:
                    break
        return call


class Incident:
    def __init__(self, binary: Path, root: Path, nets: bool, recorder: Recorder, control: Connection) -> None:
        self.binary, self.root, self.nets, self.recorder, self.air = binary, root, nets, recorder, control
        self.now = recorder.now
        self.nodes: dict[str, Node] = {}
        self.hosts = itertools.count(1)
        self.faults: list[Fault] = []
        self.calm = asyncio.Event()
        self.last_move = 0.0
        self.unshared: Counter[str] = Counter()
        """By post, how many changes to the tree may be on its disk alone."""

    def make(self, shape: str) -> None:
        folder = self.root / "incident"
        options = ["--shape", shape, "--deputy", *(["--nets", "crew,strike"] if self.nets else [])]
        subprocess.run([self.binary, "init", folder, *options], check=True, stdout=subprocess.DEVNULL)
        self.nodes = {name: Node(self, name, "ic", None) for name in POSTS}
        self.nodes |= {name: Node(self, name, tier(name), parent(name)) for name in Tree(shape, {}).nodes[1:]}
        for node in self.nodes.values():
            node.install(folder / "nodes" / node.name, next(self.hosts))
        book = [f"{n.name} {air.dialled_at(n.host)}\n" for n in self.nodes.values() if n.tier != "device"]
        (folder / "addresses.txt").write_text("".join(book))
        self.set_links()

    def serving(self, *tiers: str) -> list[Node]:
        """A repeater is in no unit, and is given only if it is asked for."""
        return [n for n in self.nodes.values() if not n.gone and n.tier in (tiers or TIERS)]

    def chain(self, node: Node) -> list[Node]:
        """A node and those above it."""
        above = self.nodes.get(node.parent or "")
        return [node, *self.chain(above)] if above else [node]

    def below(self, unit: Node) -> list[Node]:
        return [n for n in self.serving() if n.name != "ic2" and (unit.tier == "ic" or unit in self.chain(n))]

    def any_post(self, rng: random.Random) -> Node:
        return self.nodes[rng.choice(POSTS)]

    async def storm_lasts(self, seconds: float) -> bool:
        """Waits that long, or until the storm ends."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self.calm.wait(), seconds)
        return not self.calm.is_set()

    @contextmanager
    def fault(self, kind: str, nodes: list[Node]) -> Iterator[Fault]:
        fault = Fault(kind, [node.name for node in nodes], self.now())
        self.faults.append(fault)
        self.set_links()
        yield fault
        self.faults.remove(fault)
        self.set_links()
        fault.end = self.now()
        self.recorder.write(fault)

    def set_links(self) -> None:
        cuts = [fault for fault in self.faults if fault.kind in ("cut", "mute", "stray")]
        pairs = list(itertools.permutations(self.nodes.values(), 2))
        blocked = {(a.host, b.host) for a, b in pairs for cut in cuts if cut.blocks(a.name, b.name)}
        for repeater in self.serving("repeater"):
            heard = {*POSTS, *(name for f in self.faults if f.kind == "bridge" for name in f.nodes)}
            for node in self.serving():
                both = {(repeater.host, node.host), (node.host, repeater.host)}
                if node.name not in heard:
                    blocked |= both
                elif node.tier != "ic":
                    blocked -= both
        ups = {
            (a.host, b.host)
            for a, b in itertools.permutations(self.serving(), 2)
            if a.fast and (b.fast or TIERS.index(b.tier) < TIERS.index(a.tier))
        }
        terminals = {node.host: node.terminal for node in self.nodes.values()}
        self.air.send(("links", blocked, ups | {(b, a) for a, b in ups}, terminals))

    async def verb(self, post: Node, words: list[str], meaning: Json, key: str | None) -> Call:
        """Runs the command line, which alone makes new folders. It is recorded with the method `CLI`."""
        start = self.now()
        options = [f"--node={post.folder}", f"--dir={self.root / 'incident'}", "--json"]
        options += [f"--key={key}"] if key else []
        process = await asyncio.create_subprocess_exec(
            self.binary, *words, *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        out, error = await process.communicate()
        status, reply = (0, error.decode()) if process.returncode else (200, json.loads(out))
        line = " ".join(words)
        call = Call(post.name, post.boot, "CLI", line, meaning, key, "load", start, self.now(), status, reply)
        self.recorder.write(call)
        return call
