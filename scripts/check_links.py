#!/usr/bin/env python3
"""Lists each link in the Markdown files that leads to no file or no heading, and exits 1 if there is any."""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.tree import SyntaxTreeNode


@cache
def nodes(page: Path) -> list[SyntaxTreeNode]:
    return list(SyntaxTreeNode(MarkdownIt().enable("table").parse(page.read_text())).walk())


def anchors(page: Path) -> set[str]:
    headings = (node.children[0] for node in nodes(page) if node.type == "heading")
    texts = ("".join(part.content for part in it.walk() if not part.children) for it in headings)
    return {re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-") for text in texts}


def dead_links(page: Path) -> Iterator[str]:
    for node in nodes(page):
        link = (
            urlsplit(str(node.attrs.get("href") or node.attrs["src"]))
            if node.type in ("link", "image")
            else None
        )
        if link is None or link.scheme:
            continue
        target = page.parent / unquote(link.path) if link.path else page
        if not target.exists() or (link.fragment and unquote(link.fragment) not in anchors(target)):
            yield f"{page}: {link.geturl()}"


if __name__ == "__main__":
    pages = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    sys.exit("\n".join(link for page in pages for link in dead_links(Path(page))) or None)
