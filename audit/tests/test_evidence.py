"""Roll calls that look complete when they are not."""

from audit.checks.evidence import released_rows_match, revoked_are_released, whole_means_in_reach
from audit.checks.roster import revoked_stay_uncounted
from audit.record import Json
from audit.tests.doctor import CREW, DEVICE, Staged


def release(roll: Json, device: str) -> None:
    roll["released"] = [{"device": device, "had_order": False, "reply": None}]


class Evidence(Staged):
    def setUp(self) -> None:
        super().setUp()
        self.revoked = next(
            device for device, change in self.facts.tree.changes.items() if change == "revoke"
        )
        self.long_ago = -self.facts.final_at

    def test_a_revoked_name_is_dropped(self) -> None:
        command = self.issue("ic", "ic", self.long_ago)
        self.roll_call("ic", command, self.long_ago + 1, pending=[self.revoked])
        last = self.roll_call("ic", command, 0)
        self.assert_wrong(revoked_are_released)
        last["left"] = [self.revoked]
        self.assert_wrong(revoked_stay_uncounted)
        release(last, self.revoked)
        self.assert_holds(revoked_are_released)
        self.assert_holds(revoked_stay_uncounted)

    def test_one_is_released_from_an_order_that_came_after_its_revocation(self) -> None:
        release(self.roll_call("ic", self.issue("ic", "ic", -1), 0, left=[self.revoked]), self.revoked)
        self.assert_wrong(revoked_stay_uncounted)

    def test_one_is_released_that_no_one_revoked(self) -> None:
        release(self.roll_call("ic", self.issue("ic", "ic", -30), 0, left=[DEVICE]), DEVICE)
        self.assert_wrong(revoked_are_released)

    def test_a_released_row_contradicts_the_lists(self) -> None:
        roll = self.roll_call("ic", self.issue("ic", "ic", -30), 0, applied_names=[self.revoked])
        release(roll, self.revoked)
        self.assert_wrong(released_rows_match)
        roll["released"][0]["had_order"] = True
        self.assert_holds(released_rows_match)
        for part, reply in (("unable", "unable"), ("accepted_names", "accepted")):
            roll |= {"unable": [], part: [self.revoked]}
            self.assert_wrong(released_rows_match)
            roll["released"][0]["reply"] = reply
            self.assert_holds(released_rows_match)

    def test_a_roll_call_is_whole_past_a_silent_crew(self) -> None:
        roll = self.roll_call("ic", self.issue("ic", "d1-s1", -30), 0)
        self.assert_holds(whole_means_in_reach)
        self.silence(CREW, None, -80)
        self.assert_wrong(whole_means_in_reach)
        roll["partial"] = {"out_of_reach": [CREW]}
        self.assert_holds(whole_means_in_reach)
