#!/usr/bin/env python3
"""Plants bugs in a copy of the tree, one at a time, and shows what catches each.

A test or swarm seed counts only if it passes without the bug. Exits 1 if any bug gets
through.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SCRATCH = ROOT / "target" / "planted-bugs"
TREE = SCRATCH / "tree"
SUITES = ["field::", "field_", "authentic", "api_", "hostile_wire::", "lost_disks::"]


@dataclass(frozen=True)
class Bug:
    name: str
    path: str
    """Under crates/."""
    sound: str
    """Part of one line, found once in that file."""
    broken: str


BUGS = [
    Bug(
        "confirm-before-fsync",
        "node/src/persist.rs",
        "self.saver.out = Some(batch);",
        "for effect in &batch.effects { if let &Effect::Receipt(id, rung) = effect {"
        " self.merge_receipts(id, rung, &echelon_crdt::IdSet::of(self.me.0), None) } }"
        " self.saver.out = Some(batch);",
    ),
    Bug(
        "reply-before-fsync",
        "node/src/persist.rs",
        "self.saver.out = Some(batch);",
        "for (id, reply) in batch.acknowledgments.drain(..) {"
        " self.outputs.push_back(Output::Reply(id, Ok(reply))) }"
        " self.saver.out = Some(batch);",
    ),
    Bug(
        "reuse-ids-after-restart",
        "node/src/lib.rs",
        "let incarnation = random.random();",
        "let incarnation = [1; 4];",
    ),
    Bug(
        "keep-mover-in-old-crew",
        "node/src/replica/mod.rs",
        "(true, false) => devices.remove(device.0),",
        "(true, false) => {}",
    ),
    Bug(
        "skip-a-gap",
        "crdt/src/order.rs",
        "if !reached {",
        "if !reached && false {",
    ),
    Bug(
        "ignore-cancellation",
        "crdt/src/command.rs",
        "self.expired || self.cancel.is_some()",
        "self.expired",
    ),
    Bug(
        "round-ages-down",
        "node/src/telemetry/codec.rs",
        ".div_ceil(step as u64)",
        ".div_euclid(step as u64)",
    ),
    Bug(
        "refresh-a-stale-position",
        "crdt/src/track.rs",
        ".or(self.fix);",
        ".or(self.fix.map(|fix| Fix { at: sample.at, ..fix }));",
    ),
    Bug(
        "miss-a-rollback",
        "node/src/api/doubt.rs",
        "self.own.inbox.doubt(self.started_at)",
        "false",
    ),
    Bug(
        "trust-a-strangers-word",
        "node/src/progress.rs",
        "upstream.is_anchored.then_some(id)",
        "upstream.is_anchored.then_some(NodeId::IC)",
    ),
    Bug(
        "leave-starts-unordered",
        "node/src/api/writes.rs",
        "self.issuing().owed_succession() else",
        "self.issuing().owed_succession().filter(|_| false) else",
    ),
    Bug(
        "drop-criticals-when-full",
        "node/src/sync/merge_events.rs",
        "self.counters.criticals_deferred += 1;",
        "self.counters.criticals_deferred += 1; self.replica.holdings_mut(id).1.insert(number);",
    ),
    Bug(
        "trust-any-cancellation",
        "node/src/signing.rs",
        "&& cancel_holds",
        "&& (cancel_holds || true)",
    ),
    Bug(
        "confirm-for-another",
        "node/src/sync/vetting.rs",
        "*devices == IdSet::of(sender.0)",
        "devices.contains(sender.0)",
    ),
    Bug(
        "trust-a-cards-crew",
        "node/src/sync/vetting.rs",
        "tree.is_crew(card.crew.value)",
        "true",
    ),
    Bug(
        "accept-replays",
        "link/src/session.rs",
        "self.seen & bit != 0",
        "false",
    ),
]


@dataclass(frozen=True)
class Failures:
    tests: set[str]
    seeds: set[int]


def planted(root: Path, bug: Bug) -> str:
    source = (root / "crates" / bug.path).read_text()
    if (count := source.count(bug.sound)) != 1:
        sys.exit(
            f"{bug.name}: {bug.sound!r} is in {bug.path} {count} times, not once;"
            " update BUGS to match the code"
        )
    return source.replace(bug.sound, bug.broken)


def copy_tree() -> None:
    shutil.rmtree(TREE, ignore_errors=True)
    tracked = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
    for name in tracked.rstrip("\0").split("\0"):
        (TREE / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, TREE / name)


def cargo(*args: str, verdict: str) -> str:
    """Stops unless the output has `verdict`, so that a failed build is no catch."""
    env = os.environ | {"CARGO_TARGET_DIR": str(SCRATCH / "target")}
    run = subprocess.run(["cargo", *args], cwd=TREE, env=env, capture_output=True, text=True, check=False)
    if verdict not in run.stdout:
        sys.exit(f"cargo {' '.join(args)} gave no verdict:\n{run.stderr}")
    return run.stdout


def failures(seeds: int, jobs: int) -> Failures:
    tests = cargo(
        *("test", f"-j{jobs}", "-p", "echelon-sim", "--test=cluster"),
        *("--", f"--test-threads={jobs}", *SUITES),
        verdict="test result:",
    )
    swarm = cargo(
        *("run", f"-j{jobs}", "-p", "echelon"),
        *("--", "sim", f"--swarm=1..{seeds}", f"--threads={jobs}"),
        verdict="seeds passed",
    )
    return Failures(
        set(re.findall(r"^test (\S+) \.\.\. FAILED", tests, re.MULTILINE)),
        set(map(int, re.findall(r"^seed (\d+) failed", swarm, re.MULTILINE))),
    )


def failures_with(bug: Bug, seeds: int, jobs: int) -> Failures:
    path = TREE / "crates" / bug.path
    sound = path.read_text()
    path.write_text(planted(TREE, bug))
    found = failures(seeds, jobs)
    path.write_text(sound)
    return found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    names = [bug.name for bug in BUGS]
    parser.add_argument("--only", choices=names, action="append", help="this bug alone")
    parser.add_argument("--seeds", type=int, default=60, help="swarm seeds to run")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="cores to use")
    parser.add_argument("--check", action="store_true", help="only check that each bug fits the code")
    args = parser.parse_args()
    bugs = [bug for bug in BUGS if bug.name in (args.only or names)]
    for bug in bugs:
        planted(ROOT, bug)
    if args.check:
        return 0

    copy_tree()
    before = failures(args.seeds, args.jobs)
    print(f"failing with no bug: {sorted(before.tests)}, seeds {sorted(before.seeds)}")
    missed = []
    for bug in bugs:
        after = failures_with(bug, args.seeds, args.jobs)
        tests, seeds = after.tests - before.tests, after.seeds - before.seeds
        example = min(tests, default="")
        row = f"{bug.name:26} {len(tests):2} tests {len(seeds):3} seeds  {example}"
        print(row, flush=True)
        if not tests and not seeds:
            missed.append(bug.name)
    print(f"not caught: {missed}" if missed else f"all {len(bugs)} were caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
