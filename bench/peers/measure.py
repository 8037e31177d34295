"""Runs one system through one case."""

import math
import os
import random
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from bench.peers.chain import Chain, System
from bench.peers.emulator import HOSTS, LOSS, Network
from bench.peers.host import CONFIRM, ORDER, TELEMETRY
from bench.peers.result import DEADLINE_S, Result
from bench.stats import quantile

ATTEMPTS, CONNECT_S, SETTLE_S, WARM_UP_S = 5, 30, 15, 20
# Probes go on this long without loss, so that every TCP connection starts with a settled retransmission timer.
PROBE_S = 60
CUT_LINK, CUT_S, AFTER_CUT_S = 1, 120, 120


class RigError(Exception):
    """The run says nothing about the system's speed."""


def schedule(case: str, start: float, stop: float, end: float) -> list[list[float]]:
    """Send times for each host of one chain: orders from host 0, telemetry from the others."""
    first = start - WARM_UP_S
    orders = [first + random.uniform(0, 5)]
    while (due := orders[-1] + random.uniform(2.5, 7.5)) < (start - 5 if case == "heal" else end):
        orders.append(due)
    if case == "heal":
        orders.append(random.uniform(start, stop))
    seconds = range(0 if case == "idle" else int(end - first))
    phases = [random.random() for _ in range(1, HOSTS)]
    return [orders] + [[first + phase + second for second in seconds] for phase in phases]


def run_until(network: Network, limit: float, is_done: Callable[[], bool]) -> None:
    """Packets stand still while `is_done` reads the logs, so it is asked seldom."""
    while time.monotonic() < limit:
        network.run_until(min(limit, time.monotonic() + 10))
        if is_done():
            return


def connect(network: Network, chains: list[Chain]) -> None:
    waiting = chains
    for _ in range(ATTEMPTS):
        for chain in waiting:
            chain.close()
            for index in range(HOSTS):
                chain.start(index)
                network.run_until(time.monotonic() + 0.05)
        run_until(network, time.monotonic() + CONNECT_S, lambda: all(map(Chain.is_connected, chains)))
        if not (waiting := [chain for chain in chains if not chain.is_connected()]):
            return
        print(f"{chains[0].system.spec}: {len(waiting)} chains did not connect", file=sys.stderr)
    raise RigError("some chains never connected")


def play(network: Network, chains: list[Chain], case: str, seconds: int) -> Result:
    is_heal = case == "heal"
    start = time.monotonic() + SETTLE_S + WARM_UP_S
    stop = start + (CUT_S if is_heal else seconds)
    end = stop + (AFTER_CUT_S if is_heal else DEADLINE_S)
    plans = [schedule(case, start, stop, end) for _ in chains]
    for chain, plan in zip(chains, plans, strict=True):
        chain.play(plan)

    def waits(kind: str, sender: int, receiver: int) -> list[float]:
        return [
            got.get((kind, number), math.inf) - (stop if is_heal else due)
            for got, plan in zip((chain.arrivals(receiver) for chain in chains), plans, strict=True)
            for number, due in enumerate(plan[sender], 1)
            if start <= due < stop
        ]

    network.run_until(start - WARM_UP_S)
    network.set_loss(LOSS)
    network.run_until(start)
    network.lags.clear()
    air_before = network.air_bytes()
    network.set_loss(1.0 if is_heal else LOSS, CUT_LINK)
    network.run_until(stop)
    spans = zip(air_before, network.air_bytes(), strict=True)
    air, top_air = ((after - before) / (stop - start) / len(chains) for before, after in spans)
    load_average = os.getloadavg()[0]
    network.set_loss(LOSS)
    if is_heal:
        run_until(network, end, lambda: math.inf not in waits(CONFIRM, 0, 0))
    else:
        network.run_until(end)
    if any(chain.has_dead_host() for chain in chains):
        raise RigError("a host died")

    senders = range(1, HOSTS) if case == "loaded" else []
    telemetry = [waits(TELEMETRY, sender, sender - 1) for sender in senders]
    return Result(
        system=chains[0].system.spec,
        case=case,
        order_s=waits(ORDER, 0, HOSTS - 1),
        confirmed_s=waits(CONFIRM, 0, 0),
        telemetry_shares=[sum(wait <= DEADLINE_S for wait in link) / len(link) for link in telemetry],
        air_bytes_per_s=air,
        top_air_bytes_per_s=top_air,
        lag_ms=quantile(network.lags or [0], 0.99) * 1000,
        load_average=load_average,
    )


def measure(system: System, case: str, chain_count: int, seconds: int, folder: Path) -> Result:
    """Call it in a process of its own: the namespaces last as long as that."""
    network = Network(chain_count)
    with ExitStack() as stack:
        chains = [
            stack.enter_context(Chain(system, namespaces, folder / str(number)))
            for number, namespaces in enumerate(network.chains)
        ]
        connect(network, chains)
        network.run_until(time.monotonic() + PROBE_S)
        return play(network, chains, case, seconds)
