#!/usr/bin/env python3
"""Prints one JSON line per interval with this machine's CPU, disk and network counters, and those of its nodes.

`report-phases.py` reads the output. Samples are taken at multiples of the interval, so machines with equal clocks agree.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import socket
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
CLOSED_PORT = 9
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def read_machine() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = Counter({f"{state}_ms": int(count) * TICK_MS for state, count in zip(CPU_STATES, ticks, strict=False)})
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if Path("/sys/block", fields[2], "device").exists():
            counters.update(disk_written_bytes=int(fields[9]) * 512, disk_busy_ms=int(fields[12]))
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        for key, index in (("received_bytes", 0), ("received_packets", 1), ("sent_bytes", 8), ("sent_packets", 9)):
            counters[f"{name}.{key}"] = int(fields[index])
    return counters


def read_process(process_id: int) -> dict[str, int]:
    """`queued_ms` is the time for which threads were runnable, but had no core."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    counters = Counter(user_ms=int(fields[11]) * TICK_MS, system_ms=int(fields[12]) * TICK_MS)
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
            running_ns, queued_ns, _ = map(int, (task / "schedstat").read_text().split())
        except OSError:  # The thread has exited.
            continue
        counters.update({f"thread.{name}.running_ms": running_ns // 10**6, "queued_ms": queued_ns // 10**6})
    return counters


def read_node(port: int) -> dict[str, Any] | None:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/status", timeout=1) as response:
            status = json.load(response)
        counters = Counter(read_process(status["pid"]))
    except OSError:
        return None
    for lane in status["lanes"]:
        counters.update(lane["counters"])
        counters[f"lane.{lane['lane']}.busy_microseconds"] = lane["counters"].get("busy_microseconds", 0)
    return {"name": status["name"], "role": status["role"], "pid": status["pid"], "counters": +counters}


def measure_round_trips(peers: list[str], round_trips_us: list[int]) -> None:
    """A refused connection takes one round trip, and involves no program on the peer."""
    for address in itertools.cycle([socket.gethostbyname(peer) for peer in peers]):
        time.sleep(0.1)
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.settimeout(1)
            start_ns = time.monotonic_ns()
            probe.connect_ex((address, CLOSED_PORT))
            round_trips_us.append((time.monotonic_ns() - start_ns) // 1000)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ports", nargs="*", type=int, help="the HTTP ports of this machine's nodes")
    parser.add_argument("--interval", type=int, default=5, help="seconds")
    parser.add_argument("--peers", nargs="+", default=[], metavar="HOST", help="machines to which round trips are timed")
    arguments = parser.parse_args()
    round_trips_us: list[int] = []
    threading.Thread(target=measure_round_trips, args=(arguments.peers, round_trips_us), daemon=True).start()
    while True:
        time.sleep(arguments.interval - time.time() % arguments.interval)
        sample: dict[str, Any] = {"time": time.time(), "machine": read_machine()}
        sample["round_trips_us"] = [round_trips_us.pop() for _ in range(len(round_trips_us))]
        sample["nodes"] = [node for node in map(read_node, arguments.ports) if node]
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
