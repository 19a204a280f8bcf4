#!/usr/bin/env python3
"""Measures the loads that follow the loss of half of a local cluster's compute units and of three storage nodes."""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

CLUSTER_OPTIONS = ["--storage", "11", "--compute", "6", "--schedulers", "3", "--no-auditor"]
LOST_COUNT = 3
SECONDS_AFTER_LOSS = 20
COUNTERS = ["compute_process_loads", "compute_preloaded_states", "compute_replayed_slots", "archive_local_copies"]


def run_cluster_command(arguments: argparse.Namespace, directory: str, *words: str) -> Any:
    command = [arguments.binary, "cluster", *words, "--dir", directory, "--json"]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def read_counters(nodes: list[dict[str, Any]]) -> Counter[str]:
    """Adds `read_ms`, the CPU time of the threads that read the disk."""
    counters: Counter[str] = Counter()
    for node in nodes:
        with urllib.request.urlopen(f"{node['http_url']}/metrics", timeout=30) as response:
            for name, count in re.findall(r"(?m)^veract_(\w+)_total\S* (\d+)$", response.read().decode()):
                counters[name] += int(count)
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            if (task / "comm").read_text().startswith("read"):
                counters["read_ms"] += int((task / "schedstat").read_text().split()[0]) // 10**6
    return counters


def measure_loss(arguments: argparse.Namespace, directory: str) -> None:
    nodes = run_cluster_command(arguments, directory, "status")["nodes"]
    units, storage = ([node for node in nodes if node["role"] == role] for role in ("compute", "storage"))
    lost = units[:LOST_COUNT] + storage[-LOST_COUNT:]
    survivors = [node for node in units + storage if node not in lost]
    command = [arguments.binary, "bench", "market", "--network", f"{directory}/network.toml", "--json"]
    command += f"--rate {arguments.rate} --processes {arguments.processes} --timeout 30".split()
    command += ["--duration", str(arguments.age + SECONDS_AFTER_LOSS)] + ["--skip-audit"] * arguments.skip_audit
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr is not None
        next(line for line in bench.stderr if "the hot process" in line)
        time.sleep(arguments.age)
        before = read_counters(survivors)
        for node in lost:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(SECONDS_AFTER_LOSS)
        counters = read_counters(survivors) - before
        report = json.loads(bench.communicate()[0])
    print("before the loss:", *(f"{name}={before[name]}" for name in ["archive_deleted_segments", COUNTERS[-1]]))
    print("after:", *(f"{name}={counters[name]}" for name in [*COUNTERS, "read_ms"]))
    latencies = [round(row["settlement_p99_ms"] or -1) for row in report["seconds"][arguments.age - 3 :]]
    print("p99 in ms, from 3 s before the loss; -1 if no bid settled:", *latencies)
    print(f"unsettled: {report['unsettled_count']}, audit: {report['audit']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath, help="a release build of veract")
    parser.add_argument("--archive-delay", default="5", help="seconds, or `never`")
    parser.add_argument("--age", type=int, default=100, help="seconds of load before the loss")
    parser.add_argument("--rate", type=int, default=30_000, help="messages per second")
    parser.add_argument("--processes", type=int, default=100_000)
    parser.add_argument("--dir", help="parent directory of the cluster")
    parser.add_argument("--skip-audit", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
        try:
            run_cluster_command(arguments, directory, "up", *CLUSTER_OPTIONS, "--archive-delay", arguments.archive_delay)
            measure_loss(arguments, directory)
        finally:
            run_cluster_command(arguments, directory, "down")


if __name__ == "__main__":
    main()
