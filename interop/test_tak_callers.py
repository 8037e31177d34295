"""Several callers share one radio, and none is drawn where another is."""

from interop.gateway import GatewayCase
from interop.handset import RIDGE, Handset, remarks
from interop.rig import DEVICE, eventually

NORTH = (39.5, -120.9)


class CallersTest(GatewayCase):
    def call(self, caller: Handset, at: tuple[float, float]) -> str:
        caller.send(caller.alert(at=at, uid=caller.uid))
        return remarks(caller.expect_chat("MAYDAY saved"))

    def drawn(self, node: str = DEVICE) -> list[float | None]:
        return [(mayday["last_position"] or {}).get("lat") for mayday in self.maydays(node)]

    def test_each_of_two_callers_on_one_radio_is_drawn_where_they_are(self) -> None:
        first, second = self.in_contact(), self.handset("ENGINE")
        self.call(first, NORTH)
        confirmation = self.call(second, RIDGE)
        self.assertEqual(self.drawn(), [39.1, 39.5])
        self.assertIn("If you move, call again", confirmation)
        self.assertIsNotNone(self.maydays()[0]["last_position_age_ms"])
        self.await_call_done()
        self.gateway()
        first, second = self.handset(), self.handset("ENGINE")
        second.send(second.alert(at=RIDGE, uid=second.uid), second.position())
        second.expect_chat("Another handset")
        first.send(first.position((39.6, -120.9)))
        eventually(lambda: self.drawn("ic") == [39.1, 39.6])
        self.call(second, (39.2, -120.9))
        self.assertEqual(self.drawn(), [39.2, 39.1, 39.6])

    def test_a_second_caller_who_goes_back_is_drawn_there_again(self) -> None:
        first, second = self.alone(), self.handset("ENGINE")
        self.call(first, NORTH)
        for lat in [39.2, 39.21, 39.2]:
            second.send(second.alert(at=(lat, -120.9), uid=second.uid))
            second.expect_chat("stays up until")
        self.assertEqual(self.drawn(), [39.2, 39.21, 39.2, 39.5])

    def test_a_second_caller_is_followed_once_the_first_is_cleared(self) -> None:
        first, second = self.alone(), self.handset("ENGINE")
        self.call(first, NORTH)
        self.call(second, RIDGE)
        first.send(first.event("b-a-o-can", first.uid, '<emergency cancel="true"/>'))
        first.expect_chat("is cancelled")
        first.send(first.position(NORTH))
        eventually(self.latitudes)
        self.assertEqual(self.drawn(), [39.1])
        self.call(second, (39.2, -120.9))
        second.send(second.position((39.3, -120.9)))
        eventually(lambda: self.drawn() == [39.3, 39.1])

    def test_no_other_handset_moves_a_mayday_that_was_raised_on_the_radio_itself(self) -> None:
        holder, engine = self.alone(), self.handset("ENGINE")
        holder.send(holder.position())
        eventually(self.latitudes)
        self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", "--text", "Trapped")
        engine.expect("b-a-o-tbl")
        self.call(engine, NORTH)
        self.assertEqual(self.drawn(), [39.5, 39.1])
        holder.send(holder.position((39.2, -120.9)))
        eventually(lambda: self.drawn() == [39.5, 39.2])
        self.gateway()
        engine = self.handset("ENGINE")
        engine.send(engine.position(NORTH))
        engine.expect_chat("Another handset")
        self.run_verb("clear", self.maydays()[1]["id"], "--node", DEVICE)
        eventually(lambda: engine.send(engine.position((39.6, -120.9))) or 39.6 in self.latitudes())

    def test_a_caller_with_no_name_moves_no_other_callers_mayday(self) -> None:
        first, beacon = self.alone(), self.nameless("BEACON")
        self.call(first, NORTH)
        beacon.send(beacon.event("b-a-o-tbl", "alert-7"))
        beacon.expect_chat("MAYDAY saved")
        self.assertEqual(self.drawn(), [39.1, 39.5])

    def test_an_alert_that_is_passed_on_is_not_drawn_at_the_handset_that_passed_it(self) -> None:
        engine = self.alone()
        engine.send(engine.position())
        eventually(self.latitudes)
        engine.send(self.nameless("SAW").alert(at=NORTH))
        engine.expect_chat("MAYDAY saved")
        self.assertEqual(self.drawn(), [39.5])
        self.assertIsNone(self.maydays()[0]["last_position_age_ms"])

    def test_a_caller_whose_alert_was_passed_on_is_followed_once_it_sends_that_itself(self) -> None:
        engine, caller = self.alone(), self.handset("SAW")
        engine.send(caller.alert(at=NORTH))
        engine.expect_chat("MAYDAY saved")
        caller.send(caller.alert(at=NORTH))
        self.assertIn("MAYDAY saved", remarks(caller.expect_chat("stays up until")))
        caller.send(caller.position((39.6, -120.9)))
        eventually(lambda: self.drawn() == [39.6, 39.5])

    def test_a_caller_with_no_fix_is_not_drawn_at_another_handset(self) -> None:
        engine, caller = self.in_contact(), self.handset("SAW")
        engine.send(engine.position())
        eventually(self.latitudes)
        self.call(caller, (0, 0))
        for node in [DEVICE, "ic"]:
            [mayday] = eventually(lambda: self.maydays(node))  # noqa: B023
            self.assertIsNone(mayday["last_position"])
            self.assertIn("Radio at 39.10000, -120.90000 [no fix yet]", mayday["text"])
        self.await_call_done()
        self.gateway()
        caller = self.handset("SAW")
        caller.send(caller.alert(at=(0, 0), uid=caller.uid))
        self.assertIn("open already", remarks(caller.expect_chat("stays up until")))
        caller.send(caller.alert("Hurt", at=(0, 0), uid=caller.uid))
        caller.expect_chat("MAYDAY saved")
        self.assertEqual(self.drawn(), [None, None])
        # Its own fix may well be at that very point.
        eventually(lambda: caller.send(caller.position()) or self.drawn("ic") == [39.1, 39.1])

    def test_a_caller_who_has_lost_its_fix_is_not_drawn_at_another_handset(self) -> None:
        engine, caller = self.alone(), self.handset("SAW")
        engine.send(engine.position())
        eventually(self.latitudes)
        lost = caller.position(NORTH, how="h-e", more='<precisionlocation geopointsrc="GPS"/>')
        caller.send(caller.position(NORTH), lost)
        self.call(caller, NORTH)
        self.assertEqual(self.drawn(), [None])
        self.assertIn("Was at 39.50000, -120.90000. Radio at 39.10000", self.texts()[0])
        caller.send(caller.alert(at=NORTH, uid=caller.uid))
        self.assertIn("open already", remarks(caller.expect_chat("stays up until")))
        eventually(lambda: caller.send(caller.position((39.6, -120.9))) or self.drawn() == [39.6])

    def test_a_lone_caller_with_no_fix_is_drawn_at_its_last(self) -> None:
        caller = self.alone()
        caller.send(caller.position())
        eventually(self.latitudes)
        self.call(caller, (0, 0))
        self.assertEqual(self.drawn(), [39.1])

    def test_a_second_caller_with_no_fix_is_never_drawn_at_the_first(self) -> None:
        first, second = self.alone(), self.handset("ENGINE")
        self.call(first, NORTH)
        self.call(second, (0, 0))
        first.send(first.position((39.6, -120.9)))
        eventually(lambda: self.drawn()[1] == 39.6)
        self.assertEqual(self.drawn(), [None, 39.6])
