"""Faults, drawn evenly over the tiers, so that posts and divisions get far more than their share."""

import asyncio
import random
import resource
import shutil
import signal

from audit.field.incident import Incident, Node

TIERS = ("ic", "division", "strike", "crew", "device", "device")
KINDS = ("kept", "old", "empty", "pause", "alone", "ridge", "mute", "full", "unwritable")


async def storm(incident: Incident, rng: random.Random, mean_gap_s: float) -> None:
    async with asyncio.TaskGroup() as faults:
        while await incident.storm_lasts(rng.expovariate(1 / mean_gap_s)):
            own = random.Random(rng.random())
            node = own.choice(incident.serving(own.choice(TIERS)))
            if not node.faulty.locked():
                faults.create_task(strike(node, own.choice(KINDS), own.choice([1, 3, 8, 15, 30, 75]), own))


async def strike(node: Node, kind: str, seconds: float, rng: random.Random) -> None:
    incident = node.incident
    async with node.faulty:
        if node.gone:
            return
        if kind in ("kept", "old", "empty"):
            await _restart(node, kind, seconds, rng.uniform(5, 25))
        elif kind == "pause":
            with incident.fault("pause", [node]):
                node.process.send_signal(signal.SIGSTOP)
                await incident.storm_lasts(seconds)
                node.process.send_signal(signal.SIGCONT)
        elif kind == "full":
            with incident.fault("full", [node]):
                ballast = await asyncio.to_thread(node.fill)
                await incident.storm_lasts(seconds)
                ballast.unlink()
        elif kind == "unwritable":
            with incident.fault("unwritable", [node]):
                resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
                await incident.storm_lasts(seconds)
                resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        elif kind == "mute":
            peer = incident.nodes[node.parent or ("ic2" if node.name == "ic" else "ic")]
            with incident.fault("mute", rng.sample([node, peer], 2)):
                await incident.storm_lasts(seconds)
        else:
            # Behind a ridge, a post has one division on its side.
            head = rng.choice(incident.serving("division")) if node.tier == "ic" else node
            with incident.fault("cut", [node, *(incident.below(head) if kind == "ridge" else [])]):
                await incident.storm_lasts(seconds)


async def _restart(node: Node, disk: str, down_s: float, copy_age_s: float) -> None:
    incident, copy, copied = node.incident, node.folder / "copy", 0.0
    if disk == "old":
        with incident.fault("pause", [node]) as pause:
            node.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.1)
            await asyncio.to_thread(shutil.copytree, node.disk, copy)
            node.process.send_signal(signal.SIGCONT)
        copied = pause.start
        await incident.storm_lasts(copy_age_s)
    with incident.fault("kill", [node]) as fault:
        await node.kill()
        if disk != "kept" and not incident.unshared[node.name]:
            fault.disk, fault.copied = disk, copied
            node.wipe()
            if disk == "old":
                await asyncio.to_thread(shutil.copytree, copy, node.disk, dirs_exist_ok=True)
        shutil.rmtree(copy, ignore_errors=True)
        await incident.storm_lasts(down_s)
        await node.start()
