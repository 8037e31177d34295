"""What a seen cancellation bars, and whom its roll call must name."""

from audit.checks.cancellations import cancel_wins, cancellations_name_the_missing, neighbours_tell_first
from audit.checks.orders import inbox_is_durable
from audit.checks.roll_calls import never_false
from audit.tests.doctor import CREW, DEVICE, OTHER_CREW, Staged


class Cancelled(Staged):
    def setUp(self) -> None:
        super().setUp()
        self.order = self.issue("ic", DEVICE, -40)
        self.cancel("ic", self.order, -30)

    def show(self, node: str, at: float, state: str = "cancelled") -> None:
        self.read(node, "commands?state=all", at, commands=[{"id": self.order, "state": state}])

    def test_applied_after_a_full_disk_has_shown_it(self) -> None:
        self.fault("full", [DEVICE], -45, -25)
        self.show(DEVICE, -28)
        self.fault("kill", [DEVICE], -25, -24)
        self.enter(self.order, -20)
        self.assert_wrong(cancel_wins)

    def test_a_repeat_only_if_the_disk_could_not_save_it(self) -> None:
        full = self.fault("full", [DEVICE], -45, -22)
        self.show(DEVICE, -28)
        self.fault("kill", [DEVICE], -22, -21)
        self.enter(self.order, -20, "repeat")
        self.enter(self.order, -10, "cancelled")
        self.assert_holds(cancel_wins)
        full.end -= 5
        self.assert_wrong(cancel_wins)

    def test_a_lost_entry_is_owed_its_cancellation(self) -> None:
        self.enter(self.order, -39)
        self.lose_inbox(-35)
        self.assert_wrong(cancel_wins)
        self.enter(self.order, -2, "cancelled")
        self.assert_holds(cancel_wins)

    def test_a_full_disk_shows_an_entry_that_it_then_loses(self) -> None:
        self.fault("full", [DEVICE], -45, -25)
        self.enter(self.order, -35)
        self.fault("kill", [DEVICE], -25, -24)
        self.read(DEVICE, "inbox", -20, entries=[])
        self.assert_wrong(inbox_is_durable)

    def test_open_an_order_that_was_shown_unsaved_and_never_confirmed_may_be_lost(self) -> None:
        self.fault("full", [DEVICE], -45, -25)
        self.enter(self.order, -35)
        self.fault("kill", [DEVICE], -25, -24)
        self.read(DEVICE, "inbox", -20, entries=[])
        violations = self.failures(inbox_is_durable).violations
        with self.assertRaisesRegex(AssertionError, "bug 4152"):
            self.assertEqual(violations, [], "bug 4152")

    def test_a_repeat_from_neighbours_that_all_held_it(self) -> None:
        self.lose_inbox(-20)
        self.enter(self.order, -2, "repeat")
        self.show(CREW, -25)
        self.record.notes["contacts"].value[f"{OTHER_CREW} {DEVICE}"] = [[0, self.facts.end]]
        self.assert_holds(neighbours_tell_first)
        self.show(OTHER_CREW, -25)
        self.assert_wrong(neighbours_tell_first)

    def test_no_one_is_missing_while_a_target_is_cut_off(self) -> None:
        roll = self.roll_call("ic", self.order, -10, "cancelled")
        self.assert_holds(cancellations_name_the_missing)
        self.silence(None, DEVICE, -31)
        self.assert_wrong(cancellations_name_the_missing)
        roll["pending"].append(DEVICE)
        self.assert_holds(cancellations_name_the_missing)

    def test_or_while_it_still_shows_the_order(self) -> None:
        self.roll_call("ic", self.order, -10, "cancelled")
        self.show(DEVICE, -9, "standing")
        self.assert_wrong(cancellations_name_the_missing)

    def test_or_while_it_can_save_nothing(self) -> None:
        self.roll_call("ic", self.order, -10, "cancelled")
        self.fault("full", [DEVICE], -31, -5)
        self.assert_wrong(cancellations_name_the_missing)

    def test_or_once_a_target_has_moved_away(self) -> None:
        order = self.issue("ic", CREW, -40)
        others = [device for device in self.facts.tree.devices if device != DEVICE]
        self.roll_call("ic", order, -38, applied_names=[DEVICE], pending=others)
        self.move(OTHER_CREW, -35)
        self.cancel("ic", order, -30)
        self.roll_call("ic", order, -10, "cancelled", pending=others)
        self.assert_holds(cancellations_name_the_missing)
        self.silence(None, DEVICE, -31)
        self.assert_wrong(cancellations_name_the_missing)

    def test_a_target_is_missing_for_good(self) -> None:
        self.roll_call("ic", self.order, 0, "cancelled", pending=[DEVICE])
        self.assert_wrong(cancellations_name_the_missing)

    def test_only_then_may_one_who_applied_be_pending(self) -> None:
        self.enter(self.order, -39)
        roll = self.roll_call("ic", self.order, -29, "cancelled", applied_names=[DEVICE], pending=[DEVICE])
        self.assert_holds(never_false)
        roll["state"] = "standing"
        self.assert_wrong(never_false)

    def test_a_target_is_counted_twice(self) -> None:
        self.enter(self.order, -39)
        roll = self.roll_call("ic", self.order, -29, "cancelled", applied_names=[DEVICE], pending=[DEVICE])
        roll["targets"] = 2
        self.assert_wrong(never_false)
