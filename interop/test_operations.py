"""Metrics, the OpenAPI document, logs and completions, each read by a tool that is not ours."""

import json
import os
import shutil
import socket
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import jsonschema
import openapi_spec_validator
from prometheus_client.parser import text_string_to_metric_families

from interop.rig import CREW, DEVICE, PATIENCE_S, IncidentTest, eventually

PACKAGING = Path(__file__).parent.parent / "packaging"


class OperationsTest(IncidentTest):
    def http(self, node, method, path, body=None, authorised=True, token_file="api.token"):
        token = (self.home / "incident/nodes" / node / token_file).read_text()
        request = urllib.request.Request(
            f"http://{self.logged(node, 'running')['api']}{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {token}"} if authorised else {},
            method=method,
        )
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            response = opener.open(request, timeout=PATIENCE_S)
        except urllib.error.HTTPError as refusal:
            response = refusal
        with response:
            return response.status, response.read().decode()

    def test_the_document_is_valid_and_real_calls_match_it(self):
        self.start_all()
        document = json.loads(self.http("ic", "GET", "/openapi.json", authorised=False)[1])
        openapi_spec_validator.validate(document)

        def check(value, part):
            schema = part["content"]["application/json"]["schema"]
            jsonschema.validate(value, schema | {"components": document["components"]})

        def call(node, method, path, body=None, id="", query=""):
            operation = document["paths"][path][method]
            if body is not None:
                check(body, operation["requestBody"])
            status, text = self.http(node, method.upper(), path.replace("{id}", id) + query, body)
            self.assertIn(str(status), operation["responses"], text)
            check(json.loads(text), operation["responses"][str(status)])
            return json.loads(text)

        event = {"class": "critical", "kind": "mayday", "position": {"lat": 1, "lon": 2}}
        call(DEVICE, "post", "/v1/events", event | {"readings": {"wind_kph": 3}})
        call(DEVICE, "put", "/v1/capabilities", {"medic": 1})
        call(DEVICE, "put", "/v1/placement", {"crew": CREW})
        order = call("ic", "post", "/v1/commands", {"kind": "evacuate", "target": "ic"})["id"]
        eventually(lambda: call(DEVICE, "get", "/v1/inbox")["entries"])
        call(DEVICE, "post", "/v1/commands/{id}/reply", {"reply": "safe", "people": 3}, order)
        call("ic", "post", "/v1/commands/{id}/accounted", {"names": [DEVICE], "text": "by voice"}, order)
        eventually(lambda: call("ic", "get", "/v1/positions")["features"])
        message = call(DEVICE, "post", "/v1/messages", {"to": "ic", "text": "Spot fire"})["id"]
        eventually(lambda: call("ic", "get", "/v1/messages")["messages"])
        ids = {"/v1/messages/{id}": message, "/v1/units/{id}/deeds": "ic"}
        for path, operations in document["paths"].items():
            if "get" in operations and path not in [
                "/v1/stream",
                "/metrics",
                "/v1/inbox",
                "/v1/map/tile",
                "/v1/record",
            ]:
                call(
                    "ic",
                    "get",
                    path,
                    id=ids.get(path, order),
                    query="?lat=1&lon=2" if path == "/v1/nearest" else "",
                )
        call("ic", "post", "/v1/commands/{id}/cancel", id=order)
        check(
            json.loads(self.http("ic", "GET", "/v1/inbox")[1]), document["components"]["responses"]["Refusal"]
        )
        with self.assertRaises(jsonschema.ValidationError):
            check({"features": []}, document["paths"]["/v1/positions"]["get"]["responses"]["200"])

    def test_the_read_token_opens_every_read_and_no_write(self) -> None:
        self.start_all()
        (self.home / "incident/nodes/ic/read.token").unlink()
        self.run_verb("console", "--read-only")
        for path, operations in json.loads(self.http("ic", "GET", "/openapi.json")[1])["paths"].items():
            for method in operations if path != "/v1/stream" else []:
                call = ("ic", method.upper(), path.replace("{id}", "d1"))
                is_read = method == "get" or path.endswith("/preview")
                status = self.http(*call, token_file="read.token")[0]
                self.assertEqual(status, self.http(*call)[0] if is_read else 403, call)

    def test_metrics_and_logs_tell_of_a_lost_link(self):
        def metrics():
            families = list(text_string_to_metric_families(self.http(CREW, "GET", "/metrics")[1]))
            self.assertTrue(all(family.documentation for family in families))
            samples = [sample for family in families for sample in family.samples]
            return {(sample.name, sample.labels.get("peer")): sample.value for sample in samples}

        self.start_all()
        eventually(lambda: metrics()["echelon_unit_present_devices", None] == 2)
        self.assertEqual(metrics()["echelon_link_up", DEVICE], 1)
        self.assertGreater(metrics()["echelon_frames_sent", None], 0)
        order = self.read("order", "notice", "ic", "Secret")["id"]
        self.assertEqual(self.logged("ic", "order issued")["id"], order)
        self.assertNotIn("Secret", str(self.log("ic")))

        eventually(lambda: [entry for entry in self.log(CREW) if entry.get("peer") == DEVICE])
        self.stop(DEVICE)
        down = self.logged(CREW, "link down")
        self.assertEqual((down["level"], down["peer"]), ("WARN", DEVICE))
        self.assertEqual(metrics().get(("echelon_link_up", DEVICE), 0), 0)

    def test_a_mayday_comes_through_nginx_as_it_is_installed(self):
        api = self.start(DEVICE)["api"]
        paths = " ".join(
            f"{use}_temp_path .;" for use in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        )
        server = f"server {{ listen 127.0.0.1:8080; location / {{ proxy_pass http://{api}; }} }}"
        settings = f"daemon off; master_process off; user root; pid pid; events {{}} http {{ access_log off; {paths} {server} }}"
        (self.home / "nginx.conf").write_text(settings)
        self.running["nginx"] = subprocess.Popen(
            ["/usr/sbin/nginx", "-p", self.home, "-e", "stderr", "-c", "nginx.conf"]
        )
        reader = self.enterContext(socket.socket())
        eventually(lambda: reader.connect_ex(("127.0.0.1", 8080)) == 0)
        token = (self.home / "incident/nodes" / DEVICE / "api.token").read_text().strip()
        reader.sendall(f"GET /v1/stream HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        self.run_verb("mayday", "Trapped", "--node", DEVICE)
        # A buffer of 4 kB would take over an hour to fill.
        reader.settimeout(PATIENCE_S)
        self.assertTrue(any("Trapped" in line for line in reader.makefile()))

    def test_the_token_for_prometheus_opens_the_metrics_and_nothing_else(self):
        self.start("ic")
        order = {"kind": "evacuate", "target": "ic"}
        calls = [("GET", "/metrics", None), ("GET", "/v1/status", None), ("POST", "/v1/commands", order)]
        statuses = [self.http("ic", *call, token_file="data/metrics.token")[0] for call in calls]
        self.assertEqual(statuses, [200, 401, 401])

    def test_the_package_restarts_running_units_on_an_upgrade_and_stops_them_on_removal(self):
        for tool in ["systemctl", "deb-systemd-invoke", "getent"]:
            (self.home / tool).write_text('#!/bin/sh\necho "$*" >>"$(dirname "$0")/calls"\n')
            (self.home / tool).chmod(0o755)

        def calls(script, *arguments):
            (self.home / "calls").write_text("")
            booted = 'mount -t tmpfs none /run && mkdir -p /run/systemd/system && exec sh "$@"'
            command = ["unshare", "--mount", "sh", "-c", booted, "sh", PACKAGING / script, *arguments]
            subprocess.run(command, check=True, env={"PATH": f"{self.home}:{os.environ['PATH']}"})
            return [call for call in (self.home / "calls").read_text().splitlines() if "passwd" not in call]

        restart = "try-restart echelon@*.service echelon-tak@*.service"
        self.assertEqual(calls("postinst", "configure", ""), ["daemon-reload"])
        self.assertEqual(calls("prerm", "upgrade", "0.3.0"), [])
        self.assertEqual(calls("postinst", "configure", "0.2.0"), ["daemon-reload", restart])
        self.assertEqual(calls("prerm", "remove"), ["stop echelon-tak@*.service echelon@*.service"])
        self.assertEqual(calls("postrm", "remove"), ["daemon-reload"])

    def test_bash_completes_commands_and_values(self):
        script = self.run_verb("completions", "bash")
        for line, wanted in [("echelon summ", "summary"), ("echelon node --log-format j", "json")]:
            *before, word = words = line.split()
            complete = (
                f"COMP_WORDS=({line}); COMP_CWORD={len(words) - 1}; _echelon echelon {word} {before[-1]}"
            )
            command = f'{script}\n{complete}; echo "${{COMPREPLY[@]}}"'
            self.assertEqual(subprocess.check_output(["bash"], input=command, text=True).strip(), wanted)

    def test_systemd_finds_nothing_wrong_with_the_units(self):
        for unit in PACKAGING.glob("*.service"):
            text = unit.read_text().replace("/usr/bin/echelon", shutil.which("echelon"))
            (self.home / unit.name).write_text(text)
        command = ["systemd-analyze", "verify", "--man=no", "echelon@ic.service", "echelon-tak@ic.service"]
        environment = os.environ | {"SYSTEMD_UNIT_PATH": f"{self.home}:"}
        verdict = subprocess.run(command, check=False, env=environment, capture_output=True, text=True)
        self.assertEqual((verdict.returncode, verdict.stdout + verdict.stderr), (0, ""))
