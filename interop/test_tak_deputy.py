"""The gateway on the second command post."""

from interop.handset import Handset, remarks
from interop.rig import DEVICE, IncidentTest


class DeputyTest(IncidentTest):
    init_options = ("--deputy",)

    def handset(self, node: str, port: int) -> Handset:
        self.start(f"tak-{node}", "tak", "--node", node, "--listen", f"127.0.0.1:{port}")
        handset = Handset(port)
        self.addCleanup(handset.socket.close)
        handset.send(handset.position(at=(0, 0)))
        return handset

    def test_the_deputys_gateway_shows_maydays_orders_and_messages_while_ic_is_dead(self) -> None:
        self.start_all()
        self.stop("ic")
        firefighter, commander = self.handset(DEVICE, 8087), self.handset("ic2", 8088)
        firefighter.send(firefighter.alert())
        alert = commander.expect("b-a-o-tbl")
        self.assertIn("Peña <7>", remarks(alert))
        self.run_verb("order", "evacuate", "ic", "North road", "--node", "ic2")
        firefighter.expect_chat("North road")
        commander.expect_chat("North road")
        self.run_verb("say", "ic", "Road is cut", "--node", DEVICE)
        commander.expect_chat("Road is cut")
        self.run_verb("clear", self.read("maydays", "--node", "ic2")["maydays"][0]["id"], "--node", "ic2")
        commander.expect("b-a-o-can", lambda event: event.get("uid") == alert.get("uid"))
