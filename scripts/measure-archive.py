#!/usr/bin/env python3
"""Measures the archive's figures of docs/performance.md on a local cluster, and prints one line for each."""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

CUTS_LANE = 65534
TIER_SIZE = 11
POLL_INTERVAL_S = 0.05
TIMEOUT_S = 600
OLD_SLOT_COUNT = 1_000
Json = dict[str, Any]


def wait_until(description: str, is_done: Callable[[], bool]) -> float:
    """Returns the seconds that it has waited."""
    start = time.monotonic()
    while not is_done():
        if time.monotonic() > start + TIMEOUT_S:
            raise TimeoutError(f"{description} took more than {TIMEOUT_S} s")
        time.sleep(POLL_INTERVAL_S)
    return time.monotonic() - start


def read_status(node: Json) -> Json:
    """Returns an empty status while the node does not answer."""
    try:
        with urllib.request.urlopen(node["http_url"] + "/status", timeout=5) as response:
            return dict(json.load(response))
    except OSError:
        return {}


def is_voting(node: Json) -> bool:
    """Whether the node is past the gate of the cuts, and follows their leader."""
    cuts = [lane for lane in read_status(node).get("lanes", []) if lane["lane"] == CUTS_LANE]
    return any(not lane["unready_reason"] and lane["gauges"]["replication_lag_blocks"] < 24 for lane in cuts)


def count_bytes(directory: str, pattern: str) -> int:
    return sum(path.stat().st_blocks * 512 for path in Path(directory).glob(pattern) if path.is_file())


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.nodes: list[Json] = []

    def run_command(self, command: str) -> list[Json]:
        arguments = [self.binary, *command.split(), "--json"]
        arguments += ["--dir", str(self.directory)] if command.startswith("cluster") else []
        environment = os.environ | {"VERACT_NETWORK": str(self.directory / "network.toml"), "VERACT_NO_AUDITOR": "true"}
        run = subprocess.run(arguments, env=environment, capture_output=True, text=True, check=False)
        if run.returncode:
            raise RuntimeError(f"`{command}` failed: {run.stderr[-300:]} {run.stdout[:300]}")
        return [json.loads(line) for line in run.stdout.splitlines()]

    def start_nodes(self, options: str = "") -> None:
        status = self.run_command(f"cluster up --timeout {TIMEOUT_S} {options}")[0]
        self.nodes = [node for node in status["nodes"] if node["role"] == "storage"]

    def create_tier(self, storage_count: int = TIER_SIZE) -> None:
        self.start_nodes(f"--storage {storage_count}" + (" --archive-delay 1" if storage_count >= TIER_SIZE else ""))

    def kill_node(self, node: Json) -> None:
        os.kill(node["pid"], signal.SIGKILL)
        wait_until("the exit", lambda: not read_status(node))

    def find_followers(self) -> list[Json]:
        """Returns the storage nodes that lead no log, those that validate the most lanes first."""
        lanes = {node["name"]: [lane["gauges"] for lane in read_status(node)["lanes"]] for node in self.nodes}
        nodes = [node for node in self.nodes if not any(lane.get("replication_is_leader") for lane in lanes[node["name"]])]
        return sorted(nodes, key=lambda node: -sum(lane.get("storage_validator_readiness", 0) for lane in lanes[node["name"]]))

    def wait_for_deletion(self) -> None:
        """Returns once no node has archived a file or deleted a segment for 5 s."""

        def list_files() -> list[Path]:
            return sorted(self.directory.glob("data/*/lane-*/segments/*"))

        def has_settled() -> bool:
            files = list_files()
            time.sleep(5)
            return files == list_files()

        wait_until("the deletion", has_settled)

    def verify_log(self) -> float:
        """Returns the seconds in which the only process is verified from slot 1."""
        process, start = self.run_command("processes")[0], time.monotonic()
        verdict = self.run_command(f"verify {process['process']} --level full")[0]
        assert verdict["valid"] and verdict["slot"] == process["last_slot"], verdict
        return time.monotonic() - start

    def time_old_slots(self) -> str:
        process, durations = self.run_command("processes")[0], []
        for slot in random.sample(range(1, process["last_slot"] // 2), OLD_SLOT_COUNT):
            url = f"{random.choice(self.nodes)['http_url']}/v1/processes/{process['process']}/log?from={slot}&to={slot}"
            start = time.monotonic()
            with urllib.request.urlopen(url) as response:
                assert [entry["slot"] for entry in json.load(response)["entries"]] == [slot]
            durations.append(1e3 * (time.monotonic() - start))
        percentiles = statistics.quantiles(durations, n=100)
        return f"{percentiles[49]:.1f}/{percentiles[98]:.1f} ms"


def write_log(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Writes one long log, and keeps the cluster's directory for `read-log` and `lose-half`."""
    cluster.create_tier(arguments.storage)
    duration = arguments.slots // arguments.rate
    report = cluster.run_command(f"bench single --rate {arguments.rate} --duration {duration} --skip-audit")[0]
    cluster.wait_for_deletion()
    segment_bytes = count_bytes(cluster.nodes[0]["data_directory"], "lane-*/segments/*")
    print(f"log: {report['message_count']} slots, {segment_bytes / 1e6:.0f} MB of segments left on one node")


def read_log(cluster: Cluster, _: argparse.Namespace) -> None:
    """Times reads of that log after a start, which has emptied the archive's caches."""
    cluster.start_nodes()
    print(f"old slot, p50/p99: {cluster.time_old_slots()}; full verification: {cluster.verify_log():.2f} s")


def lose_half(cluster: Cluster, _: argparse.Namespace) -> None:
    """Erases floor(n/2) disks of that cluster, and reads the log without those nodes."""
    cluster.start_nodes()
    random.shuffle(cluster.nodes)
    for _index in range(len(cluster.nodes) // 2):
        cluster.kill_node(node := cluster.nodes.pop())
        shutil.rmtree(node["data_directory"])
    print(f"without half of the disks: verified in {cluster.verify_log():.1f} s; old slot {cluster.time_old_slots()}")


def measure_size(cluster: Cluster, _: argparse.Namespace) -> None:
    """Stores messages with 40 kB of random bytes, and compares the growth of all files with theirs."""
    cluster.create_tier()
    sizes = []
    for duration in (20, 40):
        report = cluster.run_command(f"bench single --payload-bytes 40000 --rate 500 --duration {duration} --skip-audit")[0]
        cluster.wait_for_deletion()
        sizes.append([sum(count_bytes(node["data_directory"], files) for node in cluster.nodes) for files in ("**/*", "archive/**/*")])
    total, fragments = ((after - before) / (40_000 * report["message_count"]) for before, after in zip(*sizes, strict=True))
    print(f"stored per further payload byte: {total:.2f}, of which fragments {fragments:.2f}")


def time_restarts(cluster: Cluster) -> str:
    """Restarts five storage nodes in turn, and returns the medians."""
    rows = []
    for index in range(5):
        cluster.kill_node(cluster.nodes[index])
        start = time.monotonic()
        cluster.start_nodes()
        duration, process = time.monotonic() - start, Path(f"/proc/{cluster.nodes[index]['pid']}")
        time.sleep(2)
        resident_bytes = int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
        rows.append((duration, resident_bytes / 1e6, len(list((process / "fd").iterdir()))))
    return "{:.2f} s to /ready, {:.0f} MB, {} open files".format(*map(statistics.median, zip(*rows, strict=True)))


def erase_node(cluster: Cluster, load: str) -> str:
    """Erases a follower 15 s into a load, and compares the bids' p99 before and during its refill."""
    with ThreadPoolExecutor() as pool:
        start_time = int(time.time()) + 15
        report = pool.submit(cluster.run_command, f"{load} --duration 50 --start-at {start_time}")
        time.sleep(start_time + 15 - time.time())
        cluster.kill_node(node := cluster.find_followers()[0])
        shutil.rmtree(node["data_directory"])
        erased_at, started = time.time(), pool.submit(cluster.start_nodes)
        vote_s = wait_until("the first vote", lambda: is_voting(node))
        started.result()
        ready_s = time.time() - erased_at
        seconds = [second["settlement_p99_ms"] for second in report.result()[0]["seconds"]]
    first = int(erased_at - start_time)
    before, during = seconds[3:15], seconds[first : first + int(ready_s) + 1]
    p99 = " -> ".join(f"{statistics.median(part):.0f} (max {max(part):.0f})" for part in (before, during))
    series = " ".join(f"{value:.0f}" for value in during[:20])
    return f"votes after {vote_s:.1f} s, ready after {ready_s:.0f} s, p99 per second {p99} ms: {series}"


def lose_validators(cluster: Cluster, load: str, lost_count: int) -> str:
    """Kills validators of lane 0 at 10 s into a load, and returns the slowest bid."""
    is_validator = [read_status(node)["lanes"][0]["gauges"]["storage_validator_readiness"] > 0 for node in cluster.nodes]
    with ThreadPoolExecutor() as pool:
        start_time = int(time.time()) + 15
        report = pool.submit(cluster.run_command, f"{load} --duration 15 --start-at {start_time}")
        time.sleep(start_time + 10 - time.time())
        for node in list(itertools.compress(cluster.nodes, is_validator))[:lost_count]:
            os.kill(node["pid"], signal.SIGKILL)
        return "slowest bid {settlement_ms[max]:.0f} ms, {unsettled_count} unsettled".format_map(report.result()[0])


def measure_starts(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Restarts nodes at one and ten times a history of large messages, which add little admission state."""
    cluster.create_tier()
    for duration in (arguments.seconds, 9 * arguments.seconds):
        cluster.run_command(f"bench single --payload-bytes 40000 --rate 300 --duration {duration} --skip-audit")
        cluster.wait_for_deletion()
        print(f"after {duration} s more: {time_restarts(cluster)}", flush=True)


def measure_age(cluster: Cluster, arguments: argparse.Namespace) -> None:
    """Runs the market, restarts nodes at one and ten times --seconds, erases nodes, and kills validators."""
    cluster.create_tier()
    load = f"bench market --rate {arguments.rate} --processes 20000 --skip-audit"
    for duration in (arguments.seconds, 9 * arguments.seconds):
        cluster.run_command(f"{load} --duration {duration}")
        cluster.wait_for_deletion()
        print(f"after {duration} s more: {time_restarts(cluster)}", flush=True)
    for _ in range(arguments.erasures):
        print(f"erased node: {erase_node(cluster, load)}", flush=True)
    print(f"{arguments.lost_validators} lost validators: {lose_validators(cluster, load, arguments.lost_validators)}")


def main() -> None:
    steps = {step.__name__.replace("_", "-"): step for step in (write_log, read_log, lose_half, measure_size, measure_starts, measure_age)}
    descriptions = "\n".join(f"{name}: {step.__doc__}" for name, step in steps.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=descriptions, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary", help="a release build of veract")
    parser.add_argument("directory", type=Path, help="the cluster's directory, which stays")
    parser.add_argument("step", choices=steps)
    parser.add_argument("--storage", type=int, default=TIER_SIZE, help="the storage nodes of write-log")
    parser.add_argument("--slots", type=int, default=20_000_000, help="the length of that log")
    parser.add_argument("--rate", type=int, default=60_000, help="messages per second")
    parser.add_argument("--seconds", type=int, default=20, help="the first history of measure-starts and measure-age")
    parser.add_argument("--lost-validators", type=int, default=5, help="those that measure-age kills at its end")
    parser.add_argument("--erasures", type=int, default=3, help="the nodes that measure-age erases in turn")
    arguments = parser.parse_args()
    cluster = Cluster(arguments.binary, arguments.directory)
    try:
        steps[arguments.step](cluster, arguments)
    finally:
        cluster.run_command("cluster down")


if __name__ == "__main__":
    main()
