#!/usr/bin/env python3
"""Checks the relative links of all Markdown files, and the pages that other files name.

The journal's index must also list every decision and measurement.
"""

import functools
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
LINK = re.compile(r"\]\(([^)\s:]+)\)")
PAGE_REFERENCE = r"(docs|journal)/[a-z0-9/-]+\.md(#[a-z0-9_-]+)?"


def run_git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True).splitlines()


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text(encoding="utf-8"))


@functools.cache
def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    counts = Counter(re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in HEADING.findall(read_prose(page)))
    return {f"{anchor}-{index}" if index else anchor for anchor, count in counts.items() for index in range(count)}


def is_valid_link(link: str, source: Path, base_directory: Path) -> bool:
    path, _, anchor = link.partition("#")
    target = (base_directory / path).resolve() if path else source
    return target.exists() and (not anchor or (target.suffix == ".md" and anchor in list_anchors(target)))


def find_errors() -> Iterator[str]:
    for name in run_git("ls-files", "*.md"):
        page = ROOT / name
        for link in LINK.findall(CODE_SPAN.sub("", read_prose(page))):
            if not is_valid_link(link, page, page.parent):
                yield f"{name}: broken link to {link}"
    for line in run_git("grep", "-IoE", PAGE_REFERENCE, "--", ":!*.md", ":!journal"):
        name, reference = line.split(":")
        if not is_valid_link(reference, ROOT / name, ROOT):
            yield f"{name}: broken reference to {reference}"
    indexed_links = set(LINK.findall(read_prose(ROOT / "journal/README.md")))
    for name in run_git("ls-files", ":(glob)journal/decisions/*.md", ":(glob)journal/measurements/*.md", ":(glob)journal/*.md"):
        if name != "journal/README.md" and name.removeprefix("journal/") not in indexed_links:
            yield f"journal/README.md: no link to {name}"


if __name__ == "__main__":
    sys.exit("\n".join(find_errors()) or None)
