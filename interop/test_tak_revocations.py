"""The gateway admits the right handsets, whatever has been restored."""

import shutil
import ssl
import subprocess
import time
import xml.etree.ElementTree as ET
import zipfile
from configparser import ConfigParser

from pytak.client_functions import get_ssl_ctx, read_pref_package  # type: ignore[import-untyped]

from interop.gateway import UNITS, GatewayCase, number
from interop.handset import Handset, remarks
from interop.rig import CREW, DEVICE, eventually

NORTH = (39.5, -120.9)
SHUT_OUT = (ssl.SSLError, ConnectionError)


class DoorTest(GatewayCase):
    node = DEVICE

    def make_certificates(self, *names: str) -> None:
        commands = [
            ["echelon", "tak-cert", name, "--host", "127.0.0.1", "--node", self.node] for name in names
        ]
        runs = [subprocess.Popen(command, cwd=self.home, stdout=subprocess.DEVNULL) for command in commands]
        self.assertEqual([run.wait() for run in runs], [0] * len(names))

    def serve(self) -> None:
        self.start("tak", "tak", "--node", self.node, "--tls")

    def secure(self, name: str) -> Handset:
        settings = read_pref_package(str(self.home / f"{name}.zip"))
        config = ConfigParser()
        config[name] = settings
        context = get_ssl_ctx(config[name])
        context.load_verify_locations(settings["PYTAK_TLS_CLIENT_CAFILE"])
        handset = self.nameless(name, 8089)
        handset.socket = self.enterContext(context.wrap_socket(handset.socket, server_hostname="127.0.0.1"))
        handset.settle()
        return handset

    def test_packages_that_are_made_at_once_all_connect(self) -> None:
        names = [f"saw-{n}" for n in range(10)]
        self.make_certificates(*names)
        self.serve()
        for name in names:
            self.secure(name)

    def test_a_package_has_a_holder_at_rest_report_well_within_the_minute_that_a_fix_lasts(self) -> None:
        self.make_certificates("saw")
        with zipfile.ZipFile(self.home / "saw.zip") as package:
            [name] = [name for name in package.namelist() if name.endswith(".pref")]
            preferences = ET.fromstring(package.read(name))
        app = "preference[@name='com.atakmap.app_preferences']"
        every_s = preferences.findtext(f"{app}/entry[@key='dynamicReportingRateStationaryReliable']", "180")
        self.assertLess(int(every_s), 30)

    def test_a_revoked_handset_gives_up_the_position(self) -> None:
        self.make_certificates("lost")
        self.make_certificates("spare")
        self.start_all()
        self.await_contact()
        self.serve()
        lost, spare = self.secure("lost"), self.secure("spare")
        lost.send(lost.position())
        eventually(self.latitudes)
        self.run_verb("tak-cert", "lost", "--revoke", "--node", DEVICE)
        self.assertRaises((ssl.SSLError, ConnectionError), lost.expect, "nothing")
        spare.send(spare.position(NORTH))
        eventually(lambda: 39.5 in self.latitudes())

    def test_a_node_that_hangs_does_not_keep_the_port_closed(self) -> None:
        self.start(DEVICE)
        self.pause(DEVICE)
        began = time.monotonic()
        self.gateway()
        self.assertLess(time.monotonic() - began, 9, "a call to the node is given up after 10 s")
        self.handset()

    def revoke_and_restore(self, *names: str) -> None:
        """Leaves the node stopped, and these of its folders as they were before `lost` was revoked."""
        folder = self.home / "incident/nodes" / self.node
        self.make_certificates("lost", "spare")
        self.stop(self.node)
        shutil.copytree(folder, self.home / "backup")
        self.start(self.node)
        self.assertEqual(
            self.run_verb("tak-cert", "lost", "--revoke", "--node", self.node), "Revoked lost.\n"
        )
        if "data" in names:
            eventually(lambda: self.read("status")["counters"]["held_amendments"])
        self.stop(self.node)
        for name in names:
            shutil.rmtree(folder / name)
            shutil.copytree(self.home / "backup" / name, folder / name)

    def assert_only_lost_is_shut_out(self) -> None:
        self.serve()
        self.assertRaises(SHUT_OUT, self.secure, "lost")
        self.secure("spare")

    def test_the_radio_keeps_a_revocation_that_a_restored_folder_lacks(self) -> None:
        self.start(DEVICE)
        self.revoke_and_restore("tak")
        self.start(DEVICE)
        self.assert_only_lost_is_shut_out()

    def test_a_restored_radio_gets_a_revocation_back_from_its_crew(self) -> None:
        self.start_all()
        self.revoke_and_restore("tak", "data")
        self.serve()
        lost = self.secure("lost")
        self.start(DEVICE)
        self.assertRaises(SHUT_OUT, lost.expect, "nothing")
        self.secure("spare")

    def test_a_restored_unit_gets_a_revocation_back(self) -> None:
        self.node = CREW
        self.start_all()
        self.revoke_and_restore("tak", "data")
        self.start(CREW)
        eventually(lambda: not self.read("maydays", "--node", CREW)["stale"])
        self.assert_only_lost_is_shut_out()

    def test_a_replacement_radio_keeps_a_revoked_handset_out_of_a_restored_folder(self) -> None:
        self.start_all()
        self.revoke_and_restore("tak", "data")
        self.run_verb("enrol", DEVICE, "--replace")
        shutil.copytree(self.home / "backup/tak", self.home / "incident/nodes" / DEVICE / "tak")
        self.start(DEVICE)
        self.await_contact()
        self.assert_only_lost_is_shut_out()

    def test_a_revocation_that_an_earlier_release_saved_as_an_event_still_holds(self) -> None:
        self.make_certificates("lost", "spare")
        folder = self.home / "incident/nodes" / DEVICE / "tak"
        shutil.copytree(folder, self.home / "backup")
        self.run_verb("tak-cert", "lost", "--revoke", "--node", DEVICE)
        [record] = (folder / "revoked").iterdir()
        shutil.rmtree(folder)
        shutil.copytree(self.home / "backup", folder)
        self.start(DEVICE)
        text = f"A TAK handset is shut out: certificate {record.name}"
        self.run_verb("emit", "--node", DEVICE, "--critical", "--kind", "tak_revocation", "--text", text)
        self.assert_only_lost_is_shut_out()

    def test_while_units_are_unheard_a_handset_answers_but_clears_nothing(self) -> None:
        self.start_all()
        order = self.order("evacuate", "ic", "South road")
        eventually(lambda: self.read("orders", order)["applied"])
        self.revoke_and_restore("tak", "data")
        self.pause(*UNITS[1:])
        self.stop(CREW)
        self.start(CREW)
        self.start(DEVICE)
        self.serve()
        spare = self.secure("spare")
        chat = spare.expect_chat("EVACUATE")
        spare.send(spare.answer(chat, f"UNABLE {number(chat)}"))
        spare.expect_chat("Saved on the radio")
        spare.send(spare.alert("Trapped"))
        spare.expect_chat("MAYDAY saved")
        self.assertIn("911 Alert (certificate not checked) from", self.texts()[0])
        spare.send(spare.cancel())
        spare.expect_chat("can't be sure of your certificate")
        detail = f'<__chat id="All Chat Rooms"/><link uid="{spare.uid}"/><remarks>Road is clear</remarks>'
        spare.send(spare.event("b-t-f", f"GeoChat.{spare.uid}.All Chat Rooms.1", detail))
        spare.expect_chat("Saved on the radio: your message")
        self.assertIn("(certificate not checked) Road is clear", self.run_verb("messages", "--node", DEVICE))

        self.resume(*UNITS[1:])
        spare.expect_chat("Your mayday is cancelled")

    def test_words_that_wait_for_the_check_overrule_none_that_were_said_since_at_the_radio(self) -> None:
        self.start_all()
        order = self.order("evacuate", "ic", "South road")
        eventually(lambda: self.read("orders", order)["applied"])
        self.make_certificates("spare")
        self.stop(DEVICE)
        self.pause(*UNITS)
        self.start(DEVICE)
        self.serve()
        spare = self.secure("spare")
        chat = spare.expect_chat("EVACUATE")
        for words in [f"ACCEPT {number(chat)}", "off shift"]:
            spare.send(spare.answer(chat, words))
            spare.expect_chat("NOT SENT YET")
        self.run_verb("reply", order, "unable", "Road is cut", "--node", DEVICE)
        self.run_verb("duty", "on", "--node", DEVICE)

        self.resume(*UNITS)
        outcomes = [
            spare.expect("b-t-f", lambda it: remarks(it).startswith(("NOT SENT:", "Saved"))) for _ in range(2)
        ]
        self.assertEqual([remarks(outcome)[:9] for outcome in outcomes], ["NOT SENT:"] * 2)
        self.assertEqual(self.read("orders", order, "--node", DEVICE)["reasons"], {DEVICE: "Road is cut"})
        self.assertNotIn("off_shift", self.read("status", "--node", DEVICE))

    def test_until_a_unit_is_heard_a_handset_can_call_and_undo_nothing(self) -> None:
        self.start_all()
        order = self.order("evacuate", "ic", "South road")
        eventually(lambda: self.read("orders", order)["applied"])
        self.revoke_and_restore("tak", "data")
        self.pause(*UNITS)
        self.start(DEVICE)
        self.serve()
        spare, lost = self.secure("spare"), self.secure("lost")
        chat = spare.expect_chat("EVACUATE")
        spare.send(spare.alert("Trapped"))
        spare.expect_chat("MAYDAY saved")
        self.assertIn("911 Alert (certificate not checked) from", self.texts()[0])
        spare.send(spare.answer(chat, f"UNABLE {number(chat)}"))
        spare.expect_chat("NOT SENT YET: your answer")
        lost.send(lost.position(NORTH), lost.cancel(), lost.answer(chat, f"ACCEPT {number(chat)}"))
        lost.expect_chat("NOT SENT YET: your answer")
        self.assertIn("POSITION NOT SENT: the radio can't check your certificate", str(lost.chats()))

        self.resume(*UNITS)
        self.assertRaises(SHUT_OUT, lost.expect, "nothing")
        eventually(lambda: self.read("orders", order)["unable"] == [DEVICE])
        spare.send(spare.position((39.2, -120.9)))
        self.assertEqual(eventually(self.latitudes), [39.2])
        self.assertEqual((len(self.maydays()), self.read("orders", order)["unable"]), (1, [DEVICE]))
