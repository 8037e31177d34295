"""Messages and their receipts."""

from audit.field.history import History, Write, settled
from audit.field.rules.reports import old_enough
from audit.field.verdict import Verdict
from audit.record import Call, Json


def judge(h: History, v: Verdict) -> None:
    messages = h.writes("messages")
    for read in h.reads("messages"):
        listed = {row["text"]: row for row in read.reply["messages"]}
        v.true("a message comes once", len(listed) == len(read.reply["messages"]), read)
        for text, row in listed.items():
            v.true("a message was sent", text in messages, read, row)
            if message := messages.get(text):
                v.true("a message shows its age", old_enough(row["age_ms"], message.end, read), read, row)
                _receipt(h, v, message, row, read)
        for text, message in messages.items():
            above = h.on_the_way_up(message, read)
            if (above or _is_mate(h, message, read.node, read)) and h.owed(message, read):
                v.timely("a message arrives", text in listed, read, message.tries[-1].reply)


def _is_mate(h: History, message: Write, device: str, read: Call) -> bool:
    to = message.body["to"]
    shared = h.tiers[message.origin] == h.tiers[device] == "device" and h.tiers[to] in ("crew", "strike")
    return shared and to in h.lately_above(device, read)


def _lacks(h: History, node: str, message: Write, read: Call) -> bool:
    """Whether the node's next list proves that it had not saved the message."""
    later = h.next_read("messages", node, read.end)
    if not later or not h.kept(node, message.start, later.end):
        return False
    return all(row["text"] != message.body["text"] for row in later.reply["messages"])


def _receipt(h: History, v: Verdict, message: Write, row: Json, read: Call) -> None:
    to = message.body["to"]
    if row.get("received"):
        lacking = all(_lacks(h, node, message, read) for node in (["ic", "ic2"] if to == "ic" else [to]))
        v.true("a message's receipt is true", not lacking, read, row["id"])
    if "pending" not in row or row.get("stale"):
        return
    for device in h.devices:
        known = settled(read) or to in h.above(device, 0, read.end)
        if known and device not in row["pending"] and _is_mate(h, message, device, read):
            v.true(
                "a mate who lacks a message is pending",
                not _lacks(h, device, message, read),
                read,
                (row["id"], device),
            )
    if settled(read) and h.owed(message, read):
        v.timely("a message's receipt settles", row["received"] and not row["pending"], read, row)
