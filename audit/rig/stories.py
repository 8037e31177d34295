"""Sequences of several steps, each of which tempts a node to guess. Random load almost never makes one."""

import asyncio
import random
from collections.abc import Callable
from contextlib import ExitStack

from audit.model.moves import PLAINLY_LATER_S
from audit.record import Call, Json
from audit.rig.faults import Faults
from audit.rig.incident import Incident
from audit.rig.load import Load
from audit.rig.node import Node
from audit.tree import chain, within

SPREAD_S = 4
"""Enough for a write to cross the tree, unless a fault is in its way."""
ALONE_S = 25
"""Long enough for a node that waits for its neighbours to give up."""
LONG_FULL_S = 70
"""Longer than a deadline."""


class Stories:
    def __init__(self, incident: Incident, load: Load, faults: Faults) -> None:
        self._incident = incident
        self._load = load
        self._faults = faults

    async def run(self) -> None:
        """Each story is about a device of its own. Those that disturb units least come first."""
        incident = self._incident
        stories = [
            (self._cleared_mayday_moves, 15),
            (self._cancelled_behind_a_ridge, 15),
            (self._restored_in_place, 15),
            (self._crew_is_reassigned, 15),
            (self._devices_leave_an_order, 25),
            (self._old_disk_forgets_a_reassignment, 35),
            (self._full_disk_sees_a_cancellation, 40),
            (self._order_expires_while_a_crew_is_off, 55),
            (self._issuer_swaps_disks, 25),
            (self._unit_is_alone_on_an_old_disk, 35),
            (self._mayday_meets_a_full_disk, LONG_FULL_S),
            (self._device_writes_on_two_disks, 30),
            (self._rival_loses_its_age, 45),
        ][: incident.plan.stories]
        rng = incident.rng("stories")
        founders = [name for name in incident.tree.devices if name not in incident.tree.late]

        async def tell(index: int, device: str) -> None:
            story, takes_s = stories[index]
            own = incident.rng(f"story/{index}")
            await incident.rest(own.uniform(3, incident.plan.load_s - takes_s))
            await story(incident.nodes[device], own)

        await asyncio.gather(*map(tell, range(len(stories)), rng.sample(founders, len(stories))))

    def _above(self, device: Node) -> list[Node]:
        """Its crew, strike team and division, and `ic`."""
        return [self._incident.nodes[unit] for unit in chain(self._incident.crew_of(device.name))]

    def _crew_outside(self, unit: Node, rng: random.Random) -> str:
        return rng.choice([crew for crew in self._incident.tree.crews if not within(crew, unit.name)])

    async def _until(self, node: Node, path: str, shows: Callable[[Json], bool]) -> None:
        """Gives up when a fault is in the way, so that the story goes on."""
        until = self._incident.recorder.now() + SPREAD_S
        while self._incident.recorder.now() < until:
            if (call := await node.get(path)).ok and shows(call.reply):
                return
            await asyncio.sleep(0.1)

    async def _evacuate(self, issuer: Node, target: Node, rng: random.Random, **more: Json) -> Call | None:
        return await self._load.order(issuer, rng, {"kind": "evacuate", "target": target.name, **more})

    async def _cleared_mayday_moves(self, device: Node, rng: random.Random) -> None:
        clearer = rng.choice(self._above(device)[:-1])
        if mayday := await self._load.raise_mayday(device, rng):
            name = mayday.reply["id"]
            await self._until(clearer, "/v1/maydays", lambda r: any(m["id"] == name for m in r["maydays"]))
            await self._load.clear(clearer, rng, name)
            await self._incident.rest(rng.choice([0, SPREAD_S]))
            await self._load.move(device, self._crew_outside(clearer, rng))

    async def _cancelled_behind_a_ridge(self, device: Node, rng: random.Random) -> None:
        """The issuer must go on naming those who may still be obeying."""
        incident = self._incident
        crew, *higher = self._above(device)
        issuer = rng.choice(higher)
        if order := await self._evacuate(issuer, issuer, rng):
            await incident.rest(rng.choice([0.1, SPREAD_S]))
            with incident.relay.blocking("cut", incident.subtree(crew.name)):
                await self._load.cancel(issuer, order.reply["id"])
                await incident.rest(SPREAD_S)
                await self._load.call_the_roll(issuer, order.reply["id"])

    async def _restored_in_place(self, device: Node, rng: random.Random) -> None:
        """A device takes an order unheard, and a backup is then written over its files. Nothing shows it."""
        incident, faults = self._incident, self._faults
        async with faults.turns[device.name]:
            copied = await faults.copy_disk(device)
            crew, *_ = above = self._above(device)
            with ExitStack() as stack:
                for listener in incident.tree.siblings(crew.name):
                    stack.enter_context(incident.relay.blocking("mute", [device.name, listener]))
                if order := await self._evacuate(rng.choice(above), crew, rng):
                    name = order.reply["id"]
                    await self._until(
                        device, "/v1/inbox", lambda r: any(e["id"] == name for e in r["entries"])
                    )
                fault = await faults.lose_disk(device, "overwritten", copied, rng)
            await faults.restart(device, fault)

    async def _crew_is_reassigned(self, device: Node, rng: random.Random) -> None:
        """One device then goes back by its own move, and a stranger joins the emptied crew. Both must stay."""
        incident, load = self._incident, self._load
        crew, *_, ic = self._above(device)
        body = {"kind": "reassign", "target": crew.name, "to": self._crew_outside(crew, rng)}
        order = await load.order(ic, rng, body)
        await incident.rest(SPREAD_S)
        strangers = [name for name in incident.tree.devices if name not in incident.tree.late]
        for mover in (device, incident.nodes[rng.choice(strangers)]):
            await load.move(mover, crew.name)
        if order and rng.random() < 0.5 and await incident.rest(SPREAD_S):
            await load.cancel(ic, order.reply["id"])

    async def _devices_leave_an_order(self, device: Node, rng: random.Random) -> None:
        """A crew-mate leaves well before the order, and the device before it arrives. The issuer then forgets all."""
        incident, load, faults = self._incident, self._load, self._faults
        crew, *higher = above = self._above(device)
        issuer = rng.choice(higher)
        mates = set(incident.subtree(crew.name)) & set(incident.tree.devices) - {device.name}
        for mate in sorted(mates - set(incident.tree.late))[:1]:
            await load.move(incident.nodes[mate], self._crew_outside(crew, rng))
        await incident.rest(SPREAD_S)
        await asyncio.gather(*(unit.get("/v1/roster") for unit in above))
        with incident.relay.blocking("cut", [device.name]):
            order = await self._evacuate(issuer, crew, rng)
            await load.move(device, self._crew_outside(crew, rng))
            await incident.rest(SPREAD_S)
        await incident.rest(SPREAD_S)
        if order:
            await load.call_the_roll(issuer, order.reply["id"])
        async with faults.turns[issuer.name]:
            await faults.restart(issuer, await faults.lose_disk(issuer, "empty", 0.0, rng))

    async def _old_disk_forgets_a_reassignment(self, device: Node, rng: random.Random) -> None:
        """It then hears only the team that it has left."""
        incident, faults = self._incident, self._faults
        async with faults.turns[device.name]:
            copied = await faults.copy_disk(device)
            _, team, _, ic = self._above(device)
            to = self._crew_outside(team, rng)
            await self._load.order(ic, rng, {"kind": "reassign", "target": device.name, "to": to})
            await incident.rest(SPREAD_S)
            await asyncio.gather(*(incident.nodes[unit].get("/v1/roster") for unit in chain(to)))
            fault = await faults.lose_disk(device, rng.choice(["old", "overwritten"]), copied, rng)
            with ExitStack() as stack:
                for crew in incident.tree.siblings(to):
                    stack.enter_context(incident.relay.blocking("mute", [crew, device.name]))
                    stack.enter_context(incident.relay.blocking("mute", [device.name, crew]))
                await faults.restart(device, fault)
                await incident.rest(ALONE_S)

    async def _full_disk_sees_a_cancellation(self, device: Node, rng: random.Random) -> None:
        """It restarts with room, and hears only a crew that never got the cancellation."""
        incident, faults = self._incident, self._faults
        async with faults.turns[device.name]:
            crew, team, _, ic = self._above(device)
            behind = incident.tree.next_in_ring(crew.name)
            with ExitStack() as ridge:
                async with faults.full_disk(device):
                    order = await self._evacuate(ic, team, rng)
                    await incident.rest(SPREAD_S)
                    ridge.enter_context(incident.relay.blocking("cut", [behind]))
                    if order:
                        await self._load.cancel(ic, order.reply["id"])
                    await incident.rest(SPREAD_S)
                    await device.get("/v1/commands?state=all")
                    ridge.enter_context(incident.relay.blocking("cut", [device.name]))
                fault = faults.kill(device)
            with incident.relay.blocking("cut", [behind, device.name]):
                await faults.restart(device, fault)
                await incident.rest(ALONE_S)

    async def _order_expires_while_a_crew_is_off(self, device: Node, rng: random.Random) -> None:
        """The crew then starts behind a ridge, with a device that missed the order. No one can tell its age."""
        incident, faults = self._incident, self._faults
        crew, *_, ic = self._above(device)
        async with faults.turns[crew.name]:
            with incident.relay.blocking("cut", [device.name]):
                await self._evacuate(ic, crew, rng, expires_s=ALONE_S)
                await incident.rest(SPREAD_S / 2)
                fault = faults.kill(crew)
                await incident.rest(ALONE_S)
            with incident.relay.blocking("cut", [crew.name, device.name]):
                await faults.restart(crew, fault)
                await incident.rest(ALONE_S)

    async def _issuer_swaps_disks(self, device: Node, rng: random.Random) -> None:
        """It issues alone on a spare disk, then in reach on its own, and then gets the spare back."""
        incident, faults = self._incident, self._faults
        unit = rng.choice(self._above(device))
        async with faults.turns[unit.name]:
            fault = await faults.lose_disk(unit, "swapped", 0.0, rng)
            with incident.relay.blocking("cut", [unit.name]):
                await faults.restart(unit, fault)
                await self._evacuate(unit, unit, rng)
                fault = await faults.lose_disk(unit, "swapped", 0.0, rng)
            await faults.restart(unit, fault)
            await incident.rest(2 * SPREAD_S)
            await self._evacuate(unit, unit, rng)
            await incident.rest(2 * SPREAD_S)
            await faults.restart(unit, await faults.lose_disk(unit, "swapped", 0.0, rng))

    async def _unit_is_alone_on_an_old_disk(self, device: Node, rng: random.Random) -> None:
        """The disk lacks an order and a mayday."""
        incident, faults = self._incident, self._faults
        unit = rng.choice(self._above(device))
        async with faults.turns[unit.name]:
            copied = await faults.copy_disk(unit)
            await self._evacuate(unit, unit, rng)
            await self._load.raise_mayday(device, rng)
            await incident.rest(SPREAD_S)
            fault = await faults.lose_disk(unit, "overwritten", copied, rng)
            with incident.relay.blocking("cut", [unit.name]):
                await faults.restart(unit, fault)
                await incident.rest(ALONE_S)

    async def _mayday_meets_a_full_disk(self, device: Node, rng: random.Random) -> None:
        unit = rng.choice(self._above(device))
        async with self._faults.turns[unit.name], self._faults.full_disk(unit):
            await self._load.raise_mayday(device, rng)
            await self._incident.rest(LONG_FULL_S)
            await unit.get("/v1/maydays")

    async def _device_writes_on_two_disks(self, device: Node, rng: random.Random) -> None:
        """The second disk meets no one before a restart, so nothing shows that its writes are the later."""
        incident, load, faults = self._incident, self._load, self._faults
        first, second = rng.sample(incident.tree.crews, 2)
        async with faults.turns[device.name]:
            for crew in (second, first):
                await load.move(device, crew)
                await load.equip(device, rng)
            await incident.rest(SPREAD_S)
            fault = await faults.lose_disk(device, "empty", 0.0, rng)
            with incident.relay.blocking("cut", [device.name]):
                await faults.restart(device, fault)
                await load.move(device, second)
                await load.equip(device, rng)
                await faults.restart(device, faults.kill(device))
            await incident.rest(3 * SPREAD_S)
            await device.get("/v1/status")
            await load.equip(device, rng)
            await device.get("/v1/status")

    async def _rival_loses_its_age(self, device: Node, rng: random.Random) -> None:
        """A division reassigns a device unheard, and restarts. Its strike team's later order must hold."""
        incident, load, faults = self._incident, self._load, self._faults
        crew, team, division, _ = self._above(device)
        elsewhere = [c for c in incident.tree.crews if within(c, division.name) and not within(c, team.name)]
        async with faults.turns[division.name]:
            with incident.relay.blocking("cut", [division.name]):
                for issuer, to, wait_s in (
                    (division, rng.choice(elsewhere), PLAINLY_LATER_S + 1),
                    (team, incident.tree.next_in_ring(crew.name), SPREAD_S),
                ):
                    await load.order(issuer, rng, {"kind": "reassign", "target": device.name, "to": to})
                    await incident.rest(wait_s)
                await faults.restart(division, faults.kill(division))
        await incident.rest(3 * SPREAD_S)
        await device.get("/v1/status")
