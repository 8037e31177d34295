"""What the people and sensors of the incident do."""

import asyncio
import random
import string

from audit.record import Call, Json
from audit.rig.incident import Incident
from audit.rig.node import Node
from audit.rig.relay import CANARY
from audit.rig.roster import CAPABILITIES
from audit.tree import TIERS, chain, sign, tier, within

URGENT_BYTES = 48_000
"""All critical events, commands and cancellations of a run, priced as the promises price them, stay
under 30 s of one link's goodput (52,500 B). So no deadline is ever extended."""

LISTING = "/v1/roster?stale=ok"
SENSORS = (["battery_pct"], ["water_l"], ["humidity_pct", "wind_kph", "temperature_c"])
LETTERS = string.ascii_letters + '   "\\\né火🔥'


class Load:
    def __init__(self, incident: Incident) -> None:
        self._incident = incident
        self._spent = 0
        self._steps = dict.fromkeys(map(sign, incident.tree.radios), 0)
        self._saved: dict[str, list[Call]] = {name: [] for name in incident.nodes}

    async def run(self) -> None:
        """Returns when the load has ended and every write has been answered."""
        incident = self._incident
        devices = incident.rng("ranks").sample(incident.tree.radios, len(incident.tree.radios))
        weights = [1 / rank**0.8 for rank in range(1, len(devices) + 1)]
        async with asyncio.TaskGroup() as tasks:
            for device, weight in zip(devices, weights, strict=True):
                tasks.create_task(self._report(incident.nodes[device], weight / sum(weights) * len(devices)))
            rng = incident.rng("actions")
            actions = [self._command, self._critical, self._move, self._equip, self._answer, self._clear]
            mean_gap_s = incident.plan.load_s / incident.plan.actions
            while await incident.rest(rng.expovariate(1 / mean_gap_s)):
                (action,) = rng.choices(actions, [6, 7, 1.5, 3, 5, 3])
                tasks.create_task(action(random.Random(rng.random())))

    async def write_something(self, node: Node, rng: random.Random) -> None:
        """Saves an event or a command, whichever the node can."""
        if tier(node.name) == "device":
            await self.post(node, "/v1/events", self._telemetry(node.name, rng, every_reading=True))
        else:
            await self.issue(node, rng)

    async def repeat_writes(self, node: Node) -> None:
        """Sends the last few answered writes again under their keys, as a forgetful client would."""
        async with node.writing:
            for call in self._saved[node.name][-3:]:
                await node.insist(call.method, call.path, "repeat", call.body, call.key)

    def forget_writes(self, node: Node) -> None:
        """A lost disk takes its idempotency keys with it."""
        self._saved[node.name].clear()

    async def post(self, node: Node, path: str, body: Json = None) -> Call:
        call = await node.write("POST", path, body)
        if call.ok:
            self._saved[node.name].append(call)
        return call

    def _afford(self, size: int) -> bool:
        affordable = self._spent + size <= URGENT_BYTES
        self._spent += size * affordable
        return affordable

    def _text(self, rng: random.Random) -> str:
        size = rng.choice([1000, rng.randint(200, 999)]) if rng.random() < 0.1 else 40
        raw = (CANARY + "".join(rng.choices(LETTERS, k=size))).encode()[:size]
        text = raw.decode(errors="ignore")
        return text + "." * (size - len(text.encode()))

    def _device(self, rng: random.Random) -> Node:
        return self._incident.nodes[rng.choice(self._incident.tree.devices)]

    def _telemetry(self, device: str, rng: random.Random, every_reading: bool = False) -> Json:
        """Each position is over 20 m from the device's others, so that it names its event."""
        device = sign(device)
        index = list(self._steps).index(device)
        self._steps[device] += 1
        position = {
            "lat": (3_900_000 + 25 * self._steps[device] + rng.randint(0, 3)) / 1e5,
            "lon": (-12_000_000 + 500 * index + rng.randint(0, 5)) / 1e5,
        }
        names = [name for name in SENSORS[index % len(SENSORS)] if every_reading or rng.random() < 0.9]
        readings = {name: rng.randint(200, 300) / 10 for name in names}
        return {"class": "telemetry", "position": position, "readings": readings}

    async def _report(self, node: Node, per_s: float) -> None:
        rng = self._incident.rng(node.name)
        while await self._incident.rest(rng.expovariate(per_s)):
            for _ in range(20 if rng.random() < 0.003 else 1):
                await self.post(node, "/v1/events", self._telemetry(node.name, rng))

    async def _critical(self, rng: random.Random) -> None:
        await self.raise_mayday(self._device(rng), rng, rng.choice(["mayday", "mayday", "spot_fire"]))

    async def raise_mayday(self, node: Node, rng: random.Random, kind: str = "mayday") -> Call | None:
        text = self._text(rng)
        body = self._telemetry(node.name, rng) if rng.random() < 0.3 else {}
        if not self._afford(60 + len(text.encode())):
            return None
        body |= {"class": "telemetry" if kind == "mayday" and rng.random() < 0.1 else "critical"}
        raised = await self.post(node, "/v1/events", {**body, "kind": kind, "text": text})
        return raised if raised.ok else None

    async def _clear(self, rng: random.Random) -> None:
        of_tier = rng.choice([*TIERS, "device", "device"])
        await self.clear(self._incident.nodes[rng.choice(self._incident.tree.of_tier(of_tier))], rng)

    async def clear(self, node: Node, rng: random.Random, only: str | None = None) -> None:
        """Clears a mayday on its device or on a unit above it. A unit may then cancel its notice, in vain."""
        incident = self._incident
        listed = await node.get("/v1/maydays")
        maydays = [m for m in listed.reply["maydays"] if only in (None, m["id"])] if listed.ok else []
        maydays = [m for m in maydays if tier(node.name) != "device" or m["device"] == node.name]
        undo = rng.random() < 0.25 and not only
        if not maydays or not self._afford(200 + 130 * undo):
            return
        cleared = await self.post(node, f"/v1/maydays/{rng.choice(maydays)['id']}/clear", {"text": CANARY})
        if cleared.ok and (notice := cleared.reply["notice"]):
            incident.commands.append((node.name, notice))
            if undo and await incident.rest(rng.uniform(0, 10)):
                await self.post(node, f"/v1/commands/{notice}/cancel")

    async def _equip(self, rng: random.Random) -> None:
        await self.equip(self._device(rng), rng)

    async def equip(self, node: Node, rng: random.Random) -> None:
        names = rng.sample(CAPABILITIES, rng.randint(0, 3))
        await node.write("PUT", "/v1/capabilities", {name: rng.randint(1, 400) for name in names})

    async def _move(self, rng: random.Random) -> None:
        node = self._device(rng)
        await self.move(node, self.crew_near(node, rng))

    def crew_near(self, node: Node, rng: random.Random) -> str:
        """One in the device's team, in its division or anywhere."""
        reach = rng.choice(chain(self._incident.crew_of(node.name))[1:])
        return rng.choice([crew for crew in self._incident.tree.crews if within(crew, reach)])

    async def move(self, node: Node, crew: str) -> None:
        await node.write("PUT", "/v1/placement", {"crew": crew})
        self._incident.crews[node.name] = crew

    async def _answer(self, rng: random.Random) -> None:
        await self.answer(self._device(rng), rng)

    async def answer(self, node: Node, rng: random.Random) -> None:
        inbox = await node.get("/v1/inbox")
        if inbox.ok and inbox.reply["entries"]:
            command = rng.choice(inbox.reply["entries"])["id"]
            await self.post(
                node, f"/v1/commands/{command}/reply", {"reply": rng.choice(["accepted", "unable"])}
            )

    async def _command(self, rng: random.Random) -> None:
        issuers = self._incident.tree.of_tier(rng.choice(["ic", "ic", "division", "strike", "crew"]))
        await self.issue(self._incident.nodes[rng.choice(issuers)], rng)

    async def issue(self, node: Node, rng: random.Random, target: str | None = None) -> None:
        incident = self._incident
        below = [name for name in incident.subtree(node.name) if name not in incident.tree.retired]
        units = [name for name in below if tier(name) != "device"]
        target = target or rng.choice(rng.choice([[node.name], units, below, below]))
        body: Json = {"kind": rng.choice(["evacuate", "notice"]), "target": target}
        if rng.random() < {"device": 0.35, "crew": 0.05}.get(tier(target), 0):
            body |= {"kind": "reassign", "to": rng.choice([unit for unit in units if tier(unit) == "crew"])}
        # What expires in the quiet minute would excuse the digests that cover it from the final check.
        brief_s = min(rng.randint(3, 20), int(incident.left_s()) - 5)
        body |= rng.choice([{}, {}, {"expires_s": 3600}, {"expires_s": brief_s} if brief_s > 0 else {}])
        issued = await self.order(node, rng, body)
        if issued and rng.random() < 0.25 and await incident.rest(rng.choice([0, 0.3, rng.uniform(1, 30)])):
            canceller = rng.choice([node.name, rng.choice(chain(node.name))])
            await self.cancel(incident.nodes[canceller], issued.reply["id"])

    async def order(self, node: Node, rng: random.Random, body: Json) -> Call | None:
        """A reassignment moves those whom its issuer then lists, so its roster is read before and after."""
        text = self._text(rng)
        if not self._afford(130 + len(text.encode())):
            return None
        if "to" in body:
            await node.get(LISTING, "stale")
        issued = await self.post(node, "/v1/commands", {**body, "text": text})
        if not issued.ok:
            return None
        self._incident.commands.append((node.name, issued.reply["id"]))
        if tier(body["target"]) != "device":
            self._incident.unit_targets[issued.reply["id"]] = body["target"]
        if "to" in body:
            await node.get(LISTING, "stale")
        return issued

    async def cancel(self, node: Node, command: str) -> None:
        if self._afford(130) and (await self.post(node, f"/v1/commands/{command}/cancel")).ok:
            await self.call_the_roll(node, command)

    async def call_the_roll(self, node: Node, command: str) -> None:
        await node.get(f"/v1/commands/{command}?names=true")
