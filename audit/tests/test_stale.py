"""Which reads must say that they may be old, and what presence must rest on."""

from audit.checks.calls import writes_succeed
from audit.checks.presence import presence_follows_paths, present_means_heard
from audit.checks.roster import revoked_are_told
from audit.checks.stale import catching_up_ends, current_means_heard, stale_names_the_unheard
from audit.record import Call
from audit.tests.doctor import CREW, DEVICE, OTHER_CREW, Staged


class Current(Staged):
    def restart_and_read(self, node: str, path: str = "commands") -> Call:
        """A start on a sound disk, and one read 30 s later."""
        self.fault("kill", [node], -41, -40)
        since = self.facts.final_at - 41
        self.record.calls = [
            c for c in self.record.calls if c.end < since or c.method != "GET" or c.route == "/v1/status"
        ]
        return self.read(node, path, -10, commands=[])

    def test_only_a_stale_node_puts_off_an_order(self) -> None:
        self.post(OTHER_CREW, "commands", -10, {"kind": "notice", "target": DEVICE}).status = 503
        self.assert_wrong(writes_succeed)
        status = self.read(OTHER_CREW, "status", -10.002, state="ready", unheard=["d1-s1"])
        self.assert_holds(writes_succeed)
        status.reply = {"state": "catching_up"}
        self.assert_holds(writes_succeed)

    def test_alone_for_however_long(self) -> None:
        call = self.restart_and_read("ic")
        self.assert_holds(current_means_heard)
        self.silence(None, "ic", -41)
        self.assert_wrong(current_means_heard)
        call.reply["stale"] = True
        self.assert_holds(current_means_heard)

    def test_without_its_parents_side(self) -> None:
        self.restart_and_read("d1")
        self.silence("ic", "d1", -41)
        self.assert_wrong(current_means_heard)

    def test_a_dead_crew_is_heard_once_all_its_devices_are(self) -> None:
        self.restart_and_read("d1-s1")
        self.silence(CREW, None, -41)
        for device in self.facts.tree.devices:
            self.record.notes["contacts"].value[f"{device} {OTHER_CREW}"] = [[0, self.facts.end]]
        self.assert_holds(current_means_heard)
        self.silence(DEVICE, None, -41)
        self.assert_wrong(current_means_heard)

    def test_a_read_of_one_child_needs_no_other(self) -> None:
        call = self.restart_and_read("d1-s1", f"commands?unit={OTHER_CREW}")
        self.silence(CREW, None, -41)
        self.silence(DEVICE, None, -41)
        self.assert_holds(current_means_heard)
        call.path = f"/v1/commands?unit={CREW}"
        self.assert_wrong(current_means_heard)

    def test_a_neighbour_that_has_restarted_passes_a_name_on(self) -> None:
        self.restart_and_read("d1")
        self.silence(CREW, None, -50)
        self.silence(DEVICE, None, -50)
        self.assert_holds(current_means_heard)
        self.fault("kill", ["d1-s1"], -46, -45)
        self.assert_wrong(current_means_heard)


class Unheard(Staged):
    def test_a_stale_read_names_no_one(self) -> None:
        reply = self.read("ic", "commands", -10, commands=[], stale=True, unheard=["d1"]).reply
        self.assert_holds(stale_names_the_unheard)
        del reply["unheard"]
        self.assert_wrong(stale_names_the_unheard)

    def test_a_current_read_names_someone(self) -> None:
        self.read("ic", "commands", -10, commands=[], unheard=["d1"])
        self.assert_wrong(stale_names_the_unheard)

    def test_a_read_is_stale_for_good(self) -> None:
        self.read("ic", "commands", 0, commands=[], stale=True, unheard=["d1"])
        self.assert_wrong(stale_names_the_unheard)

    def test_a_unit_with_a_path_stays_unheard(self) -> None:
        self.final("ic", "status")["unheard"] = ["d1"]
        self.assert_late(catching_up_ends)
        self.fault("cut", ["ic"], -30, -20)
        self.assert_holds(catching_up_ends)

    def test_a_device_that_has_just_moved_has_new_units_to_hear(self) -> None:
        self.final(DEVICE, "status")["unheard"] = [OTHER_CREW]
        self.assert_late(catching_up_ends)
        self.move(OTHER_CREW, -5)
        self.assert_holds(catching_up_ends)
        self.final(DEVICE, "status")["unheard"] = ["ic"]
        self.assert_late(catching_up_ends)

    def test_a_fault_beyond_a_cut_is_no_excuse(self) -> None:
        self.record.faults = []
        self.fault("cut", ["ic"], -70, 10)
        self.fault("kill", [CREW], -30, -20)
        self.final("ic", "status")["state"] = "catching_up"
        self.assert_late(catching_up_ends)
        self.fault("pause", ["ic"], -30, -20)
        self.assert_holds(catching_up_ends)

    def test_a_node_that_is_cut_off_never_becomes_ready(self) -> None:
        self.fault("cut", ["ic"], -70, 10)
        self.final("ic", "status")["state"] = "catching_up"
        self.record.faults = self.record.faults[-1:]
        self.assert_late(catching_up_ends)
        self.record.faults[0].end = self.facts.final_at - 20
        self.assert_holds(catching_up_ends)


class Present(Staged):
    def setUp(self) -> None:
        super().setUp()
        self.record.calls = [call for call in self.record.calls if call.route != "/v1/summary"]
        self.roster("ic", 0, CREW)

    def test_a_device_that_answered_within_the_minute(self) -> None:
        self.silence(None, DEVICE, -55)
        self.assert_holds(present_means_heard)

    def test_one_that_is_heard_but_that_no_frame_reaches(self) -> None:
        self.silence(None, DEVICE, -61)
        self.assert_wrong(present_means_heard)

    def test_one_whose_answer_stopped_at_a_relay(self) -> None:
        self.silence("d1", "ic", -61)
        self.assert_wrong(present_means_heard)

    def test_hop_by_hop_is_enough_in_that_order_only(self) -> None:
        contacts, zero = self.record.notes["contacts"].value, self.facts.final_at
        self.silence(DEVICE, None, -61)
        contacts[f"{DEVICE} {CREW}"].append([zero - 40, zero - 35])
        contacts["d1 ic"] = [[zero - 20, zero - 15]]
        self.assert_holds(present_means_heard)
        contacts["d1 ic"] = [[zero - 55, zero - 50]]
        self.assert_wrong(present_means_heard)

    def test_a_summary_counts_one_that_has_not_answered(self) -> None:
        self.read("d1", "summary", 0, unit="d1", present=len(self.facts.tree.devices))
        self.assert_holds(present_means_heard)
        for radio in (f"{CREW}-u2", *self.facts.tree.retired):
            self.silence(radio, None, -61)
        self.assert_wrong(present_means_heard)

    def test_absent_with_a_path_is_late(self) -> None:
        self.roster("d1", 0, CREW, present=False)
        self.assert_late(presence_follows_paths)


class Revoked(Staged):
    def test_a_radio_is_never_told(self) -> None:
        status = self.facts.final[self.facts.tree.retired[0], "/v1/status"]
        status.start = status.end = self.facts.end + 30
        self.assert_holds(revoked_are_told)
        del status.reply["revoked"]
        self.assert_late(revoked_are_told)

    def test_one_that_knows_takes_a_write(self) -> None:
        status = self.facts.final[self.facts.tree.retired[0], "/v1/status"]
        write = self.post(status.node, "events", 5, {"class": "critical"}, id="e", log="log", number=1)
        write.boot = status.boot
        self.assert_wrong(revoked_are_told)

    def test_a_sound_radio_takes_itself_for_revoked(self) -> None:
        self.final(DEVICE, "status")["revoked"] = True
        self.assert_wrong(revoked_are_told)
