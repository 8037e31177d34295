"""A mayday that is raised on the radio itself stays with whoever held the radio then."""

import time

from interop.gateway import GatewayCase
from interop.rig import DEVICE, eventually

NORTH = (39.5, -120.9)
# Longer than a handset may be silent and still count as there.
GONE_S = 66


class HolderTest(GatewayCase):
    def call(self, *words: str) -> None:
        self.run_verb("emit", "--node", DEVICE, "--kind", "mayday", "--text", "Trapped", *words)

    def drawn(self) -> list[float | None]:
        return [(mayday["last_position"] or {}).get("lat") for mayday in self.maydays()]

    def test_a_handset_that_left_long_before_a_restart_shuts_out_no_other(self) -> None:
        old = self.alone()
        old.send(old.position())
        eventually(self.latitudes)
        old.socket.close()
        time.sleep(GONE_S)
        self.stop(DEVICE)
        self.start(DEVICE)
        self.gateway()
        self.call()
        new = self.handset("NEW")
        new.expect("b-a-o-tbl")
        eventually(lambda: new.send(new.position(NORTH)) or self.drawn() == [39.5])

    def test_a_holder_who_was_placed_long_ago_keeps_the_mayday_while_disconnected(self) -> None:
        holder = self.alone()
        for _ in range(GONE_S // 2 + 1):
            holder.send(holder.position(how="h-e"))
            time.sleep(2)
        self.call()
        holder.expect("b-a-o-tbl")
        holder.socket.close()
        time.sleep(5)
        engine = self.handset("ENGINE")
        engine.send(engine.position(NORTH))
        engine.expect_chat("Another handset")
        self.assertEqual(self.drawn(), [39.1])

    def test_no_handset_moves_a_mayday_that_has_the_radios_own_position(self) -> None:
        engine = self.alone()
        self.call("--position", "39.1,-120.9")
        engine.expect("b-a-o-tbl")
        engine.send(engine.position(NORTH), engine.alert(at=NORTH))
        engine.expect_chat("MAYDAY saved")
        self.assertEqual(self.drawn(), [39.5, 39.1])
        self.assertIn("position of its own", str(engine.chats()))
