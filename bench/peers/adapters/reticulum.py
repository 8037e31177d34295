"""A Reticulum transport node on every host. Orders and confirmations are encrypted packets, routed end to end.

Telemetry is plain one-hop packets on a UDP interface, in as many parts as Reticulum's 500-byte MTU needs.
Options: link=tcp | udp (for orders); retry=5 (seconds between repeats of an order until it is confirmed).
"""

import hashlib
import threading
import time
from collections import Counter
from pathlib import Path

import RNS  # type: ignore[import-untyped]

from bench.peers.host import CONFIRM, NUMBER_BYTES, ORDER, PROBE, TELEMETRY, Host, Send, number_of

PART = 450
COMMON = "enabled = yes\ningress_control = no\nannounce_rate_target = 1\nannounce_rate_grace = 999\n"
UDP = "[[{}]]\ntype = UDPInterface\nmode = {}\nport = 4242\nlisten_ip = {}\nforward_ip = {}\n" + COMMON
# `i2p_tunneled` gives longer timeouts.
TCP = "[[{0}]]\ntype = TCP{0}Interface\n{1} = {2}\n{3} = 4242\ni2p_tunneled = yes\n" + COMMON


def start(host: Host) -> Send:
    host.tune_tcp()
    over_tcp = host.options.get("link", "tcp") == "tcp"
    config = "[reticulum]\nenable_transport = yes\nshare_instance = no\n[interfaces]\n"
    # An access point passes no announces, so routes form over TCP.
    mode = "access_point" if over_tcp else "full"
    if host.parent:
        config += UDP.format("up", mode, host.up_address, host.parent)
        config += TCP.format("Client", "target_host", host.parent, "target_port") if over_tcp else ""
    if host.child:
        config += UDP.format("down", mode, host.down_address, host.child)
        config += TCP.format("Server", "listen_ip", host.down_address, "listen_port") if over_tcp else ""
    Path("config").write_text(config)
    RNS.Reticulum(".", logdest=RNS.LOG_FILE)
    by_name = {interface.name: interface for interface in RNS.Transport.interfaces}

    def destination(kind: str, sending: bool) -> RNS.Destination:
        direction = RNS.Destination.OUT if sending else RNS.Destination.IN
        if kind == TELEMETRY:
            return RNS.Destination(None, direction, RNS.Destination.PLAIN, host.topic(kind, sending))
        identity = RNS.Identity.from_bytes(hashlib.sha512(kind.encode()).digest())  # a fixed test key
        return RNS.Destination(identity, direction, RNS.Destination.SINGLE, kind)

    parts: Counter[bytes] = Counter()
    confirmed: set[bytes] = set()

    def receive(kind: str, data: bytes) -> None:
        if kind == TELEMETRY:  # number, count of parts, part
            parts[data[:NUMBER_BYTES]] += 1
            if parts[data[:NUMBER_BYTES]] < data[NUMBER_BYTES]:
                return
        elif kind == CONFIRM:
            confirmed.add(data[:NUMBER_BYTES])
        host.deliver(kind, data)

    inbound = {kind: destination(kind, False) for kind in host.receives}
    outbound = {kind: destination(kind, True) for kind in (ORDER, CONFIRM, TELEMETRY)}
    for kind, target in inbound.items():
        target.set_packet_callback(lambda data, _, kind=kind: receive(kind, data))

    def repeat(payload: bytes) -> None:
        while payload[:NUMBER_BYTES] not in confirmed:
            RNS.Packet(outbound[ORDER], payload, create_receipt=False).send()
            time.sleep(float(host.options.get("retry", 5)))

    def send(kind: str, payload: bytes) -> None:
        if number_of(payload) == PROBE and kind != CONFIRM:
            for target in (inbound[k] for k in inbound if k != TELEMETRY):
                target.announce()
        if kind == ORDER:
            threading.Thread(target=repeat, args=(payload,), daemon=True).start()
        elif kind == CONFIRM:
            RNS.Packet(outbound[kind], payload, create_receipt=False).send()
        else:
            starts = range(NUMBER_BYTES, len(payload), PART)
            for at in starts:
                part = payload[:NUMBER_BYTES] + bytes([len(starts)]) + payload[at : at + PART]
                RNS.Packet(
                    outbound[kind], part, create_receipt=False, attached_interface=by_name["up"]
                ).send()

    return send
