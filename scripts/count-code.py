#!/usr/bin/env python3
"""Prints the source lines, test lines and timing constants of each crate at some commits, as a Markdown table.

journal/measurements/code-size.md defines the counts.
"""

import argparse
import io
import re
import subprocess
import tarfile
from collections import Counter
from pathlib import PurePosixPath

TEST_PATH_PARTS = {"tests", "testing", "benches", "examples"}
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+ \{.*?^\}", re.MULTILINE | re.DOTALL)
CONSTANT = re.compile(r"\bconst (\w+): (\w+) =([^;]*);")
TIME_WORDS = {"TIMEOUT", "INTERVAL", "DELAY", "PERIOD", "LEASE", "BACKOFF", "MS", "MILLISECONDS", "MICROSECONDS"}
OTHER_UNITS = ("_COUNT", "_BYTES", "_FACTOR", "_PERCENT", "_DIVISOR", "_EXPONENT", "_RATE")
COLUMNS = ("Source", "Tests", "Timing constants")


def count_lines(text: str) -> int:
    return sum(bool(line.strip()) for line in text.splitlines())


def is_timing_constant(name: str, type_name: str, value: str) -> bool:
    if name in ("SECOND", "MILLISECOND") or name.endswith(OTHER_UNITS):
        return False
    return type_name == "Duration" or "SECOND" in value or not TIME_WORDS.isdisjoint(name.split("_"))


def count_commit(commit: str) -> Counter[tuple[str, str]]:
    """Returns the counts by crate and column."""
    archive = subprocess.check_output(["git", "archive", commit, "crates", "sdk/rust-guest"])
    counts: Counter[tuple[str, str]] = Counter()
    with tarfile.open(fileobj=io.BytesIO(archive)) as files:
        for member in files:
            if not member.name.endswith(".rs") or (file := files.extractfile(member)) is None:
                continue
            _, crate, *parts = PurePosixPath(member.name).with_suffix("").parts
            text = file.read().decode()
            source = TEST_MODULE.sub("", text) if TEST_PATH_PARTS.isdisjoint(parts) else ""
            constant_count = sum(is_timing_constant(*match) for match in CONSTANT.findall(source))
            values = (count_lines(source), count_lines(text) - count_lines(source), constant_count)
            for column, value in zip(COLUMNS, values):
                counts.update({(f"`{crate}`", column): value, ("Total", column): value})
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commits", nargs="+")
    commit_counts = [count_commit(commit) for commit in parser.parse_args().commits]
    crates = sorted({crate for counts in commit_counts for crate, _ in counts} - {"Total"})
    print("| Crate |", " | ".join(COLUMNS), "|\n|", "--- | " * len(COLUMNS) + "--- |")
    for crate in [*crates, "Total"]:
        cells = (" → ".join(f"{counts[crate, column]:,}" for counts in commit_counts) for column in COLUMNS)
        print(f"| {crate} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
