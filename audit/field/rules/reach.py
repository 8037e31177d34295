"""Those who are reached through a mate or a repeater, `via`, and health."""

from audit.field.evacuees import LOW_BATTERY
from audit.field.history import DEADLINE_S, History, Write, settled
from audit.field.rules.orders import binds, may_be_spared, stands
from audit.field.verdict import Verdict
from audit.record import Call

WINDOW_S = DEADLINE_S + 3


def judge(h: History, v: Verdict) -> None:
    for device, carrier, since, until in _carried(h):
        _served(h, v, device, carrier, since, until)
    bridges = [fault for fault in h.record.faults if fault.kind == "bridge"]
    for read in h.reads("status") + h.reads("roll call"):
        via = read.reply.get("via")
        if settled(read):
            v.timely("via ends when all is well", not via, read, via)
        elif via and bridges and bridges[0].nodes[0] in ([via] if isinstance(via, str) else via):
            named = [read.node] if isinstance(via, str) else via[bridges[0].nodes[0]]
            under = {name for f in bridges if f.start < read.end for name in f.nodes}
            # A radio that has moved can be served by a crew that the repeater carries.
            true = all(
                h.ever_above(name, read) & under or h.faults(name, ["cut"], 0, read.end) for name in named
            )
            v.true("via names a repeater only where it has been", true, read, via)
    for read in h.reads("health"):
        _health(h, v, read)


def _carried(h: History) -> list[tuple[str, str, float, float]]:
    """Each device that had only a mate or a repeater, with that carrier and the span."""
    return [
        (device, fault.nodes[fault.kind == "stray"], fault.start, fault.end)
        for fault in h.record.faults
        for device in {"stray": fault.nodes[:1], "bridge": fault.nodes[1:]}.get(fault.kind, [])
        if h.tiers[device] == "device"
    ]


def _served(h: History, v: Verdict, device: str, carrier: str, since: float, until: float) -> None:
    def owed(write: Write, read: Call, unit: str) -> bool:
        saved = write.tries[-1]
        return (
            saved.ok
            and max(since, saved.end) < read.start - WINDOW_S
            and read.end < until
            and h.holds(saved, read.end)
            and h.carries(carrier, device, unit, read)
        )

    how = "a mate" if h.tiers[carrier] == "device" else "a repeater"
    for text, order in h.writes("commands").items():
        if order.body["kind"] != "evacuate" or may_be_spared(h, order, device):
            continue

        def due(read: Call, order: Write = order) -> bool:
            bound = stands(h, order, read.end) and binds(order, h.above(device, 0, read.end))
            return bound and owed(order, read, order.origin)

        for read in filter(due, h.reads("inbox", device)):
            arrived = any(entry["text"] == text for entry in read.reply["entries"])
            v.timely(f"an evacuation comes through {how}", arrived, read, text)
        for read in filter(due, (r for r in h.reads("roll call", order.origin) if r.reply["text"] == text)):
            v.timely(f"a receipt comes through {how}", device in read.reply["applied_names"], read, device)
    for post in ("ic", "ic2"):
        for text, mayday in h.writes("events").items():
            if mayday.origin == device and mayday.body["kind"] == "mayday":
                for read in h.reads("maydays", post):
                    if not h.endings[text].tried_by(read.end) and owed(mayday, read, post):
                        listed = any(row["text"] == text for row in read.reply["maydays"])
                        v.timely(f"a mayday comes through {how}", listed, read, text)
        for read in h.reads("roster", post):
            if since < read.start - WINDOW_S and read.end < until and h.carries(carrier, device, post, read):
                present = any(row["device"] == device and row["present"] for row in read.reply["members"])
                v.timely(f"presence comes through {how}", present, read, device)


def _health(h: History, v: Verdict, read: Call) -> None:
    faults = {(row["name"], row["fault"]) for row in read.reply["faults"]}
    for device in h.devices:
        if read.node not in h.above(device, 0, read.end):
            continue
        off = h.faults(device, ["kill", "pause"], read.start, read.end)
        if any(0 < fault.start < read.start - WINDOW_S and fault.end > read.end for fault in off):
            v.true("health names the dead", (device, "absent") in faults, read, device)
        saved = [report for report in h.reports[device] if report.start < read.end]
        if settled(read) and (not saved or (saved[-1].ok and h.holds(saved[-1], read.end))):
            due = {"no_fix"} if not saved else {"low_battery"} if device in LOW_BATTERY else set()
            shown = {fault for name, fault in faults if name == device} - {"poor_link"}
            v.timely("health lists just what is wrong", shown == due, read, (device, shown))
