"""An `echelon node` process on every host, with default settings, driven only through its HTTP API.

Only devices emit events, and every ancestor gets them. So each relay's host also runs a device, with the
units between, on its loopback. That device emits what the host's telemetry message has beyond the one from
the host below, and each link carries as much text as it does for the other systems. A host's message counts
as delivered once the node above shows all of its parts whole.

Options: binary=echelon (the program); target=ic (orders go to every device, not only the chain's).
"""

import http.client
import json
import subprocess
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.peers.emulator import HOSTS
from bench.peers.host import CONFIRM, NUMBER_BYTES, ORDER, TELEMETRY, TELEMETRY_BYTES, Host, Send

# By host: the node in the chain, then any that lead to the host's own device.
NODES = (
    ["ic"],
    ["d1", "d1-s2", "d1-s2-c1", "d1-s2-c1-u1"],
    ["d1-s1", "d1-s1-c2", "d1-s1-c2-u1"],
    ["d1-s1-c1", "d1-s1-c1-u2"],
    ["d1-s1-c1-u1"],
)
FOLDERS = Path("../incident/nodes")
Json = dict[str, Any]


def prepare(chain: Path, options: dict[str, str]) -> None:
    command = [options.get("binary", "echelon"), "init", "incident", "--shape", "1x2x2x2", "--no-neighbours"]
    subprocess.run(command, cwd=chain, check=True, stdout=subprocess.DEVNULL)


def port(node: str, key: str) -> int:
    return int(tomllib.loads((FOLDERS / node / "node.toml").read_text())[key].rpartition(":")[2])


class Api:
    def __init__(self, node: str) -> None:
        self.port = port(node, "api")
        self.headers = {"Authorization": f"Bearer {(FOLDERS / node / 'api.token').read_text().strip()}"}

    def call(self, path: str, body: Json | None = None) -> Json:
        """Waits for a node that is starting or catching up."""
        while True:
            connection = http.client.HTTPConnection("127.0.0.1", self.port)
            try:
                connection.request(
                    "POST" if body else "GET", path, json.dumps(body) if body else None, self.headers
                )
                response = connection.getresponse()
                reply: Json = json.load(response)
                if response.status < 300:
                    return reply
                if reply["error"]["code"] != "catching_up":
                    raise RuntimeError(f"{path}: {reply['error']['message']}")
            except ConnectionRefusedError:
                pass
            finally:
                connection.close()
            time.sleep(0.2)

    def follow(self, path: str) -> Iterator[Json]:
        after = ""
        while True:
            page = self.call(f"{path}wait=300&after={after}")
            after = page["next"]
            yield page


def watch_inbox(host: Host, api: Api) -> None:
    for page in api.follow("/v1/inbox?"):
        for entry in page["entries"]:
            host.deliver(ORDER, entry["text"].encode())


def watch_events(host: Host, api: Api) -> None:
    origins: defaultdict[str, set[str]] = defaultdict(set)  # by the message's number
    below = {nodes[-1] for nodes in NODES[host.index + 1 :]}
    for page in api.follow("/v1/events?"):
        for event in page["events"]:
            if event["whole"] and event["origin"] in below:
                number = event["text"][:NUMBER_BYTES]
                origins[number].add(event["origin"])
                if origins[number] == below:
                    host.deliver(TELEMETRY, number.encode())


def order(host: Host, api: Api, text: str) -> None:
    device = NODES[-1][0]
    command = {"kind": "evacuate", "target": host.options.get("target", device), "text": text}
    calls = api.follow(f"/v1/commands/{api.call('/v1/commands', command)['id']}?names=true&")
    next(call for call in calls if device in call["applied_names"])
    host.deliver(CONFIRM, text.encode())


def start(host: Host) -> Send:
    binary, (node, *branch) = host.options.get("binary", "echelon"), NODES[host.index]
    parent = NODES[host.index - 1][0]
    uplink = ["--peer", f"{parent}={host.parent}:{port(parent, 'listen')}"] if host.parent else []
    host.spawn(binary, "node", str(FOLDERS / node), "--listen", f"0.0.0.0:{port(node, 'listen')}", *uplink)
    for name in branch:
        host.spawn(binary, "node", str(FOLDERS / name))

    api, source = Api(node), Api(NODES[host.index][-1])
    watch = watch_inbox if host.index == HOSTS - 1 else watch_events
    threading.Thread(target=watch, args=(host, api), daemon=True).start()

    def send(kind: str, payload: bytes) -> None:
        """The device's node confirms an order by itself."""
        if kind == ORDER:
            threading.Thread(target=order, args=(host, api, payload.decode()), daemon=True).start()
        elif kind == TELEMETRY:
            own_bytes = TELEMETRY_BYTES[host.index] - TELEMETRY_BYTES.get(host.index + 1, 0)
            event = {"class": "telemetry", "text": payload[:own_bytes].decode()}
            threading.Thread(target=source.call, args=("/v1/events", event), daemon=True).start()

    return send
