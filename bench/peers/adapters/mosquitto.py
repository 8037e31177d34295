"""Mosquitto on every host, bridged to its parent: QoS 1 orders, QoS 0 telemetry, persistent sessions.

Options: bridges=3 (a connection for each kind of message) | 2 (confirmations share the orders') | 1.
"""

import socket
from pathlib import Path
from typing import Any

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from bench.peers.host import TELEMETRY, Host, Send

BROKER = """user root
listener 1883
allow_anonymous true
set_tcp_nodelay true
sys_interval 0
"""
BRIDGE = """connection b{name}
address {parent}:1883
bridge_protocol_version mqttv311
cleansession false
keepalive_interval 3600
notifications false
restart_timeout 1
{topics}
"""


def start(host: Host) -> Send:
    host.tune_tcp(shape=True)
    config = BROKER
    order, confirm, telemetry = "topic o in 1\n", "topic c out 1\n", f"topic t{host.index} out 0\n"
    layouts = {
        "1": [order + confirm + telemetry],
        "2": [order + confirm, telemetry],
        "3": [order, confirm, telemetry],
    }
    for number, topics in enumerate(layouts[host.options.get("bridges", "3")] if host.parent else []):
        config += BRIDGE.format(name=f"{host.index}{number}", parent=host.parent, topics=topics)
    Path("mosquitto.conf").write_text(config)
    host.spawn("mosquitto", "-c", "mosquitto.conf")

    def on_connect(client: Any, *_: object) -> None:
        client.socket().setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.subscribe([(host.topic(kind, False), 1) for kind in host.receives])

    client = Client(CallbackAPIVersion.VERSION2, "app", clean_session=False)
    client.on_connect = on_connect
    client.on_message = lambda _c, _u, message: host.deliver(message.topic[0], bytes(message.payload))
    client.connect_async("127.0.0.1")
    client.loop_start()
    return lambda kind, payload: client.publish(host.topic(kind, True), payload, qos=int(kind != TELEMETRY))
