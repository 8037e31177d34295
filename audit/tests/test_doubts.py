"""A node may say that it can't tell only where that has a cause."""

from audit.checks.doubts import (
    capability_doubts_have_cause,
    crew_doubts_have_cause,
    entry_doubts_have_cause,
    maybe_left_has_cause,
    maybe_targets_have_cause,
    strangers_were_heard,
)
from audit.checks.left import leavers_are_named
from audit.tests.doctor import CREW, DEVICE, OTHER_CREW, Staged


class Doubts(Staged):
    def setUp(self) -> None:
        super().setUp()
        self.status = self.final(DEVICE, "status")

    def test_a_crew_that_nothing_led_to(self) -> None:
        self.status["maybe_crew"] = OTHER_CREW
        self.assert_wrong(crew_doubts_have_cause)
        self.enter(self.issue("ic", DEVICE, -30, to=OTHER_CREW), -29, "repeat")
        self.assert_holds(crew_doubts_have_cause)
        self.move(CREW, -20)
        self.assert_wrong(crew_doubts_have_cause)

    def test_its_own_move_is_in_doubt_only_after_a_lost_disk(self) -> None:
        self.status["maybe_crew"] = OTHER_CREW
        self.move(OTHER_CREW, -30)
        self.status_is_of_a_later_start()
        self.assert_wrong(crew_doubts_have_cause)
        self.lose_inbox(-20)
        self.assert_holds(crew_doubts_have_cause)

    def test_capabilities(self) -> None:
        self.status["maybe_capabilities"] = self.facts.radios.rows[DEVICE]["capabilities"]
        self.status_is_of_a_later_start()
        self.assert_wrong(capability_doubts_have_cause)
        self.lose_inbox(-20)
        self.assert_holds(capability_doubts_have_cause)
        self._add(DEVICE, "PUT", "capabilities", -10, {}, {}).boot += 1
        self.assert_wrong(capability_doubts_have_cause)

    def test_capabilities_that_it_never_had(self) -> None:
        self.status["maybe_capabilities"] = {"medic": 999}
        self.status_is_of_a_later_start()
        self.lose_inbox(-20)
        self.assert_wrong(capability_doubts_have_cause)

    def status_is_of_a_later_start(self) -> None:
        self.facts.final[DEVICE, "/v1/status"].boot += 1

    def test_a_stranger_that_was_never_heard(self) -> None:
        self.status["stranger"] = OTHER_CREW
        self.assert_holds(strangers_were_heard)
        self.record.notes["contacts"].value.pop(f"{OTHER_CREW} {DEVICE}")
        self.assert_wrong(strangers_were_heard)

    def test_maybe_left(self) -> None:
        roll = self.roll_call("d1-s1", self.issue("d1-s1", CREW, -30), 0)
        roll["maybe_left"] = [DEVICE]
        self.move(OTHER_CREW, -29)
        self.assert_wrong(maybe_left_has_cause)
        self.fault("kill", ["d1-s1"], -20, -19, "empty")
        self.assert_holds(maybe_left_has_cause)
        self.end_in(OTHER_CREW)
        self.assert_wrong(leavers_are_named)
        roll["left"] = [DEVICE]
        self.assert_wrong(maybe_left_has_cause)

    def test_a_lower_unit_only_repeats_a_doubt(self) -> None:
        command = self.issue("ic", CREW, -30)
        self.roll_call("d1-s1", command, 0)["maybe_left"] = [DEVICE]
        self.move(OTHER_CREW, -29)
        self.assert_wrong(maybe_left_has_cause)
        self.roll_call("ic", command, 0)["maybe_left"] = [DEVICE]
        self.assert_holds(maybe_left_has_cause)

    def test_maybe_targets(self) -> None:
        roll = self.roll_call("ic", self.issue("ic", OTHER_CREW, -30, expires_s=5), 0, "expired")
        roll["maybe_targets"] = [DEVICE]
        self.assert_wrong(maybe_targets_have_cause)
        self.move(OTHER_CREW, -20)
        self.assert_holds(maybe_targets_have_cause)
        roll["state"] = "standing"
        self.assert_wrong(maybe_targets_have_cause)

    def test_maybe_left_of_one_that_never_moved(self) -> None:
        self.roll_call("ic", self.issue("d1-s1", CREW, -30), 0)["maybe_left"] = [DEVICE]
        self.assert_wrong(maybe_left_has_cause)

    def test_a_visitor_whom_the_issuer_knew_to_be_there_has_left_for_certain(self) -> None:
        host = "d2-s1-c1"
        self.move(host, -40)
        command = self.issue("d2", host, -30)
        self.roll_call("d2", command, -29.5, pending=[DEVICE])
        self.move(CREW, -29)
        roll = self.roll_call("d2", command, 0)
        roll["maybe_left"] = [DEVICE]

        def is_dropped() -> bool:
            return any(f"has dropped {DEVICE} " in text for text in self.failures(leavers_are_named).wrong)

        self.assert_holds(maybe_left_has_cause)
        self.assertFalse(is_dropped())
        self.roster("d2", -35, host)
        self.assert_wrong(maybe_left_has_cause)
        self.assertTrue(is_dropped())
        roll["left"] = roll.pop("maybe_left")
        self.assertFalse(is_dropped())

    def needs_a_restart(self, type_: str, code: str) -> None:
        self.fault("kill", [DEVICE], -200, -199)
        self.enter(self.issue("ic", "ic", -30), -20, type_, doubts=[{"code": code}])
        self.assert_wrong(entry_doubts_have_cause)
        self.fault("kill", [DEVICE], -25, -24)
        self.assert_holds(entry_doubts_have_cause)

    def test_maybe_late(self) -> None:
        self.needs_a_restart("applied", "maybe_late")

    def test_maybe_unseen(self) -> None:
        self.needs_a_restart("cancelled", "maybe_unseen")

    def test_a_restart_of_its_crew_explains_only_maybe_unseen(self) -> None:
        command = self.issue("ic", "ic", -30)
        self.fault("kill", [CREW], -25, -24)
        self.enter(command, -20, "cancelled", doubts=[{"code": "maybe_unseen"}])
        self.assert_holds(entry_doubts_have_cause)
        self.enter(command, -10, doubts=[{"code": "maybe_late"}])
        self.assert_wrong(entry_doubts_have_cause)
