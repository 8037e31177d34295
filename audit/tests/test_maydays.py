"""Who must list a mayday, by when, and that a clearing lasts."""

from audit.checks.caught_up import current_means_maydays_known
from audit.checks.maydays import (
    clearings_hold,
    maydays_arrive,
    maydays_follow_their_callers,
    maydays_have_positions,
    maydays_settle,
    maydays_stay_up,
)
from audit.record import Call, Json
from audit.tests.doctor import CREW, DEVICE, OTHER_CREW, Staged
from audit.tree import tier

TEAM, TEAM_MATE = "d1-s1", "d1-s1-c2-u1"
OF_TEAM = f"maydays?unit={TEAM}"
PLACE = {"lat": 45.0, "lon": -110.0}


class Mayday(Staged):
    def setUp(self) -> None:
        super().setUp()
        body = {"class": "critical", "kind": "mayday", "position": PLACE}
        self.raised = self.post(DEVICE, "events", -65, body, id="help", log="log", number=1)

    def lists(self, node: str, at: float, is_open: bool, path: str = "maydays", place: Json = PLACE) -> Call:
        return self.read(
            node,
            path,
            at,
            maydays=[{"id": "help", "last_position": place, "last_position_age_ms": None}] * is_open,
        )

    def all_list(self, is_open: bool) -> dict[tuple[str, str], Call]:
        nodes = self.facts.tree.nodes
        reads = [(node, "maydays") for node in nodes] + [
            (node, OF_TEAM) for node in nodes if tier(node) == "crew"
        ]
        return {(node, path): self.lists(node, 0, is_open, path) for node, path in reads}

    def clear(self, node: str, at: float) -> None:
        self.post(node, "maydays/help/clear", at, id="help", notice="notice")

    def test_a_crew_still_lists_it_after_its_caller_has_gone(self) -> None:
        self.lists(CREW, 0, True)
        self.assert_holds(maydays_follow_their_callers)
        self.end_in(OTHER_CREW)
        self.assert_wrong(maydays_follow_their_callers)

    def test_an_ancestor_with_a_full_disk_lacks_it_after_a_minute(self) -> None:
        self.fault("full", ["ic"], -70, -1)
        self.lists("ic", -10, False)
        self.assert_holds(maydays_arrive)
        self.lists("ic", -2, False)
        self.assert_late(maydays_arrive)

    def test_a_team_mate_with_a_path_lacks_it(self) -> None:
        self.lists(TEAM_MATE, -2, False)
        self.assert_late(maydays_arrive)
        self.fault("cut", [TEAM_MATE], -30, -20)
        self.assert_holds(maydays_arrive)

    def test_a_team_mate_drops_it(self) -> None:
        self.lists(TEAM_MATE, -50, True)
        self.lists(TEAM_MATE, -40, False)
        self.assert_wrong(maydays_stay_up)

    def test_a_crew_mate_lacks_it_for_good(self) -> None:
        reads = self.all_list(True)
        self.assert_holds(maydays_settle)
        reads[f"{CREW}-u2", "maydays"].reply["maydays"].clear()
        self.assert_wrong(maydays_settle)

    def test_another_crew_of_the_team_lacks_it_for_good(self) -> None:
        self.all_list(True)[OTHER_CREW, OF_TEAM].reply["maydays"].clear()
        self.assert_wrong(maydays_settle)

    def test_it_opens_again_when_the_device_leaves_the_crew_that_cleared_it(self) -> None:
        self.clear(CREW, -50)
        self.move(OTHER_CREW, -40)
        self.end_in(OTHER_CREW)
        reads = self.all_list(False)
        self.assert_holds(maydays_settle)
        reads[OTHER_CREW, "maydays"].reply["maydays"].append({"id": "help"})
        self.assert_wrong(maydays_settle)

    def test_all_must_agree_on_a_clearing_that_a_lost_disk_may_have_taken(self) -> None:
        self.clear(CREW, -50)
        self.fault("kill", [CREW], -49, -48, "empty")
        reads = self.all_list(True)
        self.assert_holds(maydays_settle)
        reads["d1", "maydays"].reply["maydays"].clear()
        self.assert_wrong(maydays_settle)

    def test_it_is_open_again_for_a_moment_where_it_was_cleared(self) -> None:
        self.clear("d1", -50)
        self.cancel("d1", "notice", -45)
        self.lists("d1", -55, True)
        self.assert_holds(clearings_hold)
        self.lists("d1", -40, True)
        self.assert_wrong(clearings_hold)

    def test_a_revocation_erases_its_position(self) -> None:
        self.raised.node = self.facts.tree.retired[0]
        self.lists("ic", -50, True)
        self.assert_holds(maydays_have_positions)
        self.lists("ic", -40, True, place=None)
        self.assert_wrong(maydays_have_positions)

    def test_a_team_mate_has_an_old_position_for_good(self) -> None:
        self.lists(TEAM_MATE, 0, True)
        body = {"class": "telemetry", "position": {**PLACE, "lat": 45.1}}
        self.post(DEVICE, "events", -62, body, id="step", log="steps", number=1)
        self.assert_wrong(maydays_have_positions)

    def test_its_position_looks_fresh(self) -> None:
        self.lists("ic", -50, True).reply["maydays"][0]["last_position_age_ms"] = 1000
        self.assert_wrong(maydays_have_positions)

    def test_it_is_shown_where_the_device_never_was(self) -> None:
        self.lists("ic", -50, True, place={"lat": 0.0, "lon": 0.0})
        self.assert_wrong(maydays_have_positions)

    def test_an_emptied_node_gives_its_list_as_current_without_it(self) -> None:
        self.lists("d1", -50, True)
        self.fault("kill", ["ic"], -41, -40, "empty")
        reply = self.lists("ic", -35, False).reply
        self.assert_wrong(current_means_maydays_known)
        reply["stale"] = True
        self.assert_holds(current_means_maydays_known)
