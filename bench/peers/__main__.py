"""Times orders over a chain of four bad radio links. Needs root; see docs/dev/peers.md."""

import argparse
import itertools
import os
import pkgutil
import resource
import signal
import subprocess
import sys
import tempfile
from multiprocessing import Pool
from pathlib import Path

from bench.peers import adapters
from bench.peers.chain import System
from bench.peers.measure import RigError, measure
from bench.peers.result import HEADER

CASES = ("idle", "loaded", "heal")
NAMES = [module.name for module in pkgutil.iter_modules(adapters.__path__)]
SECONDS_MIN = 8  # the longest gap between two orders, rounded up


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.peers", description=__doc__)
    parser.add_argument("systems", nargs="+", type=System, metavar="NAME[:OPTION=VALUE,...]", help=str(NAMES))
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--chains", type=int, default=24, help="for idle and loaded")
    parser.add_argument("--heal-chains", type=int, default=100, help="each gives one sample")
    parser.add_argument("--seconds", type=int, default=240, help="measured time of idle and loaded")
    parser.add_argument("--jobs", type=int, default=3, help="rows measured at once")
    parser.add_argument("--logs", type=Path, help="keep the hosts' logs and data in this new folder")
    parser.add_argument("--report", type=Path, help="add every wait to this JSON Lines file")
    args = parser.parse_args()
    for system in args.systems:
        if system.name not in NAMES:
            parser.error(f"there is no adapter {system.name!r}; give one of {', '.join(NAMES)}")
    if min(args.chains, args.heal_chains, args.jobs) < 1 or args.seconds < SECONDS_MIN:
        parser.error(f"give at least one chain, one job and {SECONDS_MIN} seconds")
    if args.logs and args.logs.exists():
        parser.error(f"{args.logs} exists; give --logs a new folder")
    if os.geteuid() != 0:
        parser.error("making network namespaces needs root")
    return args


def main() -> int:
    args, failures = arguments(), 0
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    print(HEADER, flush=True)
    with tempfile.TemporaryDirectory() as scratch, Pool(args.jobs, maxtasksperchild=1) as pool:
        rows = []
        for number, (case, system) in enumerate(itertools.product(args.cases, args.systems), 1):
            chains = args.heal_chains if case == "heal" else args.chains
            folder = Path(args.logs or scratch, f"{number}-{system.name}-{case}")
            rows.append(
                (folder.name, pool.apply_async(measure, (system, case, chains, args.seconds, folder)))
            )
        for name, row in rows:
            try:
                result = row.get()
            except (RigError, OSError, ImportError, subprocess.CalledProcessError) as error:
                print(f"{name} failed: {error}. --logs keeps each host's log", file=sys.stderr)
                failures += 1
                continue
            print(result.row(), flush=True)
            if args.report:
                result.append_to(args.report)
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main())
