#!/usr/bin/env python3
"""Runs a small incident on a released binary, and archives its folders with what each node answered.

`crates/cli/tests/upgrade.rs` opens the archive with today's code.
"""

import argparse
import json
import shutil
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

UNITS = ["ic", "d1", "d1-s1", "d1-s1-c1", "d1-s1-c2", "d1-s1-c3"]
FIRST, MOVER, THIRD = DEVICES = ["d1-s1-c1-u1", "d1-s1-c1-u2", "d1-s1-c2-u1"]
LEAVER, REPLACED, REVOKED = LATECOMERS = ["Peña", "Engine#12", "stolen"]
RESIDENT, VISITOR, BYSTANDER = THIRD_CREW = ["resident", "visitor", "bystander"]
# Neither d1-s1-c2-u2 nor the enrolled device is ever started, so every order is news to them.
ENROLLED = "drone"
ROSTER = f"""division,strike team,crew,device,kind,medic,pump_lpm
d1,d1-s1,d1-s1-c1,{FIRST},handheld,,
d1,d1-s1,d1-s1-c1,{MOVER},handheld,,
d1,d1-s1,d1-s1-c1,{LEAVER},handheld,yes,
d1,d1-s1,d1-s1-c2,{THIRD},,,
d1,d1-s1,d1-s1-c2,d1-s1-c2-u2,,yes,
d1,d1-s1,d1-s1-c2,{REPLACED},engine,,1900
d1,d1-s1,d1-s1-c2,{VISITOR},,,
d1,d1-s1,d1-s1-c3,{RESIDENT},,,
d1,d1-s1,d1-s1-c3,{BYSTANDER},,,
"""
KEYED = [
    "order evacuate ic south --key first-order",
    f"emit --node {FIRST} --critical --kind mayday --text trapped --position=-33.5,150.25 --key first-mayday",
    f"enrol {ENROLLED} --crew d1-s1-c2 --kind drone --capability dozer=1 --key first-enrolment",
]
# A command is swept an hour after it ends, at a compaction, which comes every ten minutes.
SWEEP_S = 71 * 60


class Incident:
    def __init__(self, binary: Path, home: Path) -> None:
        self.binary, self.home = binary, home
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def run(self, line: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [self.binary, *line.split()],
            cwd=self.home,
            capture_output=True,
            check=False,
        )

    def until(self, line: str, holds: Callable[[Any], bool] = lambda _: True) -> Any:
        for _ in range(600):
            ran = self.run(f"{line} --json")
            if ran.returncode == 0 and holds(reply := json.loads(ran.stdout)):
                return reply
            time.sleep(0.2)
        raise SystemExit(f"{line}: {ran.stdout!r} {ran.stderr!r}")

    def spawn(self, name: str, *options: str) -> None:
        command = [str(self.binary), "node", f"incident/nodes/{name}", "--log=warn", *options]
        self.running[name] = subprocess.Popen(command, cwd=self.home)

    def start(self, *names: str) -> None:
        for name in names:
            self.spawn(name)
        for name in names:
            self.until(f"status --node {name}", lambda status: status["state"] == "ready")

    def kill(self, *names: str) -> None:
        for name in names:
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def order(self, line: str, applied: int) -> str:
        command: str = self.until(line)["id"]
        self.until(f"orders {command}", lambda roll_call: roll_call["applied"] == applied)
        return command


def change_the_roster(incident: Incident) -> None:
    incident.until(KEYED[2])
    incident.until(f"enrol {REVOKED} --crew d1-s1-c2")
    incident.start(*LATECOMERS)
    for device in LATECOMERS:
        incident.until(f"emit --node {device} --position=-33.4,150.4 --reading humidity_pct=12")
    incident.until("positions", lambda positions: len(positions["features"]) == len(DEVICES + LATECOMERS))
    incident.kill(REPLACED, REVOKED)
    incident.until(f"revoke {REVOKED}")
    incident.until(f"enrol {REPLACED} --replace")
    incident.start(REPLACED)


def clear_maydays(incident: Incident) -> None:
    for device, clearer in [(MOVER, "d1"), (THIRD, THIRD)]:
        mayday = incident.until(f"mayday cleared-by-{clearer} --node {device}")["id"]
        incident.until("maydays", lambda maydays: maydays["total"] == 2)
        incident.until(f"clear {mayday} safe --node {clearer}")
        incident.until("maydays", lambda maydays: maydays["total"] == 1)


def leave_before_an_order(incident: Incident) -> None:
    """The device comes back on an empty disk, so the standing orders are repeats to it."""
    incident.kill(LEAVER)
    shutil.rmtree(incident.home / "incident/nodes" / LEAVER / "data")
    incident.start(LEAVER)
    incident.until(
        f"inbox --node {LEAVER}", lambda inbox: "repeat" in [entry["type"] for entry in inbox["entries"]]
    )
    incident.kill(LEAVER)
    missed = incident.order("order notice d1-s1-c1 missed", 2)
    with tempfile.NamedTemporaryFile() as no_addresses:
        incident.spawn(LEAVER, f"--addresses={no_addresses.name}")
        incident.until(f"move d1-s1-c2 --node {LEAVER}")
    incident.kill(LEAVER)
    incident.start(LEAVER)
    incident.until(f"orders {missed}", lambda roll_call: roll_call["left"] == [LEAVER])


def reassign_a_crew(incident: Incident) -> None:
    """The visitor is out of reach, so the order still stands for it. The bystander had left before it was given."""
    incident.start(*THIRD_CREW)
    incident.until(f"move d1-s1-c3 --node {VISITOR}")
    incident.until(f"move d1-s1-c1 --node {BYSTANDER}")
    incident.until(
        "roster d1-s1-c3",
        lambda roster: {member["device"] for member in roster["members"]} == {RESIDENT, VISITOR},
    )
    incident.until(
        f"inbox --node {VISITOR}",
        lambda inbox: sum(entry["type"] != "cancelled" for entry in inbox["entries"]) == 3,
    )
    incident.kill(VISITOR)
    incident.order("order reassign d1-s1-c3 regroup --to d1-s1-c2", 1)


def play(incident: Incident, sweep: bool) -> dict[str, Any]:
    incident.start(*UNITS, *DEVICES)
    if sweep:
        incident.until(f"cancel {incident.order('order notice ic swept', 3)}")
        time.sleep(SWEEP_S)
    evacuation = incident.order(KEYED[0], 3)
    incident.until(f"reply {evacuation} accepted --node {FIRST}")
    incident.until(f"reply {evacuation} unable --node {THIRD}")
    incident.until(f"cancel {incident.order('order notice d1-s1 withdrawn --node d1', 3)}")
    incident.until(KEYED[1])
    incident.until(f"capabilities medic=1 dozer=2 --node {FIRST}")
    for start in range(2):
        for number in range(3):
            for device in DEVICES:
                reading = f"--reading wind_kph={10 * start + number}.5 --reading smoke_ppm={number}"
                incident.until(f"emit --node {device} --position=-33.{number},150.{start} {reading}")
        time.sleep(3)
        incident.kill("ic", "d1-s1-c1", FIRST)
        incident.start("ic", "d1-s1-c1", FIRST)
    incident.order(f"order reassign {MOVER} --to d1-s1-c2 --node d1-s1", 1)
    incident.until(f"move d1-s1-c1 --node {THIRD}")
    incident.until(f"emit --node {THIRD} --critical --kind spot_fire --text über")
    incident.order("order notice ic after-restarts", 3)
    incident.order("order notice d1 for-a-month --expires 3000000 --node d1", 3)
    change_the_roster(incident)
    clear_maydays(incident)
    leave_before_an_order(incident)
    reassign_a_crew(incident)
    # Devices save others' records every 30 s.
    time.sleep(40)

    orders = [f"orders {command['id']}" for command in incident.until("orders --all")["commands"]]
    everywhere = ["events", "roster d1", "orders", "maydays"]
    reads = {name: [*everywhere, "positions d1-s1-c1"] for name in UNITS[:4]}
    reads["ic"] += [*orders, "summary"]
    reads |= {name: [*everywhere, "inbox"] for name in [*DEVICES, LEAVER, REPLACED, RESIDENT, BYSTANDER]}
    return {
        "reads": {
            name: {line: incident.until(f"{line} --node {name}") for line in lines}
            for name, lines in reads.items()
        },
        "keyed": {line: incident.until(line) for line in KEYED},
        "enrolled": [ENROLLED],
        "more_units": UNITS[5:],
        "to_be_reassigned": {VISITOR: "d1-s1-c2"},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("archive", type=Path, help="the .tar.gz to write")
    parser.add_argument("--base-port", type=int, default=17000)
    parser.add_argument(
        "--no-sweep",
        action="store_true",
        help="don't wait 71 minutes for a command to be swept",
    )
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        home = Path(folder)
        incident = Incident(args.binary.resolve(), home)
        options = "--no-neighbours --kbps 1000 --capability dozer --reading smoke_ppm=1:highest"
        (home / "roster.csv").write_text(ROSTER)
        incident.run(f"init --roster roster.csv {options} --base-port {args.base_port}").check_returncode()
        try:
            (home / "answers.json").write_text(json.dumps(play(incident, not args.no_sweep)))
        finally:
            incident.kill(*incident.running)
        for note in list(home.rglob("bound.toml")):
            note.unlink()
        with tarfile.open(args.archive, "w:gz") as archive:
            for entry in sorted(home.iterdir()):
                archive.add(entry, entry.name)


if __name__ == "__main__":
    main()
