"""What people and programs send and read. Every text is unique, so the judge knows a write by its words."""

import asyncio
import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any

from audit.field.incident import Incident, Node
from audit.record import Json

WEST, EAST = -121.5, -120.0
AREA = {"type": "Polygon", "coordinates": [[[-122, 39], [-121, 39], [-121, 41], [-122, 41], [-122, 39]]]}
"""It holds those who report from `WEST`, and is 85 km from the others."""
REPORTS_PER_S = (0, 0.2, 0.5, 1, 1, 4)
WORDS = ("ridge", "south", "road", "spot", "fire", "below", "drop", "point", "leave", "hold", "wind", "shift")
Act = Callable[[random.Random], Coroutine[Any, Any, None]]


class Clients:
    def __init__(self, incident: Incident, seed: int) -> None:
        self._incident, self._seed = incident, seed
        self._numbers = itertools.count(1)
        self._fixes: dict[str, itertools.count[int]] = defaultdict(itertools.count)
        self._orders: list[tuple[Node, str]] = []
        self._maydays: list[tuple[Node, str]] = []
        self._inboxes: dict[str, list[str]] = {}
        self._cursors: dict[tuple[str, int, str], str] = {}
        self._crews = [crew.name for crew in incident.serving("crew")]
        self._movers = incident.serving("device")[::4]

    def _gaps_s(self) -> dict[Act, float]:
        return {
            self._order: 8 if self._incident.nets else 4,
            self._cancel: 14,
            self._answer: 3,
            self._mayday: 14,
            self._clear: 25,
            self._criticals: 10,
            self._message: 7,
            self._move: 20,
            self._reassign: 40,
            self._capabilities: 10,
            self._duty: 12,
        }

    async def storm(self, rng: random.Random) -> None:
        """Writes until the storm ends. For 10 s in each 40, all but telemetry comes three times as fast."""
        incident = self._incident

        async def repeat(act: Act, gap_s: float, rng: random.Random) -> None:
            while await incident.storm_lasts(rng.expovariate(3 / gap_s)):
                own = random.Random(rng.random())
                if own.random() < 1 / 3 or incident.now() % 40 < 10:
                    tasks.create_task(act(own))

        async with asyncio.TaskGroup() as tasks:
            for act, gap_s in self._gaps_s().items():
                tasks.create_task(repeat(act, gap_s, random.Random(rng.random())))
            while await incident.storm_lasts(0.1):
                for device in incident.serving("device"):
                    if rng.random() < self._habits(device)[0] / 10 and not device.writing.locked():
                        tasks.create_task(self.report(device, rng))

    def _habits(self, device: Node) -> tuple[float, float]:
        rng = random.Random(f"{self._seed} {device.name}")
        return rng.choice(REPORTS_PER_S), rng.choice([WEST, EAST])

    def _text(self, rng: random.Random) -> str:
        return " ".join([f"#{next(self._numbers)}", *rng.choices(WORDS, k=rng.choice([2, 4, 8, 25]))])

    def _any(self, rng: random.Random, *tiers: str) -> Node:
        """The first few of a tier are by far the busiest."""
        nodes = self._incident.serving(rng.choice(tiers))
        return nodes[int(len(nodes) * rng.random() ** 2)]

    def _at_or_above(self, node: Node, rng: random.Random) -> Node:
        chosen = rng.choice(self._incident.chain(node))
        return self._incident.any_post(rng) if chosen.tier == "ic" else chosen

    def _readings(self, device: Node, rng: random.Random) -> dict[str, int]:
        return {"wind_kph": rng.randrange(120), "humidity_pct": rng.randrange(100)}

    async def report(self, device: Node, rng: random.Random) -> None:
        rate, lon = self._habits(device)
        if rate:
            async with device.writing:
                position = {"lat": round(40 + next(self._fixes[device.name]) / 1e5, 5), "lon": lon}
                body = {"class": "telemetry", "position": position, "readings": self._readings(device, rng)}
                await device.call("POST", "/v1/events", body)

    async def _order(self, rng: random.Random) -> None:
        issuer = self._any(rng, "ic", "ic", "division", "strike", "crew")
        below = self._incident.below(issuer)
        body: Json = {"kind": rng.choice(["evacuate", "notice"]), "text": self._text(rng)}
        form = rng.choice(["unit", "unit", "any", "list", "area"])
        if form == "list":
            body["targets"] = [node.name for node in rng.sample(below, min(3, len(below)))]
        elif form == "any":
            body["target"] = rng.choice(below).name
        else:
            units = [node.name for node in below if node.tier != "device"]
            body["target"] = units[int(len(units) * rng.random() ** 2)]
        if form == "area":
            body["area"] = AREA
        if rng.random() < 0.15:
            body["expires_s"] = rng.choice([5, 20])
        await self._issue(issuer, body)

    async def _reassign(self, rng: random.Random) -> None:
        device, to = rng.choice(self._movers), rng.choice(self._crews)
        body = {"kind": "reassign", "target": device.name, "to": to, "text": self._text(rng)}
        await self._issue(self._incident.any_post(rng), body)

    async def _issue(self, issuer: Node, body: Json, leader: Node | None = None) -> str | None:
        caller = leader or issuer
        if not (call := await caller.insist("/v1/commands", body)).ok:
            return None
        self._orders.append((issuer, order := str(call.reply["id"])))
        for _ in range(8):
            await caller.call("GET", f"/v1/commands/{order}?names=true")
            await self._incident.storm_lasts(0.7)
        return order

    async def _cancel(self, rng: random.Random) -> None:
        if self._orders:
            issuer, order = rng.choice(self._orders[-8:])
            await self._at_or_above(issuer, rng).insist(f"/v1/commands/{order}/cancel")

    async def _answer(self, rng: random.Random) -> None:
        device = self._any(rng, "device")
        if orders := self._inboxes.get(device.name):
            body = {"reply": rng.choice(["accepted", "accepted", "unable"]), "text": self._text(rng)}
            await device.insist(f"/v1/commands/{rng.choice(orders[-4:])}/reply", body)

    async def _mayday(self, rng: random.Random) -> None:
        device = self._any(rng, "device")
        body = {"class": "critical", "kind": "mayday", "text": self._text(rng)}
        if (call := await device.insist("/v1/events", body)).ok:
            self._maydays.append((device, call.reply["id"]))

    async def _clear(self, rng: random.Random) -> None:
        if self._maydays:
            device, mayday = self._maydays.pop(rng.randrange(len(self._maydays)))
            await self._at_or_above(device, rng).insist(f"/v1/maydays/{mayday}/clear", {})

    async def _criticals(self, rng: random.Random) -> None:
        device = self._any(rng, "device")
        for _ in range(rng.choice([1, 1, 3, 20])):
            await device.insist("/v1/events", {"class": "critical", "kind": "spot", "text": self._text(rng)})

    async def _message(self, rng: random.Random) -> None:
        sender = self._any(rng, "device", "device", "device", "crew", "strike", "division")
        to = rng.choice(self._incident.chain(sender)[1:] or [self._incident.nodes["ic"]])
        await sender.call("POST", "/v1/messages", {"to": to.name, "text": self._text(rng)})

    async def _move(self, rng: random.Random) -> None:
        device = rng.choice(self._movers)
        async with device.writing:
            await device.call("PUT", "/v1/placement", {"crew": rng.choice(self._crews)})
            await self.look(device)

    async def _capabilities(self, rng: random.Random) -> None:
        device = self._any(rng, "device")
        async with device.writing:
            await device.call("PUT", "/v1/capabilities", {"pump_lpm": next(self._numbers)})

    async def _duty(self, rng: random.Random) -> None:
        device = rng.choice([rng.choice(self._movers), self._any(rng, "device")])
        async with device.writing:
            await device.call("PUT", "/v1/duty", {"on": rng.random() < 0.35})

    async def look(self, node: Node, purpose: str = "load") -> bool:
        """A holder reads the status and the inbox, and turns the knobs. Says whether the node is ready."""
        status = await node.call("GET", "/v1/status", purpose=purpose)
        if not status.ok:
            return False
        if node.parent != status.reply["parent"]:
            node.parent, self._incident.last_move = status.reply["parent"], status.end
        heads = {net["role"]: net["head"] for net in status.reply.get("nets", [])}
        for role in ("parent", "own", "standby") if self._incident.nets else ():
            self._incident.air.send(("tune", node.host, role, heads.get(role)))
        if node.tier == "device" and (inbox := await node.call("GET", "/v1/inbox", purpose=purpose)).ok:
            self._inboxes[node.name] = [entry["id"] for entry in inbox.reply["entries"]]
        return bool(status.reply["state"] == "ready")

    async def watch(self, node: Node) -> None:
        rng = random.Random(f"{self._seed} watch {node.name}")
        while not node.gone:
            if node.up:
                node.raise_if_exited()
                await self.look(node)
                if rng.random() < {"device": 0.2, "crew": 0.4}.get(node.tier, 0.8):
                    orders = self._roll_calls_on(node)
                    await self._read(node, "load", orders[-1:] + rng.sample(orders, min(3, len(orders))))
            await asyncio.sleep(rng.uniform(1, 2) if node.up else 0.1)

    def _roll_calls_on(self, node: Node) -> list[str]:
        return [o for issuer, o in self._orders if node.tier == "ic" or node in self._incident.chain(issuer)]

    async def _read(self, node: Node, purpose: str, orders: list[str]) -> None:
        paths = ["commands", "maydays", "roster", "messages", *(f"commands/{o}?names=true" for o in orders)]
        for path in paths if node.tier == "device" else [*paths, "positions"]:
            await node.call("GET", f"/v1/{path}", purpose=purpose)
        await self._pages(node, "/v1/events?class=critical&", purpose)

    async def _pages(self, node: Node, path: str, purpose: str) -> None:
        """Reads on from where it stopped, or from the oldest after each start."""
        at = (node.name, node.boot, path)
        while node.boot == at[1]:
            async with node.paging:
                page = await node.call("GET", f"{path}after={self._cursors.get(at, '')}", purpose=purpose)
                if not page.ok or not page.reply["next"]:
                    return
                self._cursors[at] = page.reply["next"]
            if not page.reply.get("more", True):
                return

    async def read_all(self, node: Node, purpose: str) -> None:
        await self.look(node, purpose)
        await self._read(node, purpose, self._roll_calls_on(node))
        chain = self._incident.chain(node)
        paths = ["units", "summary", *(f"summary?unit={unit.name}" for unit in chain[1:])]
        for path in paths + [f"roster?unit={unit.name}" for unit in chain[1:] if unit.tier == "division"]:
            await node.call("GET", f"/v1/{path}", purpose=purpose)
        if purpose == "last" and node.tier != "device":
            await self._pages(node, "/v1/events?class=telemetry&", purpose)
        if purpose == "last" and node.tier not in ("strike", "crew"):
            await self._pages(node, "/v1/record/lines?", purpose)
