"""A radio with its TAK gateway, and the faults that can befall them."""

import json
import re
import shutil
import signal
import tempfile
import xml.etree.ElementTree as ET
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import Any

from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE, IncidentTest, eventually

UNITS = [CREW, "d1-s1", "d1", "ic"]


def number(chat: ET.Element) -> str:
    [found] = re.findall(r"\nOrder (\d{4}) ", remarks(chat))
    return str(found)


class GatewayCase(IncidentTest):
    shape = "1x1x1x1"

    def setUp(self) -> None:
        # The gateway does not wait for a slow disk, so one would make it a race what a kill loses.
        self.memory = self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))
        super().setUp()

    def gateway(self, node: str = DEVICE, port: int = 8087) -> None:
        """Starts it, or kills it and starts it again."""
        if f"tak-{node}" in self.running:
            self.stop(f"tak-{node}")
        self.start(
            f"tak-{node}", "tak", "--node", node, "--listen", f"127.0.0.1:{port}", "--certs", self.memory
        )

    def await_memory(self, holds: Callable[[Any], object]) -> None:
        """The gateway writes in the background whatever it has promised to no handset."""
        file = Path(self.memory, "memory-8087.json")
        eventually(lambda: file.exists() and holds(json.loads(file.read_text())))

    def await_call_done(self) -> None:
        """A gateway that is killed sooner confirms the call again when it starts."""
        self.await_memory(lambda memory: memory["calls"] and not memory["errands"]["waiting"])

    def nameless(self, uid: str = "ANDROID-1", port: int = 8087, skew_s: float = 0) -> Handset:
        handset = Handset(port, uid, timedelta(seconds=skew_s))
        self.addCleanup(handset.socket.close)
        return handset

    def handset(self, uid: str = "ANDROID-1", port: int = 8087) -> Handset:
        handset = self.nameless(uid, port)
        handset.settle()
        return handset

    def alone(self) -> Handset:
        self.start(DEVICE)
        self.gateway()
        return self.handset()

    def in_contact(self) -> Handset:
        self.start_all()
        self.await_contact()
        self.gateway()
        return self.handset()

    def reaches_command(self) -> bool:
        return bool(self.read("status", "--node", DEVICE)["chain"][-1]["in_reach"])

    def await_contact(self) -> None:
        eventually(lambda: self.reaches_command() and not self.read("maydays", "--node", DEVICE)["stale"])

    def pause(self, *nodes: str) -> None:
        for node in nodes:
            self.running[node].send_signal(signal.SIGSTOP)

    def resume(self, *nodes: str) -> None:
        for node in nodes:
            # A process that is stopped when the tests' own shell ends is hung up on.
            self.assertIsNone(self.running[node].poll(), f"{node} was killed during its pause")
            self.running[node].send_signal(signal.SIGCONT)

    def back_up(self) -> None:
        self.stop(DEVICE)
        self.back_up_stopped()
        self.start(DEVICE)

    def back_up_stopped(self) -> None:
        shutil.copytree(self.home / "incident/nodes" / DEVICE / "data", self.home / "backup")

    def lose_disk(self, *, has_backup: bool = False) -> None:
        """Leaves the radio's node stopped."""
        self.stop(DEVICE)
        data = self.home / "incident/nodes" / DEVICE / "data"
        shutil.rmtree(data)
        if has_backup:
            shutil.copytree(self.home / "backup", data)

    def order(self, *words: str) -> str:
        return str(self.read("order", *words)["id"])

    def maydays(self, node: str = DEVICE) -> list[Any]:
        return list(self.read("maydays", "--node", node)["maydays"])

    def texts(self, node: str = DEVICE) -> list[str]:
        return [mayday["text"] for mayday in self.maydays(node)]

    def saved(self, kind: str, node: str = DEVICE) -> list[str]:
        events = self.read("events", "--node", node, "--class", "critical")["events"]
        return [event["text"] for event in events if event["kind"] == kind]

    def telemetry(self) -> list[Any]:
        return list(self.read("events", "--node", DEVICE, "--class", "telemetry")["events"])

    def latitudes(self) -> list[float]:
        return [event["position"]["lat"] for event in self.telemetry() if event["position"]]
