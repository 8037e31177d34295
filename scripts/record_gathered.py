#!/usr/bin/env python3
"""Archives release 0.2's folders after a team has reassigned radios to the crew that they were in, and `ic` one that is off.

Usage: record_gathered.py BINARY ARCHIVE. `crates/cli/tests/upgrade.rs` opens the archive.
"""

import time

from record_overruled import record
from record_release import FIRST, UNITS, Incident


def play(incident: Incident) -> None:
    incident.start(*UNITS, FIRST)
    first = incident.until("order reassign d1-s1-c1 --to d1-s1-c1 --node d1-s1")
    incident.until(f"orders {first['id']}", lambda roll_call: roll_call["applied"] == 1)
    time.sleep(3)
    incident.kill(FIRST)
    incident.until(f"order reassign {FIRST} --to d1-s1-c3")
    time.sleep(3)


if __name__ == "__main__":
    record(play)
