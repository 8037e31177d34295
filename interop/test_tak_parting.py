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

    def assert_all_are_at(self, lat: float, count: int) -> None:
        saved = len(self.latitudes())
        eventually(lambda: len(self.latitudes()) > saved + 2)
        self.assertEqual([mayday["last_position"]["lat"] for mayday in self.maydays()], [lat] * count)

    def test_one_who_rides_in_the_engine_is_followed_by_one_mayday(self) -> None:
        handset = self.calling()
        for step in range(1, 16):
            self.lat = round(39.5 + step * 0.0002, 4)
            handset.send(handset.position((self.lat, -120.2)))
            eventually(lambda: self.latitudes().count(self.lat) > 1)
        self.assert_all_are_at(self.lat, 1)

    def test_one_who_walks_off_is_not_drawn_at_the_engine_until_she_is_back(self) -> None:
        handset = self.calling()
        handset.send(handset.position(AWAY))
        handset.expect_chat("GPS is elsewhere")
        self.assert_all_are_at(AWAY[0], 2)
        handset.send(handset.alert(at=ENGINE))
        eventually(lambda: len(self.maydays()) == 3)
        self.assertEqual([mayday["last_position"]["lat"] for mayday in self.maydays()][::2], [ENGINE[0]] * 2)
        handset.send(handset.cancel())
        eventually(lambda: not self.maydays())

    def test_one_who_is_left_behind_in_silence_is_not_carried_off(self) -> None:
        self.calling().socket.close()
        self.lat = 39.52
        eventually(lambda: len(self.maydays()) == 2)
        self.assert_all_are_at(ENGINE[0], 2)

    def test_a_handset_does_not_drag_the_mayday_of_the_engine_s_own_crew(self) -> None:
        handset = self.beside_the_engine()
        self.run_verb("mayday", "Burnover", "--node", DEVICE)
        handset.expect("b-a-o-tbl")
        handset.send(handset.position(AWAY))
        self.assert_all_are_at(ENGINE[0], 1)
        self.assertNotIn(AWAY[0], self.latitudes())

    def test_open_2221_a_silent_caller_is_not_carried_off_while_the_gateway_is_down(self) -> None:
        self.calling().socket.close()
        self.stop(f"tak-{DEVICE}")
        self.lat = 39.52
        eventually(lambda: self.latitudes().count(self.lat) > 2)
        places = {mayday["last_position"]["lat"] for mayday in self.maydays()}
        self.assertTrue(places)
        with self.assertRaisesRegex(AssertionError, "bug 2221"):
            self.assertEqual(places, {ENGINE[0]}, "bug 2221")
