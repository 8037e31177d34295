"""Who is safe and who is accounted for, against what people said."""

from collections import defaultdict

from audit.field.clients import WEST
from audit.field.history import History, Write, settled
from audit.field.rules.orders import whole
from audit.field.verdict import Verdict
from audit.record import Call

WITHDRAWN_DEGREES = 0.002
"""This is 222 m. A fix in the area that is over 200 m from an answer withdraws it."""


def judge(h: History, v: Verdict) -> None:
    maydays: dict[str, list[Write]] = defaultdict(list)
    for write in h.writes("events").values():
        if write.body["kind"] == "mayday":
            maydays[write.origin].append(write)
    for read in h.reads("roll call"):
        roll = read.reply
        if roll["state"] != "standing" or "not_safe" not in roll:
            continue
        safe = {row["device"]: row["text"] for row in roll.get("safe_answers", [])}
        accounted = {row["device"]: row for row in roll.get("accounted", [])}
        names = [*safe, *accounted, *(row["device"] for row in roll["not_safe"])]
        once = sorted(names) == sorted(roll["applied_names"] + roll["pending"] + roll["left"])
        v.true(
            "each target is safe, accounted for or not safe", once and roll["safe"] == len(safe), read, roll
        )
        for device, text in safe.items():
            said = [a.body["text"] for a in _said(h, read, device, "safe")]
            v.true("only a person says safe", said and text in ("", *said), read, (device, text))
        for device, row in accounted.items():
            given = [(c.node, c.body["text"]) for c in _accounts(h, read, device, remove=False)]
            true = any(row["by"] == by and row["text"] == text for by, text in given)
            v.true("an account was given, by that name", true, read, row)
        for device in _callers(h, read).intersection(names):
            v.true("no one is safe beside a mayday", device not in safe | accounted, read, device)
        if settled(read) and whole(read):
            for device in set(names) & h.tiers.keys():
                _settled(h, v, read, device, maydays[device], device in safe, device in accounted)


def _said(h: History, read: Call, device: str, *replies: str) -> list[Write]:
    answers = h.answers[read.reply["text"]][device]
    return [answer for answer in answers if answer.tried_by(read.end) and answer.body["reply"] in replies]


def _accounts(h: History, read: Call, device: str, remove: bool) -> list[Call]:
    return [
        call
        for call in h.accounts[read.reply["text"]]
        if device in call.body["names"] and call.start < read.end and ("remove" in call.body) == remove
    ]


def _callers(h: History, read: Call) -> set[str]:
    """Those whose maydays the node listed both before and after the read."""
    before, after = h.last_read("maydays", read.node, read.start), h.next_read("maydays", read.node, read.end)
    if not before or not after or before.boot != after.boot or h.tiers[read.node] == "device":
        return set()
    later = {row["id"] for row in after.reply["maydays"]}
    return {row["device"] for row in before.reply["maydays"] if row["id"] in later}


def _settled(
    h: History, v: Verdict, read: Call, device: str, maydays: list[Write], safe: bool, accounted: bool
) -> None:
    raised = [mayday for mayday in maydays if mayday.tried_by(read.end)]
    if any(h.owed(m, read) and not h.endings[m.body["text"]].tried_by(read.end) for m in raised):
        v.timely("a mayday stops safe and accounts", not safe and not accounted, read, device)
    calm = all(h.owed(h.endings[mayday.body["text"]], read) for mayday in raised)
    in_reach = read.node in h.above(device, 0, read.end) or h.tiers[read.node] == "ic"
    answers = _said(h, read, device, "safe", "accepted", "unable")
    if answers and (last := answers[-1]).tries[-1].ok and h.kept(device, 0, read.end):
        if last.body["reply"] != "safe":
            v.timely("a later answer ends safe", not safe, read, device)
        elif "area" in h.texts[read.reply["text"]].body and h.reports[device]:
            if _walked(h, device, last, read) > WITHDRAWN_DEGREES:
                v.timely("a fix in the area withdraws safe", not safe, read, device)
        elif calm and in_reach:
            v.timely("safe arrives", safe, read, device)
    if not (accounts := _accounts(h, read, device, remove=False)):
        return
    endings = _accounts(h, read, device, remove=True)
    endings += [call for answer in _said(h, read, device, "unable") for call in answer.tries]
    if any(c.ok and h.holds(c, read.end) and c.start > max(map(h.latest, accounts)) for c in endings):
        v.timely("a later unable or removal ends an account", not accounted, read, device)
    elif (
        not endings and calm and in_reach and any(c.ok and h.holds(h.saved_on(c), read.end) for c in accounts)
    ):
        v.timely("an account arrives", safe or accounted, read, device)


def _walked(h: History, device: str, answer: Write, read: Call) -> float:
    """How far the device has surely gone in the area since the answer, in degrees."""
    fixes = [fix for fix in h.reports[device] if fix.ok and fix.body["position"]["lon"] == WEST]
    lats = [fix.body["position"]["lat"] for fix in fixes if answer.end < fix.start < read.start]
    return max(lats, default=0) - min(lats, default=0)
