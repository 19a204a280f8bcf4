#!/usr/bin/env python3
"""Measures the auditor beside `bench market` on a new local cluster, and prints one line of JSON.

`baseline` runs no auditor. `follow` reports its lag and cost. `restart` kills it under load, and times its return.
`collusion` makes compute units lie during the load, and times their conviction and the repair.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

MAX_LAG_MS = 2_000
RESTART_LIMIT_S = 10
TIMEOUT_S = 30
COLLUSION_DELAY_S = 8


class Run:
    def __init__(self, options: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
        self.options, self.directory, self.stack = options, directory, stack
        self.executable = options.build_directory.resolve() / "veract"
        self.statuses: list[dict[str, Any]] = []
        os.environ["VERACT_NETWORK"] = str(directory / "network.toml")

    def run_json(self, *arguments: str) -> Any:
        command = [self.executable, *arguments, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, cwd=self.directory, check=False).stdout)

    def start_process(self, *command: str | Path, stderr: int | None = None) -> subprocess.Popen[str]:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr, cwd=self.directory, text=True)
        self.stack.callback(process.kill)
        return process

    def start_auditor(self) -> subprocess.Popen[str]:
        # With the cluster's pid file, the benchmark reports its CPU time.
        options = ["--state-directory", self.options.state_directory, "--pid-file", "auditor.pid", "--json"]
        process = self.start_process(self.executable, "audit", "--follow", *options)
        statuses: list[dict[str, Any]] = []
        threading.Thread(target=statuses.extend, args=[map(json.loads, process.stdout or [])], daemon=True).start()
        self.statuses = statuses
        return process

    def start_load(self) -> subprocess.Popen[str]:
        """Returns once the processes are spawned."""
        options = [f"--{name}={getattr(self.options, name)}" for name in ["rate", "processes", "duration"]]
        command = ["bench", "market", "--skip-audit", "--json", *options]
        process = self.start_process(self.executable, *command, stderr=subprocess.PIPE)
        next(line for line in process.stderr or [] if "running the load" in line)
        return process

    def measure_load(self) -> dict[str, Any]:
        auditor = self.start_auditor() if self.options.mode == "follow" else None
        load = self.start_load()
        first_index = len(self.statuses) + 1
        report = json.loads(load.communicate()[0])
        names = ["cpu_us_per_message", "auditor_cpu_us_per_message", "auditor_memory_bytes", "unsettled_count"]
        result = {name: report[name] for name in [*names, "settlement_ms", "worst_second_p99_ms"]}
        if auditor:
            result["max_lag_ms"] = max(status["lag_ms"] for status in self.statuses[first_index:])
            result["last_status"] = self.statuses[-1]
        return result

    def measure_restart(self) -> dict[str, Any]:
        auditor = self.start_auditor()
        self.start_load()
        time.sleep(max(0, self.options.duration - RESTART_LIMIT_S))
        auditor.kill()
        auditor.wait()
        start_time, slot_count = time.time(), self.statuses[-1]["slot_count"]
        self.start_auditor()
        while time.time() - start_time < TIMEOUT_S:
            if any(status["audited_time"] / 1e6 > start_time and status["lag_ms"] < MAX_LAG_MS for status in self.statuses[:]):
                break
            time.sleep(0.05)
        return {"restart_s": round(time.time() - start_time, 1), "slot_count": slot_count}

    def measure_collusion(self, nodes: list[dict[str, Any]]) -> dict[str, Any]:
        colluders = [node for node in nodes if node["role"] == "compute"][: self.options.colluders]
        for node in colluders:
            os.kill(node["pid"], 9)
            time.sleep(0.2)
            options = ["--config", node["config"], "--behavior", self.options.behavior, "--start-file", "collusion"]
            self.start_process(self.executable.with_name("veract-blackbox"), "node", *options, stderr=subprocess.DEVNULL)
        self.start_auditor()
        load = self.start_load()
        time.sleep(COLLUSION_DELAY_S)
        first_index = len(self.statuses)
        (self.directory / "collusion").touch()
        start_time, conviction_times = time.monotonic(), dict[str, float]()
        while time.monotonic() - start_time < TIMEOUT_S and len(conviction_times) < len(colluders):
            for conviction in self.run_json("dispute", "list"):
                for culprit in conviction["culprits"]:
                    conviction_times.setdefault(str(culprit), round(time.monotonic() - start_time, 2))
            time.sleep(0.1)
        names = [node["name"] for node in colluders]
        # The auditor prints one status a second. The repair counts only if it ends during the load.
        time.sleep(max(0, start_time + self.options.duration - COLLUSION_DELAY_S - time.monotonic()))
        counts = [status["overdue_delivery_count"] for status in self.statuses[first_index:]]
        repair_s = 1 + max((index + 1 for index, count in enumerate(counts) if count > 0), default=0)
        max_lag_ms = max(status["lag_ms"] for status in self.statuses[first_index:])
        load.kill()
        audit = self.run_json("audit")
        return {
            "behavior": self.options.behavior,
            "colluders": names,
            "conviction_s": conviction_times,
            "repair_s": repair_s if repair_s <= len(counts) else None,
            "overdue_counts": counts,
            "max_lag_ms": max_lag_ms,
            "audit": {name: audit.get(name) for name in ["refuted_count", "violation_count", "in_flight_count"]},
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["baseline", "follow", "restart", "collusion"])
    parser.add_argument("--build-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--rate", type=int, default=60_000)
    parser.add_argument("--processes", type=int, default=200_000)
    parser.add_argument("--duration", type=int, default=60)
    parser.add_argument("--state-directory", default="auditor", help="relative to the cluster's directory")
    parser.add_argument("--behavior", default="alter-messages")
    parser.add_argument("--colluders", type=int, default=2)
    options = parser.parse_args()
    with ExitStack() as stack:
        run = Run(options, Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)
        stack.callback(run.run_json, "cluster", "down", "--dir", ".")
        # The units that remain must fill the committees.
        unit_count = max(5, options.colluders + 3) if options.mode == "collusion" else 5
        nodes = run.run_json("cluster", "up", "--dir", ".", "--no-auditor", f"--compute={unit_count}")["nodes"]
        if options.mode == "collusion":
            result = run.measure_collusion(nodes)
        else:
            result = run.measure_restart() if options.mode == "restart" else run.measure_load()
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
