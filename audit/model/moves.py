"""Which crew each device is in: its own moves, and the reassignments that had the right to move it."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import replace

from audit.model.disks import Disks
from audit.model.inboxes import Entry, Inbox
from audit.model.radios import Radios
from audit.model.registers import Change, alters
from audit.model.writes import Command, Writes
from audit.record import Call
from audit.tree import OLD, parent, sign, tier, within

Move = Change[str]
LISTING_S = 2
"""A roster that is read this near to a command's issue shows whom its issuer listed."""
PLAINLY_LATER_S = 10
"""Two issuers' commands that are closer than this may be put in either order."""


class Moves:
    def __init__(
        self, calls: list[Call], writes: Writes, radios: Radios, disks: Disks, inboxes: dict[str, Inbox]
    ) -> None:
        self._writes = writes
        self._radios = radios
        self._disks = disks
        self._inboxes = inboxes
        reads = [call for call in calls if call.method == "GET" and call.ok and tier(call.node) != "device"]
        self._roll_calls = [call for call in reads if call.route.startswith("/v1/commands/")]
        self._rosters: dict[str, list[tuple[Call, dict[str, str]]]] = defaultdict(list)
        """By unit, its rosters, each as the crew of each radio."""
        for call in reads:
            if call.route == "/v1/roster":
                crews = {radios.in_row(row): row["crew"] for row in call.reply["members"]}
                self._rosters[call.node].append((call, crews))
        self._made: dict[tuple[str, str], Move] = {}
        """By radio and command, the last move that a reassignment may have made."""
        self.own_view = {radio: self._find(radio, inbox, set()) for radio, inbox in inboxes.items()}
        """As the device may see them. On an old disk it goes back, until it is told better."""
        self.lasting = {
            radio: self._find(radio, inbox, self._shown_by_survivors(radio))
            for radio, inbox in inboxes.items()
        }
        """As they must end: a move that a unit with a kept disk has shown is not lost."""

    def listed(self, command: Command, radio: str) -> bool | None:
        """Whether its issuer listed a radio in a command's target as it issued it. None if that is open."""
        enrolment = self._radios.enrolments.get(radio)
        if tier(command.target) == "device":
            settled = not enrolment or self._shown_before(command, radio)
            return sign(radio) == command.target and (settled or None)
        if not (around := self._around(command)):
            return None
        inside = [{r for r, crew in crews.items() if within(crew, command.target)} for crews in around]
        if all(radio in radios for radios in inside):
            return True
        return None if any(sign(radio) in map(sign, radios) for radios in inside) else False

    def surely_obeyed(self, command: Command, radio: str) -> bool:
        """A radio goes straight to the last of the reassignments that enter its inbox together."""
        move = self._made.get((radio, command.id))
        if move is None or not move.sure:
            return False
        return sum(m.start <= move.end and move.start <= m.end for m in self.own_view[radio]) == 1

    def was_finished(self, command: Command, radio: str) -> bool:
        """Whether `ic` knew, as it enrolled a radio, that the call sign's old one had obeyed a command."""
        enrolment = self._radios.enrolments.get(radio)
        if enrolment is None or not self._may_allow_for(enrolment, command):
            return False
        return any(
            (call.node, call.reply["id"]) == ("ic", command.id)
            and call.end < enrolment.start
            and self._disks.keeps(call, enrolment.end)
            and radio in call.reply["applied_names"]
            for call in self._roll_calls
        )

    def _may_allow_for(self, enrolment: Call, command: Command) -> bool:
        """A receipt can reach `ic` ahead of its move. The new radio then starts where the old one had been before
        the reassignment, and has yet to obey it."""
        start, end, old = command.issue.start, enrolment.end, enrolment.body["device"] + OLD
        own = self._writes.saved(old, "placement")
        entries = self._inboxes[old].ever if old in self._inboxes else []
        taken = (self._writes.commands.get(entry.id) for entry in entries if entry.after < end)
        orders = (c.issue for c in (command, *taken) if c and c.reassigns)
        crews = {call.body["crew"] for call in own if start <= call.end and call.start < end}
        crews |= {call.body["to"] for call in orders if start <= call.start < end}
        return "crew" in enrolment.body or enrolment.reply["crew"] in crews

    def _around(self, command: Command) -> list[dict[str, str]]:
        """The issuer's own roster just before and just after the issue, if one start gave all three."""
        issue = command.issue
        reads = [
            (call, crews)
            for call, crews in self._rosters[issue.node]
            if call.boot == issue.boot and call.reply["unit"] == issue.node
        ]
        before = [crews for call, crews in reads if issue.start - LISTING_S < call.end <= issue.start]
        after = [crews for call, crews in reads if issue.end <= call.start < issue.end + LISTING_S]
        return [before[-1], after[0]] if before and after else []

    def _known_before(self, command: Command) -> Iterable[tuple[Call, dict[str, str]]]:
        issue = command.issue
        reads = self._rosters[issue.node]
        return (
            read for read in reads if read[0].end <= issue.start and self._disks.keeps(read[0], issue.end)
        )

    def _shown_before(self, command: Command, radio: str) -> bool:
        return any(radio in crews for _, crews in self._known_before(command))

    def _shown_by_survivors(self, radio: str) -> set[float]:
        """The start of each move that a unit has shown, on a disk that it kept."""
        return {
            _latest_shown(radio, self.own_view[radio], (r for r in reads if self._disks.keeps(r[0]))).start
            for reads in self._rosters.values()
        }

    def _find(self, radio: str, inbox: Inbox, shown: set[float]) -> list[Move]:
        enrolment = self._radios.enrolments.get(radio)
        own = [
            Change(call.body["crew"], call.start, call.end, self._disks.keeps(call) or call.start in shown)
            for call in self._writes.saved(radio, "placement")
        ]
        moves = [Change(enrolment.reply["crew"] if enrolment else parent(radio), 0, 0, True), *own]
        obeyed: list[tuple[Command, Move]] = []
        for entry in inbox.ever:
            command = self._writes.commands.get(entry.id)
            if not command or entry.type == "cancelled" or not command.reassigns:
                continue
            if move := self._reassignment(radio, entry, command, own, moves, obeyed):
                move.sure &= self._disks.keeps(entry.seen) or move.start in shown
                moves.append(move)
                if not shown:
                    self._made[radio, command.id] = move
                obeyed.append((command, move))
        return moves

    def _reassignment(
        self,
        radio: str,
        entry: Entry,
        command: Command,
        own: list[Move],
        moves: list[Move],
        obeyed: list[tuple[Command, Move]],
    ) -> Move | None:
        """The move that an entry made, if it may have. It is sure if nothing had the right to stop it."""
        listed = self.listed(command, radio)
        overruled = (move.sure and self._is_later(other, command, 0) for other, move in obeyed)
        if listed is False or self.was_finished(command, radio) or any(overruled):
            return None
        move = Change(command.issue.body["to"], max(entry.after, command.issue.start), entry.seen.end, False)
        unheard = self._surely_unheard(radio, command, moves)
        for winner in own:
            if winner.sure and winner.start < move.end and unheard(winner) and alters(winner, moves):
                if winner.end < move.start:
                    return None
                return replace(
                    move, start=min(move.start, winner.start), end=min(move.end, winner.start - 1e-6)
                )
        heard_until = _latest_shown(radio, moves, self._known_before(command)).start
        move.sure = (
            listed is True
            and all(m.start <= heard_until or m.start > move.end for m in own)
            and all(self._is_later(command, other, m.end) for other, m in obeyed)
        )
        return move

    def _surely_unheard(self, radio: str, command: Command, moves: list[Move]) -> Callable[[Move], bool]:
        """A move came after the issue, or the issuer then had the device where no move since had put it."""
        crew = next((crews.get(radio) for crews in self._around(command)[1:]), None)
        issued = command.issue.end
        return lambda move: (
            move.start > issued
            or (
                crew is not None
                and all(
                    m.value != crew for m in moves if m.end >= move.start and m.start < issued + LISTING_S
                )
            )
        )

    def _is_later(self, command: Command, other: Command, other_obeyed: float) -> bool:
        """Whether a command plainly came after another. `other_obeyed` is when that one was taken, or 0."""
        gap_s = command.issue.start - other.issue.end
        one_disk = command.issuer == other.issuer and self._disks.keeps(other.issue, command.issue.end)
        return gap_s > PLAINLY_LATER_S or (gap_s > 0 and one_disk) or 0 < other_obeyed < command.issue.start


def _latest_shown(radio: str, moves: list[Move], rosters: Iterable[tuple[Call, dict[str, str]]]) -> Move:
    """The latest move that one unit's rosters can't be explained without."""
    rest = sorted(moves, key=lambda move: move.start)
    for call, crews in rosters:
        fits = (i for i, move in enumerate(rest) if move.value == crews.get(radio) and move.start < call.end)
        rest = rest[next(fits, 0) :]
    return rest[0]
