"""A handset gets a changed route with its zone, and its holder can say that they are safe."""

from interop.gateway import GatewayCase, number
from interop.handset import attributes, remarks
from interop.rig import DEVICE, eventually

SPOT = "b-m-p-s-m"


class RouteTest(GatewayCase):
    def test_the_new_route_and_zone_take_the_place_of_the_old_and_safe_reaches_command(self) -> None:
        handset = self.in_contact()
        old = self.order("evacuate", "ic", "Go south", "--zone", "39.1,-120.9")
        first = handset.expect_chat("Go south")
        south = handset.expect(SPOT)

        new = self.order("evacuate", "--replaces", old, "Go north", "--zone", "39.4,-120.8")
        ended = handset.expect_chat("OLD ROUTE")
        self.assertEqual(attributes(handset.expect("t-x-d-d"), "detail/link")["uid"], south.get("uid"))
        chat = handset.expect_chat("EVACUATE, ROUTE CHANGED: Go north")
        self.assertIn(f"Standing orders: {number(chat)}.", remarks(ended))
        north = handset.expect(SPOT)
        self.assertEqual([attributes(north, "point")[axis] for axis in ["lat", "lon"]], ["39.4", "-120.8"])
        self.assertEqual(attributes(north, "detail/contact")["callsign"], f"SAFETY ZONE {number(chat)}")
        self.assertNotIn("CANCELLED", str(handset.chats()))

        handset.send(handset.answer(chat, f"SAFE {number(first)}"))
        handset.expect_chat("no longer stands")
        handset.send(handset.answer(chat, f"safe {number(chat)}: at the ranch"))
        handset.expect_chat("Saved on the radio: SAFE")
        eventually(lambda: self.read("orders", new)["reasons"] == {DEVICE: "at the ranch"})
        self.assertEqual(self.read("orders", new)["safe"], 1)

    def test_safe_is_no_answer_to_a_notice_nor_with_a_condition(self) -> None:
        handset = self.in_contact()
        self.order("notice", "ic", "Wind shift")
        notice = handset.expect_chat("Wind shift")
        handset.send(handset.answer(notice, f"SAFE {number(notice)}"))
        handset.expect_chat("is no evacuation")
        order = self.order("evacuate", "ic", "Go south")
        chat = handset.expect_chat("Go south")
        handset.send(handset.answer(chat, f"safe {number(chat)} once we cross"))
        handset.expect_chat("NOT PASSED ON")
        self.assertEqual(self.read("orders", order)["safe"], 0)
