"""What was meant as a target or an option never passes for an order's words."""

from interop.gateway import GatewayCase
from interop.rig import CREW, DEVICE


class OrderWordsTest(GatewayCase):
    def test_words_after_an_option_or_a_pasted_dash_give_no_order(self) -> None:
        self.start("ic")
        for words in [
            ["Leave", "now", "--and", DEVICE, CREW],
            ["Go!", "--and", DEVICE, CREW],
            ["Leave now", "--and", DEVICE, "d1-s1-c99"],
            ["Leave now", "\N{EM DASH}preview"],
            ["Leave now", "\N{MINUS SIGN}\N{MINUS SIGN}preview"],
            ["Leave now", "\N{EN DASH}-preview"],
            ["AND", DEVICE, "Leave", "now"],
            ["&", DEVICE, "Leave", "now"],
            [f"{DEVICE};", "Leave", "now"],
        ]:
            self.assertIn("no order was given", self.attempt("order", "evacuate", CREW, *words).stderr)
        self.run_verb("order", "evacuate", CREW, "--and", DEVICE, "Leave", "now", "--expires", "600")
        self.assertEqual([it["text"] for it in self.read("orders", "--stale")["commands"]], ["Leave now"])

    def test_a_second_file_of_an_area_does_not_pass_for_words(self) -> None:
        self.start("ic")
        for name in ["a.geojson", "b"]:
            (self.home / name).write_text(
                '{"type": "Polygon", "coordinates": [[[1, 1], [2, 1], [2, 2], [1, 1]]]}'
            )
        for second in ["b", "missing.GeoJSON"]:
            said = self.attempt("order", "evacuate", CREW, "--area", "a.geojson", second, "Leave now").stderr
            self.assertIn("looks like another file", said)

    def test_a_name_with_a_joint_in_it_does_not_pass_for_words(self) -> None:
        self.start_all()
        for number, name in enumerate(["Search & Rescue", "Fish And Game", "Parks and Rec"]):
            self.run_verb("enrol", name, "--crew", CREW, "--out", f"radio-{number}")
            words = [*name.split(), "leave", "now"]
            self.assertIn("no order was given", self.attempt("order", "evacuate", DEVICE, *words).stderr)
