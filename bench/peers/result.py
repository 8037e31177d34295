"""What one system did in one case: a row of the table, and a line of the report."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path
from statistics import mean

from bench.stats import quantile

DEADLINE_S = 60
HEADER = (
    "| system | case | n | order p50 | p99 | max | confirmed p50 | p99 | max "
    "| telemetry | air B/s | lag ms | load |\n| --- | --- |" + " ---: |" * 11
)


@dataclass(frozen=True)
class Result:
    system: str
    case: str
    order_s: list[float]  # infinite for what never arrived
    confirmed_s: list[float]
    telemetry_shares: list[float]  # what arrived in time on each link, from the division's down
    air_bytes_per_s: float
    top_air_bytes_per_s: float  # from the division to incident command
    lag_ms: float  # the p99 of how late the emulator handed packets over
    load_average: float

    def row(self) -> str:
        shares, spreads = self.telemetry_shares, (self.order_s, self.confirmed_s)
        cells = [
            self.system,
            self.case,
            str(len(self.order_s)),
            *(f"{quantile(waits, share):.2f}" for waits in spreads for share in (0.5, 0.99, 1)),
            f"{mean(shares):.0%} ({shares[0]:.0%})" if shares else "",
            f"{self.air_bytes_per_s:.0f} ({self.top_air_bytes_per_s:.0f})",
            f"{self.lag_ms:.1f}",
            f"{self.load_average:.0f}",
        ]
        return f"| {' | '.join(cells)} |"

    def append_to(self, report: Path) -> None:
        waits = {key: [round(wait, 3) for wait in getattr(self, key)] for key in ("order_s", "confirmed_s")}
        with report.open("a") as file:
            print(json.dumps(asdict(self) | waits, separators=(",", ":")), file=file)


def read(report: Path) -> list[Result]:
    return [Result(**json.loads(line)) for line in report.read_text().splitlines()]
