"""A mayday that is raised on the radio itself stays with whoever held the radio then."""

import json
import time
from pathlib import Path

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

    def test_command_gets_both_points_if_a_boot_hides_whether_the_first_handset_had_gone(self) -> None:
        old = self.alone()
        old.send(old.position())
        self.await_memory(lambda memory: self.latitudes() and memory["carrier"])
        self.stop_all()
        file = Path(self.memory) / "memory-8087.json"
        memory = json.loads(file.read_text())
        memory["presence"]["heard_at"]["boot"] ^= 1
        file.write_text(json.dumps(memory))
        self.start(DEVICE)
        self.gateway()
        self.call()
        new = self.handset("NEW")
        new.expect("b-a-o-tbl")
        new.send(new.position(NORTH))
        new.expect_chat("Command is sent your position")
        eventually(lambda: self.drawn() == [39.5, 39.1])
        self.assertRegex(self.texts()[0], "from before the radio restarted, and may be old.* Is at 39.50000")
        new.send(new.position((39.6, -120.9)))
        time.sleep(2)
        new.settle()
        self.assertEqual(self.drawn(), [39.5, 39.1])
        self.assertNotIn("MAYDAY saved", str(new.chats()))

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
