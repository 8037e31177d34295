"""A value that a device replaces now and then, such as its crew, as far as clients can know it."""

from dataclasses import dataclass
from typing import Generic, TypeVar

T = TypeVar("T")


@dataclass
class Change(Generic[T]):
    value: T
    start: float
    end: float
    """It took effect between `start` and `end`, if at all."""
    sure: bool
    """False if it may never have taken effect, or went with a lost disk."""


def possible(changes: list[Change[T]], start: float, end: float) -> list[T]:
    """The values that may have been current at some time from `start` to `end`."""
    replaced = max((c.start for c in changes if c.sure and c.end < start), default=float("-inf"))
    return [change.value for change in changes if change.start <= end and change.end >= replaced]


def alters(change: Change[T], changes: list[Change[T]]) -> bool:
    """Whether one of these changes surely set another value than the one before it."""
    others = [other for other in changes if other is not change]
    return change.value not in possible(others, change.start, change.end)
