"""The record of the season, which posts, divisions and devices keep."""

from datetime import datetime

from audit.field.history import DISK_FAULTS, History
from audit.field.verdict import Verdict


def judge(h: History, v: Verdict) -> None:
    issued = {c.reply["id"]: order for order in h.writes("commands").values() for c in order.tries if c.ok}
    for node in h.tiers:
        if not (pages := h.reads("record/lines", node)):
            continue
        read, lines = pages[0], [line for page in pages for line in page.reply["lines"]]
        for line in lines:
            if order := issued.get(line.get("id")):
                at = datetime.fromisoformat(line["time"]).timestamp() - h.plan["wall_clock"]
                v.true("the record's times are true", order.start - 0.2 < at < pages[-1].end, read, line)
        starts = {line["start"] for line in lines}
        gaps = {line["start"] for line in lines if line["what"] == "gap"}
        v.true("the record has a gap at each start", starts == gaps, read, starts - gaps)
        if h.faults(node, ["kill", *DISK_FAULTS], 0, read.end):
            continue
        noted = {(line["what"], line.get("id"), line.get("device")) for line in lines}
        due = set()
        for inbox in h.reads("inbox", node):
            for entry in inbox.reply["entries"] if inbox.end < read.start else ():
                due.add(
                    ("cancellation_shown" if entry["type"] == "cancelled" else "shown", entry["id"], node)
                )
        for roll in h.reads("roll call", node) if h.tiers[node] != "device" else ():
            if roll.end < read.start - 1:
                due |= {("received", roll.reply["id"], device) for device in roll.reply["applied_names"]}
        for listed in h.reads("maydays", node) if h.tiers[node] != "device" else ():
            if listed.end < read.start - 1:
                due |= {("mayday", row["id"], row["device"]) for row in listed.reply["maydays"]}
        v.true("the record has all that was shown", due <= noted, read, due - noted)
