#!/usr/bin/env python3
"""Measures what dormant processes cost a local cluster: memory, a scheduler's failover, and a restart.

It uses only commands that every release has, so that releases can be compared.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

ROLES = ("storage", "scheduler", "compute")
MARKET_OPTIONS = ["--processes", "2000", "--rate", "6000"]
SHORT_MARKET_OPTIONS = [*MARKET_OPTIONS, "--duration", "12"]
FAULT_DELAY_S = 6


class Cluster:
    def __init__(self, binary: str, directory: str) -> None:
        self.binary, self.directory = binary, directory
        usage = subprocess.check_output([binary, "cluster", "up", "--help"], text=True)
        self.up_options = ["--timeout", "600"] + (["--no-auditor"] if "--no-auditor" in usage else [])

    def run_command(self, name: str, *options: str) -> Any:
        command = [self.binary, "cluster", name, "--dir", self.directory, "--json", *options]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        # The status fails while a node is down.
        if run.returncode and name != "status":
            raise SystemExit(f"cluster {name} failed: {run.stderr[-500:]}")
        return json.loads(run.stdout)

    def start_nodes(self) -> float:
        """Returns the seconds until all nodes are ready."""
        start_time = time.monotonic()
        self.run_command("up", *self.up_options)
        return time.monotonic() - start_time

    def list_nodes(self) -> list[dict[str, Any]]:
        return list(self.run_command("status")["nodes"])

    def measure_memory(self) -> dict[str, int]:
        """Returns the mean resident bytes of each role's nodes."""
        sizes: dict[str, list[int]] = {role: [] for role in ROLES}
        for node in self.list_nodes():
            page_count = int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
            sizes[node["role"]].append(page_count * os.sysconf("SC_PAGE_SIZE"))
        return {role: sum(values) // len(values) for role, values in sizes.items()}

    def start_bench(self, *options: str) -> subprocess.Popen[str]:
        command = [self.binary, "bench", *options, "--json", "--network", f"{self.directory}/network.toml"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def read_report(bench: subprocess.Popen[str]) -> Any:
    output, errors = bench.communicate()
    if not output:
        raise SystemExit(errors[-500:])
    return json.loads(output)


def format_memory(sizes: dict[str, int]) -> str:
    return " ".join(f"{role}={size / 1e6:.0f}MB" for role, size in sizes.items())


def summarize_market(report: Any) -> str:
    latency, worst = report["settlement_ms"], report["worst_second_p99_ms"]
    return f"p50={latency['p50']:.0f}ms worst_second={worst:.0f}ms unsettled={report['unsettled_count']} {report['audit']}"


def measure_failover(cluster: Cluster) -> None:
    pids = {node["name"]: node["pid"] for node in cluster.list_nodes()}
    bench = cluster.start_bench("market", *SHORT_MARKET_OPTIONS, "--skip-audit")
    assert bench.stderr is not None
    home = next(line for line in bench.stderr if "the hot process" in line).split()[-1]
    time.sleep(FAULT_DELAY_S)
    os.kill(pids[home], signal.SIGKILL)
    print("failover", summarize_market(read_report(bench)), flush=True)
    cluster.start_nodes()


def measure_restart(cluster: Cluster) -> None:
    for node in cluster.list_nodes():
        os.kill(node["pid"], signal.SIGKILL)
    while any(node["pid"] for node in cluster.list_nodes()):
        time.sleep(0.1)
    print(f"restart {cluster.start_nodes():.1f}s", format_memory(cluster.measure_memory()), flush=True)


def measure_growth(cluster: Cluster, counts: list[int], wait_s: int) -> None:
    previous_count, previous_sizes = 0, None
    for count in counts:
        options = ["--processes", str(count - previous_count), "--rate", "10", "--duration", "1", "--skip-audit"]
        report = read_report(cluster.start_bench("chain", *options))
        # Without blocks, a lane would not forget the ids of the expired spawns.
        market = read_report(cluster.start_bench("market", *MARKET_OPTIONS, "--duration", str(wait_s), "--skip-audit"))
        sizes = cluster.measure_memory()
        print(f"{count} processes after {report['setup_s']:.0f}s of spawns:", format_memory(sizes))
        print("market", summarize_market(market), flush=True)
        if previous_sizes:
            slopes = {role: (sizes[role] - previous_sizes[role]) / (count - previous_count) for role in ROLES}
            # Each scheduler holds only its share of the processes.
            slopes["scheduler"] *= sum(node["role"] == "scheduler" for node in cluster.list_nodes())
            print("bytes per process:", " ".join(f"{role}={slope:.1f}" for role, slope in slopes.items()), flush=True)
        previous_count, previous_sizes = count, sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="a release build of veract")
    parser.add_argument("--counts", type=int, nargs="+", default=[2_000_000, 10_000_000], help="ascending totals")
    parser.add_argument("--wait", type=int, default=90, help="seconds of the market before each sample")
    parser.add_argument("--compute-memory-mib", type=int, default=2048)
    parser.add_argument("--repeats", type=int, default=3, help="of the failover and the restart")
    parser.add_argument("--dir", help="parent directory of the cluster")
    parser.add_argument("--skip-audit", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
        cluster = Cluster(arguments.binary, directory)
        try:
            cluster.start_nodes()
            units = [node for node in cluster.list_nodes() if node["role"] == "compute"]
            cluster.run_command("down")
            for config in (Path(unit["config"]) for unit in units):
                config.write_text(f"{config.read_text()}compute_memory_mib = {arguments.compute_memory_mib}\n")
            cluster.start_nodes()
            measure_growth(cluster, arguments.counts, arguments.wait)
            for measure in [measure_failover, measure_restart]:
                for _ in range(arguments.repeats):
                    measure(cluster)
            options = ["--skip-audit"] if arguments.skip_audit else []
            report = read_report(cluster.start_bench("market", *SHORT_MARKET_OPTIONS, *options))
            print("afterwards", summarize_market(report))
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    main()
