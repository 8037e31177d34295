"""Changed routes, and the orders of leaders."""

from audit.field.evacuees import LEADERS
from audit.field.history import History, settled
from audit.field.rules.orders import stands
from audit.field.verdict import Verdict
from audit.record import Call


def judge(h: History, v: Verdict) -> None:
    for call in h.sent:
        if call.path == "/v1/commands" and h.tiers[call.node] == "device" and call.status:
            allowed = call.body.get("target", LEADERS.get(call.node, "")) == LEADERS.get(call.node)
            v.true("only a leader orders, and only its unit", allowed or not call.ok, call, call.reply)
    for device in h.devices:
        before = None
        for read in h.reads("inbox", device):
            if settled(read) or not before or before.reply != read.reply:
                _inbox(h, v, read)
            before = read
    for read in h.reads("roll call"):
        if read.reply["state"] == "replaced":
            asked = any(h.texts[new].tried_by(read.end) for new in h.successors[read.reply["text"]])
            v.true("a replacement was asked for", asked, read)


def _inbox(h: History, v: Verdict, read: Call) -> None:
    entries = [e for e in read.reply["entries"] if e["type"] != "cancelled" and e["text"] in h.texts]
    shown: set[str] = set()
    for entry in entries:
        text = entry["text"]
        v.true("an order names its leader", entry.get("by") == h.leaders.get(text), read, entry)
        earlier = {old for old in list(h.successors) if text in h.successors[old]}
        named = {h.words.get(order) for order in entry.get("replaces", [])}
        v.true("a route names those that it replaces", earlier == named - {None}, read, entry)
        if successors := h.successors[text]:
            v.true("no route follows its replacement", not successors & shown, read, entry)
        shown.add(text)
    for new in {new for text in shown for new in h.successors[text]}:
        if settled(read) and stands(h, h.texts[new], read.end) and h.owed(h.texts[new], read):
            v.timely("a new route follows the old", new in shown, read, new)
