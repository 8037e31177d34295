"""Runs each plan at once, in namespaces of its own, and judges the records."""

import argparse
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from audit.field.rules import judge
from audit.record import Record

PLANS = ("links", "links-tree", "nets", "nets-tree", "links-reach", "nets-reach", "links-reach-tree")
STORMS = 2
RUN_S = 580
UNSHARE = ["unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]


def check(path: Path, examples: int) -> tuple[bool, list[str]]:
    with path.open() as file:
        record = Record.parse(file)
    if "air" not in record.notes:
        return False, [f"{path} is of a run that did not end"]
    verdict, air = judge(record), record.notes["air"].value
    changes = sum(call.method == "CLI" and call.ok for call in record.calls)
    late = air["ticks over 10 ms late"] / air["ticks"]
    head = f"{len(record.calls):,} calls, {len(record.faults)} faults and {changes} changes"
    return not verdict.failures, [
        f"{head}; the air was over 10 ms late {late:.1%} of the time",
        *verdict.lines(examples),
    ]


def run(binary: Path, out: Path, seed: int, short: bool, examples: int, plan: str) -> tuple[bool, list[str]]:
    root = out / plan
    root.mkdir()
    command = [
        *UNSHARE,
        sys.executable,
        "-B",
        "-m",
        "audit.field.run",
        str(binary),
        str(root),
        plan,
        str(seed),
        str(1 if short else STORMS),
    ]
    try:
        subprocess.run(command, check=True, timeout=RUN_S, stderr=subprocess.PIPE, text=True)
    except subprocess.TimeoutExpired:
        return False, [f"the run did not end in {RUN_S} s"]
    except subprocess.CalledProcessError as error:
        return False, ["the run broke off", error.stderr]
    return check(root / "record.jsonl", examples)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.field", description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--binary", type=Path, help="the echelon program")
    source.add_argument("--check", type=Path, metavar="RECORD", help="judge a saved record again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--plans", nargs="+", choices=PLANS, default=PLANS)
    parser.add_argument("--short", action="store_true", help="stop after one storm")
    parser.add_argument("--examples", type=int, default=3, help="how many failures of each rule to print")
    parser.add_argument("--keep", action="store_true", help="keep the records and logs even if all passes")
    args = parser.parse_args()
    if not (given := args.binary or args.check).is_file():
        parser.error(f"{given} is not a file")
    if args.check:
        results = {str(args.check): check(args.check, args.examples)}
    else:
        out, plans = Path(tempfile.mkdtemp(prefix="echelon-field-")), sorted(set(args.plans))
        print(f"Seed {args.seed}. The records and logs are in {out}.", flush=True)
        with ProcessPoolExecutor(len(plans)) as pool:
            play = partial(run, args.binary.resolve(), out, args.seed, args.short, args.examples)
            results = dict(zip(plans, pool.map(play, plans), strict=True))
        if all(passed for passed, _ in results.values()) and not args.keep:
            shutil.rmtree(out)
    for name, (passed, lines) in results.items():
        print(f"{name}: {'passed' if passed else 'FAILED'}", *lines, sep="\n  ")
    return 0 if all(passed for passed, _ in results.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
