"""A mayday stays with its caller, though a handset and the radio's own GPS are apart."""

from interop.fake_gps import FakeGpsCase
from interop.handset import Handset
from interop.rig import DEVICE, eventually

ENGINE, AWAY = (39.5, -120.2), (39.503, -120.2)


class PartingTest(FakeGpsCase):
    def beside_the_engine(self) -> Handset:
        self.start_radio()
        eventually(self.latitudes)
        self.gateway()
        return self.handset()

    def calling(self) -> Handset:
        handset = self.beside_the_engine()
        handset.send(handset.alert(at=ENGINE))
        handset.expect_chat("MAYDAY saved")
        return handset

    def drawn(self) -> list[float]:
        return [mayday["last_position"]["lat"] for mayday in self.maydays()]

    def assert_stay_at(self, *latitudes: float) -> None:
        """While the engine's GPS goes on giving the radio's position."""
        for _ in range(3):
            saved = len(self.latitudes())
            eventually(lambda: len(self.latitudes()) > saved)  # noqa: B023
            self.assertEqual(self.drawn(), list(latitudes))

    def test_one_who_rides_in_the_engine_is_followed_by_one_mayday(self) -> None:
        handset = self.calling()
        for step in range(1, 16):
            self.lat = round(39.5 + step * 0.0002, 4)
            handset.send(handset.position((self.lat, -120.2)))
            eventually(lambda: self.latitudes().count(self.lat) > 1)
        eventually(lambda: self.drawn() == [self.lat])
        self.assert_stay_at(self.lat)

    def test_one_who_walks_off_is_not_drawn_at_the_engine_until_she_is_back(self) -> None:
        handset = self.calling()
        for event, lat in [(handset.position(AWAY), AWAY[0]), (handset.alert(at=(39.5001, -120.2)), 39.5001)]:
            handset.send(event)
            eventually(lambda: self.drawn() == [lat])  # noqa: B023
            self.assert_stay_at(lat)
        handset.send(handset.cancel())
        eventually(lambda: not self.maydays())

    def test_one_who_is_left_behind_in_silence_is_not_carried_off(self) -> None:
        self.calling().socket.close()
        self.lat = 39.52
        self.assert_stay_at(ENGINE[0])

    def test_nor_while_the_gateway_is_down_nor_after_a_restart(self) -> None:
        self.calling().socket.close()
        self.stop(f"tak-{DEVICE}")
        self.lat = 39.52
        self.assert_stay_at(ENGINE[0])
        self.stop(DEVICE)
        self.start_radio()
        self.assert_stay_at(ENGINE[0])
        eventually(lambda: "maybe_with_radio" in str(self.maydays()))

    def test_nor_if_the_call_had_to_wait_for_the_node(self) -> None:
        handset = self.beside_the_engine()
        self.stop(DEVICE)
        handset.send(handset.alert(at=AWAY))
        handset.expect_chat("NOT SENT YET")
        self.stop(f"tak-{DEVICE}")
        self.start_radio()
        self.gateway()
        eventually(lambda: self.maydays() and self.drawn() == [AWAY[0]])
        self.assertIn("Was at", self.texts()[0])
        self.assert_stay_at(AWAY[0])

    def test_a_handset_does_not_drag_the_mayday_of_the_engine_s_own_crew(self) -> None:
        handset = self.beside_the_engine()
        self.run_verb("mayday", "Burnover", "--node", DEVICE)
        handset.expect("b-a-o-tbl")
        handset.send(handset.position(AWAY))
        handset.expect_chat("position of its own")
        self.assert_stay_at(ENGINE[0])
        handset.send(handset.alert(at=AWAY))
        handset.expect_chat("MAYDAY saved")
        self.assert_stay_at(AWAY[0], ENGINE[0])
        self.assertNotIn(AWAY[0], self.latitudes())
