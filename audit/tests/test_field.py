"""Plants one wrong answer at a time in a real record of the field check, and expects its rule to fail.

The record is of one storm on links in a small incident. Most of the reads during the storm are left out.
"""

import lzma
import unittest
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy
from dataclasses import replace
from pathlib import Path

from audit.field.clients import EAST
from audit.field.rules import judge
from audit.record import Call, Fault, Json, Record

Lie = Callable[[Json], object]
RECORD = Record.parse(
    lzma.decompress(Path(__file__).with_name("field.jsonl.xz").read_bytes()).decode().splitlines()
)
DEVICES = sorted({call.node for call in RECORD.calls if call.route == "/v1/inbox"})


def put(**fields: Json) -> Lie:
    return lambda reply: reply.update(fields)


def each(rows: str, **fields: Json) -> Lie:
    return lambda reply: [row.update(fields) for row in reply[rows]]


def doubled(rows: str) -> Lie:
    return lambda reply: reply[rows].extend(reply[rows][:1])


def without(rows: str, field: str, value: str) -> Lie:
    return lambda reply: reply.update({rows: [row for row in reply[rows] if row[field] != value]})


def all_ever(rows: str) -> Lie:
    """Lists whatever any node has ever listed."""
    reads = [call for call in RECORD.calls if call.ok and (call.method, call.route) == ("GET", f"/v1/{rows}")]
    return put(**{rows: list({row["text"]: row for read in reads for row in read.reply[rows]}.values())})


def moved_north(reply: Json) -> None:
    for point in reply["features"]:
        point["geometry"]["coordinates"][1] += 1


LIES: list[tuple[str, str, Lie]] = [
    ("an entry is an order that was saved", "inbox", each("entries", issuer="nobody")),
    ("no entry comes twice", "inbox", doubled("entries")),
    ("a cancellation was asked for", "inbox", each("entries", type="cancelled")),
    ("no order follows its cancellation", "inbox", lambda reply: reply["entries"].reverse()),
    ("applied in the issuer's order", "inbox", lambda reply: reply["entries"].reverse()),
    ("an inbox keeps its entries", "inbox", lambda reply: reply.update(entries=reply["entries"][-1:])),
    ("an order is delivered", "inbox", lambda reply: reply["entries"].pop(0)),
    ("a receipt is true", "inbox", lambda reply: reply["entries"].pop(0)),
    ("a cancellation follows its order", "inbox", without("entries", "type", "cancelled")),
    ("a confirmed cancellation is true", "inbox", without("entries", "type", "cancelled")),
    ("no order is listed twice", "commands", doubled("commands")),
    ("a listed order was saved", "commands", each("commands", text="invented")),
    ("an ended order leaves the list", "commands", all_ever("commands")),
    ("a standing order is listed", "commands", lambda reply: reply["commands"].pop()),
    ("a whole list lacks no order", "commands", lambda reply: reply["commands"].pop()),
    ("a roll call becomes whole", "commands/", put(partial={"behind": ["d1"]})),
    ("no one stays pending", "commands/", put(pending=DEVICES[:1])),
    ("only targets are awaited", "commands/", put(pending=DEVICES[:1])),
    ("only those outside are called so", "commands/", put(outside_names=DEVICES[:1])),
    ("a roll call adds up", "commands/", lambda reply: reply.update(targets=reply["targets"] + 1)),
    ("an answer was given", "commands/", put(accepted_names=DEVICES[:1])),
    ("the last answer holds", "commands/", put(accepted_names=[])),
    ("a whole roll call names everyone", "commands/", lambda reply: reply["applied_names"].pop()),
    ("a critical event was saved", "events", each("events", origin=DEVICES[-1])),
    ("a critical event comes once", "events", doubled("events")),
    ("an event shows its age", "events", each("events", age_ms=0)),
    ("a critical event arrives", "events", lambda reply: reply["events"].pop()),
    ("telemetry is covered", "events", lambda reply: reply["events"].pop()),
    ("telemetry has its values", "events", each("events", readings={"wind_kph": 500})),
    ("a range keeps the worst gust", "events", each("events", whole=False, first=1, worst={})),
    ("no mayday is listed twice", "maydays", doubled("maydays")),
    ("a listed mayday was raised", "maydays", each("maydays", text="invented")),
    ("a mayday shows its age", "maydays", each("maydays", age_ms=0)),
    ("a clearing is final", "maydays", all_ever("maydays")),
    ("a clearing spreads", "maydays", all_ever("maydays")),
    ("an open mayday is listed", "maydays", put(maydays=[])),
    ("a whole list lacks no mayday", "maydays", put(maydays=[])),
    ("a position is true, with its age", "positions", moved_north),
    ("the last position is exact", "positions", moved_north),
    ("a message comes once", "messages", doubled("messages")),
    ("a message was sent", "messages", each("messages", text="invented")),
    ("a message shows its age", "messages", each("messages", age_ms=0)),
    ("a message arrives", "messages", lambda reply: reply["messages"].pop()),
    ("a message's receipt settles", "messages", each("messages", received=False)),
    ("a node catches up", "status", put(state="catching_up")),
    ("a node reaches command", "status", each("posts", in_reach=False)),
    ("a device's own move holds", "status", put(parent="ic")),
    ("a device moves only when told", "status", put(parent="ic")),
    ("the tree is what the posts asked for", "units", lambda reply: reply["units"].pop()),
    ("rates are what the posts asked for", "units", each("units", kbps=9)),
    ("a shift mark is the holder's word", "roster", each("members", off_shift=True)),
    ("a roll call's shift marks are true", "commands/", put(off_shift=DEVICES[:1])),
    ("no device is listed twice", "roster", doubled("members")),
    ("no device drops off a roster", "roster", lambda reply: reply["members"].pop()),
    ("a roster is true", "roster", each("members", present=False)),
    ("capabilities are true", "roster", each("members", capabilities={})),
    (
        "a summary counts each device once",
        "summary",
        lambda reply: reply.update(devices=reply["devices"] + 1),
    ),
    ("capabilities add up", "summary", put(capabilities={})),
    ("readings add up", "summary", put(readings={})),
    ("the record's times are true", "record/lines", each("lines", time="2020-01-01T00:00Z")),
    ("the record has a gap at each start", "record/lines", without("lines", "what", "gap")),
    ("the record has all that was shown", "record/lines", without("lines", "what", "shown")),
]


def told(route: str, lie: Lie, liars: list[str] | None = None) -> Record:
    """The record, with that lie in each reply of the route. `commands/` stands for roll calls."""

    def doctor(call: Call) -> Call:
        chosen = (
            call.route.startswith(f"/v1/{route}") if route.endswith("/") else call.route == f"/v1/{route}"
        )
        if call.ok and call.method == "GET" and chosen and (liars is None or call.node in liars):
            call = replace(call, reply=deepcopy(call.reply))
            with suppress(IndexError):
                lie(call.reply)
        return call

    return replace(RECORD, calls=[doctor(call) for call in RECORD.calls])


def all_in_the_east() -> Record:
    record = deepcopy(RECORD)
    for call in record.calls:
        if "position" in (call.body or {}):
            call.body["position"]["lon"] = EAST
    return record


class FieldJudge(unittest.TestCase):
    def assert_wrong(self, rule: str, record: Record) -> None:
        self.assertIn(("wrong", rule), list(judge(record).failures))

    def test_the_true_record_passes(self) -> None:
        verdict = judge(RECORD)
        self.assertFalse(list(verdict.failures), "\n".join(verdict.lines(3)))

    def test_each_lie_breaks_its_rule(self) -> None:
        for rule, route, lie in LIES:
            with self.subTest(rule):
                self.assert_wrong(rule, told(route, lie))

    def test_one_node_differs(self) -> None:
        self.assert_wrong("digests agree", told("summary", put(roster_digest="0"), ["ic2"]))

    def test_false_receipts_of_messages(self) -> None:
        below = sorted({call.node for call in RECORD.calls} - {"ic"})
        record = told("messages", put(messages=[]), below)
        self.assert_wrong("a message's receipt is true", record)
        self.assert_wrong("a mate who lacks a message is pending", record)

    def test_an_order_reaches_a_stranger(self) -> None:
        inboxes = [call for call in RECORD.calls if call.route == "/v1/inbox" and call.purpose == "last"]
        entries = [entry for inbox in inboxes for entry in inbox.reply["entries"]]
        self.assert_wrong("only targets get an order", told("inbox", put(entries=entries), DEVICES[-1:]))

    def test_an_area_binds_someone_far_outside(self) -> None:
        self.assert_wrong("an area spares those well outside", all_in_the_east())

    def test_an_area_binds_a_radio_whose_disk_has_refused_its_last_fix(self) -> None:
        """Bug 2380."""
        record, rule = all_in_the_east(), ("wrong", "an area spares those well outside")
        read, entry = judge(record).failures[rule][0]
        issue = next(call for call in record.calls if (call.body or {}).get("text") == entry["text"])
        fixes = [c for c in record.calls if c.node == read.node and c.ok and "position" in (c.body or {})]
        last = max((fix for fix in fixes if fix.end < issue.start), key=lambda fix: fix.start)
        other = next(device for device in DEVICES if device != read.node)
        for node, at, is_excused in [
            (read.node, last.end, True),
            (read.node, read.start, True),
            (read.node, last.start - 0.01, False),
            (read.node, read.end + 0.01, False),
            (other, last.end, False),
        ]:
            with self.subTest(node=node, at=at):
                refusal = replace(last, node=node, start=at, end=at, status=507)
                failures = judge(replace(record, calls=[*record.calls, refusal])).failures[rule]
                self.assertEqual((read, entry) not in failures, is_excused)

    def test_an_area_binds_a_radio_only_while_its_disk_stalls_on_a_fix(self) -> None:
        """Bug 2620."""
        record, rule = all_in_the_east(), ("wrong", "an area spares those well outside")
        read, entry = judge(record).failures[rule][0]
        issue = next(call for call in record.calls if (call.body or {}).get("text") == entry["text"])
        fix = next(c for c in record.calls if c.node == read.node and c.ok and "position" in (c.body or {}))
        other = next(device for device in DEVICES if device != read.node)
        for node, waited_s, until, is_excused in [
            (read.node, 6.1, issue.end, True),
            (read.node, 5.9, issue.end, False),
            (read.node, 6.1, issue.start - 0.01, False),
            (read.node, 6.1, read.end + 0.2, False),
            (other, 6.1, issue.end, False),
        ]:
            with self.subTest(node=node, waited_s=waited_s, until=until):
                stall = replace(fix, node=node, boot=read.boot, start=until - waited_s, end=until)
                failures = judge(replace(record, calls=[*record.calls, stall])).failures[rule]
                self.assertEqual((read, entry) not in failures, is_excused)

    def test_an_order_is_applied_after_its_expiry(self) -> None:
        calls = [
            replace(c, body=c.body | {"expires_s": 1}) if c.body and c.path == "/v1/commands" else c
            for c in RECORD.calls
        ]
        self.assert_wrong("not applied after expiry", replace(RECORD, calls=calls))

    def test_a_sound_disk_refuses_a_write(self) -> None:
        calls = [replace(c, status=507) if c.path == "/v1/capabilities" else c for c in RECORD.calls]
        self.assert_wrong("a disk with room takes a write", replace(RECORD, calls=calls))

    def test_a_dead_device_is_present(self) -> None:
        faults = [*RECORD.faults, Fault("kill", DEVICES[:1], 1, 1000)]
        self.assert_wrong("the silent are absent", replace(RECORD, faults=faults))

    def test_an_emptied_device_applies_again(self) -> None:
        healed = RECORD.notes["healed 1"].at
        faults = [*RECORD.faults, *(Fault("kill", [d], healed, healed + 1, "empty") for d in DEVICES)]
        self.assert_wrong("not applied from before a start", replace(RECORD, faults=faults))

    def test_what_comes_in_the_second_quiet_minute_is_late(self) -> None:
        calls = [
            replace(c, status=503) if c.purpose == "quiet" and c.route == "/v1/units" else c
            for c in RECORD.calls
        ]
        self.assertEqual(
            list(judge(replace(RECORD, calls=calls)).failures), [("late", "a settled node answers")]
        )

    def test_a_move_just_after_a_settled_read_blames_no_true_reply(self) -> None:
        """Bug 2114. The device's next status has its new crew, so it may have been in either."""
        mover, end = DEVICES[0], max(call.end for call in RECORD.calls)
        looks = [call for call in RECORD.calls if call.node == mover and call.route == "/v1/status"]
        crew = max({name.rpartition("-")[0] for name in DEVICES} - {looks[-1].reply["parent"]})
        placement = {"method": "PUT", "path": "/v1/placement", "body": {"crew": crew}}
        move = replace(looks[-1], start=end + 1, end=end + 2, purpose="load", **placement)
        moved = replace(looks[-1], start=end + 3, end=end + 4, reply=looks[-1].reply | {"parent": crew})

        def with_move(record: Record) -> Record:
            return replace(record, calls=[*record.calls, move, moved])

        self.assertEqual(list(judge(with_move(RECORD)).failures), [])
        self.assert_wrong("a roster is true", with_move(told("roster", each("members", crew=crew))))
        self.assert_wrong("a roster is true", with_move(told("roster", without("members", "device", mover))))
