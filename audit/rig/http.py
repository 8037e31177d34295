"""A minimal HTTP/1.1 client: one connection a call, JSON both ways."""

import asyncio
import json
from contextlib import suppress

from audit.record import Json

Address = tuple[str, int]
STREAM_S = 2.0


async def request(
    address: Address, method: str, path: str, headers: dict[str, str], body: Json
) -> tuple[int, Json]:
    """The status and body of the reply, or 0 and the cause if no whole reply came."""
    payload = b"" if body is None else json.dumps(body, ensure_ascii=False).encode()
    fields = {"Host": "localhost", "Connection": "close", "Content-Length": str(len(payload)), **headers}
    head = f"{method} {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in fields.items())
    try:
        reader, writer = await asyncio.open_connection(*address)
        try:
            writer.write(head.encode() + b"\r\n" + payload)
            return await _read_reply(reader)
        finally:
            writer.close()
    except (OSError, EOFError) as error:
        return 0, repr(error)


async def _read_reply(reader: asyncio.StreamReader) -> tuple[int, Json]:
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines if line)
    status = int(status_line.split()[1])
    if headers["content-type"].startswith("text/event-stream"):
        return status, await _read_stream(reader)
    return status, json.loads(await reader.readexactly(int(headers["content-length"])))


async def _read_stream(reader: asyncio.StreamReader) -> list[dict[str, str]]:
    """The fields of each server-sent event in a chunked body, for `STREAM_S`."""
    content = b""
    with suppress(TimeoutError):
        async with asyncio.timeout(STREAM_S):
            while size := int(await reader.readline(), 16):
                content += (await reader.readexactly(size + 2))[:-2]
    events = [[line.partition(":") for line in block.split("\n")] for block in content.decode().split("\n\n")]
    return [{name: value.removeprefix(" ") for name, _, value in lines} for lines in events[:-1]]
