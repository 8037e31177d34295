"""Which of a node's writes and sightings its disk kept."""

from audit.record import Call, Fault


class Disks:
    def __init__(self, faults: list[Fault]) -> None:
        self.all_losses = sorted((f for f in faults if f.disk != "kept"), key=lambda fault: fault.start)

    def losses(self, node: str) -> list[Fault]:
        return [loss for loss in self.all_losses if loss.nodes == [node]]

    def lost_at(self, node: str, at: float) -> float:
        """When the node lost what it had written at `at`: infinity if it never did."""
        lost = (loss.start for loss in self.losses(node) if loss.copied < at < loss.end)
        return next(lost, float("inf"))

    def keeps(self, call: Call) -> bool:
        """Whether what a call wrote or showed was still on that node's disk at the end."""
        return self.lost_at(call.node, call.end) == float("inf")

    def lost_between(self, node: str, start: float, end: float) -> bool:
        return any(start < loss.end and loss.start < end for loss in self.losses(node))
