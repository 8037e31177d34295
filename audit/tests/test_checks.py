"""Each check accepts a real record, and rejects it once one thing in it is doctored."""

from collections.abc import Iterator
from copy import deepcopy
from dataclasses import replace

from audit.checks import judge
from audit.checks.calls import full_disk_refuses
from audit.checks.events import criticals_arrive
from audit.checks.readers import streams_resume
from audit.checks.verdict import Verdict
from audit.model.facts import Facts
from audit.record import Call, Fault, Json
from audit.tests.doctor import DEVICE, Doctored
from audit.tree import parent


class Promises(Doctored):
    def inboxes(self) -> Iterator[list[Json]]:
        reads = (call for call in self.facts.reads("inbox") if call.node == DEVICE)
        return (call.reply["entries"] for call in reads if "after" not in call.query)

    def erase_from_inbox(self, entry: Json) -> None:
        for entries in self.inboxes():
            entries[:] = [other for other in entries if other != entry]

    def standing_entry(self) -> Json:
        """A standing command to the whole incident, as the device's inbox has it."""
        commands = (c for c in self.facts.commands.values() if c.target == "ic" and self.facts.must_stand(c))
        return self.facts.inboxes[DEVICE].taken(next(commands).id)[0].fields

    def first_call(self, purpose: str) -> Call:
        return next(call for call in self.record.calls if call.purpose.startswith(purpose))

    def test_the_real_record_passes(self) -> None:
        self.assertEqual(self.broken(), set())

    def test_origin_loses_an_event(self) -> None:
        events, event = self.final_events(DEVICE, "telemetry")
        events.remove(event)
        self.assertEqual(self.broken(), {"origin_keeps"})

    def test_ic_lacks_a_critical_event(self) -> None:
        events, event = self.final_events("ic", "critical")
        events.remove(event)
        self.assertEqual(self.broken(), {"criticals_arrive"})

    def test_a_critical_event_comes_twice(self) -> None:
        events, event = self.final_events("d1", "critical")
        events.append(event)
        self.assertEqual(self.broken(), {"events_are_true"})

    def test_a_text_is_cut_short(self) -> None:
        _, event = self.final_events("ic", "critical")
        event["text"] = event["text"][:-1]
        self.assertEqual(self.broken(), {"events_are_true"})

    def test_telemetry_has_a_gap(self) -> None:
        events, event = self.final_events("d1", "telemetry")
        events.remove(event)
        self.assertIn("ranges_cover", self.broken())

    def test_a_gust_is_folded_away_on_a_link_with_room(self) -> None:
        events, _ = self.final_events("ic", "telemetry")
        events[:] = [event for event in events if event["whole"]]
        founders = (e for e in events if e["origin"] not in self.facts.tree.changes)
        gusty = next(e for e in founders if e["class"] == "telemetry" and "wind_kph" in e["readings"])
        gusty["whole"] = False
        gusty["readings"]["wind_kph"] -= 0.1
        self.assertEqual(
            self.broken(), {"short_outages_fill_in", "worst_values_survive", "ranges_keep_the_newest"}
        )

    def test_a_command_never_arrives_but_is_confirmed(self) -> None:
        self.erase_from_inbox(self.standing_entry())
        self.assertLessEqual({"commands_arrive", "never_false"}, self.broken())

    def test_a_command_is_applied_twice(self) -> None:
        self.final(DEVICE, "inbox")["entries"].append(self.standing_entry())
        self.assertEqual(self.broken(), {"once_and_in_order"})

    def test_a_command_is_applied_after_later_ones(self) -> None:
        entry = self.standing_entry()
        self.erase_from_inbox(entry)
        self.final(DEVICE, "inbox")["entries"].append(entry)
        self.assertIn("once_and_in_order", self.broken())

    def test_a_repeat_of_what_the_inbox_holds(self) -> None:
        repeat = {**self.standing_entry(), "type": "repeat", "reason": "before_start"}
        self.final(DEVICE, "inbox")["entries"].append(repeat)
        self.assertEqual(self.broken(), {"repeats_have_reasons"})

    def test_an_inbox_forgets(self) -> None:
        self.final(DEVICE, "inbox")["entries"].pop()
        self.assertEqual(self.broken(), {"inbox_is_durable"})

    def test_a_cancelled_command_stands_again(self) -> None:
        listed = [call for call in self.facts.reads("commands") if call.node == "ic"]
        cancelled = (c for call in listed for c in call.reply["commands"] if c["state"] == "cancelled")
        self.final("ic", "commands?unit=ic")["commands"].append({**next(cancelled), "state": "standing"})
        self.assertEqual(self.broken(), {"cancel_wins", "command_lists_are_true"})

    def test_an_answer_that_no_one_gave(self) -> None:
        rolls = (call.reply for call in self.facts.final_reads("roll_call"))
        roll = next(
            r for r in rolls if not r["unable"] and self.facts.must_stand(self.facts.commands[r["id"]])
        )
        roll["unable"].append(next(d for d in self.facts.tree.devices if d not in roll["accepted_names"]))
        self.assertEqual(self.broken(), {"never_false", "console_reads_agree"})

    def test_a_device_is_listed_twice(self) -> None:
        members = self.final("ic", "roster?unit=ic")["members"]
        members.append(members[0])
        self.assertEqual(self.broken(), {"counted_once", "rosters_are_true"})

    def test_a_digest_differs(self) -> None:
        self.final(DEVICE, "summary?unit=ic")["commands_digest"] = "0"
        self.assertEqual(self.broken(), {"digests_agree"})

    def test_all_nodes_agree_on_a_wrong_count(self) -> None:
        for call in self.facts.final_reads("summary"):
            call.reply["events"] += 1
        for call in self.facts.final_reads("summaries"):
            for summary in call.reply["summaries"]:
                summary["events"] += 1
        self.assertEqual(self.broken(), {"summaries_are_exact"})

    def test_a_position_looks_fresh(self) -> None:
        self.final("ic", "positions")["features"][0]["properties"]["age_ms"] = 50_000
        self.assertEqual(self.broken(), {"positions_show_their_age"})

    def test_a_device_that_is_cut_off_looks_fresh(self) -> None:
        self.record.faults.append(Fault("cut", [DEVICE], self.facts.final_at - 65))
        self.final("ic", "summary?unit=ic")["oldest_ms"] = 1000
        self.assertIn("summaries_show_their_age", self.broken())

    def lose_a_command(self, witness: str) -> set[str]:
        """The checks that break if `ic` loses its disk and a command with it, which only `witness` had shown."""
        commands = (c for c in self.facts.commands.values() if c.target == "ic" and self.facts.must_stand(c))
        command = next(c for c in commands if any(call.node == witness for call in c.shown))
        for call in command.shown:
            if call.route.endswith(command.id):
                call.status, call.reply = 404, {}
            elif call.node != witness or call.purpose == "final":
                for part in call.reply.keys() & {"commands", "entries"}:
                    call.reply[part] = [item for item in call.reply[part] if item["id"] != command.id]
        at = command.issue.end
        self.record.faults.append(Fault("kill", ["ic"], at, at + 0.001, "old", command.issue.start))
        verdicts = judge(Facts(self.record))
        return {
            check for (_, check), v in verdicts.items() if any(command.id in text for text in v.violations)
        }

    def test_a_lost_disk_takes_a_command_that_another_node_has_shown(self) -> None:
        self.assertLessEqual({"commands_arrive", "command_lists_are_true"}, self.lose_a_command("d1-s1-c1"))

    def test_a_revoked_radio_cannot_hand_a_command_back(self) -> None:
        broken = self.lose_a_command(self.facts.tree.retired[0])
        self.assertFalse({"commands_arrive", "command_lists_are_true"} & broken)

    def test_a_radio_that_is_revoked_later_had_time_to_hand_it_back(self) -> None:
        radio = self.facts.tree.retired[0]
        key = self.facts.radios.revocations[radio].key
        for call in self.record.calls:
            if (call.purpose, call.key) == ("write", key):
                call.start = call.end = self.facts.end
        self.assertLessEqual({"commands_arrive", "command_lists_are_true"}, self.lose_a_command(radio))

    def drop_from_stream(self, purpose: str) -> None:
        events = next(
            call.reply for call in self.record.calls if (call.node, call.purpose) == ("ic", purpose)
        )
        events.remove(next(event for event in events if event.get("event") == "event"))

    def test_a_stream_skips_an_entry(self) -> None:
        self.drop_from_stream("stream")
        self.assertEqual(self.broken(), {"stream_matches_lists"})

    def test_a_resumed_stream_skips_an_entry(self) -> None:
        self.drop_from_stream("resumed stream")
        self.assertEqual(self.broken(), {"streams_resume"})

    def test_only_a_unit_may_repeat_a_stream_after_a_restart_on_a_full_disk(self) -> None:
        calls = {(call.node, call.purpose): call for call in self.record.calls}
        for node, is_full, is_wrong in (("ic", False, True), ("ic", True, False), (DEVICE, True, True)):
            early, resumed = calls[node, "early stream"], calls[node, "resumed stream"]
            faults = [Fault("kill", [node], early.end + 1, early.end + 2)]
            faults += [Fault("full", [node], early.start - 1, early.end + 3)] * is_full
            repeated = replace(resumed, reply=calls[node, "stream"].reply)
            doctored = [repeated if call is resumed else call for call in self.record.calls]
            streams_resume(Facts(replace(self.record, calls=doctored, faults=faults)), verdict := Verdict())
            self.assertEqual(bool(verdict.violations), is_wrong, node)

    def test_a_cursor_skips_an_event(self) -> None:
        for call in self.facts.reads("events"):
            if (call.node, call.purpose) == ("ic", "watch"):
                call.reply["events"] = call.reply["events"][1:]
        self.assertEqual(self.broken(), {"cursors_hold", "criticals_arrive"})

    def test_a_cursor_gives_an_event_twice(self) -> None:
        reads = (call for call in self.facts.reads("events") if (call.node, call.purpose) == ("ic", "watch"))
        first, second, *_ = (call.reply["events"] for call in reads if call.reply["events"])
        second.append(first[0])
        self.assertEqual(self.broken(), {"cursors_hold"})

    def test_a_retry_makes_a_second_event(self) -> None:
        first = self.first_call("write")
        self.record.calls.insert(0, replace(first, purpose="repeat", reply={**first.reply, "number": 2}))
        self.assertEqual(self.broken(), {"retries_repeat"})

    def test_a_wrong_token_is_let_in(self) -> None:
        call = self.first_call("refused 401")
        call.status, call.reply = 200, {}
        self.assertEqual(self.broken(), {"refusals_match"})

    def test_text_is_on_the_air_in_the_clear(self) -> None:
        self.record.notes["air"].value["readable"] = 1
        self.assertEqual(self.broken(), {"air_is_private"})

    def test_one_byte_in_two_hundred_is_a_zero_that_was_not_sealed(self) -> None:
        counts = self.record.notes["sealed bytes"].value
        counts[0] += sum(counts) // 200
        self.assertEqual(self.broken(), {"frames_look_random"})

    def test_a_standing_command_does_not_come_back_after_a_lost_disk(self) -> None:
        entry = self.standing_entry()
        self.record.faults.append(
            Fault("kill", [DEVICE], self.facts.final_at - 1, self.facts.final_at, "empty")
        )
        self.final(DEVICE, "inbox")["entries"].remove(entry)
        self.assertIn("commands_arrive", self.broken())

    def last_range(self) -> Json:
        """Turns the last whole event that `ic` has of the device into a range of its own."""
        events = self.final("ic", "events?after=")["events"]
        event = [e for e in events if e["origin"] == DEVICE and e["class"] == "telemetry" and e["readings"]][
            -1
        ]
        events.append(folded := {**deepcopy(event), "whole": False})
        self.assertEqual(self.broken(), set())
        return folded

    def test_a_range_has_an_old_position(self) -> None:
        self.last_range()["position"]["lat"] -= 0.00025
        self.assertEqual(self.broken(), {"ranges_keep_the_newest"})

    def test_a_range_has_a_gust_that_no_one_saved(self) -> None:
        self.last_range()["worst"] = {"wind_kph": 99.0}
        self.assertEqual(self.broken(), {"ranges_keep_the_newest"})

    def early_roll_call(self) -> Json:
        rolls = (call.reply for call in self.facts.reads("roll_call") if call.purpose == "watch")
        return next(
            r for r in rolls if r["state"] == "standing" and r["target"] == "ic" and DEVICE in r["pending"]
        )

    def test_a_roll_call_leaves_out_a_device_for_a_moment(self) -> None:
        roll = self.early_roll_call()
        roll["pending"].remove(DEVICE)
        roll["targets"] -= 1
        self.assertEqual(self.broken(), {"everyone_is_listed"})

    def test_a_device_that_stayed_is_listed_as_left(self) -> None:
        roll = self.early_roll_call()
        roll["pending"].remove(DEVICE)
        roll["left"].append(DEVICE)
        self.assertEqual(self.broken(), {"everyone_is_listed"})

    def test_a_summary_loses_a_device_for_a_moment(self) -> None:
        next(call for call in self.facts.reads("summary") if call.reply["unit"] == "ic").reply["devices"] = 3
        self.assertEqual(self.broken(), {"counted_once"})

    def test_an_event_looks_fresh(self) -> None:
        self.final_events("ic", "critical")[1]["age_ms"] = 50_000
        self.assertEqual(self.broken(), {"events_show_their_age"})

    def test_a_command_looks_fresh(self) -> None:
        self.final("ic", "tallies")["tallies"][0]["age_ms"] = 50_000
        self.assertEqual(self.broken(), {"commands_show_their_age"})

    def test_a_node_is_ready_without_a_move_that_its_neighbour_had_shown(self) -> None:
        at = self.facts.final_at
        self.record.faults.append(Fault("kill", ["d1"], at - 0.2, at - 0.1, "empty"))
        self.assertNotIn("current_means_roster_known", self.broken())
        for row in self.final("d1", "roster?unit=d1")["members"]:
            row["crew"] = parent(row["device"])
        self.assertIn("current_means_roster_known", self.broken())

    def test_a_node_takes_itself_for_cut_off(self) -> None:
        self.final(DEVICE, "status")["chain"][-1]["in_reach"] = False
        self.assertEqual(self.broken(), {"reach_follows_paths"})

    def is_wrong_for_a_minute(self, crew_between: str) -> bool:
        """Three reads, 65 s from first to last. The outer two have the device's crew out of reach."""
        status, crew = self.facts.final[DEVICE, "/v1/status"], self.facts.final_crews[DEVICE]
        self.record.calls = [c for c in self.record.calls if (c.node, c.route) != (DEVICE, status.route)]
        for before_s, unit in ((66, crew), (30, crew_between), (1, crew)):
            reply = {**status.reply, "chain": [{"unit": unit, "in_reach": False}]}
            at = status.start - before_s
            self.record.calls.append(replace(status, purpose="watch", start=at, end=at, reply=reply))
        self.record.calls.append(status)
        return "reach_follows_paths" in self.broken()

    def test_a_node_has_its_crew_out_of_reach_for_a_minute(self) -> None:
        self.assertTrue(self.is_wrong_for_a_minute(self.facts.final_crews[DEVICE]))

    def test_two_moments_with_another_crew_between_are_no_minute(self) -> None:
        other = next(crew for crew in self.facts.tree.crews if crew != self.facts.final_crews[DEVICE])
        self.assertFalse(self.is_wrong_for_a_minute(other))

    def test_a_node_does_not_notice_that_it_is_cut_off(self) -> None:
        self.record.faults.append(Fault("cut", [DEVICE], self.facts.final_at - 65))
        self.assertIn("reach_follows_paths", self.broken())

    def test_a_sound_disk_is_taken_for_an_old_one(self) -> None:
        self.facts.reads("status", DEVICE)[-1].reply["counters"]["rollbacks_found"] = 1
        self.assertEqual(self.broken(), {"alarms_have_cause"})

    def test_a_clash_is_reported_where_there_is_none(self) -> None:
        self.final("ic", "status")["clashes"] = [DEVICE]
        self.assertEqual(self.broken(), {"alarms_have_cause"})

    def test_replays_are_not_counted(self) -> None:
        for call in self.facts.reads("status"):
            call.reply["counters"]["packets_replayed"] = 0
        self.assertEqual(self.broken(), {"losses_are_counted"})

    def test_a_radio_is_owed_its_deadlines_until_it_is_revoked(self) -> None:
        radio = self.facts.tree.retired[0]
        events = self.facts.writes.events.items()
        key, event = next((k, e) for k, e in events if e.node == radio and e.body["class"] == "critical")
        self.facts.critical_sightings[key].clear()
        due = self.facts.paths.deadline(radio, "ic", event.end)
        for revoked_at, broken in ((due - 1, False), (due + 1, True)):
            self.facts.radios.revocations[radio].start = revoked_at
            criticals_arrive(self.facts, verdict := Verdict())
            self.assertEqual(bool(verdict.violations), broken)

    def test_a_dead_link_comes_up_unheard(self) -> None:
        *_, before, last = (call for call in self.facts.reads("status") if call.node == "ic")
        before.reply["links"][0]["up"] = False
        last.reply["links"][0] |= {"up": True, "silent_ms": 60_000}
        self.assertEqual(self.broken(), {"dead_links_stay_down"})

    def test_a_replay_ends_a_links_silence(self) -> None:
        link = self.final("ic", "status")["links"][0]
        self.record.notes["contacts"].value[f"{link['peer']} ic"] = [[0, 20]]
        self.assertIn("links_show_their_silence", self.broken())

    def test_a_counter_falls(self) -> None:
        self.final("ic", "status")["counters"]["frames_sent"] = 0
        self.assertEqual(self.broken(), {"counters_only_grow"})

    def test_maydays_are_refused_while_catching_up(self) -> None:
        call = self.facts.reads("maydays")[0]
        call.status, call.reply = 503, {"error": {"code": "catching_up"}}
        self.assertEqual(self.broken(), {"reads_succeed"})

    def test_a_stale_roster_is_not_marked(self) -> None:
        call = self.facts.final["ic", "/v1/roster?unit=ic"]
        stale = replace(call, purpose="stale", start=1, end=1, reply=dict(call.reply))
        refused = replace(call, path="/v1/summary", purpose="watch", start=2, end=2, status=503)
        self.record.calls[:0] = [stale, refused]
        self.assertEqual(self.broken(), {"stale_reads_are_marked"})
        stale.reply["stale"] = True
        self.assertEqual(self.broken(), set())

    def test_a_full_disk_takes_a_move_unless_it_changes_nothing(self) -> None:
        self.record.faults.append(Fault("full", [DEVICE], 1, 3))
        move = Call(DEVICE, 1, "PUT", "/v1/placement", {}, None, "write", 2, 2, 200, {})
        self.record.calls.insert(0, move)
        for crew, broken in ((parent(DEVICE), False), ("d1-s1-c9", True)):
            move.body["crew"] = crew
            full_disk_refuses(Facts(self.record), verdict := Verdict())
            self.assertEqual(bool(verdict.violations), broken)

    def test_ranges_may_be_counted_after_the_first_final_read(self) -> None:
        status = self.facts.final["ic", "/v1/status"]
        later = deepcopy(replace(status, purpose="watch", start=self.facts.end, end=self.facts.end))
        self.record.calls.append(later)
        for event in self.facts.final_events["ic"]:
            event["whole"] = event["class"] == "critical"
        self.assertIn("losses_are_counted", self.broken())
        later.reply["counters"]["telemetry_coarsened"] += self.final("ic", "summary?unit=ic")["events"] * 2
        self.assertNotIn("losses_are_counted", self.broken())
