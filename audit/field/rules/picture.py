"""The tree, the roster, presence and summaries."""

from collections import defaultdict

from audit.field.history import DEADLINE_S, History, settled
from audit.field.reach import REPEATER
from audit.field.rules.reports import last_report
from audit.field.verdict import Verdict
from audit.record import Call, Json
from audit.tree import parent


def judge(h: History, v: Verdict) -> None:
    for device in h.devices:
        _moves(h, v, device)
    for read in filter(settled, h.reads("status")):
        ready = read.reply["state"] == "ready" and not read.reply.get("unheard")
        v.timely("a node catches up", ready, read, (read.reply["state"], read.reply.get("unheard")))
        lost = [row["unit"] for row in read.reply["chain"] + read.reply["posts"] if not row["in_reach"]]
        v.timely("a node reaches command", not lost, read, lost)
    for read in h.reads("units"):
        _tree(h, v, read)
    for read in h.reads("roster"):
        _roster(h, v, read)
    digests: dict[tuple[str, str, int], Json] = {}
    for read in h.reads("summary"):
        _summary(h, v, read)
        heals = sum(note.at < read.start for note in h.record.notes.values())
        pair = read.reply["roster_digest"], read.reply["commands_digest"]
        other, first = digests.setdefault((read.reply["unit"], read.purpose, heals), (read.node, pair))
        v.timely("digests agree", pair == first, read, (pair, other, first))


def _tree(h: History, v: Verdict, read: Call) -> None:
    added = {call.body.get("add") for call in h.changes}
    asked = {
        u: parent(u)
        for u, tier in h.tiers.items()
        if tier not in ("ic", "device", "repeater") and u not in added
    }
    for change in (call.body for call in h.changes if call.ok and call.end < read.start):
        if "to" in change and change.get("tier") != "device":
            asked[change.get("add") or change["move"]] = change["to"]
        for name in change.get("remove", []):
            asked.pop(name, None)
    shown = {
        unit["name"]: unit["parent"]
        for unit in read.reply["units"]
        if unit["parent"] and unit["tier"] != "repeater"
    }
    v.timely("the tree is what the posts asked for", shown == asked, read, shown.items() ^ asked.items())
    rates = {c.body["unit"]: c.body["kbps"] for c in h.changes if "kbps" in c.body and c.end < read.start}
    listed = {unit["name"]: unit["kbps"] for unit in read.reply["units"] if "kbps" in unit}
    v.timely("rates are what the posts asked for", listed == rates, read, listed)


def _moves(h: History, v: Verdict, device: str) -> None:
    causes: dict[str, float] = defaultdict(lambda: float("inf"), {parent(device): 0})
    moves = []
    for call in h.sent:
        body = call.body or {}
        own = call.node == device and call.path == "/v1/placement"
        if own or ("to" in body and device in (body.get("target"), body.get("add"))):
            crew = body["crew" if own else "to"]
            causes[crew] = min(causes[crew], call.start)
            moves.append(call)
    for read in h.reads("status", device):
        crew = read.reply["parent"]
        v.true("a device moves only when told", crew not in h.tiers or causes[crew] < read.end, read, crew)
        earlier = [call for call in moves if call.start < read.end]
        if earlier and all(call.method == "PUT" for call in earlier):
            last = earlier[-1]
            if last.ok and last.end < read.start and h.kept(device, 0, read.end):
                v.true("a device's own move holds", crew == last.body["crew"], read, crew)


def _members(h: History, read: Call) -> tuple[set[str], set[str]]:
    """Those who were surely in the unit during a settled read, and those who may have been."""
    unit = read.reply["unit"]
    possible = {d for d in h.devices if unit in h.above(d, read.start - 1, read.end, surely=False)}
    gone = {device for device, since in h.gone.items() if since < read.start}
    unborn = {call.body.get("add") for call in h.changes if call.start > read.end}
    return {device for device in possible if unit in h.lately_above(device, read)}, possible - gone - unborn


def _roster(h: History, v: Verdict, read: Call) -> None:
    rows = {row["device"]: row for row in read.reply["members"]}
    v.true("no device is listed twice", len(rows) == len(read.reply["members"]), read)
    for device, row in rows.items():
        said = (not row.get("off_shift")) in h.settings(device, "on", True, read)
        (v.timely if settled(read) else v.true)("a shift mark is the holder's word", said, read, row)
    faults = [f for f in h.record.faults if f.start < read.start - DEADLINE_S - 3 and f.end > read.end]
    if h.faults(REPEATER, ["bridge"], read.start - DEADLINE_S - 3, read.end):
        faults = [fault for fault in faults if fault.kind != "cut"]
    for device in h.devices:
        if read.reply["unit"] in h.above(device, 0, read.end):
            v.true("no device drops off a roster", device in rows, read, device)
        if device in rows and h.tiers[read.node] != "device":
            for fault in faults:
                if fault.kind in ("kill", "pause", "cut") and fault.start and fault.blocks(device, read.node):
                    v.true("the silent are absent", not rows[device]["present"], read, device)
    if settled(read):
        sure, possible = _members(h, read)
        true = {(d, crew, True) for d in possible for crew in h.parents(d, read.start, read.end)}
        false = {(device, row["crew"], row["present"]) for device, row in rows.items()} - true
        missing = sure - rows.keys()
        v.timely("a roster is true", not false and not missing, read, {"false": false, "missing": missing})
        for device, row in rows.items():
            pump = row["capabilities"].get("pump_lpm", 0)
            v.timely("capabilities are true", pump in h.settings(device, "pump_lpm", 0, read), read, row)


def _summary(h: History, v: Verdict, read: Call) -> None:
    (members, possible), summary = _members(h, read), read.reply
    counts = summary["devices"], summary["present"]
    counted = len(members) <= counts[0] == counts[1] <= len(possible)
    v.timely("a summary counts each device once", counted, read, (counts, len(members)))
    pumps = [h.settings(d, "pump_lpm", 0, read) | (set() if d in members else {0}) for d in possible]
    pump = summary["capabilities"].get("pump_lpm", 0)
    v.timely("capabilities add up", sum(map(min, pumps)) <= pump <= sum(map(max, pumps)), read, pump)
    reports = [report for device in members if (report := last_report(h, device, read))]
    if members == possible and all(report.ok and h.holds(report, read.end) for report in reports):
        true = sum(report.body["readings"]["wind_kph"] for report in reports)
        shown = summary["readings"].get("wind_kph", {}).get("sum", 0)
        v.timely("readings add up", shown == true, read, (shown, true))
