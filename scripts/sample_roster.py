#!/usr/bin/env python3
"""Prints a made-up roster with uneven units, for trying `echelon init --roster` at any size.

The call signs are random syllables, which compress worse than real ones.
"""

import argparse
import csv
import itertools
import random
import sys
from collections.abc import Iterator

SYLLABLES = [consonant + vowel for consonant in "bcdfghjklmnñprstvz" for vowel in "aeéiou"]
KINDS = ["handheld"] * 7 + ["engine", "drone", "weather"]


def rows(draw: random.Random) -> Iterator[list[str]]:
    def word(syllables: int) -> str:
        return "".join(draw.choices(SYLLABLES, k=syllables)).title()

    for division in itertools.count(1):
        for strike in range(draw.randint(30, 50)):
            for crew in range(draw.randint(3, 7)):
                for _ in range(draw.choice([3, 4, 4, 5, 5, 18, 20, 22])):
                    kind = draw.choice(KINDS)
                    units = [
                        f"Division {division}",
                        f"ST {division}{strike:02}",
                        f"Crew {crew + 1}",
                    ]
                    can = [
                        "yes" if draw.random() < 0.1 else "",
                        "1900" if kind == "engine" else "",
                    ]
                    yield [*units, f"{word(4)}, {word(3)}", kind, *can]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("devices", type=int)
    writer = csv.writer(sys.stdout)
    writer.writerow(["division", "strike_team", "crew", "device", "kind", "medic", "pump_lpm"])
    writer.writerows(itertools.islice(rows(random.Random(1)), parser.parse_args().devices))


if __name__ == "__main__":
    main()
