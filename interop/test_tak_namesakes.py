"""Two posts that are apart can give one name to two radios."""

from interop.gateway import UNITS, GatewayCase
from interop.handset import attributes
from interop.rig import CREW, eventually

LATITUDES = {"ic": "39.1", "ic2": "39.9"}


class NamesakeTest(GatewayCase):
    init_options = ("--deputy",)

    def await_ready(self, node: str) -> None:
        eventually(lambda: self.read("status", "--node", node)["state"] == "ready")

    def two_lees(self) -> None:
        self.start_all()
        self.stop_all()
        for post in LATITUDES:
            self.start(post)
            self.await_ready(post)
            self.run_verb("enrol", "Lee", "--crew", CREW, "--node", post, "--out", f"lee-{post}")
            self.stop(post)
        for unit in [*UNITS, "ic2"]:
            self.start(unit)
        for port, (post, lat) in enumerate(LATITUDES.items(), 18000):
            address = f"127.0.0.1:{port}"
            self.start(f"lee-{post}", "node", f"lee-{post}", "--api", address, "--listen", address)
            self.run_verb("emit", "--node", f"./lee-{post}", "--position", f"{lat},-120.9")
        eventually(lambda: len(self.read("positions", "--stale")["features"]) == 2)

    def test_nearest_does_not_pick_one_of_them(self) -> None:
        self.two_lees()
        self.assertIn("several radios are named", self.attempt("nearest", "--to", "Lee", "--stale").stderr)

    def test_each_has_a_marker_of_its_own(self) -> None:
        self.two_lees()
        self.gateway("ic")
        handset = self.nameless()
        handset.send(handset.position())
        uids: dict[str, str] = {}
        while len(uids) < 2:
            marker = handset.expect("a-f-G-U-C", lambda it: attributes(it, "point")["lat"] not in uids)
            uids[attributes(marker, "point")["lat"]] = marker.attrib["uid"]
        self.assertEqual(len(set(uids.values())), 2)
