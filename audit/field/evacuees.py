"""What people do about an evacuation: answer `safe`, account for others, change the route, and lead from a radio."""

import random

from audit.field.clients import AREA, Act, Clients
from audit.field.incident import Incident, Node
from audit.record import Json

LEADERS = {"d1-s1-c1-u2": "d1", "d1-s2-c2-u3": "d1-s2", "d2-s1-c3-u2": "d2-s1-c3"}
"""The unit that each leads. None of them is a mover."""
LOW_BATTERY = ("d1-s1-c2-u2", "d2-s2-c1-u3", "d2-s2-c3-u4")


class Evacuees(Clients):
    def __init__(self, incident: Incident, seed: int) -> None:
        super().__init__(incident, seed)
        self._evacuations: list[tuple[Node, str]] = []
        self._targets: dict[str, list[str]] = {}
        self._accounts: list[tuple[str, list[str]]] = []

    def _gaps_s(self) -> dict[Act, float]:
        usual = super()._gaps_s()
        return usual | {
            self._order: 2 * usual[self._order],
            self._evacuate: 25,
            self._reroute: 20,
            self._answer: 1.5,
            self._account: 7,
            self._take_back: 20,
            self._lead: 25,
        }

    def _readings(self, device: Node, rng: random.Random) -> dict[str, int]:
        return super()._readings(device, rng) | {"battery_pct": 20 if device.name in LOW_BATTERY else 21}

    def _caller(self, unit: Node, rng: random.Random) -> Node:
        """The unit's relay or, more often, its leader."""
        leaders = [self._incident.nodes[name] for name, led in LEADERS.items() if led == unit.name]
        return leaders[0] if leaders and rng.random() < 0.7 else unit

    async def _give(self, unit: Node, body: Json, rng: random.Random) -> None:
        caller = self._caller(unit, rng)
        body |= {"kind": "evacuate", "text": self._text(rng)}
        if order := await self._issue(unit, body, caller):
            self._evacuations.append((unit, order))

    async def _evacuate(self, rng: random.Random) -> None:
        issuer = self._incident.nodes[rng.choice(["ic", "ic2", *LEADERS.values()])]
        area = {"area": AREA} if rng.random() < 0.3 else {}
        await self._give(issuer, {"target": "ic" if issuer.tier == "ic" else issuer.name, **area}, rng)

    async def _reroute(self, rng: random.Random) -> None:
        if self._evacuations:
            issuer, order = rng.choice(self._evacuations[-4:])
            await self._give(rng.choice([issuer, self._at_or_above(issuer, rng)]), {"replaces": order}, rng)

    async def _lead(self, rng: random.Random) -> None:
        """A radio gives an order that it has no right to give."""
        device = rng.choice([self._incident.nodes[rng.choice([*LEADERS])], self._any(rng, "device")])
        await device.call(
            "POST", "/v1/commands", {"kind": "evacuate", "target": "d2", "text": self._text(rng)}
        )

    async def _answer(self, rng: random.Random) -> None:
        device = self._any(rng, "device")
        known = {order for _, order in self._evacuations}
        if orders := [order for order in self._inboxes.get(device.name, []) if order in known]:
            body = {
                "reply": rng.choice(["safe", "safe", "safe", "accepted", "unable"]),
                "text": self._text(rng),
            }
            await device.insist(f"/v1/commands/{rng.choice(orders[-3:])}/reply", body)

    async def _account(self, rng: random.Random) -> None:
        if not self._evacuations:
            return
        issuer, order = rng.choice(self._evacuations[-4:])
        caller = self._caller(rng.choice([issuer, self._at_or_above(issuer, rng)]), rng)
        roll = await caller.call("GET", f"/v1/commands/{order}?names=true")
        if roll.ok and (unsafe := sorted(row["device"] for row in roll.reply.get("not_safe", []))):
            names = sorted({unsafe[int(len(unsafe) * rng.random() ** 2)] for _ in range(3)})
            body = {"names": names, "text": self._text(rng)}
            if (await caller.insist(f"/v1/commands/{order}/accounted", body)).ok:
                self._accounts.append((order, names))

    async def _take_back(self, rng: random.Random) -> None:
        if self._accounts:
            order, names = rng.choice(self._accounts[-6:])
            body = {"names": names[:1], "remove": True}
            await self._incident.any_post(rng).insist(f"/v1/commands/{order}/accounted", body)

    async def _read(self, node: Node, purpose: str, orders: list[str]) -> None:
        if node.tier != "device":
            await node.call("GET", "/v1/health", purpose=purpose)
        await super()._read(node, purpose, orders)
