"""A feed to taky, a TAK server, as one of its users sees it."""

import os
import subprocess
import tomllib
import zipfile
from unittest.mock import patch

from cryptography import x509
from cryptography.hazmat.primitives.serialization import BestAvailableEncryption, pkcs12

from interop.handset import attributes
from interop.rig import CREW, DEVICE, eventually
from interop.taky_server import TakyCase


class ServerTest(TakyCase):
    def serve_with_tls(self, *options: str) -> None:
        self.start("ic")
        self.set_up_server(*options)
        subprocess.run(["takyctl", "build_client", "echelon"], cwd=self.home / "agency", check=True)
        with zipfile.ZipFile(self.home / "agency/echelon.zip") as package:
            [name] = [name for name in package.namelist() if name.endswith(".p12") and "/server-" not in name]
            (self.home / "feed.p12").write_bytes(package.read(name))
        settings = self.home / "agency/taky.conf"
        settings.write_text(settings.read_text().replace("log_cot\n", f"log_cot = {self.home}\n"))
        self.serve(8089)

    def test_its_users_see_positions_maydays_and_orders_and_again_after_its_restart(self) -> None:
        self.start_all()
        self.set_up_server("--no-ssl")
        token = (self.home / "incident/nodes/ic/read.token").read_text()
        self.start("feed", "tak", "--server", "tcp://127.0.0.1:8087", "--token", token)
        self.logged("feed", "can't feed the TAK Server")
        self.run_verb(
            "emit", "--node", DEVICE, "--position", "39.5,-120.2", "--kind", "mayday", "--text", "trapped"
        )
        for text in ["Leave by the south road", "Leave by the ridge"]:
            self.serve(8087)
            user = self.nameless()
            user.send(user.position(more='<takv platform="ATAK-CIV"/><__group name="Cyan" role="HQ"/>'))
            marker = user.expect("a-f-G-U-C", lambda event: event.get("uid") == f"echelon-{DEVICE}")
            self.assertEqual(float(attributes(marker, "point")["lat"]), 39.5)
            user.expect("b-a-o-tbl")
            self.run_verb("say", "ic", "The casualty is the sawyer", "--node", DEVICE, "--wait")
            order = self.order("evacuate", CREW, text)
            user.expect_chat(f"EVACUATE: {text}")
            self.run_verb("cancel", order)
            user.expect_chat("CANCELLED")
            self.assertNotIn("casualty", str(user.chats()))
            self.stop("taky")

    def test_with_only_a_token_it_cancels_a_mayday_that_was_cleared_during_its_restart(self) -> None:
        self.enterContext(patch.dict(os.environ, XDG_STATE_HOME=str(self.home / "state")))
        self.start_all()
        self.set_up_server("--no-ssl")
        self.serve(8087)
        user = self.nameless()
        user.send(user.position(more='<takv platform="ATAK-CIV"/><__group name="Cyan" role="HQ"/>'))
        node = self.home / "incident/nodes/ic"
        api, token = tomllib.loads((node / "node.toml").read_text())["api"], (node / "read.token").read_text()
        feed = ["tak", "--server", "tcp://127.0.0.1:8087", "--dir", "nowhere", "--api", api, "--token", token]
        self.start("feed", *feed)
        self.run_verb("mayday", "trapped", "--node", DEVICE)
        user.expect("b-a-o-tbl")
        [mayday] = self.maydays("ic")
        eventually(lambda: any(mayday["id"] in it.read_text() for it in self.home.glob("state/**/*.json")))
        self.stop("feed")
        self.run_verb("clear", mayday["id"])
        self.start("feed", *feed)
        user.expect("b-a-o-can")

    def test_it_proves_itself_with_the_servers_own_package_and_checks_the_server(self) -> None:
        self.serve_with_tls()
        feed = ["tak", "--server", "ssl://localhost:8089", "--server-cert", "feed.p12"]

        self.run_verb("tak-cert", "other", "--host", "localhost", "--certs", "stranger")
        self.start("misled", *feed, "--server-ca", "stranger/authority.pem")
        self.assertIn("UnknownIssuer", self.logged("misled", "can't feed the TAK Server")["error"])
        self.stop("misled")
        self.start("feed", *feed)
        eventually(lambda: any("Echelon ic" in log.read_text() for log in self.home.glob("*.cot")))

    def test_a_server_whose_certificate_lacks_its_address_is_checked_by_the_given_name(self) -> None:
        self.serve_with_tls("--host", "takserver")
        feed = ["tak", "--server", "ssl://localhost:8089", "--server-cert", "feed.p12"]
        self.run_verb("tak-cert", "other", "--host", "takserver", "--certs", "stranger")
        for more, cause in [
            ([], "--server-name"),
            (["--server-name", "another"], "not valid for name"),
            (["--server-name", "takserver", "--server-ca", "stranger/authority.pem"], "UnknownIssuer"),
        ]:
            self.start("misled", *feed, *more)
            self.assertIn(cause, self.logged("misled", "can't feed the TAK Server")["error"])
            self.stop("misled")
        self.start("feed", *feed, "--server-name", "takserver")
        eventually(lambda: any("Echelon ic" in log.read_text() for log in self.home.glob("*.cot")))

    def test_the_authority_can_come_from_a_trust_store(self) -> None:
        self.serve_with_tls()
        self.run_verb("tak-cert", "other", "--host", "localhost", "--certs", "stranger")
        for store, source in [("own.p12", "agency/ssl/ca.crt"), ("other.p12", "stranger/authority.pem")]:
            authority = x509.load_pem_x509_certificate((self.home / source).read_bytes())
            lock = BestAvailableEncryption(b"atakatak")
            data = pkcs12.serialize_key_and_certificates(None, None, None, [authority], lock)
            (self.home / store).write_bytes(data)
        feed = ["tak", "--server", "ssl://localhost:8089", "--server-cert", "feed.p12", "--server-ca"]
        self.assertIn("neither a PEM file nor", self.attempt(*feed, "agency/taky.conf").stderr)
        self.start("misled", *feed, "other.p12")
        self.assertIn("UnknownIssuer", self.logged("misled", "can't feed the TAK Server")["error"])
        self.stop("misled")
        self.start("feed", *feed, "own.p12")
        eventually(lambda: any("Echelon ic" in log.read_text() for log in self.home.glob("*.cot")))

    def test_a_feed_that_cannot_work_is_refused(self) -> None:
        for words, cause in [
            (["127.0.0.1:8087"], "tcp://HOST:PORT"),
            (["ssl://127.0.0.1:8089"], "--server-cert"),
            (["ssl://127.0.0.1:8089", "--server-cert", "incident/nodes/ic/node.toml"], "not a .p12 file"),
        ]:
            self.assertIn(cause, self.attempt("tak", "--server", *words).stderr)
