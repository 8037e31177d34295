"""Draws the waits of the peer benchmark and of scenarios beside their floors."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.ticker import NullFormatter

from bench.floor import CHAIN, RELAYS, Link, cases, floor
from bench.peers import result
from bench.peers.host import ORDER_BYTES
from bench.stats import quantile

SCENARIOS = Path(__file__).resolve().parents[1] / "scenarios"
SIGNATURE_BYTES = 64
RED = "#c1272d"
# The name, colour and line of each system. Any other is drawn in grey under its own spelling.
STYLES = {
    "echelon": ("Echelon", RED, "-"),
    "echelon:text=prose": ("Echelon, orders in English", RED, "--"),
    "mosquitto": ("Mosquitto", "#0072b2", "-"),
    "nats_leaf": ("NATS", "#009e73", "-"),
    "zenoh_router": ("Zenoh", "#56b4e9", "-"),
    "reticulum": ("Reticulum", "#cc79a7", "-"),
    "kcp_relay": ("KCP", "#8c6d31", "-"),
    "kcp_relay:copies=6": ("KCP, six copies", "#e69f00", "--"),
    "kcp_relay:copies=6,signature=64": ("KCP, six copies, signed", "#e69f00", "-"),
    "kcp_relay:copies=8,signature=64": ("KCP, eight copies, signed", "#555555", "-"),
}


def seconds_axis(axes: Axes, title: str) -> None:
    ticks = [0.25, 0.5, 1, 2, 4, 8]
    axes.set(xscale="log", xlim=(0.22, 12), xlabel="seconds")
    axes.set_title(title, loc="left")
    axes.set_xticks(ticks, [f"{tick:g}" for tick in ticks])
    axes.xaxis.set_minor_formatter(NullFormatter())
    axes.minorticks_off()
    axes.grid(color="#e6e6e6")
    axes.spines[["top", "right"]].set_visible(False)


def draw_tail(axes: Axes, waits: list[float], style: tuple[str, str, str]) -> None:
    label, colour, line = style
    waiting = [1 - done / len(waits) for done in range(len(waits))]
    axes.plot(
        sorted(waits), waiting, line, color=colour, label=label, linewidth=2.4 if colour == RED else 1.3
    )


def draw_peers(panels: list[Axes], results: list[result.Result]) -> None:
    plans = [
        ("Order delivered, one chain under load", "loaded", "order_s"),
        ("Order confirmed, one chain under load", "loaded", "confirmed_s"),
        ("Order delivered, from the end of a 120 s cut", "heal", "order_s"),
    ]
    for axes, (title, case, measure) in zip(panels, plans, strict=True):
        for row in (row for row in results if row.case == case):
            draw_tail(axes, getattr(row, measure), STYLES.get(row.system, (row.system, "grey", "-")))
        axes.set(yscale="log", ylim=(0.005, 1.1), ylabel="still waiting")
        axes.set_yticks([1, 0.5, 0.1, 0.01], ["100%", "50%", "10%", "1%"])
        seconds_axis(axes, title)
    _, waits_ms = floor(CHAIN, Link(), ORDER_BYTES + SIGNATURE_BYTES)
    draw_tail(panels[0], [wait / 1000 for wait in waits_ms], ("floor, with a whole signature", "black", ":"))


def draw_scenarios(axes: Axes, reports: list[Path]) -> None:
    for path in reports:
        link, graphs = cases(SCENARIOS / f"{path.stem}.toml")
        for label, order in json.loads(path.read_text())["orders"].items():
            if label != "everyone" and label not in RELAYS:
                continue
            name = f"{label} node killed" if label in RELAYS else path.stem
            _, waits_ms = floor(graphs.get(label, graphs["none"]), link)
            # A quantile that falls on an order that never came is null, and gets no mark.
            times = [quantile(waits_ms, 0.99) / 1000, (order["applied_ms"]["p99"] or float("nan")) / 1000]
            axes.plot(times, [name, name], color="grey", linewidth=1)
            axes.plot(times[0], name, "|", color="black", markersize=11, markeredgewidth=2)
            axes.plot(times[1], name, "o", color=RED)
    axes.invert_yaxis()
    seconds_axis(axes, "p99 to the inbox (dot), and modelled floor (bar)")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.plot", description=__doc__)
    parser.add_argument("peers", type=Path, help="the --report of bench.peers")
    parser.add_argument("reports", nargs="+", type=Path, help="NAME.json, a report of scenarios/NAME.toml")
    parser.add_argument("--output", type=Path, default=Path("waits.svg"))
    args = parser.parse_args()

    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "echelon", "font.size": 9})
    figure, grid = plt.subplots(2, 2, figsize=(10, 7.5), layout="constrained")
    *panels, last = grid.flat
    try:
        draw_peers(panels, result.read(args.peers))
        draw_scenarios(last, args.reports)
    except (OSError, KeyError, TypeError, ValueError) as error:
        parser.error(f"can't read the reports: {error!r}")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=5, frameon=False)
    figure.savefig(args.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
