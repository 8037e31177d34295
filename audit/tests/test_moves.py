"""A reassignment is one act, and those who leave a command's reach are named."""

from audit.checks.left import earlier_movers_are_not_named, leavers_are_named, left_converges
from audit.checks.moves import cancelling_moves_no_one_back, moves_have_cause, moves_last
from audit.checks.orders import commands_are_true
from audit.checks.roll_calls import everyone_is_listed, never_false
from audit.model.facts import Facts
from audit.model.registers import possible
from audit.tests.doctor import CREW, DEVICE, OTHER_CREW, Staged
from audit.tree import OLD

THIRD_CREW = "d1-s1-c9"


class Reassignments(Staged):
    def reassign(self, target: str, to: str, at: float, listed_in: str = CREW) -> str:
        self.roster("ic", at - 0.1, listed_in)
        self.roster("ic", at + 0.1, listed_in)
        return self.issue("ic", target, at, to=to)

    def may_end_in(self, radio: str = DEVICE) -> set[str]:
        self.record.calls.sort(key=lambda call: call.end)
        return set(possible(Facts(self.record).moves.lasting[radio], self.facts.end, self.facts.end))

    def test_a_repeat_moves_too(self) -> None:
        self.enter(self.reassign(CREW, OTHER_CREW, -30), -29, "repeat")
        self.assert_wrong(moves_last)
        self.end_in(OTHER_CREW)
        self.assert_holds(moves_last)

    def test_it_does_not_move_one_who_joins_the_crew_later(self) -> None:
        order = self.reassign(OTHER_CREW, THIRD_CREW, -30)
        self.move(OTHER_CREW, -25)
        self.assert_holds(commands_are_true)
        self.enter(order, -20)
        self.assertEqual(self.may_end_in(), {OTHER_CREW})
        self.assert_wrong(commands_are_true)

    def test_a_later_one_wins_though_it_arrives_first(self) -> None:
        first = self.reassign(DEVICE, THIRD_CREW, -30)
        self.enter(self.reassign(DEVICE, OTHER_CREW, -28), -27, "repeat")
        self.enter(first, -20, "repeat")
        self.assertEqual(self.may_end_in(), {OTHER_CREW})

    def test_one_who_never_moved_is_not_applied(self) -> None:
        order = self.reassign(DEVICE, THIRD_CREW, -30)
        self.move(OTHER_CREW, -29)
        self.enter(order, -20)
        self.roll_call("ic", order, -10, left=[DEVICE])
        self.assert_holds(never_false)
        self.assert_holds(everyone_is_listed)
        self.roll_call("ic", order, -9, applied_names=[DEVICE])
        self.assert_wrong(never_false)

    def test_one_who_obeyed_and_moved_on_has_not_left(self) -> None:
        order = self.reassign(DEVICE, THIRD_CREW, -30)
        self.enter(order, -29)
        self.move(OTHER_CREW, -20)
        self.roll_call("ic", order, -10, applied_names=[DEVICE])
        self.assert_holds(never_false)
        self.assert_holds(everyone_is_listed)
        self.roll_call("ic", order, -9, left=[DEVICE])
        self.assert_wrong(everyone_is_listed)

    def test_a_move_after_the_issue_wins(self) -> None:
        order = self.reassign(DEVICE, THIRD_CREW, -30)
        self.move(OTHER_CREW, -29)
        self.enter(order, -20)
        self.assertEqual(self.may_end_in(), {OTHER_CREW})

    def test_joining_its_own_crew_need_not_count_as_one(self) -> None:
        order = self.reassign(DEVICE, THIRD_CREW, -30)
        self.move(CREW, -29)
        self.enter(order, -20)
        self.assertEqual(self.may_end_in(), {CREW, THIRD_CREW})

    def test_a_move_that_the_issuer_had_not_heard_of_wins(self) -> None:
        self.move(OTHER_CREW, -31)
        self.enter(self.reassign(DEVICE, THIRD_CREW, -30), -20)
        self.assertEqual(self.may_end_in(), {OTHER_CREW})

    def test_one_that_it_had_heard_of_does_not(self) -> None:
        self.move(OTHER_CREW, -35)
        self.enter(self.reassign(DEVICE, THIRD_CREW, -30, OTHER_CREW), -20)
        self.assertEqual(self.may_end_in(), {THIRD_CREW})

    def test_an_old_disk_does_not_undo_a_move_that_a_unit_has_shown(self) -> None:
        self.move(OTHER_CREW, -30)
        self.lose_inbox(-20)
        self.assert_holds(moves_last)
        self.roster("d1", -25, OTHER_CREW)
        self.assert_wrong(moves_last)

    def test_nor_does_it_let_a_reassignment_move_twice(self) -> None:
        order = self.reassign(DEVICE, THIRD_CREW, -40)
        self.enter(order, -39)
        self.move(OTHER_CREW, -30)
        self.roster("d1", -25, OTHER_CREW)
        self.lose_inbox(-20)
        self.enter(order, -10, "repeat")
        self.assertEqual(self.may_end_in(), {OTHER_CREW})

    def test_a_finished_one_does_not_move_a_replacement(self) -> None:
        heir = next(device for device, fate in self.facts.tree.changes.items() if fate == "replace")
        enrolment = self.facts.radios.enrolments[heir]
        enrolled = enrolment.start - self.facts.final_at
        order = self.issue("ic", heir, enrolled - 2, to=THIRD_CREW)
        self.read(heir, "inbox", -10, entries=[{"type": "repeat", "id": order}])
        self.assertEqual(self.may_end_in(heir), {enrolment.reply["crew"], THIRD_CREW})
        self.roll_call("ic", order, enrolled - 1, applied_names=[heir])
        self.assertIn(THIRD_CREW, self.may_end_in(heir), "ic had the receipt, but not yet the move")
        self.post(heir + OLD, "placement", enrolled - 0.5, {"crew": enrolment.reply["crew"]})
        self.assertEqual(self.may_end_in(heir), {enrolment.reply["crew"]})

    def test_a_roster_has_a_device_where_nothing_put_it(self) -> None:
        self.roster("ic", -30, CREW)
        self.assert_holds(moves_have_cause)
        self.roster("ic", -20, OTHER_CREW)
        self.assert_wrong(moves_have_cause)

    def test_a_cancellation_moves_it_back(self) -> None:
        order = self.reassign(DEVICE, OTHER_CREW, -5)
        self.enter(order, -4)
        self.cancel("ic", order, -3)
        self.assert_wrong(moves_have_cause)

    def test_a_cancellation_does_not_say_that_it_moves_no_one_back(self) -> None:
        item = {"id": self.reassign(DEVICE, OTHER_CREW, -30), "kind": "reassign", "state": "cancelled"}
        self.read("ic", "commands?state=all", -20, commands=[{**item, "note": "It moves no one back."}])
        self.assert_holds(cancelling_moves_no_one_back)
        self.read("d1", "commands?state=all", -20, commands=[item])
        self.assert_wrong(cancelling_moves_no_one_back)


class Left(Staged):
    def setUp(self) -> None:
        super().setUp()
        self.order = self.issue("d1-s1", CREW, -30)
        self.end_in(OTHER_CREW)

    def test_two_units_disagree(self) -> None:
        self.roll_call("d1-s1", self.order, 0, left=[DEVICE])
        self.roll_call("d1", self.order, 0, left=[DEVICE])
        self.assert_holds(left_converges)
        self.roll_call("ic", self.order, 0)
        self.assert_wrong(left_converges)

    def test_a_target_vanishes_with_the_issuers_disk(self) -> None:
        self.move(OTHER_CREW, -29)
        self.fault("kill", ["d1-s1"], -20, -19, "empty")
        roll = self.roll_call("d1-s1", self.order, 0, left=[DEVICE])
        self.assert_holds(leavers_are_named)
        roll["left"].clear()
        self.assert_wrong(leavers_are_named)

    def test_one_who_was_known_to_have_gone_is_named(self) -> None:
        self.move(OTHER_CREW, -40)
        self.roll_call("d1-s1", self.order, 0, left=[DEVICE])
        self.roster("d1-s1", -35, OTHER_CREW)
        self.assert_holds(earlier_movers_are_not_named)
        self.roster(CREW, -35, None)
        self.assert_wrong(earlier_movers_are_not_named)

    def test_a_visitor_is_known_to_have_gone_only_by_those_who_knew_that_it_came(self) -> None:
        order = self.issue(OTHER_CREW, OTHER_CREW, -30)
        self.move(OTHER_CREW, -50)
        self.move(CREW, -40)
        self.roll_call(OTHER_CREW, order, 0, left=[DEVICE])
        self.roster(OTHER_CREW, -35, None)
        self.assert_holds(earlier_movers_are_not_named)
        self.roster(OTHER_CREW, -45, OTHER_CREW)
        self.assert_wrong(earlier_movers_are_not_named)
