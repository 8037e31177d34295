"""The writes that nodes acknowledged."""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from functools import cache

from audit.record import Call, Json
from audit.tree import sign, tier

SAME_PLACE_DEGREES = 0.0001


def is_at(event: Call, position: Json) -> bool:
    """Whether an event was saved with this position, to within 10 m."""
    saved = event.body.get("position")
    return bool(saved and position) and all(
        abs(saved[a] - position[a]) <= SAME_PLACE_DEGREES for a in position
    )


def _meant(write: Call) -> Json:
    """A mayday is critical, whatever class it was given."""
    return {**write.body, "class": "critical"} if (write.body or {}).get("kind") == "mayday" else write.body


@dataclass
class Command:
    issue: Call
    cancels: list[Call] = field(default_factory=list)
    shown: list[Call] = field(default_factory=list)
    """Every call whose reply had it, in any state."""
    shown_cancelled: list[Call] = field(default_factory=list)
    shown_standing: dict[str, list[Call]] = field(default_factory=lambda: defaultdict(list))
    """By node, the lists that had it as standing, and the whole inboxes that had it with no cancellation."""

    @property
    def id(self) -> str:
        return str(self.issue.reply["id"])

    @property
    def issuer(self) -> str:
        return self.issue.node

    @property
    def target(self) -> str:
        return str(self.issue.body["target"])

    @property
    def reach(self) -> str:
        """The unit within which it binds. A command to a device follows it anywhere under the issuer."""
        return self.issuer if tier(self.target) == "device" else self.target

    @property
    def reassigns(self) -> bool:
        return "to" in self.issue.body

    @property
    def lifetime_s(self) -> float:
        return float(self.issue.body.get("expires_s", "inf"))

    def __str__(self) -> str:
        return f"{self.id} ({self.issue.body['kind']} to {self.target} at {self.issue.start:.1f})"


class Writes:
    """A write that was repeated until answered counts from its first attempt to its answer."""

    def __init__(self, calls: list[Call]) -> None:
        self.answered: list[Call] = []
        first_attempt: dict[str, float] = {}
        self._first_boot: dict[str | None, int] = {}
        """By idempotency key, the earliest start of its node that may have saved a write."""
        for call in calls:
            if call.purpose == "write":
                self._first_boot.setdefault(call.key, call.boot)
                first_attempt.setdefault(call.node, call.start)
                if call.status:
                    self.answered.append(replace(call, start=first_attempt.pop(call.node), body=_meant(call)))
        self._saved: dict[tuple[str, str], list[Call]] = defaultdict(list)
        for call in self.answered:
            if call.ok:
                self._saved[call.node, call.route.rpartition("/")[2]].append(call)
        self.saved_at = cache(self._find_saved_at)
        saved = [call for call in self.answered if call.ok]
        self.events = {(c.reply["log"], c.reply["number"]): c for c in saved if c.route == "/v1/events"}
        self.maydays = {e.reply["id"]: e for e in self.events.values() if e.body.get("kind") == "mayday"}
        self.commands = {c.reply["id"]: Command(c) for c in saved if c.route == "/v1/commands"}
        self.clears: dict[str, list[Call]] = defaultdict(list)
        """By the id of the mayday."""
        for call in saved:
            if call.route.endswith("/clear"):
                self._note_clear(call)
            if call.route.endswith("/cancel"):
                self.commands[call.reply["id"]].cancels.append(call)

    def _note_clear(self, call: Call) -> None:
        """A unit clears with a notice to the device, in words of its own."""
        mayday, notice = call.reply["id"], call.reply["notice"]
        self.clears[mayday].append(call)
        if notice:
            origin = self.maydays[mayday].node
            issue = replace(call, body={"kind": "notice", "target": sign(origin)}, reply={"id": notice})
            self.commands.setdefault(notice, Command(issue))

    def newest_in(self, entry: Json) -> list[Call]:
        """The events whose values an entry may show: its last and, in a range, the critical events that
        followed at once or overtook later telemetry. Empty for what no client saved."""
        last = self.events.get((entry["log"], entry["last"]))
        if not last or entry["whole"]:
            return [last] if last else []
        events = self.saved(last.node, "events")
        later = [e for e in events if e.end > last.end and self._first_boot[e.key] <= last.boot]
        criticals = [event for event in later if event.body["class"] == "critical"]
        shown = next((e for e in criticals if is_at(e, entry["position"])), last)
        telemetry = (e.end for e in later if e.body["class"] == "telemetry" and e.end > shown.end)
        until = min(telemetry, default=float("inf"))
        return [last, *(event for event in criticals if event.end < until)]

    def _find_saved_at(self, radio: str, **position: float) -> list[Call]:
        """A radio's events at a place."""
        return [event for event in self.saved(radio, "events") if is_at(event, position)]

    def saved(self, node: str, what: str) -> list[Call]:
        """A node's successful writes in order, by the last word of their path."""
        return self._saved[node, what]
