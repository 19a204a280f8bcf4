#!/usr/bin/env python3
"""Prints what the storage nodes retain per day, from two lists of each node's files under a steady load.

Write a list, which may be compressed with xz, in the node's data directory:
    (date +%s.%N; find . -type f -printf '%s %b %p\\n')
"""

import argparse
import lzma
import re
import statistics
from collections import Counter
from pathlib import Path

# The first match counts. The other files do not grow with the history.
PARTS = {
    "fragments": r"/archive/",
    "cuts and control lane": r"/lane-6553\d/",
    "indexes": r"/lane-\d+/(index|rows)/",
    "Merkle nodes and manifests": r"/lane-\d+/(boundaries|upper-nodes|manifest-pages)/",
    "checkpoint objects": r"/objects/",
}
SECONDS_PER_DAY = 86_400
BLOCK_BYTES = 512


def read_list(path: Path) -> tuple[float, Counter[str]]:
    """Returns the time of a list, and the allocated bytes of each part."""
    with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as file:
        time, sizes = float(next(file)), Counter[str]()
        for _, block_count, name in (line.split(" ", 2) for line in file):
            if part := next((part for part, pattern in PARTS.items() if re.search(pattern, name)), None):
                sizes[part] += int(block_count) * BLOCK_BYTES
    return time, sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("first_name", help="the file name of the earlier list")
    parser.add_argument("second_name", help="the file name of the later list")
    parser.add_argument("directories", type=Path, nargs="+", help="one with both lists for each storage node")
    arguments = parser.parse_args()
    rates: dict[str, list[float]] = {part: [] for part in PARTS}
    for directory in arguments.directories:
        first_time, first_sizes = read_list(directory / arguments.first_name)
        second_time, second_sizes = read_list(directory / arguments.second_name)
        for part, values in rates.items():
            values.append((second_sizes[part] - first_sizes[part]) / (second_time - first_time) * SECONDS_PER_DAY / 1e9)
    rates["total"] = [sum(values) for values in zip(*rates.values(), strict=True)]
    print(f"{'GB per node and day':28} {'mean':>6} {'max':>6}")
    for part, values in rates.items():
        print(f"{part:28} {statistics.mean(values):6.1f} {max(values):6.1f}")


if __name__ == "__main__":
    main()
