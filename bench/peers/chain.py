"""The five host processes of one chain, and what has reached each."""

import json
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from bench.peers.emulator import HOSTS, inside
from bench.peers.host import CONFIRM, PROBE, TELEMETRY, adapter

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class System:
    """An adapter and its options, written as `NAME[:OPTION=VALUE,...]`."""

    spec: str

    @property
    def name(self) -> str:
        return self.spec.partition(":")[0]

    @property
    def options(self) -> dict[str, str]:
        pairs = (option.partition("=") for option in self.spec.partition(":")[2].split(",") if option)
        return {name: value for name, _, value in pairs}


class Chain(ExitStack):
    """Closing it ends its hosts and all that they started."""

    def __init__(self, system: System, namespaces: list[int], folder: Path) -> None:
        super().__init__()
        self.system, self.namespaces, self.folder = system, namespaces, folder
        self.hosts: dict[int, subprocess.Popen[str]] = {}
        folder.mkdir(parents=True)
        if prepare := getattr(adapter(system.name), "prepare", None):
            prepare(folder, system.options)

    def start(self, index: int) -> None:
        folder = self.folder / str(index)
        folder.mkdir(exist_ok=True)
        arguments = [self.system.name, str(index), json.dumps(self.system.options)]
        with (
            inside(self.namespaces[index]),
            open(folder / "arrivals", "wb") as out,
            open(folder / "log", "ab") as log,
        ):
            self.hosts[index] = subprocess.Popen(
                [sys.executable, "-B", "-m", "bench.peers.host", *arguments],
                cwd=folder,
                env=os.environ | {"PYTHONPATH": str(ROOT)},
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=log,
                text=True,
                process_group=0,
            )
        self.enter_context(self.hosts[index])
        self.callback(os.killpg, self.hosts[index].pid, signal.SIGKILL)

    def play(self, plan: list[list[float]]) -> None:
        """Gives each host the times at which it is to send."""
        for index, times in enumerate(plan):
            print(json.dumps(times), file=self.hosts[index].stdin, flush=True)

    def arrivals(self, index: int) -> dict[tuple[str, int], float]:
        """When each message first reached this host."""
        lines = (self.folder / str(index) / "arrivals").read_text().split("\n")[:-1]
        return {(kind, int(number)): float(at) for kind, number, at in map(str.split, reversed(lines))}

    def is_connected(self) -> bool:
        has_telemetry = all((TELEMETRY, PROBE) in self.arrivals(index) for index in range(HOSTS - 1))
        return has_telemetry and (CONFIRM, PROBE) in self.arrivals(0)

    def has_dead_host(self) -> bool:
        flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
        return any(os.waitid(os.P_PID, host.pid, flags) for host in self.hosts.values())
