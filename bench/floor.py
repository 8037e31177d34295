"""The shortest wait that a scenario's links allow for one order, from a sampled model.

Every node sends frames back to back from the moment that it has something to send, over every link
that leads to the device. The order may be split and ideally erasure-coded, and relays pass on each
piece as it comes. Computing, fsyncs and frames already on the air cost nothing. Nothing has to flow
upward either, so half duplex has the floor of full duplex.
"""

import argparse
import heapq
import random
import tomllib
from dataclasses import dataclass, fields
from pathlib import Path

from bench.stats import quantile

Graph = dict[str, list[str]]

# A signed order of 40 characters with its text compressed, and a lean frame's IP, UDP and link headers.
ORDER_BYTES, HEADER_BYTES = 96, 40
SPLITS, SAMPLES = (1, 2, 3), 10_000
RELAYS = ("division", "strike", "crew")
CHAIN: Graph = {"ic": ["division"], "division": ["strike"], "strike": ["crew"], "crew": ["device"]}


@dataclass(frozen=True)
class Link:
    """The keys of a scenario's `[link]` that bear on the floor."""

    kbps: float = 20
    loss: float = 0.3
    fade_ms: float = 0
    delay_ms: float = 20


class Weather:
    """Decides which frames one link loses. Frames must be asked about in order of time."""

    def __init__(self, link: Link, rng: random.Random) -> None:
        self.link, self.rng = link, rng
        self.faded, self.until_ms = False, -1.0

    def loses(self, now_ms: float) -> bool:
        if now_ms > self.until_ms:
            # Drawing afresh at the points of a Poisson process gives the scenarios' two-state model.
            gap_ms = self.link.fade_ms * (1 - self.link.loss)
            self.faded = self.rng.random() < self.link.loss
            self.until_ms = now_ms + gap_ms * self.rng.expovariate(1)
        return self.faded


def spare_links(divisions: int) -> Graph:
    """The nodes that can feed one device an order, two ways each."""
    teams, crews = ["strike", "next strike"], ["crew", "next crew"]
    below = dict.fromkeys(teams, crews) | {crew: ["device"] for crew in crews}
    if divisions == 1:
        return {"ic": ["division"], "division": teams} | below
    return below | {
        "ic": ["division", "next division"],
        "division": [*teams, "next division"],
        "next division": [*teams, "division"],
    }


def without(graph: Graph, dead: str) -> Graph:
    return {node: [peer for peer in peers if peer != dead] for node, peers in graph.items()}


def wait_ms(graph: Graph, link: Link, pieces: int, rng: random.Random, size: int = ORDER_BYTES) -> float:
    """One sample. A frame helps its receiver if the sender held more pieces than the receiver does."""
    air_ms = (size / pieces + HEADER_BYTES) * 8 / link.kbps
    weather = {frozenset((node, peer)): Weather(link, rng) for node in graph for peer in graph[node]}
    held = dict.fromkeys([*graph, "device"], 0) | {"ic": pieces}
    agenda = [(0.0, False, "ic", 0)]  # time, whether it is an arrival, node, pieces that the sender held
    while True:
        now, arrival, node, sender_held = heapq.heappop(agenda)
        if not arrival:
            heapq.heappush(agenda, (now + air_ms, False, node, 0))
            for peer in graph[node]:
                if not weather[frozenset((node, peer))].loses(now):
                    heapq.heappush(agenda, (now + air_ms + link.delay_ms, True, peer, held[node]))
        elif sender_held > held[node]:
            held[node] += 1
            if node == "device" and held[node] == pieces:
                return now
            if node != "device" and held[node] == 1:
                heapq.heappush(agenda, (now, False, node, 0))


def floor(graph: Graph, link: Link, size: int = ORDER_BYTES) -> tuple[int, list[float]]:
    """The number of pieces that gives the best p99, and the waits with that many."""
    rng = random.Random(1)
    tried = [(pieces, [wait_ms(graph, link, pieces, rng, size) for _ in range(SAMPLES)]) for pieces in SPLITS]
    return min(tried, key=lambda option: quantile(option[1], 0.99))


def cases(path: Path) -> tuple[Link, dict[str, Graph]]:
    """A scenario's link, its graph, and the graph with a dead relay for each label that names a tier."""
    scenario = tomllib.loads(path.read_text())
    given = scenario.get("link", {})
    link = Link(**{key.name: given[key.name] for key in fields(Link) if key.name in given})
    if link.loss >= 1:
        raise ValueError("a link that loses everything has no floor")
    if not scenario.get("neighbours", True):
        return link, {"none": CHAIN}
    divisions = int(scenario["shape"].split("x")[0])
    graph, labels = spare_links(divisions), {step.get("label") for step in scenario.get("step", [])}
    spared = RELAYS[divisions == 1 :]
    return link, {"none": graph} | {tier: without(graph, tier) for tier in spared if tier in labels}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.floor", description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path, metavar="SCENARIO.toml")
    print("| scenario | dead relay | pieces | p50 ms | p99 ms |\n| --- | --- | ---: | ---: | ---: |")
    for path in parser.parse_args().scenarios:
        try:
            link, graphs = cases(path)
        except (OSError, KeyError, ValueError) as error:
            parser.error(f"can't use {path} as a scenario: {error}")
        for dead, graph in graphs.items():
            pieces, waits = floor(graph, link)
            p50, p99 = quantile(waits, 0.5), quantile(waits, 0.99)
            print(f"| {path.stem} | {dead} | {pieces} | {p50:.0f} | {p99:.0f} |")


if __name__ == "__main__":
    main()
