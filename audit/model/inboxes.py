"""Everything that ever entered each device's inbox, also on disks that it later lost."""

from dataclasses import dataclass, field

from audit.model.disks import Disks
from audit.record import Call, Json


@dataclass
class Entry:
    fields: Json
    after: float
    """The device did not have it yet at this time."""
    seen: Call
    held: list["Entry"]
    """What the inbox held before it."""

    @property
    def id(self) -> str:
        return str(self.fields["id"])

    @property
    def type(self) -> str:
        return str(self.fields["type"])

    def is_same_as(self, fields: Json) -> bool:
        """An entry never changes but for its doubts."""
        return bool(self.fields | {"doubts": None} == fields | {"doubts": None})


@dataclass
class Inbox:
    ever: list[Entry] = field(default_factory=list)
    last: list[Entry] = field(default_factory=list)
    rewritten: list[Call] = field(default_factory=list)
    """Reads that lacked or changed an entry which the disk should have kept."""

    def taken(self, command: str) -> list[Entry]:
        return [entry for entry in self.ever if entry.id == command and entry.type != "cancelled"]


def _lost_at(entry: Entry, disks: Disks) -> float:
    """A device with a full disk may show a cancellation that it can't save, but nothing else."""
    lost_at = disks.lost_at if entry.type == "cancelled" else disks.saved_lost_at
    return lost_at(entry.seen.node, entry.seen.end)


def read_inbox(device: str, calls: list[Call], disks: Disks) -> Inbox:
    """`calls` are the device's successful inbox reads, in the order of their replies."""
    inbox = Inbox()
    unchanged_at = 0.0
    for call in calls:
        held = inbox.last = [entry for entry in inbox.last if _lost_at(entry, disks) >= call.start]
        # The inbox is read just before its disk is lost, so anything new entered after the next start.
        unchanged_at = max(
            [unchanged_at, *(loss.end for loss in disks.losses(device) if loss.end <= call.start)]
        )
        entries = call.reply["entries"]
        if "after" in call.query:
            if not entries:
                unchanged_at = max(unchanged_at, call.start)
            continue
        due = sum(entry.seen.end < call.start for entry in held)
        if len(entries) < due or any(not a.is_same_as(b) for a, b in zip(held, entries, strict=False)):
            inbox.rewritten.append(call)
        for fields in entries[len(held) :]:
            entry = Entry(fields, unchanged_at, call, list(held))
            inbox.ever.append(entry)
            held.append(entry)
        unchanged_at = max(unchanged_at, call.start)
    return inbox
