"""A node's stream beside its list: a device's inbox, or a unit's critical events."""

import json

from audit.record import Call, Json
from audit.tree import tier

Event = dict[str, str]
"""The fields of one server-sent event."""
Entry = tuple[str | None, str, str | None]


def _entry(fields: Json) -> Entry:
    return fields.get("type"), fields["id"], fields["text"]


def list_path(node: str) -> str:
    return "/v1/inbox" if tier(node) == "device" else "/v1/events?class=critical"


def listed(call: Call) -> list[Entry]:
    part = "entries" if tier(call.node) == "device" else "events"
    return [_entry(fields) for fields in call.reply[part]] if call.ok else []


def streamed(node: str, events: list[Event]) -> tuple[list[Entry], str]:
    """The entries up to a stream's last id, and that id, from which a reader would resume."""
    name = "inbox" if tier(node) == "device" else "event"
    end = max((index + 1 for index, event in enumerate(events) if "id" in event), default=0)
    entries = [_entry(json.loads(event["data"])) for event in events[:end] if event.get("event") == name]
    return entries, events[end - 1]["id"] if end else ""
