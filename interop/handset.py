"""A TAK app on a plain socket, which can also say what pytak would not."""

import socket
import xml.etree.ElementTree as ET
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from xml.sax.saxutils import escape

from interop.rig import PATIENCE_S

END = b"</event>"
RIDGE = (39.1, -120.9)


class Handset:
    def __init__(self, port: int = 8087, uid: str = "ANDROID-1", skew: timedelta = timedelta()) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=PATIENCE_S)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.uid, self.skew = uid, skew
        self.unread = b""
        self.seen: list[ET.Element] = []

    def now(self) -> datetime:
        return datetime.now(UTC) + self.skew

    def event(
        self, kind: str, uid: str, detail: str = "", at: tuple[float, float] = RIDGE, how: str = "m-g"
    ) -> bytes:
        now, stale = (f"{self.now() + timedelta(seconds=s):%Y-%m-%dT%H:%M:%S.%f}"[:-3] for s in (0, 10))
        return (
            '<?xml version="1.0" encoding="UTF-8" standalone="yes"?>\n'
            f'<event version="2.0" uid="{uid}" type="{kind}" how="{how}" '
            f'time="{now}Z" start="{now}Z" stale="{stale}Z">'
            f'<point lat="{at[0]}" lon="{at[1]}" hae="9999999.0" ce="9999999.0" le="9999999.0"/>'
            f"<detail>{detail}</detail></event>"
        ).encode()

    def position(
        self, at: tuple[float, float] = RIDGE, battery: int = 80, how: str = "m-g", more: str = ""
    ) -> bytes:
        detail = f'<contact callsign="Sawyer"/><__group name="Red"/><status battery="{battery}"/>{more}'
        return self.event("a-f-G-U-C", self.uid, detail, at, how)

    def link(self) -> str:
        return f'<link uid="{self.uid}" type="a-f-G-U-C" relation="p-p"/>'

    def alert(self, text: str = "", at: tuple[float, float] = RIDGE, uid: str = "5550100-9-1-1") -> bytes:
        detail = f"{self.link()}<emergency>Peña &lt;7&gt;</emergency><remarks>{text}</remarks>"
        return self.event("b-a-o-tbl", uid, detail, at)

    def marker(self, kind: str, name: str, more: str = "") -> bytes:
        detail = f'{self.link()}<contact callsign="{name}"/>{more}'
        return self.event(kind, name, detail, (40.5, -121.5), "h-g-i-g-o")

    def cancel(self) -> bytes:
        return self.event("b-a-o-can", "5550100-9-1-1", '<emergency cancel="true">Sawyer</emergency>')

    def answer(self, chat: ET.Element, text: str) -> bytes:
        gateway = chat.attrib["uid"].split(".")[1]
        detail = f'<__chat id="{gateway}"/><link uid="{self.uid}"/><remarks>{escape(text)}</remarks>'
        return self.event("b-t-f", f"GeoChat.{self.uid}.{gateway}.1", detail)

    def send(self, *events: bytes) -> None:
        self.socket.sendall(b"".join(events))

    def expect(self, kind: str, holds: Callable[[ET.Element], bool] = lambda _: True) -> ET.Element:
        deadline = datetime.now(UTC) + timedelta(seconds=PATIENCE_S)
        while True:
            event = self.expect_any()
            assert datetime.now(UTC) < deadline, f"no such {kind} came in time; chats: {self.chats()}"
            if event.get("type") == kind and holds(event):
                return event

    def expect_any(self) -> ET.Element:
        while END not in self.unread:
            if not (data := self.socket.recv(65536)):
                raise ConnectionError("the gateway hung up")
            self.unread += data
        xml, self.unread = self.unread.split(END, 1)
        self.seen.append(ET.fromstring(xml + END))
        return self.seen[-1]

    def expect_chat(self, part: str) -> ET.Element:
        return self.expect("b-t-f", lambda event: part in remarks(event))

    def settle(self) -> None:
        """Returns once the gateway has read all that was sent."""
        self.send(self.event("t-x-c-t", f"{self.uid}-ping", at=(0, 0)))
        self.expect("t-x-c-t-r")

    def chats(self) -> list[str]:
        return [remarks(event) for event in self.seen if event.get("type") == "b-t-f"]


def remarks(event: ET.Element) -> str:
    return event.findtext("detail/remarks", "")


def attributes(event: ET.Element, path: str) -> dict[str, str]:
    [element] = event.findall(path)
    return element.attrib
