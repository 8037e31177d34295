"""Doubts of codes that no release has, from a stand-in for a device."""

import threading
import time
from http.server import ThreadingHTTPServer
from typing import Any, ClassVar
from urllib.parse import parse_qs, urlsplit

from interop import test_tak_limits
from interop.gateway import GatewayCase, number
from interop.handset import Handset, remarks
from interop.rig import CREW

ORDER = test_tak_limits.ORDER
MAYDAY = {"id": "m", "device": "Peña", "crew": CREW, "text": "Trapped"}
PLACES = ["mayday", "entry", "order", "list", "status"]
# Longer than the gateway waits between two reads of anything.
READS_S = 3


class DoubtingDevice(test_tak_limits.TroubledDevice):
    doubted: ClassVar[set[str]] = set()

    def doubts(self, place: str) -> dict[str, Any]:
        return {"doubts": [{"code": "new", "text": f"Ask about the {place}."}] * (place in self.doubted)}

    def reply(self, path: str, commands: list[Any]) -> Any:
        reply = super().reply(path, commands)
        match path:
            case "status":
                return reply | self.doubts("status")
            case "inbox":
                entries = [ORDER | {"type": "applied"} | self.doubts("entry")]
                entries += [ORDER | {"type": "cancelled"} | self.doubts("end")] * ("end" in self.doubted)
                [after] = parse_qs(urlsplit(self.path).query).get("after", ["0"])
                return {"entries": entries[int(after) :], "next": str(len(entries))}
            case "commands":
                return reply | {"commands": [ORDER | self.doubts("order")]} | self.doubts("list")
            case "maydays":
                return reply | {"maydays": [MAYDAY | self.doubts("mayday")], "total": 1}
        return reply


class DoubtTest(GatewayCase):
    def told(self, handset: Handset) -> list[tuple[str, str]]:
        """The doubts since it was last asked, each with its chat's id."""
        time.sleep(READS_S)
        handset.settle()
        chats, handset.seen = [chat for chat in handset.seen if "IN DOUBT" in remarks(chat)], []
        return sorted((remarks(chat), chat.attrib["uid"]) for chat in chats)

    def test_each_doubt_is_told_once_and_again_only_if_it_comes_back(self) -> None:
        DoubtingDevice.doubted = set(PLACES)
        node: Any = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 17000), DoubtingDevice))
        node.commands = []
        threading.Thread(target=node.serve_forever).start()
        self.addCleanup(node.shutdown)
        self.start("tak", "tak")
        time.sleep(READS_S)
        handset = self.handset()
        order = f"IN DOUBT about order {number(handset.expect_chat('EVACUATE'))}"
        told = self.told(handset)
        self.assertEqual(
            [text for text, _ in told],
            [
                f"{order}: Ask about the entry.",
                f"{order}: Ask about the order.",
                "IN DOUBT about the mayday of Peña: Ask about the mayday.",
                "IN DOUBT: Ask about the list.",
                "IN DOUBT: Ask about the status.",
            ],
        )
        self.assertEqual(self.told(self.handset()), told, "an app shows one id once")

        DoubtingDevice.doubted = set(PLACES) - {"status"}
        self.assertEqual(self.told(handset), [])
        DoubtingDevice.doubted = {*PLACES, "end"}
        end, status = self.told(handset)
        self.assertEqual((end[0], status[0]), (f"{order}: Ask about the end.", told[-1][0]))
        self.assertNotIn(status, told)
