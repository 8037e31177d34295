"""Where the time of an evacuation goes, from the traces of a drill across machines.

The traces come from a build with journal/where-the-time-goes.patch, one file for each host. For every
device this follows the frames that first brought it the order, and those that first brought its receipt
to the issuer, and sorts each moment of that path into a cause. The limit is a sampled model of the same links.
"""

import argparse
import bisect
import heapq
import lzma
import random
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from bench.floor import HEADER_BYTES, Link
from bench.stats import quantile

LINK = Link()
IP_BYTES, RECEIPT_BYTES = 28, 10
TIERS = ("Division", "Strike", "Crew", "Device")
CAUSES = ("computing", "a core", "disk", "the radio", "repeats", "on the air", "the bench")
Runs = list[range]
Costs = dict[tuple[str, str], float]


class Arrival(NamedTuple):
    """Times are in ms. A record from the node's own disk has no sender, and is `read` when its write began."""

    merged: float
    sender: int
    frame: int
    came: float
    read: float


class Frame(NamedTuple):
    sent: float
    number: int
    size: int
    devices: Runs


@dataclass
class Order:
    arrivals: dict[int, Arrival] = field(default_factory=dict)
    receipts: dict[int, dict[int, Arrival]] = field(default_factory=lambda: defaultdict(dict))
    down: dict[tuple[int, int], list[Frame]] = field(default_factory=lambda: defaultdict(list))
    up: dict[tuple[int, int], list[Frame]] = field(default_factory=lambda: defaultdict(list))

    def issuer(self) -> int:
        return next(node for node, arrival in self.arrivals.items() if arrival.sender < 0)

    def asked(self) -> float:
        return self.arrivals[self.issuer()].came


@dataclass
class Traces:
    orders: dict[str, Order] = field(default_factory=lambda: defaultdict(Order))
    tiers: dict[int, str] = field(default_factory=dict)
    hosts: dict[int, str] = field(default_factory=dict)

    def read(self, path: Path) -> None:
        with lzma.open(path, "rt") as file:
            lines = [line.split() for line in file]
        # Each host's drill steers its clock to the first host's, and notes it beside the wall clock.
        clocks = [(int(line[0]), int(line[2]) - int(line[0])) for line in lines if line[1] == "C"]
        for wall, kind, name, *rest in lines:
            if kind == "C":
                continue
            offset = clocks[max(bisect.bisect(clocks, (int(wall), 0)) - 1, 0)][1]
            at, order, node, peer = (int(wall) + offset) / 1000, self.orders[name], int(rest[0]), int(rest[1])
            if kind in "or":
                frames = order.down if kind == "o" else order.up
                frames[node, peer].append(Frame(at, int(rest[2]), int(rest[3]) + IP_BYTES, runs(rest[4])))
                continue
            came, read = ((int(time) + offset) / 1000 for time in rest[3:5])
            arrival = Arrival(at, peer, int(rest[2]), came, read)
            if kind == "O":
                order.arrivals.setdefault(node, arrival)
                self.tiers[node], self.hosts[node] = rest[5], path.stem
            else:
                for run in runs(rest[5]):
                    order.receipts[node].update(dict.fromkeys(run, arrival))


def runs(text: str) -> Runs:
    return [] if text == "-" else [range(*map(int, run.split("-"))) for run in text.split(",")]


def air_ms(size: int) -> float:
    return size * 8 / LINK.kbps


def hop(held: float, frames: list[Frame], arrival: Arrival) -> dict[str, float]:
    """From when the sender held a record until the receiver had merged it. `frames` all carried it."""
    good = next(frame for frame in frames if frame.number == arrival.frame)
    first = min(frame.sent for frame in frames if frame.sent >= held)
    flight = min(air_ms(good.size) + LINK.delay_ms, arrival.came - good.sent)
    return {
        "the radio": first - held,
        "repeats": good.sent - first,
        "on the air": flight,
        "the bench": arrival.came - good.sent - flight,
        "a core": arrival.read - arrival.came,
        "computing": arrival.merged - arrival.read,
    }


def path_costs(order: Order, tiers: dict[int, str], device: int) -> Costs:
    """Milliseconds by phase and cause, which add up to the wait for this device's confirmation."""
    costs: Costs = defaultdict(float)

    def add(phase: str, causes: dict[str, float]) -> None:
        for cause, span in causes.items():
            costs[phase, cause] += span

    node = device
    while (arrival := order.arrivals[node]).sender >= 0:
        held = order.arrivals[arrival.sender].merged
        add(f"down to {tiers[node]}", hop(held, order.down[arrival.sender, node], arrival))
        node = arrival.sender
    add("saved by issuer", {"disk": arrival.merged - arrival.came})
    while (arrival := order.receipts[node][device]).sender >= 0:
        held = order.receipts[arrival.sender][device].merged
        frames = [it for it in order.up[arrival.sender, node] if any(device in run for run in it.devices)]
        add(f"up from {tiers[arrival.sender]}", hop(held, frames, arrival))
        node = arrival.sender
    add("saved by Device", {"disk": arrival.merged - order.arrivals[device].merged})
    return costs


def earliest(links: dict[int, list[int]], start: int, size: int, rng: random.Random) -> dict[int, float]:
    """Every node sends on all its links, back to back from when it has the record, and nothing else costs."""
    reached: dict[int, float] = {}
    agenda = [(0.0, start)]
    while agenda:
        now, node = heapq.heappop(agenda)
        if node not in reached:
            reached[node] = now
            for peer in links[node]:
                tries = 1
                while rng.random() < LINK.loss:
                    tries += 1
                heapq.heappush(agenda, (now + tries * air_ms(size) + LINK.delay_ms, peer))
    return reached


def limits(order: Order, devices: list[int], rng: random.Random) -> tuple[list[float], list[float]]:
    """On the links that carried the order, with its shortest frames. Any number of receipts take the air of one."""
    links = defaultdict(list)
    for sender, receiver in order.down:
        links[sender].append(receiver)
    size = quantile([frame.size for frames in order.down.values() for frame in frames], 0.01)
    down = earliest(links, order.issuer(), int(size), rng)
    up = earliest(links, order.issuer(), HEADER_BYTES + RECEIPT_BYTES, rng)
    reached = [device for device in devices if device in down]
    return [down[device] for device in reached], [down[device] + up[device] for device in reached]


def row(*cells: object) -> None:
    print("|", " | ".join(f"{it:,.0f}" if isinstance(it, float) else str(it) for it in cells), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row("---", *["---:"] * (len(cells) - 1))


def spread(waits: list[float]) -> list[float]:
    return [quantile(waits, share) for share in (0.5, 0.9, 0.99, 1)]


def print_phases(orders: list[Order], tiers: dict[int, str]) -> None:
    waits, rng = defaultdict(list), random.Random(1)
    for order in orders:
        asked, issuer = order.asked(), order.issuer()
        waits["the issuer has saved it"].append(order.arrivals[issuer].merged - asked)
        for tier in TIERS:
            had = [it.merged - asked for node, it in order.arrivals.items() if tiers[node] == tier]
            waits[f"{tier} has it"] += had
        devices = [node for node in order.arrivals if tiers[node] == "Device"]
        # The trace has no frames of an order that goes in pieces.
        applied, confirmed = limits(order, devices, rng) if order.down else ([], [])
        waits["**applied**"] += [
            order.receipts[it][it].merged - asked for it in devices if it in order.receipts[it]
        ]
        waits["its limit"] += applied
        for tier in reversed(TIERS[:-1]):
            first: dict[int, float] = {}
            for node in (node for node in order.receipts if tiers.get(node) == tier):
                for device, arrival in order.receipts[node].items():
                    first[device] = min(first.get(device, arrival.merged), arrival.merged)
            waits[f"a {tier} has the receipt"] += [at - asked for at in first.values()]
        waits["**confirmed**"] += [it.merged - asked for it in order.receipts[issuer].values()]
        waits["its limit "] += confirmed
    heading("ms after the call", "count", "half", "90%", "99%", "last")
    for phase, spans in waits.items():
        if spans:
            row(phase, len(spans), *spread(spans))


def print_causes(title: str, paths: list[Costs]) -> None:
    total: Costs = defaultdict(float)
    for costs in paths:
        for key, span in costs.items():
            total[key] += span / len(paths)
    phases = ["saved by issuer", *(f"down to {tier}" for tier in ("Ic", *TIERS)), "saved by Device"]
    phases += [f"up from {tier}" for tier in (*reversed(TIERS), "Ic")]
    heading(f"mean ms, {title}", *CAUSES, "all")
    for phase in phases:
        spans = [total[phase, cause] for cause in CAUSES]
        row(phase, *(f"{span:.1f}" for span in spans), sum(spans))
    spans = [sum(total[phase, cause] for phase in phases) for cause in CAUSES]
    row("all", *(f"{span:.1f} ({span / sum(spans):.0%})" for span in spans), sum(spans))


def print_label(label: str, orders: list[Order], traces: Traces) -> None:
    print(f"\n## {label}: {len(orders)} orders")
    print_phases(orders, traces.tiers)
    paths, untraced = [], 0
    for order in orders:
        for device in order.receipts[order.issuer()]:
            try:
                paths.append((path_costs(order, traces.tiers, device), traces.hosts[device]))
            except (KeyError, StopIteration, ValueError):
                untraced += 1
    print(f"\n{len(paths):,} paths were followed, and {untraced:,} could not be.")
    if paths:
        paths.sort(key=lambda path: sum(path[0].values()))
        print_causes("first 90%", [costs for costs, _ in paths[: len(paths) * 9 // 10]])
        last = paths[len(paths) * 99 // 100 :]
        print_causes("last 1%", [costs for costs, _ in last])
        print("\nHosts of the last 1%:", Counter(host for _, host in last).most_common(6))


def labels(scenario: Path) -> list[str]:
    """One for each evacuation, in the order of issue."""
    steps = [step for step in tomllib.loads(scenario.read_text())["step"] if step["do"] == "command"]
    timed = [
        (step["at_s"] + turn * step.get("every_s", 0), step["label"])
        for step in steps
        for turn in range(step.get("times", 1))
    ]
    return [label for _, label in sorted(timed)]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.phases", description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("traces", nargs="+", type=Path, metavar="TRACE.xz")
    args, traces = parser.parse_args(), Traces()
    for path in args.traces:
        traces.read(path)
    by_label = defaultdict(list)
    for label, order in zip(
        labels(args.scenario), sorted(traces.orders.values(), key=Order.asked), strict=True
    ):
        by_label[label].append(order)
    for label, orders in by_label.items():
        print_label(label, orders, traces)


if __name__ == "__main__":
    main()
