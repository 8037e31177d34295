"""Roll calls, against the inboxes and answers of the devices that they name."""

from audit.field.history import History, Write, settled
from audit.field.rules.orders import binds, may_be_spared, stands, whole
from audit.field.verdict import Verdict
from audit.record import Call

HEARD_S = 5
"""A crew has heard a newcomer whose link to it has been up for this long."""


def judge(h: History, v: Verdict) -> None:
    for read in h.reads("roll call"):
        order = h.texts[read.reply["text"]]
        _names(h, v, order, read)
        _answers(h, v, h.answers[read.reply["text"]], read)
        if whole(read):
            _everyone(h, v, order, read)
        if settled(read) and "whole_on" not in read.reply.get("partial", {}):
            v.timely("a roll call becomes whole", whole(read), read, read.reply.get("partial", "stale"))
            if (
                "expires_s" not in order.body
                and order.body["kind"] != "reassign"
                and read.reply["state"] != "replaced"
            ):
                pending = [d for d in read.reply["pending"] if not may_be_spared(h, order, d)]
                v.timely("no one stays pending", not pending, read, (read.reply["state"], pending))


def _borne_out(h: History, device: str, order: Write, read: Call, cancelled: bool) -> bool:
    """Whether the device's next inbox has the order, or else no longer has it standing, or can't tell."""
    inbox = h.next_read("inbox", device, read.end)
    if not inbox or not h.kept(device, order.start, inbox.end):
        return True
    types = {entry["type"] for entry in inbox.reply["entries"] if entry["text"] == order.body["text"]}
    return (not types or "cancelled" in types) if cancelled else bool(types - {"cancelled"})


def _names(h: History, v: Verdict, order: Write, read: Call) -> None:
    roll = read.reply
    for device in roll["applied_names"]:
        v.true("a receipt is true", _borne_out(h, device, order, read, cancelled=False), read, device)
    for device in roll.get("outside_names", []):
        v.true("only those outside are called so", may_be_spared(h, order, device), read, device)
    for device in set(roll["pending"]) & h.tiers.keys():
        v.true("only targets are awaited", binds(order, h.ever_above(device, read)), read, device)
    for device in {*roll["applied_names"], *roll["pending"], *roll.get("off_shift", [])}:
        on = device not in roll.get("off_shift", [])
        if not on or (settled(read) and read.node in h.lately_above(device, read)):
            true = on in h.settings(device, "on", True, read)
            (v.timely if settled(read) else v.true)("a roll call's shift marks are true", true, read, device)
    if roll["state"] not in ("cancelled", "replaced"):
        names = roll["applied_names"] + roll["pending"] + roll["left"]
        counts = roll["applied"] == len(roll["applied_names"])
        v.true("a roll call adds up", counts and len(set(names)) == len(names) == roll["targets"], read, roll)


def _counts_as(reply: str) -> str:
    return "accepted" if reply == "safe" else reply


def _answers(h: History, v: Verdict, answers: dict[str, list[Write]], read: Call) -> None:
    roll = read.reply
    answers = {device: [a for a in writes if a.tried_by(read.end)] for device, writes in answers.items()}
    shown = dict.fromkeys(roll["accepted_names"], "accepted") | dict.fromkeys(roll["unable"], "unable")
    for device, reply in shown.items():
        given = [a.body for a in answers.get(device, [])]
        reasons = [body["text"] for body in given if _counts_as(body["reply"]) == reply]
        reason = roll["reasons"].get(device)
        withdrawn = reason not in h.texts and any(body["reply"] == "safe" for body in given)
        true = reasons and (reason is None or reason in reasons or withdrawn)
        v.true("an answer was given", true, read, (device, reply))
    if settled(read) and whole(read) and roll["state"] == "standing":
        for device, writes in answers.items():
            if (
                device in roll["applied_names"]
                and writes
                and not h.is_to_an_earlier_route(writes[-1], read)
                and writes[-1].tries[-1].ok
                and h.kept(device, 0, read.end)
            ):
                v.timely(
                    "the last answer holds",
                    shown.get(device) == _counts_as(writes[-1].body["reply"]),
                    read,
                    device,
                )


def _everyone(h: History, v: Verdict, order: Write, read: Call) -> None:
    roll = read.reply
    named = {*roll["applied_names"], *roll["pending"], *roll.get("outside_names", [])}
    for device in h.devices:
        if not _known_target(h, order, device, read):
            continue
        if roll["state"] == "cancelled" and device not in roll["pending"]:
            true = _borne_out(h, device, order, read, cancelled=True)
            v.true("a confirmed cancellation is true", true, read, device)
        elif stands(h, order, read.end) and order.body["kind"] != "reassign":
            v.true("a whole roll call names everyone", device in named, read, device)


def _known_target(h: History, order: Write, device: str, read: Call) -> bool:
    """Whether a crew of the target had surely heard the device by the moment that the roll call gives."""
    if binds(order, h.lately_above(device, read) if settled(read) else h.above(device, 0, read.end)):
        return True
    age_ms = read.reply["targets_age_ms"]
    as_of = order.start if age_ms is None else read.start - age_ms / 1000
    status = h.next_read("status", device, as_of - HEARD_S - 2)
    if not status or status.end > as_of - HEARD_S:
        return False
    crew = status.reply["parent"]
    return (
        any(link["peer"] == crew and link["up"] for link in status.reply["links"])
        and not h.faults(device, ["cut", "mute"], status.start - 75, read.end)
        and not h.faults(crew, ["kill", "pause", "cut", "mute"], status.start - 75, read.end)
        and crew in h.above(device, status.start, read.end)
        and binds(order, h.above(crew, 0, read.end))
    )
