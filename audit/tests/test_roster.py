"""The checks of enrolments, revocations, maydays and the console's reads can each fail."""

from dataclasses import replace

from audit.model.facts import Facts
from audit.record import Call, Json
from audit.tests.doctor import Doctored
from audit.tree import OLD, parent


class Roster(Doctored):
    def device(self, change: str) -> str:
        return next(device for device, fate in self.facts.tree.changes.items() if fate == change)

    def last_of(self, radio: str) -> Call:
        return self.facts.writes.saved(radio, "events")[-1]

    def postpone(self, write: Call) -> None:
        for call in self.record.calls:
            if call.purpose == "write" and call.key == write.key:
                call.start = call.end = self.facts.final_at

    def first_roster_after(self, change: Call) -> list[Json]:
        reads = (c for c in self.facts.reads("roster") if c.node == "ic" and c.start > change.end)
        rows: list[Json] = next(reads).reply["members"]
        return rows

    def test_an_enrolled_device_does_not_count_yet(self) -> None:
        device = self.device("enrol")
        rows = self.first_roster_after(self.facts.radios.enrolments[device])
        rows[:] = [row for row in rows if row["device"] != device]
        self.assertEqual(self.broken(), {"enrolled_count_at_once"})

    def test_a_kind_is_not_the_sheets(self) -> None:
        rows = self.final("ic", "roster?unit=ic")["members"]
        next(row for row in rows if row["device"] not in self.facts.tree.late)["kind"] = "boat"
        self.assertEqual(self.broken(), {"rosters_are_true"})

    def test_all_nodes_agree_on_a_wrong_code_for_an_enrolled_radio(self) -> None:
        for call in self.facts.final_reads("roster"):
            for row in call.reply["members"]:
                if row["device"] == self.device("replace"):
                    row["radio"] += "0"
        self.assertEqual(self.broken(), {"rosters_are_true"})

    def test_an_enrolled_radio_has_no_code(self) -> None:
        rows = self.final("ic", "roster?unit=ic")["members"]
        del next(row for row in rows if row["device"] == self.device("enrol"))["radio"]
        self.assertEqual(self.broken(), {"rosters_are_true"})

    def test_a_revoked_radio_is_still_on_the_roster(self) -> None:
        device = self.device("revoke")
        rows = self.first_roster_after(self.facts.radios.revocations[device + OLD])
        rows.append(
            {**rows[0], **self.facts.radios.rows[device + OLD], "device": device, "crew": parent(device)}
        )
        self.assertEqual(self.broken(), {"revoked_stay_uncounted"})

    def test_a_revoked_radio_is_in_a_roll_call(self) -> None:
        roll = self.facts.final_reads("roll_call")[0].reply
        roll["left"].append(self.device("revoke"))
        roll["targets"] += 1
        self.assertIn("revoked_stay_uncounted", self.broken())

    def test_a_replacement_inherits_an_answer(self) -> None:
        device = self.device("replace")
        own = {call.reply["id"] for call in self.facts.writes.saved(device, "reply")}
        answers = self.facts.writes.saved(device + OLD, "reply")
        answer = next(a.reply for a in answers if a.reply["reply"] == "unable" and a.reply["id"] not in own)
        issuer = self.facts.commands[answer["id"]].issuer
        self.final(issuer, f"commands/{answer['id']}?names=true")["unable"].append(device)
        self.assertIn("never_false", self.broken())

    def test_a_thief_is_heard(self) -> None:
        write = self.last_of(self.device("replace") + OLD)
        self.postpone(write)
        stolen = write.reply
        events, event = self.final_events("d1", "telemetry")
        events.append(
            {
                **event,
                "whole": False,
                "log": stolen["log"],
                "first": stolen["number"],
                "last": stolen["number"],
            }
        )
        self.assertIn("revoked_are_shut_out", self.broken())

    def test_a_thief_gets_an_order(self) -> None:
        radio = self.device("revoke") + OLD
        last = max(self.facts.commands.values(), key=lambda command: command.issue.start)
        self.postpone(last.issue)
        self.final(radio, "inbox")["entries"].append({"type": "applied", "id": last.id, "to": None})
        self.assertIn("revoked_are_shut_out", self.broken())

    def test_a_thief_keeps_a_link(self) -> None:
        for radio in self.facts.tree.retired:
            self.final(radio, "status")["links"].append({"peer": "d1-s1-c1", "up": True, "silent_ms": 0})
        self.record.notes["final"].at += 60
        self.assertIn("revoked_are_shut_out", self.broken())

    def test_a_revocation_takes_events_with_it(self) -> None:
        events, _ = self.final_events("ic", "critical")
        events[:] = [event for event in events if event["origin"] != self.device("revoke")]
        self.assertEqual(self.broken(), {"their_events_stay"})

    def show_under_a_code(self, node: str, after_s: float) -> set[str]:
        """The checks that break if `node` lists the enrolled radio's first telemetry under a code."""
        events = self.facts.writes.saved(self.device("enrol"), "events")
        event = next(e for e in events if e.body["class"] == "telemetry")
        entry = next(e for e in self.facts.final_events["ic"] if e["id"] == event.reply["id"])
        reply = {"events": [{**entry, "origin": "x256", "age_ms": None}]}
        at = event.start + after_s
        self.record.calls.insert(
            0, Call(node, 1, "GET", "/v1/events", None, None, "test", at, at, 200, reply)
        )
        return self.broken()

    def forget_rosters(self, node: str) -> None:
        self.record.calls = [
            c for c in self.record.calls if (c.node, c.route, c.purpose) != (node, "/v1/roster", "watch")
        ]

    def test_a_code_is_shown_without_waiting_for_the_name(self) -> None:
        self.forget_rosters("d1")
        self.assertEqual(self.show_under_a_code("d1", 10), {"events_are_true"})

    def test_a_code_is_shown_by_a_node_that_knows_the_name(self) -> None:
        self.assertEqual(self.show_under_a_code("d1", 30), {"events_are_true"})

    def test_a_code_is_right_if_the_name_has_not_come(self) -> None:
        self.forget_rosters("d1")
        self.assertEqual(self.show_under_a_code("d1", 30), set())

    def test_at_the_end_only_another_division_may_show_a_code(self) -> None:
        radio = self.device("enrol")
        event = self.facts.writes.saved(radio, "events")[0]
        for node in ("ic", "d1", "d1-s1", "d1-s1-c1", "d1-s1-c2", "d1-s1-c1-u1", "d2", "d2-s1"):
            self.forget_rosters(node)
            call = replace(self.facts.final["ic", "/v1/events?after="], node=node, start=self.facts.final_at)
            right = Facts(self.record).names_rightly(call, "x256", radio, event)
            self.assertEqual(right, node.startswith("d2"), node)

    def test_a_repeated_enrolment_gives_another_key(self) -> None:
        calls = (c for c in self.record.calls if c.purpose == "repeat" and c.route == "/v1/enrolments")
        next(calls).reply["key"] = "another"
        self.assertEqual(self.broken(), {"retries_repeat"})


class Maydays(Doctored):
    def never_cleared(self) -> Json:
        listed = self.final("ic", "maydays")["maydays"]
        return next(m for m in listed if not self.facts.writes.clears[m["id"]])

    def drop(self, reply: Json, mayday: Json) -> None:
        reply["maydays"] = [other for other in reply["maydays"] if other["id"] != mayday["id"]]
        reply["total"] = len(reply["maydays"])

    def test_a_mayday_is_shown_under_another_name(self) -> None:
        self.never_cleared()["device"] = "No One"
        self.assertEqual(self.broken(), {"maydays_are_true"})

    def test_a_mayday_looks_fresh(self) -> None:
        self.never_cleared()["age_ms"] = 1000
        self.assertEqual(self.broken(), {"maydays_are_true"})

    def test_a_mayday_drops_out_for_a_moment(self) -> None:
        reads = [c for c in self.facts.reads("maydays") if c.node == "ic" and c.purpose == "watch"]
        mayday = self.never_cleared()
        first = self.facts.mayday_sightings[mayday["id"]]["ic"][0]
        self.drop(next(call for call in reads if call.start > first.end).reply, mayday)
        self.assertEqual(self.broken(), {"maydays_stay_up"})

    def test_a_mayday_closes_by_itself(self) -> None:
        self.drop(self.final("ic", "maydays"), self.never_cleared())
        self.assertEqual(self.broken(), {"maydays_arrive", "maydays_stay_up", "maydays_settle"})

    def test_a_cleared_mayday_stays_open(self) -> None:
        reply = self.final("ic", "maydays")
        ever = {m["id"]: m for call in self.facts.reads("maydays") for m in call.reply["maydays"]}
        reply["maydays"] = [
            {**mayday, "age_ms": None, "last_position_age_ms": None} for mayday in ever.values()
        ]
        reply["total"] = len(ever)
        self.assertLessEqual({"maydays_settle", "clearings_hold"}, self.broken())

    def test_the_first_clearing_is_refused_as_a_second(self) -> None:
        path = f"/v1/maydays/{self.never_cleared()['id']}/clear"
        self.record.calls.insert(0, Call("ic", 1, "POST", path, None, "key", "write", 0, 0, 409, {}))
        self.assertEqual(self.broken(), {"writes_succeed"})

    def test_a_clearing_that_no_one_sent(self) -> None:
        events, event = self.final_events("ic", "critical")
        events.append({**event, "id": "forged", "kind": "clear", "first": 900, "last": 999})
        self.assertEqual(self.broken(), {"events_are_true"})


class Console(Doctored):
    def test_the_map_shows_a_device_out_of_contact(self) -> None:
        self.final("ic", "whereabouts")["devices"]["present"][0] = False
        self.assertEqual(self.broken(), {"console_reads_agree"})

    def test_the_tree_counts_a_device_too_many(self) -> None:
        self.final("ic", "summaries")["summaries"][-1]["devices"] += 1
        self.assertEqual(self.broken(), {"console_reads_agree"})

    def test_a_tally_is_ahead_of_its_roll_call(self) -> None:
        for tally in self.final("ic", "tallies")["tallies"]:
            tally["accepted"] += 1
        self.assertEqual(self.broken(), {"console_reads_agree"})
