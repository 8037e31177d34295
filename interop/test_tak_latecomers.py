"""What a server's users see of a feed does not depend on when they were connected."""

import json
import xml.etree.ElementTree as ET

from interop.handset import Handset, attributes, remarks
from interop.rig import DEVICE
from interop.taky_server import TakyCase

RING = [[-120.9, 39.2], [-120.8, 39.2], [-120.8, 39.3], [-120.9, 39.3], [-120.9, 39.2]]
# The stock TAK Server keeps the first copy of each of these, and repeats it until it is cancelled.
REPEATED = {"911 Alert", "Ring The Bell", "Geo-fence Breached", "Troops In Contact", "In Contact", "Alert"}


def is_drawn(event: ET.Element) -> bool:
    return event.get("type") == "u-d-f" and attributes(event, "detail/strokeColor")["value"] != "0"


class LatecomersTest(TakyCase):
    def setUp(self) -> None:
        super().setUp()
        self.start_all()
        self.set_up_server("--no-ssl")
        self.serve(8087)
        self.start("feed", "tak", "--server", "tcp://127.0.0.1:8087")
        (self.home / "area.json").write_text(json.dumps({"type": "Polygon", "coordinates": [RING]}))

    def user(self, uid: str) -> Handset:
        user = self.nameless(uid)
        user.send(user.position(more='<takv platform="ATAK-CIV"/><__group name="Cyan" role="HQ"/>'))
        user.expect("a-f-G-I-U-T")
        return user

    def test_a_cancelled_outline_is_not_handed_to_a_later_user(self) -> None:
        early = self.user("early")
        order = self.order("evacuate", "ic", "Leave the drainage", "--area", "area.json")
        self.assertTrue(is_drawn(early.expect("u-d-f")))
        self.run_verb("cancel", order)
        early.expect("t-x-d-d")
        late = self.user("late")
        late.settle()
        self.assertEqual([ET.tostring(event) for event in late.seen if is_drawn(event)], [])

    def test_a_mayday_moves_and_is_of_no_type_that_a_server_would_pin_to_its_first_point(self) -> None:
        user = self.user("early")
        self.run_verb(
            "emit", "--node", DEVICE, "--position", "39.1,-120.9", "--kind", "mayday", "--text", "run"
        )
        user.expect("b-a-o-tbl")
        self.run_verb("emit", "--node", DEVICE, "--position", "39.118,-120.9")
        user.expect("b-a-o-tbl", lambda alert: float(attributes(alert, "point")["lat"]) == 39.118)
        alerts = [event for event in user.seen if event.get("type") == "b-a-o-tbl"]
        self.assertEqual(
            {attributes(alert, "detail/emergency")["type"] for alert in alerts} & REPEATED, set()
        )

    def test_a_user_who_was_away_learns_what_stands_and_what_has_ended(self) -> None:
        early = self.user("early")
        ended = self.order("evacuate", "ic", "Leave the drainage", "--area", "area.json")
        shape = early.expect("u-d-f")
        self.run_verb("mayday", "trapped", "--node", DEVICE)
        alert = early.expect("b-a-o-tbl")
        self.run_verb("clear", self.maydays("ic")[0]["id"])
        early.expect("b-a-o-can")
        self.run_verb("cancel", ended)
        chats = [early.expect_chat("CANCELLED")]
        self.order("evacuate", "ic", "Leave by the south road")
        chats.append(early.expect_chat("south road"))
        self.stop("ic")
        chats.append(early.expect_chat("CUT OFF"))
        # The clearing of a mayday is a notice, and that stands too.
        [notice] = {it.get("uid"): it for it in early.seen if remarks(it).startswith("NOTICE")}.values()
        chats.insert(1, notice)

        late = self.user("late")
        late.expect_chat("south road")
        late.expect_chat("CUT OFF")
        kinds = {(event.get("type"), event.get("uid")) for event in late.seen}
        self.assertLessEqual({("t-x-d-d", shape.get("uid")), ("b-a-o-can", alert.get("uid"))}, kinds)
        # An app that has a chat of the same uid does not add it again.
        again = [event for event in late.seen if event.get("type") == "b-t-f"]
        again = [event.get("uid") for event in again if not remarks(event).startswith("IN DOUBT")]
        self.assertEqual(again, [chat.get("uid") for chat in chats], late.chats())
