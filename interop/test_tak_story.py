"""Three handsets, one of them pytak, through restarts, restores and outages. Their records are then checked."""

import asyncio
import contextlib
import re
import threading
import xml.etree.ElementTree as ET
from collections.abc import Callable
from configparser import ConfigParser
from pathlib import Path

import pytak  # type: ignore[import-untyped]

from interop.gateway import UNITS, GatewayCase
from interop.handset import Handset, remarks
from interop.rig import DEVICE, eventually


class App:
    """It keeps all that it was ever told, on whichever connection."""

    def __init__(self, uid: str) -> None:
        self.uid = uid
        self.told: list[ET.Element] = []
        self.calls: list[str] = []
        self.cancelled: list[str] = []

    def connect(self) -> None:
        self.handset = handset = Handset(uid=self.uid)
        handset.socket.settimeout(None)

        def listen() -> None:
            with handset.socket, contextlib.suppress(OSError):
                while True:
                    self.told.append(handset.expect_any())

        threading.Thread(target=listen, daemon=True).start()
        self.send(self.event("t-x-c-t", f"{self.uid}-ping"))

    def send(self, event: bytes) -> None:
        self.handset.send(event)

    def event(self, kind: str, uid: str, words: str = "") -> bytes:
        event = pytak.gen_cot_xml(lat=39.1, lon=-120.9, uid=uid, cot_type=kind)
        ET.SubElement(event.find("detail"), "link", uid=self.uid)
        ET.SubElement(event.find("detail"), "remarks").text = words
        return bytes(ET.tostring(event))

    def chats(self, since: int = 0) -> list[str]:
        return [remarks(event) for event in self.told[since:] if event.get("type") == "b-t-f"]

    def say(self, kind: str, words: str, answers: str) -> None:
        """Returns once the chat says that it is saved or waits."""
        since = len(self.told)
        self.send(self.event(kind, f"{self.uid}-9-1-1", words))
        eventually(lambda: [chat for chat in self.chats(since) if re.match(f"NOT SENT YET|{answers}", chat)])

    def call(self) -> None:
        self.calls.append(f"<{self.uid} call {len(self.calls)}>")
        self.say("b-a-o-tbl", self.calls[-1], "MAYDAY saved")

    def cancel(self) -> None:
        self.cancelled = list(self.calls)
        self.say("b-a-o-can", "", "Your mayday is cancelled")


class Pytak(App):
    def connect(self) -> None:
        is_up = threading.Event()

        async def run() -> None:
            config = ConfigParser()
            config["app"] = {"COT_URL": "tcp://127.0.0.1:8087", "MAX_IN_QUEUE": "10000"}
            self.tool, self.loop = pytak.CLITool(config["app"]), asyncio.get_running_loop()
            await self.tool.setup()
            received, running = self.tool.rx_queue, asyncio.create_task(self.tool.run())
            is_up.set()
            while not (running.done() and received.empty()):
                with contextlib.suppress(TimeoutError):
                    self.told.append(ET.fromstring(await asyncio.wait_for(received.get(), 0.2)))
            running.exception()

        threading.Thread(target=lambda: asyncio.run(run()), daemon=True).start()
        eventually(is_up.is_set)
        self.send(self.event("t-x-c-t", f"{self.uid}-ping"))

    def send(self, event: bytes) -> None:
        self.loop.call_soon_threadsafe(self.tool.tx_queue.put_nowait, event)


class StoryTest(GatewayCase):
    def test_no_call_is_lost_no_end_is_missed_and_nothing_false_is_said(self) -> None:
        self.start_all()
        self.await_contact()
        self.back_up()
        saw, engine, tool = App("saw"), App("engine"), Pytak("pytak")
        self.apps = [saw, engine, tool]
        self.standing: dict[str, str] = {}
        # A call that was lost and raised again has two alerts.
        self.lost: list[str] = []
        self.reboot_gateway()
        self.issue("Alpha")
        self.issue("Bravo")
        saw.call()
        tool.call()
        self.check()

        self.stop(DEVICE)
        engine.call()
        tool.cancel()
        self.call_off("Alpha")
        self.reboot_gateway()
        self.start(DEVICE)
        self.issue("Charlie")
        self.check()

        self.call_off("Bravo")
        self.check()
        self.pause(*UNITS)
        self.lose_disk(has_backup=True)
        saw.cancel()
        self.start(DEVICE)
        saw.call()
        tool.call()
        self.reboot_gateway()
        engine.call()
        self.resume(*UNITS)
        self.issue("Delta")
        self.check()

        self.stop(f"tak-{DEVICE}")
        self.call_off("Charlie")
        self.pause(*UNITS[:-1])
        self.lose_disk()
        self.start(DEVICE)
        self.reboot_gateway()
        engine.cancel()
        tool.call()
        self.resume(*UNITS)
        self.check()

        # A call that never leaves the radio, and a gateway that goes back to before a cancel and an order's end.
        self.issue("Echo")
        self.check()
        memory = Path(self.memory, "memory-8087.json")
        backup = memory.read_bytes()
        saw.cancel()
        self.call_off("Echo")
        self.check()
        self.stop(f"tak-{DEVICE}")
        memory.write_bytes(backup)
        self.reboot_gateway()
        self.check()
        for unit in UNITS:
            self.stop(unit)
        engine.call()
        self.lost.append(engine.calls[-1])
        eventually(lambda: all(self.lost[0] in self.alerts_shown(app, []) for app in self.apps))
        self.lose_disk()
        for node in [DEVICE, *UNITS]:
            self.start(node)
        self.check()

    def reboot_gateway(self) -> None:
        self.gateway()
        for app in self.apps:
            app.connect()

    def issue(self, name: str) -> None:
        self.standing[name] = self.order("evacuate", "ic", name)

    def call_off(self, name: str) -> None:
        self.run_verb("cancel", self.standing.pop(name))

    def check(self) -> None:
        """Once all is quiet, command and every handset must have the truth."""
        calls = [call for app in self.apps for call in app.calls]
        live = sorted(call for app in self.apps for call in app.calls if call not in app.cancelled)
        self.converges(lambda: sorted(re.findall("<.*?>", " ".join(self.texts("ic")))), live)
        self.converges(
            lambda: sorted(re.findall("<.*?>", " ".join(self.saved("mayday", "ic")))), sorted(calls)
        )
        for app in self.apps:
            cleared = " ".join(chat for chat in app.chats() if "is cleared" in chat)
            self.assertEqual([call for call in live if call in cleared], [], "these are open")
            self.converges(lambda: self.orders_shown(app), list(self.standing))  # noqa: B023
            self.converges(lambda: self.alerts_shown(app, live), sorted(live + self.lost))  # noqa: B023

    def converges(self, actual: Callable[[], list[str]], expected: list[str]) -> None:
        with contextlib.suppress(AssertionError):
            eventually(lambda: actual() == expected)
        self.assertEqual(actual(), expected)

    def orders_shown(self, app: App) -> list[str]:
        """Those that stand by its chat, in the order in which they first came."""
        names: dict[str, str] = {}
        ended: set[str] = set()
        for chat in app.chats():
            self.assertNotIn("No order stands", chat, "one stands all through the story")
            if order := re.match(r"EVACUATE: (\w+)\nOrder (\d+)", chat):
                self.assertNotIn(order[2], ended, "an order came back after its end")
                names[order[2]] = order[1]
            elif end := re.match(r"(?:CANCELLED|ENDED): order (\d+)", chat):
                self.assertNotIn(names.get(end[1]), self.standing, "a standing order was called off")
                ended.add(end[1])
        return [name for number, name in names.items() if number not in ended]

    def alerts_shown(self, app: App, live: list[str]) -> list[str]:
        shown: dict[str | None, str] = {}
        for event in app.told[:]:
            if event.get("type") == "b-a-o-tbl":
                [shown[event.get("uid")]] = re.findall("<.*?>", remarks(event))
            elif event.get("type") == "b-a-o-can":
                self.assertNotIn(shown.pop(event.get("uid"), None), live, "an open mayday was called off")
        return sorted(shown.values())
