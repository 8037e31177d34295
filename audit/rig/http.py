"""A minimal HTTP/1.1 client: one connection a call, JSON both ways."""

import asyncio
import json
from collections.abc import Callable
from contextlib import suppress

from audit.record import Json
from audit.streams import Event

Address = tuple[str, int]
Enough = Callable[[list[Event]], bool]
"""Says when to stop reading a stream."""
STREAM_S = 30
"""How long a stream may take to send the entries that its node already holds."""


async def request(
    address: Address, method: str, path: str, headers: dict[str, str], body: Json, enough: Enough
) -> tuple[int, Json]:
    """The status and body of the reply, or 0 and the cause if no whole reply came."""
    payload = b"" if body is None else json.dumps(body, ensure_ascii=False).encode()
    fields = {"Host": "localhost", "Connection": "close", "Content-Length": str(len(payload)), **headers}
    head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in fields.items())
    try:
        reader, writer = await asyncio.open_connection(*address)
        try:
            writer.write(head.encode() + b"\r\n" + payload)
            return await _read_reply(reader, enough)
        finally:
            writer.close()
    except (OSError, EOFError) as error:
        return 0, repr(error)


async def _read_reply(reader: asyncio.StreamReader, enough: Enough) -> tuple[int, Json]:
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines if line)
    status = int(status_line.split()[1])
    if headers["content-type"].startswith("text/event-stream"):
        return status, await _read_stream(reader, enough)
    return status, json.loads(await reader.readexactly(int(headers["content-length"])))


async def _read_stream(reader: asyncio.StreamReader, enough: Enough) -> list[Event]:
    """The server-sent events in a chunked body."""
    events: list[Event] = []
    rest = b""
    with suppress(TimeoutError):
        async with asyncio.timeout(STREAM_S):
            while not enough(events) and (size := int(await reader.readline() or b"0", 16)):
                *blocks, rest = (rest + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
                for block in blocks:
                    lines = (line.partition(":") for line in block.decode().split("\n"))
                    events.append({name: value.removeprefix(" ") for name, _, value in lines})
    return events
