"""One run, which `python3 -m audit.field` starts in namespaces of its own."""

import asyncio
import multiprocessing
import os
import random
import sys
import time
from pathlib import Path

from audit.field import air, faults, reach
from audit.field.changes import Changes
from audit.field.clients import Clients
from audit.field.evacuees import Evacuees
from audit.field.incident import Incident
from audit.record import Fault, Recorder

SHAPE = "2x2x3x4"
STORM_S = 115
READY_S = 45
QUIET_S = 61
LOOK_AGAIN_S = 4
"""The judge knows where a node was during a read from its status before and after."""


async def _watch(incident: Incident, clients: Clients) -> None:
    watched: set[str] = set()
    async with asyncio.TaskGroup() as tasks:
        while True:
            for name in {node.name for node in incident.serving()} - watched:
                watched.add(name)
                tasks.create_task(clients.watch(incident.nodes[name]))
            await asyncio.sleep(0.2)


async def _storm(incident: Incident, clients: Clients, plan: str, seed: int, number: int) -> None:
    def rng(part: str) -> random.Random:
        return random.Random(f"{plan} {seed} {number} {part}")

    incident.calm.clear()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(clients.storm(rng("load")))
        # Deadlines are judged only on paths that stand for a minute, and a bridge's are rare in a full storm.
        steady = "-reach" in plan and number == 1
        tasks.create_task(faults.storm(incident, rng("faults"), 14 if steady else 7 if incident.nets else 4))
        if "-reach" in plan:
            tasks.create_task(reach.storm(incident, rng("reach"), steady))
        if plan.endswith("-tree"):
            tasks.create_task(Changes(incident, rng("tree"), number).storm())
        await asyncio.sleep(STORM_S)
        incident.calm.set()
    await asyncio.gather(*(clients.report(device, rng(device.name)) for device in incident.serving("device")))
    incident.recorder.note(f"healed {number}")
    await asyncio.sleep(QUIET_S)
    # A reassignment that a fault held up moves its device after the heal, and the quiet starts then.
    await asyncio.sleep(min(30, incident.last_move + QUIET_S - incident.now()))


async def _play(incident: Incident, plan: str, seed: int, storms: int) -> None:
    clients = (Evacuees if "-reach" in plan else Clients)(incident, seed)
    await asyncio.gather(*(node.start() for node in incident.serving()))
    while incident.now() < READY_S and not all([await clients.look(node) for node in incident.serving()]):
        await asyncio.sleep(1)
    if "-reach" in plan:
        await reach.prepare(incident)
    async with asyncio.TaskGroup() as tasks:
        watching = tasks.create_task(_watch(incident, clients))
        for number in range(1, storms + 1):
            await _storm(incident, clients, plan, seed, number)
            await asyncio.gather(*(clients.read_all(node, "quiet") for node in incident.serving()))
            await asyncio.sleep(LOOK_AGAIN_S)
        await asyncio.sleep(QUIET_S)
        await asyncio.gather(*(clients.read_all(node, "last") for node in incident.serving()))
        watching.cancel()


def main(binary: Path, root: Path, plan: str, seed: int, storms: int) -> None:
    if os.getpid() != 1:
        sys.exit("A run needs namespaces of its own. Start it with `python3 -m audit.field`.")
    control, far_end = multiprocessing.Pipe()
    multiprocessing.Process(target=air.run, args=(far_end, seed), daemon=True).start()
    far_end.close()
    control.recv()
    with (root / "record.jsonl").open("w") as file:
        recorder = Recorder(file)
        zero = time.monotonic()
        recorder.note("plan", {"plan": plan, "seed": seed, "shape": SHAPE, "wall_clock": time.time()})
        incident = Incident(binary, root, plan.startswith("nets"), recorder, control)
        incident.make(SHAPE)
        asyncio.run(_play(incident, plan, seed, storms))
        control.send("end")
        tally, stalls = control.recv()
        for start, end in stalls:
            recorder.write(Fault("stall", [], start - zero, end - zero))
        recorder.note("air", tally)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3], int(sys.argv[4]), int(sys.argv[5]))
