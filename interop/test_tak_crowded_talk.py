"""No amount of other talk hides a message from a handset."""

from interop.gateway import GatewayCase
from interop.rig import CREW, DEVICE, eventually


class CrowdedTalkTest(GatewayCase):
    shape = "1x1x1x6"

    def test_a_crew_s_own_talk_hides_no_message_to_command(self) -> None:
        self.start_all()
        self.gateway("ic")
        self.run_verb("say", "ic", "Spot fire", "--node", DEVICE, "--wait")
        for serial in range(105):
            self.run_verb("say", CREW, f"Chatter {serial}", "--node", f"{CREW}-u{serial % 6 + 1}")
        eventually(lambda: self.run_verb("messages").count("Chatter") == 105)
        for _ in ["as it has followed them", "after a restart"]:
            handset = self.nameless()
            handset.send(handset.position())
            handset.expect_chat("Spot fire")
            self.assertNotIn("Chatter", str(handset.chats()))
            self.gateway("ic")
