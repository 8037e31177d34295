"""The check-in list. Nodes know only its call signs, and the record only places such as `d1-s2-c1`."""

import csv
import random
from pathlib import Path
from urllib.parse import parse_qsl, quote, urlencode

from audit.record import Json
from audit.tree import Tree, chain, parent, sign, tier

WORDS = ("Drone", "Engine", "Medic", "O'Neil", "Peña", "Saw A/B", 'Wx, "ridge"')
KINDS = ("handheld", "drone", "engine", "sensor")
CAPABILITIES = ("medic", "sawyer", "thermal_camera", "pump_lpm")


def _title(unit: str) -> str:
    """A unit's name in the spreadsheet. Every strike team has a `Crew 1`."""
    word = {"division": "Division", "strike": "ST", "crew": "Crew"}[tier(unit)]
    digits = "".join(filter(str.isdigit, unit))
    return f"{word} {digits[-1] if word == 'Crew' else digits}"


class Roster:
    def __init__(self, tree: Tree, rng: random.Random) -> None:
        self._tree = tree
        places = sorted({sign(radio) for radio in tree.radios})
        numbers = rng.sample(range(100, 1000), len(places))
        self.signs = {p: f"{rng.choice(WORDS)} {n}" for p, n in zip(places, numbers, strict=True)}
        self.signs |= {unit: _title(unit) for unit in tree.units[1:]} | {"ic": "ic"}
        if len(tree.of_tier("strike")) > 1:
            self.signs |= {crew: f"{_title(parent(crew))}-{_title(crew)}" for crew in tree.crews}
        self._places = {name: place for place, name in self.signs.items()}
        self.rows: dict[str, Json] = {}
        """The kind and capabilities that each radio starts with."""
        for radio in tree.radios:
            can = {name: rng.randint(1, 400) for name in rng.sample(CAPABILITIES, rng.randint(0, 2))}
            self.rows[radio] = {"kind": rng.choice(KINDS), "capabilities": can}
        for radio in tree.retired:
            if sign(radio) in self.rows:
                # The kind tells a reader which of a call sign's two radios a row is of.
                self.rows[sign(radio)] = {**self.rows[radio], "kind": "spare"}

    def save(self, path: Path) -> None:
        """Writes the CSV as a spreadsheet would, with a byte-order mark and a title."""
        with path.open("w", encoding="utf-8-sig", newline="") as file:
            sheet = csv.writer(file)
            sheet.writerows(
                [["Check-in"], [], ["Division", "Strike Team", "Crew", "Call Sign", "Kind", *CAPABILITIES]]
            )
            for radio in self._tree.radios:
                if radio not in self._tree.late:
                    row = self.rows[radio]
                    units = map(_title, reversed(chain(parent(radio))[:-1]))
                    amounts = (row["capabilities"].get(name, "") for name in CAPABILITIES)
                    sheet.writerow([*units, self.signs[sign(radio)], row["kind"], *amounts])

    def folder(self, node: str) -> str:
        """The name that `init` gives a node's folder. For a radio that is enrolled later, its place."""
        if node in self._tree.late:
            return node
        return self.signs[sign(node)].replace("/", "%2F").replace('"', "%22")

    def path_to_send(self, path: str) -> str:
        route, mark, query = path.partition("?")
        pairs = parse_qsl(query, keep_blank_values=True)
        return route + mark + urlencode([(k, self.signs.get(v, v)) for k, v in pairs], quote_via=quote)

    def to_send(self, body: Json) -> Json:
        return _rename(body, self.signs)

    def to_record(self, reply: Json) -> Json:
        return _rename(reply, self._places)


def _rename(value: Json, names: dict[str, str]) -> Json:
    if isinstance(value, dict):
        return {key: _rename(item, names) for key, item in value.items()}
    if isinstance(value, list):
        return [_rename(item, names) for item in value]
    return names.get(value, value) if isinstance(value, str) else value
