"""A small incident of real processes, on their default ports."""

import json
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

DEVICE, OTHER_DEVICE, CREW = "d1-s1-c1-u1", "d1-s1-c1-u2", "d1-s1-c1"
# It only keeps a failure from hanging.
PATIENCE_S = 120


def eventually(attempt: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return result


class IncidentTest(unittest.TestCase):
    """Each test has an incident of its own, with nothing running yet."""

    shape = "1x1x1x2"
    kbps = 1000
    init_options: tuple[str, ...] = ()

    def setUp(self) -> None:
        self.assertEqual([name for _, name in socket.if_nameindex()], ["lo"], "use scripts/interop")
        self.home = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(self.stop_all)
        self.run_verb("init", "--shape", self.shape, "--kbps", str(self.kbps), *self.init_options)

    def _callTestMethod(self, method: Callable[[], None]) -> None:
        try:
            method()
        except Exception as error:
            for name in self.running:
                error.add_note(self.describe(name))
            raise

    def describe(self, name: str) -> str:
        """What a process was doing, for the report of a failure."""
        log = self.home / f"{name}.log"
        lines = log.read_text().splitlines()[-8:] if log.exists() else []
        self.running[name].send_signal(signal.SIGCONT)
        status = self.attempt("status", "--node", name).stdout
        return "\n".join([f"--- {name}, with exit code {self.running[name].poll()}", *lines, status])

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = ["echelon", *words]
        return subprocess.run(
            command, check=False, cwd=self.home, capture_output=True, text=True, timeout=PATIENCE_S
        )

    def run_verb(self, *words: str) -> str:
        ran = self.attempt(*words)
        self.assertEqual(ran.returncode, 0, ran.stderr)
        return ran.stdout

    def read(self, *words: str) -> Any:
        return json.loads(self.run_verb(*words, "--json"))

    def log(self, name: str) -> list[Any]:
        whole_lines = (self.home / f"{name}.log").read_text().split("\n")[:-1]
        return [json.loads(line) for line in whole_lines]

    def logged(self, name: str, message: str) -> Any:
        return eventually(lambda: [entry for entry in self.log(name) if entry["message"] == message])[0]

    def start(self, name: str, *words: str) -> Any:
        """Starts the node of this name, or else the command in `words`."""
        command = ["echelon", *(words or ["node", f"incident/nodes/{name}"]), "--log-format", "json"]
        with (self.home / f"{name}.log").open("wb") as log:
            self.running[name] = subprocess.Popen(command, cwd=self.home, stderr=log)
        return self.logged(name, "running")

    def stop(self, name: str) -> None:
        process = self.running.pop(name)
        process.kill()
        process.wait()

    def stop_all(self) -> None:
        for name in list(self.running):
            self.stop(name)

    def start_all(self) -> None:
        names = sorted((folder.name for folder in (self.home / "incident/nodes").iterdir()), key=len)
        for name in names:
            self.start(name)
        for name in names:
            eventually(lambda: self.read("status", "--node", name)["state"] == "ready")  # noqa: B023
