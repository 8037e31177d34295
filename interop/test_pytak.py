"""pytak, unchanged, against the gateway."""

import asyncio
import ssl
import xml.etree.ElementTree as ET
import zipfile
from configparser import ConfigParser

import pytak
from pytak.client_functions import get_ssl_ctx, read_pref_package

from interop.handset import Handset, attributes, remarks
from interop.rig import DEVICE, PATIENCE_S, IncidentTest, eventually


def section(settings):
    config = ConfigParser()
    config["handset"] = settings
    return config["handset"]


class PytakTest(IncidentTest):
    async def main_job(self, settings):
        tool = pytak.CLITool(section(settings))
        await tool.setup()
        running = asyncio.create_task(tool.run())
        position = pytak.gen_cot(lat=39.1, lon=-120.9, uid="pytak-1", cot_type="a-f-G-U-C", callsign="E7")
        alert = pytak.gen_cot_xml(lat=39.1, lon=-120.9, uid="5550100-9-1-1", cot_type="b-a-o-tbl", stale=10)
        ET.SubElement(alert.find("detail"), "link", uid="pytak-1", type="a-f-G-U-C", relation="p-p")
        ET.SubElement(alert.find("detail"), "emergency", type="911 Alert").text = "E7"
        await tool.tx_queue.put(position)
        await tool.tx_queue.put(ET.tostring(alert))

        def at_command():
            [mayday] = eventually(lambda: self.read("maydays")["maydays"])
            self.assertEqual((mayday["device"], mayday["position"]), (DEVICE, {"lat": 39.1, "lon": -120.9}))
            self.assertIn("911 Alert from E7", mayday["text"])
            # A range may come first, and be listed beside the whole event.
            events = eventually(lambda: self.read("events", "--class", "telemetry")["events"])
            self.assertIn([event["whole"] for event in events], [[True], [False], [False, True]])
            for event in events:
                self.assertEqual((event["origin"], event["position"]), (DEVICE, mayday["position"]))
                self.assertEqual((event["first"], event["last"]), (1, 1))
            self.run_verb("order", "evacuate", "ic", "Leave by the south road")

        await asyncio.to_thread(at_command)
        async with asyncio.timeout(PATIENCE_S):
            while "south road" not in remarks(chat := ET.fromstring(await tool.rx_queue.get())):
                pass
        self.assertEqual(chat.get("type"), "b-t-f")
        self.assertEqual(attributes(chat, "detail/__chat")["id"], "pytak-1")
        running.cancel()

    def package(self, name, *options):
        self.run_verb("tak-cert", name, "--host", "127.0.0.1", "--node", DEVICE, *options)
        return read_pref_package(str(self.home / f"{name}.zip"))

    def test_it_sends_a_position_and_an_emergency_and_receives_an_order(self):
        self.start_all()
        self.assertEqual(self.start("tak", "tak", "--node", DEVICE)["listen"], "127.0.0.1:8087")
        asyncio.run(self.main_job({"COT_URL": "tcp://127.0.0.1:8087"}))

    def test_it_does_so_over_tls_with_the_data_package(self):
        self.start_all()
        settings = self.package("engine-7")
        self.assertEqual(settings["COT_URL"], "ssl://127.0.0.1:8089")
        self.start("tak", "tak", "--node", DEVICE, "--listen", "0.0.0.0:8089")
        asyncio.run(self.main_job(settings))
        with zipfile.ZipFile(self.home / "engine-7.zip") as package:
            listed = ET.fromstring(package.read("MANIFEST/manifest.xml")).iter("Content")
            self.assertEqual([entry.get("zipEntry") for entry in listed], package.namelist()[1:])
            self.assertNotIn("/", str(package.namelist()[1:]), "iTAK looks only at the top")

    def test_an_address_that_an_app_would_split_is_refused(self):
        for host in ["2001:db8::7", "[2001:db8::7]", "192.0.2.7:8089"]:
            refused = self.attempt("tak-cert", "engine-7", "--host", host, "--node", DEVICE)
            self.assertEqual(refused.returncode, 1)
            self.assertIn("give an IPv4 address, or a host name", refused.stderr)
        self.package("engine-7")

    def test_beyond_loopback_only_a_listed_certificate_gets_in(self):
        self.start(DEVICE)
        beyond = ["tak", "--node", DEVICE, "--listen", "0.0.0.0:8089"]
        refused = self.attempt(*beyond)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("echelon tak-cert", refused.stderr)
        own, foreign = self.package("own"), self.package("foreign", "--certs", "elsewhere")
        self.start("tak", *beyond)

        def connect(context):
            handset = Handset(8089)
            self.addCleanup(lambda: handset.socket.close())
            if context:
                context.load_verify_locations(own["PYTAK_TLS_CLIENT_CAFILE"])
                handset.socket = context.wrap_socket(handset.socket, server_hostname="127.0.0.1")
            handset.settle()
            return handset

        foreign["PYTAK_TLS_CLIENT_CAFILE"] = own["PYTAK_TLS_CLIENT_CAFILE"]
        for context in [None, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), get_ssl_ctx(section(foreign))]:
            self.assert_shut_out(connect, context)
        older = get_ssl_ctx(section(own))
        older.maximum_version = ssl.TLSVersion.TLSv1_2
        admitted = connect(older)
        later = self.package("later")
        self.run_verb("tak-cert", "own", "--revoke", "--node", DEVICE)
        self.assert_shut_out(admitted.expect, "nothing")
        self.assert_shut_out(connect, get_ssl_ctx(section(own)))
        connect(get_ssl_ctx(section(later)))

    def assert_shut_out(self, action, argument):
        with self.assertRaises((ssl.SSLError, ConnectionError)):
            action(argument)
