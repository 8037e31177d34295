"""A handset is shown an order to an area, with its shape, only once its holder is in it."""

import json
from itertools import pairwise

from interop.gateway import GatewayCase, number
from interop.handset import RIDGE, attributes
from interop.rig import DEVICE, eventually

RING = [[-120.9, 39.2], [-120.8, 39.2], [-120.8, 39.3], [-120.9, 39.3], [-120.9, 39.2]]


class AreaTest(GatewayCase):
    def test_the_order_and_its_shape_come_on_walking_in_and_go_with_the_cancellation(self) -> None:
        handset = self.in_contact()
        handset.send(handset.position())
        eventually(lambda: RIDGE[0] in self.latitudes())
        (self.home / "area.json").write_text(json.dumps({"type": "Polygon", "coordinates": [RING]}))
        order = self.order("evacuate", "ic", "Leave the drainage", "--area", "area.json")
        eventually(lambda: self.read("orders", order)["outside_names"] == [DEVICE])
        self.order("notice", "ic", "Wind shift")
        handset.expect_chat("Wind shift")
        self.assertNotIn("drainage", str(handset.chats()))

        handset.send(handset.position((39.25, -120.85)))
        chat = handset.expect_chat("Leave the drainage")
        shape = handset.expect("u-d-f")
        corners = [link.attrib["point"] for link in shape.findall("detail/link")]
        self.assertEqual(corners, [f"{lat},{lon}" for lon, lat in RING])
        self.assertEqual(attributes(shape, "detail/contact")["callsign"], f"EVACUATE {number(chat)}")

        self.run_verb("cancel", order)
        self.assertEqual(attributes(handset.expect("t-x-d-d"), "detail/link")["uid"], shape.get("uid"))

    def test_a_hole_is_left_out_of_the_shape(self) -> None:
        handset = self.in_contact()
        hole = [[-120.87, 39.23], [-120.83, 39.23], [-120.83, 39.27], [-120.87, 39.27], [-120.87, 39.23]]
        (self.home / "area.json").write_text(json.dumps({"type": "Polygon", "coordinates": [RING, hole]}))
        self.order("evacuate", "ic", "All but the safety zone", "--area", "area.json")
        links = handset.expect("u-d-f").findall("detail/link")
        line = [[float(degrees) for degrees in link.attrib["point"].split(",")] for link in links]
        enclosed = sum((to[0] - at[0]) * (to[1] + at[1]) / 2 for at, to in pairwise(line))
        self.assertEqual(line[0], line[-1])
        self.assertAlmostEqual(abs(enclosed), 0.1**2 - 0.04**2)
