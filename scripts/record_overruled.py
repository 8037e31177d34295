#!/usr/bin/env python3
"""Archives a released binary's folders after a team's reassignment has overruled two of `ic`'s.

Usage: record_overruled.py BINARY ARCHIVE. `crates/cli/tests/upgrade.rs` opens the archive.
"""

import json
import signal
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from record_release import FIRST, ROSTER, UNITS, Incident


def play(incident: Incident) -> None:
    below = [*UNITS[1:], FIRST]
    incident.start("ic", *below)
    time.sleep(3)
    incident.kill(*below)
    for crew in ["d1-s1-c1", "d1-s1-c2"]:
        incident.until(f"order reassign {FIRST} --to {crew}")
    incident.running["ic"].send_signal(signal.SIGSTOP)
    incident.start(*below)
    incident.until(f"order reassign {FIRST} --to d1-s1-c3 --node d1-s1")
    incident.until(f"status --node {FIRST}", lambda status: status["parent"] == "d1-s1-c3")
    incident.running["ic"].send_signal(signal.SIGCONT)
    incident.until(f"inbox --node {FIRST}", lambda inbox: len(inbox["entries"]) == 3)
    time.sleep(3)
    assert incident.until(f"status --node {FIRST}")["parent"] == "d1-s1-c3"


def init(binary: Path, home: Path) -> Incident:
    incident = Incident(binary, home)
    (home / "roster.csv").write_text(ROSTER)
    incident.run("init --roster roster.csv --no-neighbours --kbps 1000 --base-port 17300").check_returncode()
    return incident


def archive(home: Path, target: Path, answers: dict[str, Any] | None = None) -> None:
    (home / "answers.json").write_text(json.dumps(answers or {}))
    for note in list(home.rglob("bound.toml")):
        note.unlink()
    with tarfile.open(target, "w:gz") as file:
        for entry in sorted(home.iterdir()):
            file.add(entry, entry.name)


def record(story: Callable[[Incident], None]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        incident = init(Path(sys.argv[1]).resolve(), Path(folder))
        try:
            story(incident)
        finally:
            incident.kill(*incident.running)
        archive(incident.home, Path(sys.argv[2]))


if __name__ == "__main__":
    record(play)
