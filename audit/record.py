"""The record of a run: one JSON object a line. Times are seconds on the audit's monotonic clock."""

import json
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, TextIO
from urllib.parse import parse_qsl

Json = Any


@dataclass
class Call:
    """One HTTP call. `status` is 0 if no reply came; `boot` counts the node's starts."""

    node: str
    boot: int
    method: str
    path: str
    body: Json
    key: str | None
    purpose: str
    start: float
    end: float
    status: int
    reply: Json

    @property
    def ok(self) -> bool:
        return 200 <= self.status < 300

    @property
    def stale(self) -> bool:
        return self.ok and bool(self.reply.get("stale"))

    @property
    def route(self) -> str:
        return self.path.partition("?")[0]

    @property
    def query(self) -> dict[str, str]:
        return dict(parse_qsl(self.path.partition("?")[2]))

    def __str__(self) -> str:
        return f"{self.node} {self.method} {self.path} at {self.start:.2f}"


@dataclass
class Fault:
    """`kill` and `pause` stop `nodes[0]`. `cut` parts `nodes` from the rest. `mute` loses what
    `nodes[0]` sends to `nodes[1]`. A kill with `disk` old goes back to the data of `copied`, and so does
    one with `disk` overwritten, in the same files. One with `disk` swapped changes to the node's other disk.
    During `full`, the node's disk takes no writes, and no path through it is counted on.
    A `stray`, `nodes[0]`, hears only `nodes[1]`. In a `bridge` a repeater, `nodes[0]`, hears the other nodes.
    During a `stall` the audit itself hardly ran, nor its relay, so no link is counted on."""

    kind: str
    nodes: list[str]
    start: float
    end: float = float("inf")
    disk: str = "kept"
    copied: float = 0.0

    def blocks(self, source: str, target: str) -> bool:
        if self.kind == "cut":
            return (source in self.nodes) != (target in self.nodes)
        if self.kind == "mute":
            return [source, target] == self.nodes
        if self.kind in ("stray", "bridge"):
            return (
                self.kind == "stray"
                and self.nodes[0] in (source, target)
                and {source, target} != {*self.nodes}
            )
        return self.kind == "stall" or self.nodes[0] in (source, target)

    def __str__(self) -> str:
        disk = "" if self.disk == "kept" else f", disk {self.disk}"
        disk += f", as of {self.copied:.1f}" if self.copied else ""
        return f"{self.start:.1f} to {self.end:.1f}: {self.kind} {' '.join(self.nodes)}{disk}"


@dataclass
class Note:
    """Anything else: the plan, the start of a phase, or a tally."""

    name: str
    at: float
    value: Json


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    notes: dict[str, Note] = field(default_factory=dict)

    @staticmethod
    def parse(lines: Iterable[str]) -> "Record":
        record = Record()
        for line in lines:
            fields = json.loads(line)
            match fields.pop("type"):
                case "Call":
                    record.calls.append(Call(**fields))
                case "Fault":
                    record.faults.append(Fault(**fields))
                case _:
                    record.notes[fields["name"]] = Note(**fields)
        record.calls.sort(key=lambda call: call.end)
        return record


class Recorder:
    def __init__(self, file: TextIO) -> None:
        self._file = file
        self._zero = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._zero

    def write(self, entry: Call | Fault | Note) -> None:
        self._file.write(json.dumps({"type": type(entry).__name__, **vars(entry)}) + "\n")

    def note(self, name: str, value: Json = None) -> None:
        self.write(Note(name, self.now(), value))
