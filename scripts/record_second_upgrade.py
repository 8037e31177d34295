#!/usr/bin/env python3
"""Archives folders that release 0.2.0 and a build with wire format 3 have written in turn.

Usage: record_second_upgrade.py FIRST SECOND ARCHIVE. `crates/cli/tests/upgrade.rs` opens the archive.
"""

import sys
import tempfile
import time
from pathlib import Path

from record_overruled import archive, init
from record_release import BYSTANDER, FIRST, RESIDENT, UNITS, Incident

CREW, AWAY = "d1-s1-c3", "d1-s1-c2"


def move(incident: Incident, device: str, crew: str) -> None:
    incident.until(f"move {crew} --node {device}")
    incident.until(
        f"roster {crew}", lambda roster: device in [member["device"] for member in roster["members"]]
    )


def play(incident: Incident, second: Path) -> None:
    """Both residents obey. One goes home under the first build, and a newcomer joins under the second."""
    devices = [FIRST, RESIDENT, BYSTANDER]
    incident.start(*UNITS, *devices)
    incident.order(f"order reassign {CREW} --to {AWAY}", 2)
    move(incident, RESIDENT, CREW)
    restart_on(incident, second)
    move(incident, FIRST, CREW)


def restart_on(incident: Incident, binary: Path) -> None:
    names = stop(incident)
    incident.binary = binary
    incident.start(*names)


def stop(incident: Incident) -> list[str]:
    """The units save what they hold within a second."""
    time.sleep(3)
    names = list(incident.running)
    for name in names:
        process = incident.running.pop(name)
        process.terminate()
        process.wait()
    return names


def main() -> None:
    first, second, target = (Path(argument).resolve() for argument in sys.argv[1:4])
    with tempfile.TemporaryDirectory() as folder:
        incident = init(first, Path(folder))
        try:
            play(incident, second)
        finally:
            stop(incident)
        archive(incident.home, target)


if __name__ == "__main__":
    main()
