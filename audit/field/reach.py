"""A repeater, and those who are cut off but for it or for one crew-mate."""

import asyncio
import random

from audit.field import air, faults
from audit.field.evacuees import LEADERS
from audit.field.incident import Incident, Node

REPEATER = "air1"
SPREAD_S = 10


async def prepare(incident: Incident) -> None:
    """Names the leaders and starts the repeater, which hears only the posts."""
    post, folder, host = incident.nodes["ic"], incident.root / REPEATER, next(incident.hosts)
    verbs = [["lead", leader, "--of", unit] for leader, unit in LEADERS.items()]
    verbs.append(
        ["unit", "add", REPEATER, "--repeater", "--address", air.dialled_at(host), f"--out={folder}"]
    )
    for words in verbs:
        if not (call := await incident.verb(post, words, {}, None)).ok:
            raise RuntimeError(f"{call} was refused: {call.reply}")
    repeater = incident.nodes[REPEATER] = Node(incident, REPEATER, "repeater", None)
    repeater.install(folder, host)
    incident.set_links()
    await repeater.start()
    await asyncio.sleep(SPREAD_S)


async def storm(incident: Incident, rng: random.Random, steady: bool) -> None:
    unit = rng.choice(incident.serving(rng.choice(["strike", "crew"])))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_bridge(incident, unit, steady, random.Random(rng.random())))
        if not steady:
            tasks.create_task(_strike(incident.nodes[REPEATER], random.Random(rng.random())))
        crews = [crew for crew in incident.serving("crew") if unit not in incident.chain(crew)]
        for crew in rng.sample(crews, 3) if incident.nets else ():
            if len(devices := [node for node in incident.below(crew) if node is not crew]) > 1:
                tasks.create_task(_stray(incident, rng.sample(devices, 2), rng.uniform(0, 15)))


async def _bridge(incident: Incident, unit: Node, steady: bool, rng: random.Random) -> None:
    """The unit is behind a ridge for the whole storm, and the repeater comes over it."""
    repeater, side = incident.nodes[REPEATER], incident.below(unit)
    if incident.nets and unit.tier == "crew":
        incident.air.send(("tune", repeater.host, "own", unit.name))
    with incident.fault("cut", side):
        while await incident.storm_lasts(rng.uniform(3, 15)):
            with incident.fault("bridge", [repeater, *side]):
                await incident.storm_lasts(1000 if steady else rng.uniform(2, 20))
    incident.air.send(("tune", repeater.host, "own", None))


async def _strike(repeater: Node, rng: random.Random) -> None:
    while await repeater.incident.storm_lasts(rng.uniform(15, 45)):
        await faults.strike(repeater, rng.choice(faults.KINDS), rng.choice([1, 8, 15]), rng)


async def _stray(incident: Incident, pair: list[Node], after_s: float) -> None:
    if await incident.storm_lasts(after_s):
        with incident.fault("stray", pair):
            await incident.storm_lasts(1000)
