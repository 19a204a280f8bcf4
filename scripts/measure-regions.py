#!/usr/bin/env python3
"""Runs a network in three regions on this machine, cuts one off under load, and prints the others' p99 by second.

Each region is a network namespace whose only link is a TUN device. This script forwards the packets between
them after a delay. It needs root, `ip` and `nsenter`.
"""

import argparse
import ctypes
import fcntl
import json
import multiprocessing
import os
import select
import struct
import subprocess
import tempfile
import time
from collections import deque
from contextlib import ExitStack
from pathlib import Path
from typing import Any

REGIONS = range(3)
ROUND_TRIPS_MS = [[0, 60, 80], [60, 0, 140], [80, 140, 0]]
SET_UP_SECONDS = 12
CLONE_NEWNET, TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x40000000, 0x400454CA, 0x1001
# The last byte of the destination in an IPv4 header.
DESTINATION_OFFSET = 19


def get_address(region: int) -> str:
    return f"198.18.0.{region + 1}"


def start_process(stack: ExitStack, command: list[str], **options: Any) -> "subprocess.Popen[bytes]":
    process = stack.enter_context(subprocess.Popen(command, **options))
    stack.callback(process.kill)
    return process


def create_region(stack: ExitStack, region: int) -> tuple[int, list[str]]:
    """Moves this process into a new namespace. Returns its device, and the prefix of a command that runs there."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN_WITHOUT_HEADER))
    commands = f"link set lo up\nlink set wan up mtu 60000 txqueuelen 20000\naddr add {get_address(region)}/24 dev wan"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    holder = start_process(stack, ["sleep", "infinity"])
    return device, ["nsenter", "--net", "--target", str(holder.pid)]


def forward_packets(devices: list[int], source: int, isolated: Any) -> None:
    queues: list[deque[tuple[float, bytes]]] = [deque() for _ in REGIONS]
    while True:
        next_due = min((queue[0][0] for queue in queues if queue), default=time.monotonic() + 1)
        if select.select([devices[source]], [], [], max(next_due - time.monotonic(), 0))[0]:
            packet = os.read(devices[source], 65536)
            target = packet[DESTINATION_OFFSET] - 1
            if packet[0] >> 4 == 4 and target in REGIONS and isolated.value not in (source, target):
                queues[target].append((time.monotonic() + ROUND_TRIPS_MS[source][target] / 2000, packet))
        for device, queue in zip(devices, queues, strict=True):
            while queue and queue[0][0] <= time.monotonic():
                os.write(device, queue.popleft()[1])


def create_network(arguments: argparse.Namespace, directory: Path) -> dict[str, int]:
    """Returns the region of each node."""
    counts = {"storage": arguments.storage, "scheduler": arguments.schedulers, "compute": arguments.compute}
    nodes = {f"{role}-{site}-{index}": site for role in counts for site in REGIONS for index in range(counts[role])}
    text = f'admission = "open"\n[parameters]\nlane_count = 6\n[settings]\ncolocated_node_count = {len(nodes)}\n'
    for name, region in nodes.items():
        text += f'[[nodes]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\n'
        text += f'hosts = ["{get_address(region)}"]\nsite = "region-{region}"\n'
    (directory / "inventory.toml").write_text(text)
    command = [arguments.binary, "network", "init", "inventory.toml", "--out", "network"]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    return nodes


def run_load(arguments: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
    devices, prefixes = zip(*[create_region(stack, region) for region in REGIONS], strict=True)
    isolated = multiprocessing.RawValue("i", -1)
    for source in REGIONS:
        multiprocessing.Process(target=forward_packets, args=(devices, source, isolated), daemon=True).start()
    for name, region in create_network(arguments, directory).items():
        command = [arguments.binary, "node", "--config", f"network/nodes/{name}/node.toml"]
        with (directory / f"{name}.log").open("wb") as log:
            start_process(stack, prefixes[region] + command, cwd=directory, stderr=log)
    time.sleep(8)
    start_time = int(time.time()) + SET_UP_SECONDS
    cut_at, return_at, duration = arguments.seconds
    command = [arguments.binary, "bench", "market", "--network", "network/network.toml", "--json", "--with-samples"]
    command += f"--rate {arguments.rate} --processes {arguments.rate} --duration {duration} --timeout 120".split()
    command += f"--seed {start_time} --start-at {start_time} --generator-count 3 --generator-index".split()
    generators = []
    for region in REGIONS:
        with (directory / f"{region}.json").open("wb") as report, (directory / f"{region}.log").open("wb") as log:
            generator = prefixes[region] + command + [str(region)]
            generators.append(start_process(stack, generator, cwd=directory, stdout=report, stderr=log))
    for second, region in [(cut_at, arguments.region), (return_at, -1)]:
        time.sleep(max(start_time + second - time.time(), 0))
        isolated.value = region
    for process in generators:
        process.wait()
    print(f"the load began at Unix time {start_time}")


def merge_reports(directory: Path, regions: list[int]) -> Any:
    command = [Path(__file__).with_name("merge-reports.py"), *(directory / f"{region}.json" for region in regions)]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def print_summary(arguments: argparse.Namespace, directory: Path) -> None:
    others = merge_reports(directory, [region for region in REGIONS if region != arguments.region])
    latencies = [round(row["settlement_p99_ms"] or -1) for row in others["seconds"]]
    cut_at, return_at, _ = arguments.seconds
    # A bid that is under way also meets the event.
    phases = {"before": (0, cut_at - 2), "loss": (cut_at - 2, return_at - 1), "return": (return_at - 1, None)}
    for name, (start, end) in phases.items():
        print(f"{name}: worst {max(latencies[start:end])} ms of {latencies[start:end]}")
    total = merge_reports(directory, list(REGIONS))
    print(f"unsettled: {total['unsettled_count']}, audit: {total['audit']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath, help="a release build of veract")
    parser.add_argument("--region", type=int, choices=REGIONS, default=2, help="the one that is cut off")
    parser.add_argument("--seconds", type=int, nargs=3, default=[10, 25, 45], metavar=("CUT", "RETURN", "END"))
    parser.add_argument("--rate", type=int, default=6000, help="messages per second")
    for role, count in [("storage", 4), ("schedulers", 3), ("compute", 4)]:
        parser.add_argument(f"--{role}", type=int, default=count, help="nodes per region")
    parser.add_argument("--keep", type=Path, metavar="DIRECTORY", help="a new directory for the data and the logs")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = arguments.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory.mkdir(exist_ok=not arguments.keep)
        run_load(arguments, directory, stack)
        print_summary(arguments, directory)


if __name__ == "__main__":
    main()
