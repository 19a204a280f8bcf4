#!/usr/bin/env python3
"""Measures the takeover of a busy shard on a local network in which each scheduler has one core and at most one shard.

All schedulers stall for a part of the time, which lowers their capacity. From some second on, the hot process's home
stalls more, like a machine whose host withholds its cores, or is killed. It prints the p99 of each second, and each move of a shard.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from typing import Any

NODE_COUNTS = {"storage": 5, "scheduler": 18, "compute": 8}
STALL_PERIOD_S = 0.01
HOME_STALL_PERIOD_S = 0.05
MOVE_SYMBOLS = {"offering shards": ">", "a grant has timed out": "!"}
REPORTED_COUNTERS = ("compute_delivery_retries", "scheduler_misrouted_messages", "storage_slow_scheduler_moves", "storage_schedulers_replaced_by_escalation")


def create_network(arguments: argparse.Namespace, directory: Path) -> dict[str, int]:
    """Returns the port of each node. Its HTTP port is the next one."""
    names = [f"{role}-{index}" for role, count in NODE_COUNTS.items() for index in range(count)]
    ports = {name: arguments.first_port + 2 * index for index, name in enumerate(names)}
    text = f'admission = "open"\n[parameters]\nlane_count = 2\nshard_count = {arguments.shards}\n'
    for name, port in ports.items():
        text += f'[[nodes]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\nhosts = ["127.0.0.1"]\nport = {port}\n'
    (directory / "inventory.toml").write_text(text)
    command = [arguments.binary, "network", "init", "inventory.toml", "--out", "network"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return ports


def start_process(stack: ExitStack, command: list[str], **options: Any) -> subprocess.Popen[Any]:
    process = stack.enter_context(subprocess.Popen(command, **options))
    stack.callback(process.kill)
    return process


def read_status(port: int) -> Any:
    with urllib.request.urlopen(f"http://127.0.0.1:{port + 1}/status", timeout=5) as response:
        return json.load(response)


def start_nodes(arguments: argparse.Namespace, directory: Path, ports: dict[str, int], stack: ExitStack) -> dict[str, int]:
    """Returns the process id of each node."""
    cores, process_ids = sorted(os.sched_getaffinity(0)), {}
    for name in ports:
        prefix = ["taskset", "--cpu-list", str(cores.pop())] if name.startswith("scheduler") else []
        command = [*prefix, arguments.binary, "node", "--config", f"network/nodes/{name}/node.toml"]
        with (directory / f"{name}.log").open("wb") as log:
            process_ids[name] = start_process(stack, command, cwd=directory, stderr=log).pid
    time.sleep(5)
    return process_ids


def stall_processes(process_ids: list[int], share: float, period_s: float, load: subprocess.Popen[Any]) -> None:
    while load.poll() is None:
        for signal_number, part in ((signal.SIGSTOP, share), (signal.SIGCONT, 1 - share)):
            for process_id in process_ids:
                os.kill(process_id, signal_number)
            time.sleep(part * period_s)


def list_moves(directory: Path, start_time: float) -> list[str]:
    """Returns each offer since `start_time` as second:shard>scheduler, and each timeout as second:shard!scheduler."""
    lines = (line for path in directory.glob("storage-*.log") for line in path.read_text().splitlines() if line.startswith("{"))
    rows = [row for row in map(json.loads, lines) if row["message"] in MOVE_SYMBOLS]
    moves = []
    for row in sorted(rows, key=lambda row: row["timestamp"]):
        if (second := datetime.fromisoformat(row["timestamp"]).timestamp() - start_time) > 0:
            moves.append(f"{second:.1f}:{re.sub('[^0-9,]', '', row['shards'])}{MOVE_SYMBOLS[row['message']]}{row['scheduler']}")
    return moves


def run_load(arguments: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
    ports = create_network(arguments, directory)
    process_ids = start_nodes(arguments, directory, ports, stack)
    command = [arguments.binary, "bench", "market", "--network", "network/network.toml", "--json", "--timeout", "10"]
    command += ["--phases", arguments.phases] + ["--skip-audit"] * arguments.skip_audit
    with (directory / "report.json").open("wb") as output:
        load = start_process(stack, command, cwd=directory, stdout=output, stderr=subprocess.PIPE, text=True)
    assert load.stderr is not None
    home = next(line for line in load.stderr if "the hot process" in line).split()[-1]
    start_time = time.time()
    others = [process_id for name, process_id in process_ids.items() if name.startswith("scheduler") and name != home]
    threading.Thread(target=stall_processes, args=(others, arguments.stall_share, STALL_PERIOD_S, load), daemon=True).start()
    time.sleep(arguments.fault_at)
    if arguments.kill:
        os.kill(process_ids[home], signal.SIGKILL)
        del ports[home]
    else:
        stall_processes([process_ids[home]], arguments.home_stall_share, HOME_STALL_PERIOD_S, load)
    load.communicate()
    report, counters = json.loads((directory / "report.json").read_text()), Counter[str]()
    for port in ports.values():
        for lane in read_status(port)["lanes"]:
            counters.update(lane["counters"])
    print("p99 of each second:", *(round(row["settlement_p99_ms"] or -1) for row in report["seconds"]))
    print("moves:", *list_moves(directory, start_time))
    print(f"unsettled={report['unsettled_count']} audit={report['audit']}", *(f"{name}={counters[name]}" for name in REPORTED_COUNTERS))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath, help="a release build of veract")
    parser.add_argument("--phases", default="25000:14,80000:16", help="as for veract bench market")
    parser.add_argument("--shards", type=int, default=10)
    parser.add_argument("--fault-at", type=float, default=0, metavar="SECOND")
    parser.add_argument("--stall-share", type=float, default=0.5, help="the part of the time for which a scheduler is stopped")
    parser.add_argument("--home-stall-share", type=float, default=0.9, help="the same for the home, from the fault on")
    parser.add_argument("--kill", action="store_true", help="kill the home instead")
    parser.add_argument("--first-port", type=int, default=9_100)
    parser.add_argument("--skip-audit", action="store_true")
    parser.add_argument("--keep", type=Path, metavar="DIRECTORY", help="a new directory for the data and the logs")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = arguments.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(exist_ok=not arguments.keep)
        run_load(arguments, directory, stack)


if __name__ == "__main__":
    main()
