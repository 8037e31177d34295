#!/usr/bin/env python3
"""Archives a released binary's folders and answers after evacuations with changed and rival routes, answers and accounts.

Usage: record_routes.py BINARY ARCHIVE. `crates/cli/tests/upgrade/routes.rs` opens the archive, and says who did what.
"""

import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from record_release import Incident
from record_season import answers, record

CREWS = {
    "plain": ["sure", "stuck", "seen", "recalled", "rescued", "caller", "relapsed", "boss"],
    "changed": ["early", "freed", "blocked", "lost", "revived", "covered", "steady"],
    "rivals": ["torn", "turned", "voiced"],
    "kept": ["trapped", "through"],
    "crossed": ["waiting"],
    "ended": ["home"],
    "robbed": ["denied", "vouched"],
}
ROSTER = "division,strike team,crew,device\n" + "".join(
    f"d1,s1,{crew},{radio}\n" for crew, radios in CREWS.items() for radio in radios
)
POSTS = ["ic", "ic2"]


def settle() -> None:
    time.sleep(3)


def reply(incident: Incident, radio: str, route: str, words: str) -> None:
    incident.until(f"reply {route} {words} --node {radio}")


def apart(incident: Incident, lines: dict[str, list[str]]) -> dict[str, list[str]]:
    """Each post runs its lines while nothing else runs. Gives the ids in their replies."""
    time.sleep(10)
    everyone = list(incident.running)
    incident.kill(*everyone)
    ids = {}
    for post, post_lines in lines.items():
        incident.spawn(post)
        ids[post] = [incident.until(f"{line} --node {post}")["id"] for line in post_lines]
        incident.kill(post)
    incident.start(*everyone)
    return ids


def one_order(incident: Incident) -> str:
    incident.until("lead boss --of plain")
    incident.until("status --node boss", lambda status: status.get("leads") == ["plain"])
    order = incident.order("order evacuate plain by-the-boss --node boss", len(CREWS["plain"]))
    for radio in ["sure", "caller", "relapsed"]:
        reply(incident, radio, order, "safe ranch --people 3")
    for radio in ["stuck", "rescued"]:
        reply(incident, radio, order, "unable blocked")
    reply(incident, "relapsed", order, "accepted")
    incident.until("mayday burnt --node caller")
    incident.until(f"account {order} seen --text voice --node boss")
    incident.until(f"account {order} recalled --text voice")
    settle()
    incident.until(f"account {order} recalled --remove --node plain")
    incident.until(f"account {order} rescued --text helicopter --node ic2")
    return order


def changed_route(incident: Incident) -> tuple[str, str]:
    old = incident.order("order evacuate changed south --node d1", len(CREWS["changed"]))
    reply(incident, "early", old, "safe")
    reply(incident, "steady", old, "accepted")
    for radio in ["freed", "blocked", "lost", "covered"]:
        reply(incident, radio, old, "unable blocked")
    settle()
    incident.kill("lost", "revived")
    incident.until("revoke lost")
    settle()
    new = incident.until(f"order evacuate --replaces {old} north")["id"]
    incident.until(f"account {new} covered revived --text voice")
    for radio in ["freed", "steady"]:
        reply(incident, radio, new, "safe")
    with tempfile.NamedTemporaryFile() as no_addresses:
        incident.spawn("revived", f"--addresses={no_addresses.name}")
        reply(incident, "revived", old, "unable cut-off")
    incident.kill("revived")
    incident.start("revived")
    settle()
    reply(incident, "revived", new, "accepted")
    return old, new


def rival_routes(incident: Incident) -> dict[str, str]:
    crews = ["rivals", "kept", "crossed"]
    first = [incident.order(f"order evacuate {crew} south", len(CREWS[crew])) for crew in crews]
    roads = {"ic": "north", "ic2": "east"}
    ids = apart(
        incident,
        {post: [f"order evacuate --replaces {old} {roads[post]}" for old in first] for post in POSTS},
    )
    routes = {f"{crew} south": old for crew, old in zip(crews, first, strict=True)}
    for post, road in roads.items():
        routes |= {f"{crew} {road}": new for crew, new in zip(crews, ids[post], strict=True)}
    for crew, radio in [("rivals", "torn"), ("kept", "trapped")]:
        reply(incident, radio, routes[f"{crew} north"], "safe")
        reply(incident, radio, routes[f"{crew} east"], "unable trapped")
    reply(incident, "turned", routes["rivals east"], "unable blocked")
    reply(incident, "turned", routes["rivals north"], "safe")
    reply(incident, "through", routes["kept north"], "safe")
    incident.until(f"account {routes['rivals east']} voiced --text voice --node s1")
    settle()
    incident.until(f"cancel {routes['kept east']}")
    apart(
        incident, {"ic": [f"cancel {routes['crossed east']}"], "ic2": [f"cancel {routes['crossed north']}"]}
    )
    return routes


def called_off(incident: Incident) -> tuple[str, str]:
    old = incident.order("order evacuate ended south", 1)
    reply(incident, "home", old, "unable blocked")
    new = incident.order(f"order evacuate --replaces {old} north", 1)
    incident.until(f"cancel {new} --wait")
    return old, new


def stolen_relay(incident: Incident) -> str:
    order = incident.order("order evacuate robbed south", len(CREWS["robbed"]))
    incident.until(f"account {order} denied --text voice")
    settle()
    incident.until(f"account {order} denied --remove --node robbed")
    incident.until(f"account {order} vouched --text voice --node robbed")
    settle()
    incident.kill("robbed")
    incident.until("unit replace robbed --stolen")
    incident.start("robbed")
    return order


def play(incident: Incident) -> dict[str, Any]:
    incident.start(*(folder.name for folder in (incident.home / "incident/nodes").iterdir()))
    routes = rival_routes(incident)
    routes["plain south"] = one_order(incident)
    routes["changed south"], routes["changed north"] = changed_route(incident)
    routes["ended south"], routes["ended north"] = called_off(incident)
    routes["robbed south"] = stolen_relay(incident)
    # Devices save others' records every 30 s.
    time.sleep(40)

    radios = [radio for radios in CREWS.values() for radio in radios if radio in incident.running]
    replies = answers(incident, radios, [*POSTS, "d1", "boss"])
    for post in POSTS:
        for name, route in routes.items():
            if name != "plain south":
                del replies["reads"][post][f"orders {route}"]
    roll_calls = {
        node: {
            name: incident.until(f"orders {route} --node {node}")
            for name, route in routes.items()
            if node not in CREWS or name.startswith(node)
        }
        for node in [*POSTS, "d1", "s1", *CREWS]
    }
    return replies | {"roll_calls": roll_calls}


if __name__ == "__main__":
    record(Path(sys.argv[1]), Path(sys.argv[2]), ROSTER, play)
