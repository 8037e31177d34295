"""Writes, critical events, maydays, telemetry and positions."""

from collections import defaultdict

from audit.field.history import DISK_FAULTS, DISK_RECOVERS_S, History, Write, settled
from audit.field.rules.orders import NOTICED_S, whole
from audit.field.verdict import Verdict
from audit.record import Call


def old_enough(age_ms: int | None, saved: float, read: Call) -> bool:
    return age_ms is None or age_ms / 1000 >= read.start - saved - 0.05


def judge(h: History, v: Verdict) -> None:
    _refusals(h, v)
    _criticals(h, v)
    _telemetry(h, v)
    _positions(h, v)
    maydays = {text: write for text, write in h.writes("events").items() if write.body["kind"] == "mayday"}
    for read in h.reads("maydays"):
        _maydays(h, v, maydays, read)


def _refusals(h: History, v: Verdict) -> None:
    for call in h.record.calls:
        if settled(call):
            lost_order = call.status == 404 and call.path.startswith("/v1/commands/")
            v.timely("a settled node answers", call.ok or lost_order, call, call.reply)
        elif call.method != "GET" and call.status:
            if h.saved_on(call) is not call:
                continue  # A leader's radio can't know the outcome while its relay is out of reach.
            vital = call.path == "/v1/commands" or (call.body or {}).get("class") == "critical"
            kinds = ["unwritable"] if vital else DISK_FAULTS
            excused = h.faults(call.node, kinds, call.start - DISK_RECOVERS_S, call.end)
            v.true(
                "a disk with room takes a write", call.status not in (500, 507) or excused, call, call.reply
            )


def _criticals(h: History, v: Verdict) -> None:
    events = h.writes("events")
    shown: dict[tuple[str, int], set[str]] = defaultdict(set)
    for read in h.reads("events"):
        if read.query["class"] != "critical":
            continue
        texts = shown[read.node, read.boot]
        for row in read.reply["events"]:
            if row["kind"] == "clear":
                continue
            event = events.get(row["text"])
            true = event and row["whole"] and row["kind"] == event.body["kind"]
            true = true and event and (row["origin"] == event.origin or row["origin"] not in h.tiers)
            v.true("a critical event was saved", true, read, row)
            v.true("a critical event comes once", row["text"] not in texts, read, row)
            if event:
                v.true("an event shows its age", old_enough(row["age_ms"], event.end, read), read, row)
            texts.add(row["text"])
        if read.reply["more"]:
            continue
        for text, event in events.items():
            if h.on_the_way_up(event, read):
                arrived = text in texts or not h.owed(event, read)
                v.timely("a critical event arrives", arrived, read, event.tries[-1].reply)


def _maydays(h: History, v: Verdict, maydays: dict[str, Write], read: Call) -> None:
    listed = {row["text"]: row for row in read.reply["maydays"]}
    v.true("no mayday is listed twice", len(listed) == len(read.reply["maydays"]), read)
    for text, row in listed.items():
        v.true("a listed mayday was raised", text in maydays, read, row)
        if text in maydays:
            v.true("a mayday shows its age", old_enough(row["age_ms"], maydays[text].end, read), read, row)
            clearing = h.endings[text]
            own = [c for c in clearing.tries if c.ok and c.node == read.node and c.end < read.start]
            v.true("a clearing is final", not any(h.holds(c, read.end) for c in own), read, row["id"])
            if settled(read):
                v.timely("a clearing spreads", not h.owed(clearing, read), read, row["id"])
    scope = {read.node}
    if h.tiers[read.node] == "device":
        scope |= {unit for unit in h.lately_above(read.node, read) if h.tiers.get(unit) == "strike"}
    for text, mayday in maydays.items():
        if scope & h.lately_above(mayday.origin, read) and not h.endings[text].tried_by(read.end):
            call = mayday.tries[-1]
            if h.owed(mayday, read) and h.same_radio(mayday.origin, mayday.start, read.end):
                v.timely("an open mayday is listed", text in listed, read, call.reply)
            if whole(read) and call.ok and call.end < read.start - NOTICED_S and h.holds(call, read.end):
                v.true("a whole list lacks no mayday", text in listed, read, call.reply)


def _telemetry(h: History, v: Verdict) -> None:
    saved = {(c.reply["log"], c.reply["number"]): c for calls in h.reports.values() for c in calls if c.ok}
    covered: dict[str, set[tuple[str, int]]] = defaultdict(set)
    for read in h.reads("events"):
        if read.query["class"] != "telemetry":
            continue
        for row in read.reply["events"]:
            numbers = [(row["log"], number) for number in range(row["first"], row["last"] + 1)]
            covered[read.node].update(numbers)
            sent = [saved[number].body["readings"] for number in numbers if number in saved]
            if numbers[-1] in saved:
                v.true("telemetry has its values", row["readings"] == sent[-1], read, row)
            if sent and not row["whole"]:
                gust = (row["readings"] | row.get("worst", {})).get("wind_kph", -1)
                v.true("a range keeps the worst gust", gust >= max(r["wind_kph"] for r in sent), read, row)
        if not read.reply["more"]:
            for device, calls in h.reports.items():
                if read.node in h.above(device, 0, read.end):
                    kept = {
                        (c.reply["log"], c.reply["number"]) for c in calls if c.ok and h.holds(c, read.end)
                    }
                    missing = sorted(kept - covered[read.node])
                    v.timely("telemetry is covered", not missing, read, missing)


def last_report(h: History, device: str, read: Call) -> Call | None:
    return next((call for call in reversed(h.reports[device]) if call.end < read.start), None)


def _positions(h: History, v: Verdict) -> None:
    fixes = {(c.node, c.body["position"]["lat"]): c for calls in h.reports.values() for c in calls}
    for read in h.reads("positions"):
        shown = {point["properties"]["device"]: point for point in read.reply["features"]}
        for device, point in shown.items():
            if (age_ms := point["properties"]["age_ms"]) is not None and device in h.tiers:
                # Each fix is 0.00001 degrees north of the last, and a position may be rounded by 10 m.
                lat = point["geometry"]["coordinates"][1]
                near = [fixes.get((device, round(lat + step / 1e5, 5))) for step in range(-10, 11)]
                true = any(fix and old_enough(age_ms, fix.end, read) for fix in near)
                v.true("a position is true, with its age", true, read, point)
        for device in h.devices if settled(read) else ():
            last = last_report(h, device, read)
            if last and last.ok and h.holds(last, read.end) and read.node in h.lately_above(device, read):
                lat = shown[device]["geometry"]["coordinates"][1] if device in shown else None
                v.timely(
                    "the last position is exact", lat == last.body["position"]["lat"], read, (device, lat)
                )
