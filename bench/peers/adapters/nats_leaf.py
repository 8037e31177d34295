"""A NATS server on every host, a leaf node of its parent. Core NATS, without JetStream.

Options: accounts=2 (telemetry has its own account, and so its own connection) | 1.
"""

import asyncio
import json
import threading
from pathlib import Path

import nats
from nats.aio.msg import Msg

from bench.peers.host import CONFIRM, ORDER, TELEMETRY, Host, Send


def start(host: Host) -> Send:
    host.tune_tcp(shape=True)
    account = {ORDER: "a", CONFIRM: "a", TELEMETRY: "a" if host.options.get("accounts") == "1" else "b"}
    names = sorted(set(account.values()))
    remotes = [{"url": f"nats://{n}:{n}@{host.parent}:7422", "account": n} for n in names if host.parent]
    config = {
        "listen": "127.0.0.1:4222",
        "ping_interval": "1h",
        "ping_max": 100,
        "write_deadline": "1h",
        "no_sys_acc": True,
        "accounts": {n: {"users": [{"user": n, "password": n}]} for n in names},
        "leafnodes": {
            "port": 7422,
            "no_advertise": True,
            "authorization": {"timeout": 30},
            "remotes": remotes,
        },
    }
    Path("nats.conf").write_text(json.dumps(config, indent=1))
    host.spawn("nats-server", "-c", "nats.conf")

    async def on_message(message: Msg) -> None:
        host.deliver(message.subject[0], message.data)

    loop = asyncio.new_event_loop()
    clients = {n: loop.run_until_complete(nats.connect(f"nats://{n}:{n}@127.0.0.1:4222")) for n in names}
    for kind in host.receives:
        loop.run_until_complete(clients[account[kind]].subscribe(host.topic(kind, False), cb=on_message))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return lambda kind, payload: asyncio.run_coroutine_threadsafe(
        clients[account[kind]].publish(host.topic(kind, True), payload), loop
    )
