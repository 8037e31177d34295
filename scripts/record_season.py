#!/usr/bin/env python3
"""Archives a released binary's folders and answers after a season with a deputy, a changed tree, hosted units and messages.

`crates/cli/tests/upgrade/season.rs` opens the archive.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from record_overruled import archive
from record_release import Incident

ROSTER = """division,strike team,crew,device,medic
d1,s1,c1,a1,yes
d1,s1,c1,a2,
d1,s2,c2,b1,
d1,{lookout},lookout,
d2,s3,c3,e1,yes
d2,s3,c4,told,
d2,s3,c5,gone,
d2,s3,c6,untold,
d2,s4,c7,late,
"""
RADIOS = ["a1", "a2", "b1", "lookout", "e1", "told", "gone", "untold", "late"]
AREA = {"type": "Polygon", "coordinates": [[[150, -34], [151, -34], [151, -33], [150, -33], [150, -34]]]}


def add_units(incident: Incident) -> None:
    for name, line in [
        ("Engines", "unit add Engines --under d2"),
        ("Engine7", "unit add Engine7 --under Engines"),
        ("Direct", "unit add Direct --under d1 --tier crew"),
        ("engineer", "enrol engineer --crew Engine7"),
        ("sawyer", "enrol sawyer --crew Direct"),
        ("dozer", "enrol dozer --crew d2 --node ic2"),
        ("runner", "enrol runner --crew ic"),
    ]:
        incident.until(line)
        incident.start(name)


def change_units(incident: Incident) -> None:
    """`s4` and `c6` are off, so the one's move and the other's retirement are still awaited."""
    incident.order("order notice s1 before-the-theft --node s1", 2)
    incident.until("unit move s2 --under d2 --node ic2")
    incident.until("unit rate d2 512")
    incident.until("unit retire c4")
    time.sleep(10)
    incident.kill("c4", "told", "c5", "gone", "c6", "untold", "s4", "c7", "late", "s1", "c3")
    for line in ["retire c5 --gone", "retire c6", "move s4 --under d1", "replace s1 --stolen", "replace c3"]:
        incident.until(f"unit {line}")
    incident.start("s1", "c3")


def talk(incident: Incident) -> None:
    for sender, to in [("a1", "c1"), ("b1", "ic"), ("dozer", "d2"), ("Engines", "ic")]:
        incident.until(f"say {to} from-{sender} --node {sender} --key said --wait")
    incident.until("duty off --node a2")
    incident.until("mayday rolled-over --node dozer")
    incident.until("mayday cut-off --node runner")
    cleared = incident.until("mayday stung --node engineer")["id"]
    incident.until(f"clear {cleared} safe --node ic2")


def play(incident: Incident) -> dict[str, Any]:
    incident.start(*(folder.name for folder in (incident.home / "incident/nodes").iterdir()))
    incident.order("order notice ic day-one", len(RADIOS))
    add_units(incident)
    change_units(incident)
    talk(incident)
    (incident.home / "area.json").write_text(json.dumps(AREA))
    incident.until("emit --node a1 --position=-33.5,150.5")
    incident.until("emit --node a2 --position=-30,140")
    incident.order("order evacuate c1 drainage --area area.json", 1)
    incident.order("order notice b1 listed --and Engines --node ic2", 2)
    evacuation = incident.order("order evacuate ic south --node ic2", 9)
    incident.until(f"reply {evacuation} unable blocked --node dozer")
    # Devices save others' records every 30 s.
    time.sleep(40)

    radios = ["a1", "a2", "b1", "lookout", "engineer", "sawyer", "dozer", "runner"]
    return answers(incident, radios, ["ic", "ic2", "d1", "d2", "a1", "dozer"]) | {"evacuation": evacuation}


def answers(incident: Incident, radios: list[str], recorders: list[str]) -> dict[str, Any]:
    """What each running node answers, with the inboxes of `radios` and the records of `recorders`."""
    reads = {name: ["units", "orders", "maydays", "messages"] for name in incident.running}
    orders = [f"orders {command['id']}" for command in incident.until("orders --all")["commands"]]
    for post in ["ic", "ic2"]:
        reads[post] += [*orders, "roster"]
    for radio in radios:
        reads[radio].append("inbox")
    return {
        "reads": {
            name: {line: incident.until(f"{line} --node {name}") for line in lines}
            for name, lines in reads.items()
        },
        "records": {name: incident.run(f"record --json --node {name}").stdout.decode() for name in recorders},
    }


def record(binary: Path, target: Path, roster: str, story: Callable[[Incident], dict[str, Any]]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        incident = Incident(binary.resolve(), Path(folder))
        (incident.home / "roster.csv").write_text(roster)
        incident.run("init --roster roster.csv --deputy --kbps 1000 --base-port 17400").check_returncode()
        try:
            replies = story(incident)
        finally:
            incident.kill(*incident.running)
        archive(incident.home, target, replies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("archive", type=Path, help="the .tar.gz to write")
    parser.add_argument("--plain", action="store_true", help="begin with no hosted unit, for directory 3")
    args = parser.parse_args()
    record(args.binary, args.archive, ROSTER.format(lookout="s5,c8" if args.plain else "-,-"), play)


if __name__ == "__main__":
    main()
