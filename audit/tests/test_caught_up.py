"""Which neighbours a node must be level with before it gives its commands as current."""

from copy import deepcopy
from dataclasses import replace

from audit.checks.caught_up import current_means_caught_up
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Fault
from audit.tests.doctor import Doctored


class ReadyWithoutCommands(Doctored):
    """`d1` restarts at 40 s. Its first list, at 70 s, is empty."""

    def is_caught(self, *faults: Fault, disk: str = "old", heard_at: float | None = None) -> bool:
        status = deepcopy(self.facts.final["d1", "/v1/status"])
        commands = self.facts.final["d1", "/v1/commands?unit=d1"]
        calls = [call for call in self.record.calls if call.node != "d1" or call.end < 39]
        calls.append(replace(commands, path="/v1/commands", start=70, end=70, reply={"commands": []}))
        if heard_at:
            status.reply["state"] = "catching_up"
            for link in status.reply["links"]:
                link["silent_ms"] = 1000 * (69 - heard_at)
            calls.append(replace(status, start=69, end=69))
        kill = Fault("kill", ["d1"], 39, 40, disk, copied=10)
        record = replace(self.record, calls=sorted(calls, key=lambda call: call.end))
        record.faults = [*record.faults, kill, *faults]
        verdict = Verdict()
        current_means_caught_up(Facts(record), verdict)
        return bool(verdict.violations)

    def test_on_any_disk(self) -> None:
        for disk in ("kept", "old", "empty"):
            self.assertTrue(self.is_caught(disk=disk), disk)

    def test_after_its_own_pause(self) -> None:
        self.assertTrue(self.is_caught(Fault("pause", ["d1"], 42, 69)))

    def test_after_an_outage_only_if_it_has_heard_its_neighbours_since(self) -> None:
        for outage in (Fault("cut", ["d1"], 42, 65), Fault("stall", [], 42, 65)):
            self.assertTrue(self.is_caught(outage, heard_at=68))
            self.assertFalse(self.is_caught(outage, heard_at=41))
            self.assertFalse(self.is_caught(outage))

    def test_not_if_it_was_cut_off_again(self) -> None:
        self.assertFalse(self.is_caught(Fault("cut", ["d1"], 68.5, 75), heard_at=68))

    def test_after_starting_alone_only_with_an_empty_disk(self) -> None:
        self.assertTrue(self.is_caught(Fault("cut", ["d1"], 40, 65), disk="empty"))
        self.assertFalse(self.is_caught(Fault("cut", ["d1"], 40, 65)))
