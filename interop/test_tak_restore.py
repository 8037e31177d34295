"""The documented restore, beside a gateway that runs with the mounts of its systemd unit."""

import re
import shutil
import subprocess
import time
from pathlib import Path

from interop.gateway import GatewayCase
from interop.rig import DEVICE, eventually

UNIT = Path(__file__).parent.parent / "packaging/echelon-tak@.service"
# As `ProtectSystem=strict` and `ReadWritePaths=` do it.
CONFINE = """
    mount --bind "$1" "$1" && mount --bind "$2" "$2" && mount -o remount,bind,ro "$1" &&
    exec echelon tak --node "$3" --log-format json
"""


class RestoreTest(GatewayCase):
    def confined_gateway(self, folder: Path) -> None:
        [path] = re.findall("^ReadWritePaths=(.*)", UNIT.read_text(), re.MULTILINE)
        writable = path.replace("/var/lib/echelon", str(folder.parent)).replace("%i", folder.name)
        command = ["unshare", "--mount", "sh", "-c", CONFINE, "sh", self.home, writable, folder]
        with (self.home / "tak.log").open("wb") as log:
            self.running["tak"] = subprocess.Popen(command, stderr=log)
        self.logged("tak", "running")

    def test_an_emergency_that_waits_through_a_restore_outlasts_the_gateways_next_restart(self) -> None:
        folder = self.home / "incident/nodes" / DEVICE
        self.start(DEVICE)
        self.stop(DEVICE)
        shutil.copytree(folder, self.home / "backup")
        self.confined_gateway(folder)
        handset = self.handset()
        handset.send(handset.alert("Trapped"))
        handset.expect_chat("NOT SENT YET")

        folder.rename(self.home / "before-restore")
        time.sleep(3)
        self.assertFalse(folder.exists(), "a copy would land inside it")
        shutil.copytree(self.home / "backup", folder)
        eventually((folder / "tak/memory-8087.json").exists)
        self.stop("tak")
        self.start(DEVICE)
        self.confined_gateway(folder)
        self.assertIn("Trapped", eventually(self.texts)[0])
