#!/usr/bin/env python3
"""Archives a released binary's folders and answers after a post's theft, with orders and a message that follow moved crews.

Usage: record_moves.py BINARY ARCHIVE. `crates/cli/tests/upgrade/moves.rs` opens the archive.
"""

import sys
import time
from pathlib import Path
from typing import Any

from record_release import Incident
from record_season import answers, record

ROSTER = """division,strike team,crew,device
d1,s1,stays,a1
d1,s1,stays,a2
d1,s1,moved,b1
d1,s1,moved,asleep
d1,s1,early,spared
d1,s1,unaware,behind
d1,s2,heard,c1
d1,s2,unheard,beyond
d2,s3,other,e1
d2,s4,last,f1
"""


def move(incident: Incident, unit: str, parent: str, node: str = "ic") -> None:
    """Returns once both posts know that the unit has saved its move."""
    incident.until(f"unit move {unit} --under {parent} --node {node}")
    incident.until(f"status --node {unit}", lambda status: status["parent"] == parent)

    def is_saved(tree: Any) -> bool:
        row = next(row for row in tree["units"] if row["name"] == unit)
        return row["parent"] == parent and not row.get("also_under")

    for post in ["ic", "ic2"]:
        incident.until(f"units --node {post}", is_saved)


def steal_the_deputy(incident: Incident) -> None:
    """The deputy's enrolment of `hired` stays valid, and its later deeds become void."""
    for device in ["a1", "b1"]:
        incident.until(
            f"emit --node {device} --critical --kind mayday --text trapped --position=-33.5,150.25"
        )
    mayday = incident.until("maydays --node ic2", lambda maydays: maydays["total"] == 2)["maydays"][0]["id"]
    incident.until("enrol hired --crew moved --node ic2")
    incident.start("hired")
    time.sleep(5)
    last_valid = incident.until("post deeds ic2 --back 0")["deeds"][-1]
    time.sleep(10)
    for line in [
        "enrol planted --crew stays",
        "unit add Decoy --under d2",
        "revoke f1",
        f"clear {mayday} safe",
    ]:
        incident.until(f"{line} --node ic2")
    move(incident, "last", "s3", "ic2")
    time.sleep(5)
    incident.kill("ic2")
    incident.run("post replace ic2").check_returncode()
    incident.start("ic2")
    time.sleep(10)
    incident.until(f"post revoke ic2 --after {last_valid['id']} --unsure void --earlier void")
    incident.kill("f1")
    incident.start("f1")
    incident.until("status --node last", lambda status: status["parent"] == "s4")
    incident.until("maydays", lambda maydays: maydays["total"] == 2)


def play(incident: Incident) -> dict[str, Any]:
    incident.start(*(folder.name for folder in (incident.home / "incident/nodes").iterdir()))
    steal_the_deputy(incident)
    move(incident, "early", "s3")
    time.sleep(20)

    incident.kill("asleep", "hired", "unaware", "behind", "unheard", "beyond")
    evacuations = {
        "s1": incident.order("order evacuate s1 from-the-team --node s1", 3),
        "d1": incident.order("order evacuate d1 from-the-division --node d1", 4),
        "ic": incident.order("order evacuate s1 from-command", 3),
    }
    message = incident.until("say s1 spot-fire --node a1")["id"]
    incident.until("messages --node b1", lambda messages: "spot-fire" in str(messages))
    move(incident, "moved", "s3")
    move(incident, "moved", "s4", "ic2")
    move(incident, "s2", "d2")
    incident.until("unit move unaware --under s3")
    # Devices save others' records every 30 s.
    time.sleep(40)

    radios = ["a1", "a2", "b1", "spared", "c1", "e1", "f1"]
    return answers(incident, radios, ["ic", "ic2", "d1", "b1"]) | {
        "evacuations": evacuations,
        "message": message,
    }


if __name__ == "__main__":
    record(Path(sys.argv[1]), Path(sys.argv[2]), ROSTER, play)
