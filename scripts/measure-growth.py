#!/usr/bin/env python3
"""Grows a standard local cluster under `veract bench market`, and prints what clients saw.

Exits 1 if a bid stays unsettled, an audit fails, or a node's share of new processes is off by more than a factor of two.
"""

import argparse
import collections
import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

INITIAL_COUNTS = {"storage": 5, "compute": 5, "scheduler": 4}
SLOW_SECOND_MS = 1_000
SPAWN_COUNT = 1_000
CHILDREN_PER_MESSAGE = 100


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        command = [str(self.binary), *map(str, arguments), "--json", "--network", "network.toml"]
        return subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run_command(self, *arguments: object) -> Any:
        process = self.start_command(*arguments)
        output, errors = process.communicate()
        if process.returncode != 0:
            raise RuntimeError(f"veract {' '.join(map(str, arguments))}: {errors.strip()[-500:]}")
        return json.loads(output)

    def start_nodes(self) -> None:
        self.run_command("cluster", "up", "--dir", ".")

    def read_idle_notice(self) -> dict[str, Any] | None:
        status = json.loads(self.start_command("network", "status").communicate()[0])
        return next((problem for problem in status["problems"] if problem["kind"] == "idle_nodes"), None)

    def fetch_json(self, path: str) -> Any:
        url = self.run_command("cluster", "status", "--dir", ".")["nodes"][0]["http_url"]
        with urllib.request.urlopen(f"{url}/v1/{path}") as response:
            return json.load(response)


def grow_cluster(cluster: Cluster, arguments: argparse.Namespace) -> list[tuple[float, str]]:
    """Returns the time at which each step started, and the end of the last."""
    steps = []
    if arguments.lanes_first:
        steps.append((time.time(), "lanes"))
        cluster.run_command("network", "add-lanes", "--count", arguments.lanes_first)
    for role, initial_count in INITIAL_COUNTS.items():
        for _ in range(initial_count, getattr(arguments, role)):
            steps.append((time.time(), role))
            cluster.run_command("network", "add-node", "--role", role, "--host", "127.0.0.1")
            cluster.start_nodes()
    if notice := cluster.read_idle_notice():
        steps.append((time.time(), "lanes"))
        cluster.run_command(*re.findall(r"`veract ([^`]+)`", notice["remedy"])[0].split())
    return [*steps, (time.time(), "done")]


def spawn_processes(cluster: Cluster) -> dict[str, list[int]]:
    """Returns the shards of new processes, by whether a client or a process has spawned them."""
    owner = cluster.run_command("key", "generate", "--out", "user.key")["public_key"]
    parent = cluster.run_command("spawn", "example:stress", "--key", "user.key", "--shard", 0, "--wait")["process"]
    module = cluster.run_command("results", "--owner", owner)["module"]
    with ThreadPoolExecutor(8) as pool:
        spawns = pool.map(lambda _: cluster.run_command("spawn", "example:counter", "--key", "user.key"), range(SPAWN_COUNT))
        shards = {"clients": [int(spawn["process"][:4], 16) for spawn in spawns]}
    for _ in range(SPAWN_COUNT // CHILDREN_PER_MESSAGE):
        commands = ";".join([f"spawn {module} inherit echo"] * CHILDREN_PER_MESSAGE)
        cluster.run_command("send", parent, "--data", commands, "--key", "user.key", "--wait")
    lines = cluster.start_command("results", "--owner", owner, "--module", module).communicate()[0].splitlines()
    children = {json.loads(line)["process"] for line in lines} - {parent}
    return {**shards, "processes": [int(child[:4], 16) for child in children]}


def compute_shares(network: dict[str, Any], shards: list[int], role: str) -> list[float]:
    """Returns each added node's processes as a multiple of the mean of `role`."""
    views = {view["shard"]: view for lane in network["lanes"] for view in lane["shards"]}
    groups = ([views[shard]["holder"]] if role == "scheduler" else views[shard]["committee"] for shard in shards)
    counts = collections.Counter(node for group in groups for node in group)
    nodes = [node["id"] for node in network["nodes"] if node["role"] == role]
    return [counts[node] * len(nodes) / counts.total() for node in nodes[INITIAL_COUNTS[role] :]]


def print_load(name: str, process: subprocess.Popen[str], steps: list[tuple[float, str]], start_time: float) -> bool:
    output, errors = process.communicate()
    if not output:
        raise RuntimeError(f"veract bench market: {errors.strip()[-500:]}")
    report = json.loads(output)
    seconds = collections.defaultdict(list)
    for second in report["seconds"]:
        step = next((step for step_time, step in reversed(steps) if step_time < start_time + second["second"] + 1), "before")
        seconds[step].append(second["settlement_p99_ms"] or float("inf"))
    print(f"{name}: {report['bid_count']} bids, {report['unsettled_count']} unsettled, audit {report['audit']}")
    for step, values in seconds.items():
        slow_count = sum(value > SLOW_SECOND_MS for value in values)
        median = sorted(values)[len(values) // 2]
        print(f"  {step}: {len(values)} s, p99 median {median:.0f} worst {max(values):.0f} ms, {slow_count} s above 1 s")
    return process.returncode == 0


def measure_growth(cluster: Cluster, arguments: argparse.Namespace) -> bool:
    cluster.start_nodes()
    market = ["bench", "market", "--rate", arguments.rate, "--processes", arguments.processes]
    start_time = int(time.time()) + arguments.setup_time
    load = cluster.start_command(*market, "--duration", arguments.duration, "--start-at", start_time)
    try:
        time.sleep(start_time + 5 - time.time())
        steps = grow_cluster(cluster, arguments)
        is_passed = print_load("growth", load, steps, start_time)
    finally:
        load.kill()
    if steps[-1][0] > start_time + arguments.duration:
        print(f"the growth took until second {steps[-1][0] - start_time:.0f}; raise --duration")
        is_passed = False
    shards, network = spawn_processes(cluster), cluster.fetch_json("network")
    print(f"{len(network['lanes']) - 1} lanes, {sum(len(lane['shards']) for lane in network['lanes'])} shards")
    for spawner, role in ((spawner, role) for spawner in shards for role in ("scheduler", "compute")):
        shares = compute_shares(network, shards[spawner], role)
        print(f"  spawned by {spawner}, per added {role}: {min(shares):.2f} to {max(shares):.2f} of the mean")
        is_passed &= min(shares) >= 0.5 and max(shares) <= 2
    return print_load("a new market", cluster.start_command(*market, "--duration", 10), [(0, "done")], 0) and is_passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of veract")
    parser.add_argument("--scheduler", type=int, default=40, help="the final number of schedulers")
    parser.add_argument("--compute", type=int, default=50)
    parser.add_argument("--storage", type=int, default=11)
    parser.add_argument("--lanes-first", type=int, metavar="N", help="add N lanes before the nodes")
    parser.add_argument("--rate", type=int, default=20_000, help="messages per second")
    parser.add_argument("--processes", type=int, default=200_000)
    parser.add_argument("--duration", type=int, default=120, help="seconds of load, which must outlast the growth")
    parser.add_argument("--setup-time", type=int, default=15, help="seconds for spawning the market")
    parser.add_argument("--dir", type=Path, help="parent of the cluster's directory")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
        cluster = Cluster(arguments.binary.resolve(), Path(directory))
        try:
            is_passed = measure_growth(cluster, arguments)
        finally:
            cluster.run_command("cluster", "down", "--dir", ".")
    sys.exit(0 if is_passed else 1)


if __name__ == "__main__":
    main()
