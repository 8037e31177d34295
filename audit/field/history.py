"""What a record proves: what was saved, which disks kept it, who was where, and who had a path."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

from audit.field.evacuees import LEADERS
from audit.record import Call, Fault, Json, Record
from audit.tree import Tree, tier

DEADLINE_S = 60
DISK_FAULTS = ("full", "unwritable")
DISK_RECOVERS_S = 30
REQUEST_S = 300
"""How long a leader's radio goes on sending a request that has had no reply."""


def settled(read: Call) -> bool:
    """Whether this read followed a heal and a quiet minute."""
    return read.purpose != "load"


@dataclass
class Write:
    tries: list[Call] = field(default_factory=list)
    """Those that succeeded, or may have."""
    witnesses: dict[tuple[str, int], Call] = field(default_factory=dict)
    """The first call in which each start of a node confirmed or showed it."""

    def shown(self, call: Call) -> None:
        first = self.witnesses.setdefault((call.node, call.boot), call)
        if call.end < first.end:
            self.witnesses[call.node, call.boot] = call

    def tried_by(self, time: float) -> bool:
        return any(call.start < time for call in self.tries)

    @property
    def origin(self) -> str:
        return self.tries[0].node

    @property
    def body(self) -> Json:
        return self.tries[0].body

    @property
    def start(self) -> float:
        return self.tries[0].start

    @property
    def end(self) -> float:
        return self.tries[-1].end


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.plan = record.notes["plan"].value
        self._tree = Tree(self.plan["shape"], {})
        self._reads: dict[tuple[str, str | None], list[Call]] = defaultdict(list)
        self._faults: dict[str, list[Fault]] = defaultdict(list)
        self._parts: dict[int, dict[str, set[str]]] = {}
        self._above: dict[tuple[str, int, int, bool], set[str]] = {}
        for call in sorted(record.calls, key=lambda call: call.start):
            if call.method == "GET" and call.ok:
                route = "roll call" if call.path.startswith("/v1/commands/") else call.route[len("/v1/") :]
                self._reads[route, None].append(call)
                self._reads[route, call.node].append(call)
        for fault in record.faults:
            for node in fault.nodes:
                self._faults[node].append(fault)
        self.sent = [call for call in record.calls if call.method != "GET"]
        self.changes = [call for call in self.sent if call.method == "CLI" and call.body]
        self.tiers = {name: tier(name) for name in self._tree.nodes} | {"ic2": "ic"}
        self.tiers |= {call.body["add"]: call.body["tier"] for call in self.changes if "add" in call.body}
        self.tiers |= {f.nodes[0]: "repeater" for f in record.faults if f.kind == "bridge"}
        self.gone = {fault.nodes[0]: fault.start for fault in record.faults if fault.disk == "gone"}
        self.devices = [name for name, tier in self.tiers.items() if tier == "device"]
        self.texts: dict[str, Write] = defaultdict(Write)
        """Orders, critical events, messages and answers, by their words."""
        self.endings: dict[str, Write] = defaultdict(Write)
        """Cancellations and clearings, by the words of what they end."""
        self.reports: dict[str, list[Call]] = defaultdict(list)
        self.refused_reports: dict[str, list[Call]] = defaultdict(list)
        """Those that a disk had no room for."""
        self.moves: dict[str, list[tuple[Call, str]]] = defaultdict(list)
        """By device, each call that may have sent it to a crew."""
        self._settings: dict[tuple[str, str], list[Call]] = defaultdict(list)
        self.words: dict[str, str] = {}
        """The words of each id."""
        self.answers: dict[str, dict[str, list[Write]]] = defaultdict(lambda: defaultdict(list))
        """By the order's words and by device. An `unable` is also among those of each later route."""
        self.accounts: dict[str, list[Call]] = defaultdict(list)
        """Those given and taken back, by the order's words."""
        self.successors: dict[str, set[str]] = defaultdict(set)
        """By an evacuation's words, those of each that replaces it, directly or not."""
        self.leaders: dict[str, str] = {}
        """By an order's words, the radio that gave it."""
        self._index_writes()

    def saved_on(self, call: Call) -> Call:
        """A leader's write, as if its unit's relay had taken it. Any other call is unchanged."""
        if self.tiers[call.node] != "device" or not call.path.endswith(("/v1/commands", "/accounted")):
            return call
        return replace(call, node=LEADERS.get(call.node, call.node), boot=-1, end=self.latest(call))

    def latest(self, call: Call) -> float:
        """When a leader's or a unit's write has been saved, if it ever is."""
        return call.end + (REQUEST_S if self.tiers[call.node] == "device" and not call.ok else 0)

    def _as_order(self, call: Call) -> Call:
        """The call, with the unit that it speaks for and the targets of the order that it replaces."""
        text = call.body["text"]
        if self.tiers[call.node] == "device":
            self.leaders[text] = call.node
        if "replaces" in call.body:
            old = self.words[call.body["replaces"]]
            call = replace(call, body=self.texts[old].body | call.body)
            for earlier in [old, *(words for words, later in self.successors.items() if old in later)]:
                self.successors[earlier].add(text)
        return self.saved_on(call)

    def _index_writes(self) -> None:
        words = self.words
        for call in self.sent:
            if call.status == 507 and "position" in (call.body or {}):
                self.refused_reports[call.node].append(call)
            if not (call.ok or call.status in (0, 500)):
                continue
            if call.path == "/v1/placement":
                self.moves[call.node].append((call, call.body["crew"]))
            elif call.path == "/v1/commands" and call.body["kind"] == "reassign":
                self.moves[call.body["target"]].append((call, call.body["to"]))
            if call.method == "PUT":
                self._settings[call.node, next(iter(call.body))].append(call)
            if call.method != "POST":
                continue
            if call.path.endswith("/accounted"):
                self.accounts[words[call.path.split("/")[3]]].append(call)
                continue
            if call.path == "/v1/commands":
                call = self._as_order(call)
            if call.path.endswith(("/cancel", "/clear")):
                write = self.endings[words[call.path.split("/")[3]]]
            elif "text" in call.body:
                write = self.texts[call.body["text"]]
                if call.status == 201:
                    words[call.reply["id"]] = call.body["text"]
            else:
                self.reports[call.node].append(call)
                continue
            write.tries.append(call)
            if call.ok:
                write.shown(call)
        self.texts = dict(self.texts)
        for route in ("inbox", "commands", "events", "maydays", "messages"):
            for read in self.reads(route):
                for row in read.reply["entries" if route == "inbox" else route]:
                    if row["text"] in self.texts:
                        writes = self.endings if row.get("type") == "cancelled" else self.texts
                        writes[row["text"]].shown(read)
                        if route == "inbox":
                            words[row["id"]] = row["text"]
        for answer in self.texts.values():
            if "reply" in answer.body:
                order = words.get(answer.tries[0].path.split("/")[3], "")
                for text in [order, *(self.successors[order] if answer.body["reply"] == "unable" else ())]:
                    self.answers[text][answer.origin].append(answer)

    def is_to_an_earlier_route(self, answer: Write, read: Call) -> bool:
        return bool(self.words.get(answer.tries[0].path.split("/")[3]) != read.reply["text"])

    def writes(self, route: str) -> dict[str, Write]:
        return {text: write for text, write in self.texts.items() if write.tries[0].path == f"/v1/{route}"}

    def reads(self, route: str, node: str | None = None) -> list[Call]:
        return self._reads[route, node]

    def next_read(self, route: str, node: str, after: float) -> Call | None:
        reads = self.reads(route, node)
        index = bisect_right(reads, after, key=lambda read: read.start)
        return reads[index] if index < len(reads) else None

    def last_read(self, route: str, node: str, before: float) -> Call | None:
        reads = self.reads(route, node)
        index = bisect_left(reads, before, key=lambda read: read.start)
        return reads[index - 1] if index and reads[index - 1].end < before else None

    def faults(self, node: str, kinds: Iterable[str], start: float, end: float) -> list[Fault]:
        return [f for f in self._faults[node] if f.kind in kinds and f.start < end and f.end > start]

    def kept(self, node: str, start: float, end: float) -> bool:
        """Whether the node had one disk for all that time."""
        return all(fault.disk == "kept" for fault in self.faults(node, ["kill"], start, end))

    def same_radio(self, node: str, start: float, end: float) -> bool:
        return all(fault.disk != "replaced" for fault in self.faults(node, ["kill"], start, end))

    def holds(self, witness: Call, until: float) -> bool:
        """Whether what a node confirmed or showed in that call is sure to be there still."""
        if witness.method == "GET" and self.faults(
            witness.node, DISK_FAULTS, witness.start - DISK_RECOVERS_S, witness.end
        ):
            return False
        kills = self.faults(witness.node, ["kill"], witness.start, until)
        return all(fault.disk == "kept" or fault.copied > witness.end for fault in kills)

    def settings(self, device: str, name: str, default: int, read: Call) -> set[int]:
        """Each value that a read may give for something that a device sets. A lost disk leaves several."""
        values = {default}
        for call in self._settings[device, name]:
            if call.start < read.end:
                sure = settled(read) and call.ok and self.kept(device, 0, read.end)
                values = {call.body[name]} | (set() if sure else values)
        return values

    def owed(self, write: Write, read: Call) -> bool:
        """Whether the reader has had a path, for a whole deadline, to a disk that holds the write."""
        return any(
            call.end < read.start - DEADLINE_S
            and (settled(read) or (call.method != "GET" and self.path(call.node, read.node, read.start)))
            and self.holds(call, read.end)
            for call in write.witnesses.values()
        )

    def parents(self, node: str, start: float, end: float) -> set[str | None]:
        """Each parent that the node may have had in that time. None stands for not being in the incident."""
        reads = self.reads("status", node)
        first = bisect_left(reads, start, key=lambda read: read.start) - 1
        last = bisect_right(reads, end, key=lambda read: read.start)
        parents = {read.reply["parent"] for read in reads[max(first, 0) : last + 1]}
        if end > self.gone.get(node, math.inf) or (first < 0 and node not in self._tree.nodes):
            parents.add(None)
        for move in self.changes:
            if move.body.get("move") == node and move.start < end:
                seen = {read.reply["parent"] for read in reads if move.start < read.start < start}
                parents |= {move.body["to"]} - seen
        # A device can go and come back between two reads of its status.
        looked = reads[first].start if first >= 0 else 0
        return parents | {crew for move, crew in self.moves[node] if move.end > looked and move.start < end}

    def above(self, node: str | None, start: float, end: float, surely: bool = True) -> set[str]:
        """The node, and the units that it was surely in for all that time, or else may have been in."""
        if node is None:
            return set()
        if self.tiers.get(node) == "ic":
            return {"ic", "ic2"}
        key = (node, math.floor(start), math.ceil(end), surely)
        if key not in self._above:
            chains = [self.above(p, start, end, surely) for p in self.parents(*key[:3])] or [set()]
            self._above[key] = {node} | (set.intersection(*chains) if surely else set.union(*chains))
        return self._above[key]

    def lately_above(self, node: str, read: Call) -> set[str]:
        return self.above(node, read.start - (1 if settled(read) else DEADLINE_S + 3), read.end)

    def on_the_way_up(self, write: Write, read: Call) -> bool:
        """Whether the reader is the radio that saved the write, or has been above it all the time."""
        if read.node == write.origin:
            return self.same_radio(read.node, write.start, read.end)
        return read.node in self.above(write.origin, write.start, read.end)

    def ever_above(self, node: str, read: Call) -> set[str]:
        return self.above(node, 0, read.end, surely=False)

    def unit_of(self, read: Call) -> str | None:
        """The unit that a list covers, if that is sure."""
        if self.tiers[read.node] != "device":
            return read.node
        crews = self.parents(read.node, read.start - (1 if settled(read) else DEADLINE_S + 3), read.end)
        return crews.pop() if len(crews) == 1 else None

    def path(self, source: str, target: str, until: float) -> bool:
        """Whether one path stood for the whole deadline. Spare links count only in a tree that stays put."""
        second = math.ceil(until)
        if second not in self._parts:
            self._parts[second] = self._connect(second - DEADLINE_S - 3, second)
        return source == target or bool(self._parts[second][source] & self._parts[second][target])

    def carries(self, carrier: str, device: str, unit: str, read: Call) -> bool:
        """Whether a mate or a repeater has joined a device to a unit for the whole deadline."""
        start = read.start - DEADLINE_S - 3
        crews = self.parents(device, 0, read.end)
        troubles = [f for f in self.record.faults if f.start < read.end and f.end > start]
        if len(crews) > 1 or not self.kept(device, 0, read.end) or any(f.kind == "stall" for f in troubles):
            return False
        if self.tiers[carrier] == "device":
            own = [f for f in troubles if f.blocks(device, carrier)]
            return (
                not own
                and self.parents(carrier, 0, read.end) == crews
                and self.path(carrier, unit, read.start)
            )
        side = next(f.nodes[1:] for f in troubles if f.kind == "bridge")
        way = {carrier, *(self.above(device, 0, read.end) & {*side})}
        if any(f.kind != "bridge" and f.nodes != side and way & {*f.nodes} for f in troubles):
            return False
        posts = [post for post in ("ic", "ic2") if not any(post in f.nodes for f in troubles)]
        return any(self.path(post, unit, read.start) for post in posts)

    def _connect(self, start: float, end: float) -> dict[str, set[str]]:
        """The units that each node could reach."""
        faults = [fault for fault in self.record.faults if fault.start < end and fault.end > start]
        links = [("ic", "ic2"), *((division, "ic2") for division in self._tree.of_tier("division"))]
        if not self.changes:
            links += self._tree.unit_links()
        for node in self.tiers:
            parents = self.parents(node, start, end)
            if len(parents) == 1 and (parent := parents.pop()) in self.tiers:
                links.append((node, str(parent)))
                if not self.changes and self.tiers[node] == "device" and self._dead(str(parent), start, end):
                    links.append((node, self._tree.next_in_ring(str(parent))))
        links = [(a, b) for a, b in links if not any(f.blocks(a, b) or f.blocks(b, a) for f in faults)]
        parts = {node: set() if tier == "device" else {node} for node, tier in self.tiers.items()}
        for a, b in links:
            if self.tiers[a] != "device":
                joined = parts[a] | parts[b]
                parts |= dict.fromkeys(joined, joined)
        return parts | {a: parts[b] for a, b in links if self.tiers[a] == "device"}

    def _dead(self, node: str, start: float, end: float) -> bool:
        return any(f.start < start and f.end > end for f in self.faults(node, ["kill", "pause"], start, end))
