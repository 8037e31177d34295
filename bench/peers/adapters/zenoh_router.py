"""A router-mode Zenoh session on every host: real-time express orders, best-effort background telemetry.

Options: link=tcp+udp | tcp | tcp+tcp | rudp | rudp+udp | rudp-mixed (rudp is Zenoh's QUIC without encryption);
keep_alive=4 (in each 600 s lease).
"""

import json

import zenoh

from bench.peers.host import CONFIRM, ORDER, TELEMETRY, Host, Send

LINKS = {
    "tcp": ["tcp/{}:7447"],
    "tcp+tcp": ["tcp/{}:7447?prio=0-5", "tcp/{}:7448?prio=6-7"],
    "tcp+udp": ["tcp/{}:7447?prio=0-5;rel=1", "udp/{}:7448?prio=6-7;rel=0"],
    "rudp": ["udp/{}:7447?rel=1;multistream=1#initial_mtu=1252"],
    "rudp-mixed": ["udp/{}:7447?rel=1;multistream=1;mixed_rel=1#initial_mtu=1252"],
    "rudp+udp": ["udp/{}:7447?prio=0-5;rel=1#initial_mtu=1252", "udp/{}:7448?prio=6-7;rel=0"],
}


def start(host: Host) -> Send:
    host.tune_tcp()
    links = LINKS[host.options.get("link", "tcp+udp")]
    settings = {
        "mode": "router",
        "scouting": {"multicast": {"enabled": False}, "gossip": {"enabled": False}},
        "timestamping": {"enabled": False},
        "listen": {"endpoints": [link.format(host.down_address) for link in links if host.child]},
        "connect": {
            "endpoints": [link.format(host.parent) for link in links if host.parent],
            "retry": {"period_init_ms": 500, "period_max_ms": 1000},
        },
        "transport": {
            "unicast": {"max_links": 2, "qos": {"enabled": True}},
            "shared_memory": {"enabled": False},
            "link": {"tx": {"lease": 600_000, "keep_alive": int(host.options.get("keep_alive", 4))}},
        },
    }
    session = zenoh.open(zenoh.Config.from_json5(json.dumps(settings)))
    for kind in host.receives:
        session.declare_subscriber(
            host.topic(kind, False), lambda s: host.deliver(str(s.key_expr)[0], bytes(s.payload))
        )
    urgent = (zenoh.Priority.REAL_TIME, zenoh.Reliability.RELIABLE, zenoh.CongestionControl.BLOCK)
    bulk = (zenoh.Priority.BACKGROUND, zenoh.Reliability.BEST_EFFORT, zenoh.CongestionControl.DROP)
    publishers = {
        kind: session.declare_publisher(
            host.topic(kind, True),
            priority=priority,
            reliability=reliability,
            congestion_control=full,
            express=True,
        )
        for kind, (priority, reliability, full) in {ORDER: urgent, CONFIRM: urgent, TELEMETRY: bulk}.items()
    }
    # The closure keeps the session open.
    return lambda kind, payload: (session, publishers[kind].put(payload))
