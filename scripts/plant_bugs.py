#!/usr/bin/env python3
"""Plants the bugs of planted_bugs.toml in a copy of the tree, and shows what catches each.

The copy is built once, with each bug behind a switch, and run with one switched on at a
time. A test or swarm seed counts only if it passes with none. Exits 1 if any bug gets through.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BUGS = ROOT / "scripts" / "planted_bugs.toml"
SCRATCH = ROOT / "target" / "planted-bugs"
TREE = SCRATCH / "tree"
SWITCH = "PLANTED_BUG"
AREAS = [main.parent.name for main in ROOT.glob("crates/suites/tests/*/main.rs")]


@dataclass(frozen=True)
class Bug:
    name: str
    suite: str
    path: str
    sound: str
    broken: str

    def plant(self, source: str) -> str:
        if (count := source.count(self.sound)) != 1:
            sys.exit(
                f"{self.name}: {self.sound!r} is in {self.path} {count} times, not once;"
                f" update {BUGS.name} to match the code"
            )
        is_on = (
            "static IS_ON: std::sync::OnceLock<bool> = std::sync::OnceLock::new();"
            f' *IS_ON.get_or_init(|| std::env::var("{SWITCH}").is_ok_and(|bug| bug == "{self.name}"))'
        )
        choice = f"if {{ {is_on} }} {{ {self.broken} }} else {{ {self.sound} }}"
        # Bare parentheses would bury a build's errors in warnings.
        return source.replace(self.sound, f"std::convert::identity({choice})")


def planted_sources(bugs: list[Bug]) -> dict[Path, str]:
    sources: dict[Path, str] = {}
    for bug in bugs:
        path = Path("crates", bug.path)
        sources[path] = bug.plant(sources.get(path) or (ROOT / path).read_text())
    return sources


def copy_tree(sources: dict[Path, str]) -> None:
    shutil.rmtree(TREE, ignore_errors=True)
    tracked = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
    for name in tracked.rstrip("\0").split("\0"):
        (TREE / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, TREE / name)
    for path, source in sources.items():
        (TREE / path).write_text(source)


def cargo(bug: str, *args: str, verdict: str) -> str:
    """Stops unless the output has `verdict`, so that a failed build is no catch."""
    env = os.environ | {"CARGO_TARGET_DIR": str(SCRATCH / "target"), SWITCH: bug}
    run = subprocess.run(["cargo", *args], cwd=TREE, env=env, capture_output=True, text=True, check=False)
    if verdict not in run.stdout:
        sys.exit(f"cargo {' '.join(args)} gave no verdict:\n{run.stderr}")
    return run.stdout


def failing_tests(bug: str, jobs: int, suite: str = "") -> set[str]:
    output = cargo(
        bug,
        *("test", f"-j{jobs}", "-p", "echelon-suites", "--no-fail-fast", *(f"--test={it}" for it in AREAS)),
        *("--", "--include-ignored", f"--test-threads={jobs}", suite),
        verdict="test result:",
    )
    return set(re.findall(r"^test (\S+) \.\.\. FAILED", output, re.MULTILINE))


def failing_seeds(bug: str, jobs: int, seeds: int) -> set[int]:
    """Lateness on a bad link is partly chance, and catches nothing."""
    output = cargo(
        bug,
        *("run", f"-j{jobs}", "-p", "echelon", "--", "sim", f"--swarm=1..{seeds}", f"--threads={jobs}"),
        verdict="were wrong",
    )
    return set(map(int, re.findall(r"^seed (\d+) failed: (?:wrong|late, with no bad)", output, re.MULTILINE)))


def main() -> int:
    bugs = [Bug(name, **fields) for name, fields in tomllib.loads(BUGS.read_text()).items()]
    names = [bug.name for bug in bugs]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=names, action="append", metavar="NAME", help="this bug alone")
    parser.add_argument("--seeds", type=int, default=20, help="swarm seeds to run")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="cores to use")
    parser.add_argument("--check", action="store_true", help="only check that each bug fits the code")
    args = parser.parse_args()
    sources = planted_sources(bugs)
    if args.check:
        return 0

    copy_tree(sources)
    old_tests, old_seeds = failing_tests("", args.jobs), failing_seeds("", args.jobs, args.seeds)
    print(f"failing with no bug: {sorted(old_tests)}, seeds {sorted(old_seeds)}", flush=True)
    chosen = [bug for bug in bugs if bug.name in (args.only or names)]
    missed = []
    for bug in chosen:
        tests = failing_tests(bug.name, args.jobs, f"{bug.suite}::") - old_tests
        tests = tests or failing_tests(bug.name, args.jobs) - old_tests
        seeds = failing_seeds(bug.name, args.jobs, args.seeds) - old_seeds
        print(
            f"{bug.name:36} {len(tests):2} tests {len(seeds):3} seeds  {min(tests, default='')}", flush=True
        )
        if not tests and not seeds:
            missed.append(bug.name)
    print(f"not caught: {missed}" if missed else f"all {len(chosen)} were caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
