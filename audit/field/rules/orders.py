"""Orders in inboxes and in lists."""

import math
from collections import defaultdict

from audit.field.clients import EAST
from audit.field.history import DEADLINE_S, History, Write, settled
from audit.field.verdict import Verdict
from audit.record import Call, Json

NOTICED_S = 80
"""A node takes up to 75 s to notice a lost path, and may call a list whole until then."""

# How long a fix may wait for the disk before its radio no longer trusts the one before.
FIX_STALLS_S = 6


def whole(read: Call) -> bool:
    return not read.stale and "partial" not in read.reply


def binds(order: Write, units: set[str]) -> bool:
    """Whether an order is for a node that is in these units."""
    return order.origin in units and not units.isdisjoint(order.body.get("targets") or [order.body["target"]])


def stands(h: History, order: Write, at: float) -> bool:
    return (
        not _may_have_ended(h, order.body["text"], at)
        and not _may_be_replaced(h, order.body["text"], at)
        and at < order.start + _lifetime(order)
    )


def _may_be_replaced(h: History, text: str, at: float) -> bool:
    return any(h.texts[new].tried_by(at) for new in h.successors[text])


def _may_have_ended(h: History, text: str, at: float) -> bool:
    """To cancel a route can end the earlier ones too."""
    return any(h.endings[words].tried_by(at) for words in (text, *h.successors[text]))


def may_be_spared(h: History, order: Write, device: str) -> bool:
    return "area" in order.body and any(c.body["position"]["lon"] == EAST for c in h.reports[device][:1])


def _lifetime(order: Write) -> float:
    return float(order.body.get("expires_s", math.inf))


def _is_clearing(row: Json) -> bool:
    return bool(row["kind"] == "notice" and row["text"].startswith("Mayday "))


def _matches(order: Write | None, row: Json) -> bool:
    return order is not None and (row["issuer"], row["kind"], row["to"]) == (
        order.origin,
        order.body["kind"],
        order.body.get("to"),
    )


def judge(h: History, v: Verdict) -> None:
    orders = h.writes("commands")
    for device in h.devices:
        before = None
        for read in h.reads("inbox", device):
            if not before or before.boot != read.boot or before.reply != read.reply:
                _entries(h, v, read, before)
            _deliveries(h, v, orders, read)
            before = read
    for read in h.reads("commands"):
        _list(h, v, orders, read)


def _entries(h: History, v: Verdict, read: Call, before: Call | None) -> None:
    entries = [(e["text"], e["type"]) for e in read.reply["entries"]]
    earlier = [(e["text"], e["type"]) for e in before.reply["entries"]] if before else []
    if before and (before.boot == read.boot or h.holds(before, read.end)):
        v.true("an inbox keeps its entries", entries[: len(earlier)] == earlier, read)
    seen: set[tuple[str, bool]] = set()
    newest: dict[str, float] = defaultdict(float)
    started = max((fault.start for fault in h.faults(read.node, ["kill"], 0, read.start)), default=0)
    for entry in read.reply["entries"]:
        if _is_clearing(entry):
            continue
        text, cancelled = entry["text"], entry["type"] == "cancelled"
        order = h.texts.get(text)
        v.true("an entry is an order that was saved", _matches(order, entry), read, entry)
        if not order:
            continue
        v.true("no entry comes twice", (text, cancelled) not in seen, read, entry)
        seen.add((text, cancelled))
        if cancelled:
            v.true("a cancellation was asked for", _may_have_ended(h, text, read.end), read, entry)
            continue
        v.true("no order follows its cancellation", (text, True) not in seen, read, entry)
        v.true("only targets get an order", binds(order, h.ever_above(read.node, read)), read, entry)
        # A restored disk brings back what it had, so only what is newer than that disk is a new entry.
        losses = [f for f in h.faults(read.node, ["kill"], order.end, read.start) if f.disk != "kept"]
        lost = any(fault.copied < order.start and fault.start > order.end for fault in losses)
        new = before is not None and before.boot == read.boot and (text, entry["type"]) not in earlier
        if entry["type"] == "applied":
            v.true("applied in the issuer's order", order.end > newest[order.origin], read, entry)
            v.true(
                "not applied from before a start", not (lost or (new and order.end < started)), read, entry
            )
            if before and new:
                v.true(
                    "not applied after expiry", before.start < order.end + _lifetime(order) + 1, read, entry
                )
        newest[order.origin] = max(newest[order.origin], order.start)
        follows = any(text in h.successors[old] for old, _ in seen)
        if before and new and may_be_spared(h, order, read.node) and order.start > started and not follows:
            v.true("an area spares those well outside", _lacked_a_fix(h, order, read), read, entry)


def _lacked_a_fix(h: History, order: Write, read: Call) -> bool:
    """Whether the device has been without a good fix since the issue. Once it is bound, it stays so."""
    saved = [fix for fix in h.reports[read.node] if fix.ok and fix.boot == read.boot]
    good_until = order.start
    for fix in saved:
        if fix.end <= good_until:
            good_until = max(good_until, fix.start + DEADLINE_S)
    # A fix that its disk refuses spoils the one before, until it saves another.
    since = max((fix.start for fix in saved if fix.end < order.start), default=0)
    was_refused = any(
        fix.boot == read.boot and since < fix.start < read.end for fix in h.refused_reports[read.node]
    )
    # So does one that has long waited for the disk, for as long as it waits.
    has_stalled = any(
        fix.boot == read.boot and max(fix.start + FIX_STALLS_S, order.start) <= min(fix.end, read.end)
        for fix in h.reports[read.node]
    )
    return good_until < read.end or was_refused or has_stalled


def _deliveries(h: History, v: Verdict, orders: dict[str, Write], read: Call) -> None:
    last = {entry["text"]: entry["type"] for entry in read.reply["entries"]}
    units = h.lately_above(read.node, read)
    for text, order in orders.items():
        if stands(h, order, read.end):
            if binds(order, units) and not may_be_spared(h, order, read.node) and h.owed(order, read):
                v.timely("an order is delivered", text in last, read, order.tries[-1].reply)
        elif _may_be_replaced(h, text, read.end):
            continue
        elif text in last and h.owed(h.endings[text], read) and "expires_s" not in order.body:
            v.timely(
                "a cancellation follows its order", last[text] == "cancelled", read, order.tries[-1].reply
            )


def _moved_unheard(h: History, name: str, read: Call) -> bool:
    """Whether a device has been cut off from its new crew ever since it moved there."""
    crews = h.parents(name, read.start, read.end)
    moves = [(move, crew) for move, crew in h.moves[name] if move.start < read.start and crew in crews]
    cuts = h.faults(name, ["cut", "stray"], read.start, read.end)
    return any(cut.start < move.start and cut.blocks(name, crew) for move, crew in moves[-1:] for cut in cuts)


def _list(h: History, v: Verdict, orders: dict[str, Write], read: Call) -> None:
    rows = [row for row in read.reply["commands"] if not _is_clearing(row)]
    listed = {row["text"] for row in rows}
    v.true("no order is listed twice", len(listed) == len(rows), read)
    for row in rows:
        v.true("a listed order was saved", _matches(order := orders.get(row["text"]), row), read, row)
        if order and settled(read):
            expired = read.start > order.end + _lifetime(order) + DEADLINE_S
            endings = [h.endings[row["text"]], *(h.texts[new] for new in h.successors[row["text"]])]
            ended = expired or any(h.owed(ending, read) for ending in endings)
            v.timely("an ended order leaves the list", not ended, read, row)
    if not (unit := h.unit_of(read)):
        return
    # A device that works directly for a higher unit lists only its own orders, and says so.
    direct = h.tiers[read.node] == "device" and h.tiers.get(unit) != "crew"
    if direct and read.reply.get("unit") == read.node:
        unit = read.node
    holds_all = not (direct and "whole_on" in read.reply.get("partial", {}))
    for text, order in orders.items():
        names = order.body.get("targets") or [order.body["target"]]
        known = (name for name in names if not _moved_unheard(h, name, read))
        within = holds_all and any({unit, order.origin} <= h.lately_above(name, read) for name in known)
        if stands(h, order, read.end) and (within or binds(order, h.lately_above(unit, read))):
            issue = order.tries[-1]
            if h.owed(order, read):
                v.timely("a standing order is listed", text in listed, read, issue.reply)
            if whole(read) and issue.ok and issue.end < read.start - NOTICED_S and h.holds(issue, read.end):
                v.true("a whole list lacks no order", text in listed, read, issue.reply)
