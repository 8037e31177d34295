"""Runs the examples in the manual. docs/dev/testing.md says how a page marks them."""

import os
import re
import shlex
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).parent.parent
PAGES = [
    "README.md",
    "docs/api.md",
    "docs/areas.md",
    "docs/cli.md",
    "docs/commander.md",
    "docs/console.md",
    "docs/dev/formats.md",
    "docs/leaders.md",
    "docs/messages.md",
    "docs/operations.md",
    "docs/radios.md",
    "docs/record.md",
    "docs/roster.md",
    "docs/routes.md",
    "docs/security.md",
    "docs/tak.md",
    "docs/technician.md",
]
BLOCK = re.compile(r"^```(\w+) ?(\S*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
# It only keeps a failure from hanging.
PAGE_TIME_MAX = "300s"

PREAMBLE = r"""
set -euo pipefail
ip link set lo up
# The addresses that examples use are this machine's own.
ip address add 192.0.2.0/24 dev lo
# The README builds the program that is under test already.
cargo() { [ "$1 $2 $3" = "run --release --" ] && echelon "${@:4}"; }
until_up() { until grep -qE 'Ctrl-C|running' "$2"; do kill -0 "$1" 2>>"$2"; sleep 0.1; done; }
"""


def script(blocks, logs):
    """Each block's output goes to a file of its own."""
    parts = [PREAMBLE]
    for index, (language, mark, text) in enumerate(blocks):
        log = shlex.quote(str(logs / str(index)))
        if mark.startswith("file="):
            parts.append(f"printf %s {shlex.quote(text)} >{shlex.quote(mark.removeprefix('file='))}")
        elif (language, mark) == ("sh", ""):
            parts.append(f"{{\n{text}}} >{log} 2>&1")
        elif (language, mark) == ("sh", "background"):
            parts.append(f": >{log}; {text.strip()} >{log} 2>&1 &\nuntil_up $! {log}")
        elif (language, mark) == ("sh", "manual"):
            parts.append(f"bash -nc {shlex.quote(text)} >{log} 2>&1")
        elif mark not in ["", "output"]:
            raise ValueError(f"unknown mark {mark!r}")
    return "\n".join(parts)


def problems(page):
    """The page runs in namespaces of its own, which end its background processes when it ends."""
    blocks = BLOCK.findall(page)
    if not any(block[:2] == ("sh", "") for block in blocks):
        return ["it has no example to run"]
    with tempfile.TemporaryDirectory() as home, tempfile.TemporaryDirectory() as logs:
        isolate = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        command = [
            "timeout",
            "--signal=KILL",
            PAGE_TIME_MAX,
            *isolate,
            "bash",
            "-c",
            script(blocks, Path(logs)),
        ]
        environment = {"PATH": os.environ["PATH"], "HOME": home}
        ran = subprocess.run(command, check=False, cwd=home, env=environment, stdin=subprocess.DEVNULL)
        outputs = {int(log.name): log.read_text() for log in Path(logs).iterdir()}
    if ran.returncode:
        return [f"status {ran.returncode} from:\n{blocks[max(outputs)][2]}{outputs[max(outputs)]}"]
    return [
        f"{line!r} is not in:\n{outputs[index - 1]}"
        for index, (_, mark, text) in enumerate(blocks)
        if mark == "output"
        for line in text.splitlines()
        if not re.search(".*".join(map(re.escape, squeezed(line).split("..."))), squeezed(outputs[index - 1]))
    ]


def squeezed(text):
    return re.sub(" +", " ", text).strip()


class DocsTest(unittest.TestCase):
    def test_every_example_works(self):
        pages = os.environ.get("PAGES", "").split() or PAGES
        with ThreadPoolExecutor(len(pages)) as pool:
            results = [pool.submit(lambda page: problems((ROOT / page).read_text()), page) for page in pages]
        for page, result in zip(pages, results, strict=True):
            with self.subTest(page):
                self.assertFalse(result.result(), "\n".join(result.result()))

    def test_a_wrong_example_is_found(self):
        for page, problem in [
            ("```sh\nechelon status\ntrue\n```", "there is no incident"),
            ("```sh\nechelon --version\n```\n```text output\nechelon ... beta\n```", "is not in"),
            ("```sh background\nechelon node nowhere\n```\n```sh\ntrue\n```", "not a node's folder"),
        ]:
            self.assertIn(problem, "".join(problems(page)))
