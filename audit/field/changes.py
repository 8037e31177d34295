"""Changes to the tree and the roster, which either post makes in the middle of the faults."""

import asyncio
import random
import uuid

from audit.field import air
from audit.field.incident import Incident, Node
from audit.record import Json

SHARED_S = 10
"""A post keeps its disk until it has had a sound link to a division for this long after a change."""
REFUSED_S = 60


class Changes:
    def __init__(self, incident: Incident, rng: random.Random, number: int) -> None:
        self._incident, self._rng, self._number = incident, rng, number
        self._tasks = asyncio.TaskGroup()

    async def storm(self) -> None:
        incident, rng, n = self._incident, self._rng, self._number
        team, crew = rng.choice(incident.serving("strike")), rng.choice(incident.serving("crew"))
        replaced, revoked = rng.sample(incident.serving("device"), 2)
        division = rng.choice(incident.serving("division"))
        relay = rng.choice(incident.serving("strike", "crew"))
        host = rng.choice([team, rng.choice(incident.serving("strike"))])
        posts = [incident.any_post(rng) for _ in range(8)]
        stories = [
            self._move(posts[0], team, self._elsewhere(team, "division"), back=rng.random() < 0.6),
            self._move(posts[1], crew, self._elsewhere(crew, "strike"), back=rng.random() < 0.3),
            self._add_crew(posts[2], f"crew{n}", host, retire=rng.random() < 0.3),
            self._add(posts[3], f"dozer{n}", "device", division.name),
            self.replace(posts[4], division, new_address=rng.random() < 0.5),
            self.replace(posts[5], relay, new_address=rng.random() < 0.5),
            self.replace(posts[6], replaced, new_address=True),
            self._remove(posts[7], ["revoke", revoked.name], [revoked]),
        ]
        async with self._tasks:
            for post, tier in zip(posts, ["division", "strike"], strict=False):
                unit = next(unit for unit in incident.serving(tier) if unit not in (division, relay))
                self._tasks.create_task(self._new_uplink(post, unit))
            for story in rng.sample(stories, len(stories)):
                await incident.storm_lasts(rng.uniform(2, 14))
                self._tasks.create_task(story)

    def _elsewhere(self, unit: Node, tier: str) -> str:
        return self._rng.choice([n.name for n in self._incident.serving(tier) if n.name != unit.parent])

    async def _ask(self, post: Node, words: list[str], meaning: Json) -> None:
        incident, key, calm_tries = self._incident, uuid.uuid4().hex, 0
        while not post.up:
            await asyncio.sleep(0.5)
        incident.unshared[post.name] += 1
        while not (call := await incident.verb(post, words, meaning, key)).ok:
            calm_tries += incident.calm.is_set()
            if calm_tries > REFUSED_S:
                raise RuntimeError(f"{call} is still refused: {call.reply}")
            await asyncio.sleep(1)
        self._tasks.create_task(self._share(post))

    async def _share(self, post: Node) -> None:
        incident, sound_s = self._incident, 0
        while sound_s < SHARED_S and await incident.storm_lasts(1):
            troubled = {name for fault in incident.faults for name in fault.nodes}
            divisions = {division.name for division in incident.serving("division")}
            sound_s = sound_s + 1 if post.name not in troubled and divisions - troubled else 0
        incident.unshared[post.name] -= 1

    async def _move(self, post: Node, unit: Node, to: str, back: bool) -> None:
        for parent in [to, str(unit.parent)] if back else [to]:
            await self._ask(
                post, ["unit", "move", unit.name, "--under", parent], {"move": unit.name, "to": parent}
            )
            await self._incident.storm_lasts(40)

    async def _new_uplink(self, post: Node, unit: Node) -> None:
        """The unit gets a fast uplink and a second terminal. Later the one that it has been using fails."""
        incident = self._incident
        unit.fast = True
        incident.set_links()
        both = ",".join(air.dialled_at(unit.host, terminal) for terminal in air.TERMINALS)
        await self._ask(post, ["unit", "address", unit.name, both], {"unit": unit.name, "address": both})
        rate = ["unit", "rate", unit.name, str(air.FAST_KBPS)]
        await self._ask(post, rate, {"unit": unit.name, "kbps": air.FAST_KBPS})
        await incident.storm_lasts(50)
        with incident.fault("terminal", [unit]):
            unit.terminal = next(terminal for terminal in air.TERMINALS if terminal != unit.terminal)

    async def _add(self, post: Node, name: str, tier: str, parent: str) -> Node:
        incident = self._incident
        node, host, folder = Node(incident, name, tier, parent), next(incident.hosts), incident.root / name
        words = ["unit", "add", name, "--under", parent, "--address", air.dialled_at(host)]
        if tier == "device":
            words = ["enrol", name, "--crew", parent]
        with incident.fault("kill", [node]) as fault:
            fault.start, fault.disk = 0, "empty"
            await self._ask(post, [*words, f"--out={folder}"], {"add": name, "tier": tier, "to": parent})
            node.install(folder, host)
            async with node.faulty:
                incident.nodes[name] = node
                incident.set_links()
                await node.start()
        return node

    async def _add_crew(self, post: Node, name: str, team: Node, retire: bool) -> None:
        crew = await self._add(post, name, "crew", team.name)
        hands = [await self._add(post, f"{name}-hand{n}", "device", name) for n in (1, 2)]
        if retire and await self._incident.storm_lasts(45):
            await self._remove(post, ["unit", "retire", name, "--gone"], [*hands, crew])

    async def _remove(self, post: Node, words: list[str], nodes: list[Node]) -> None:
        for node in nodes:
            async with node.faulty:
                with self._incident.fault("kill", [node]) as fault:
                    fault.disk, node.gone = "gone", True
                    await node.kill()
        await self._ask(post, words, {"remove": [node.name for node in nodes]})

    async def replace(self, post: Node, node: Node, new_address: bool) -> None:
        incident = self._incident
        folder = incident.root / f"{node.name}.{self._number}"
        async with node.faulty:
            host = next(incident.hosts) if new_address else node.host
            words = ["unit", "replace", node.name, "--address", air.dialled_at(host)]
            if node.tier == "device":
                words = ["enrol", node.name, "--replace"]
            with incident.fault("kill", [node]) as fault:
                fault.disk = "replaced"
                await node.kill()
                await self._ask(post, [*words, f"--out={folder}"], {"replace": node.name})
                node.install(folder, host)
                node.terminal = air.TERMINALS[0]
                incident.set_links()
                await node.start()
