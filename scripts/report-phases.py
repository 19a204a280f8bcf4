#!/usr/bin/env python3
"""Prints where the time went in one period of a run, from the output of `record-machine.py` on each machine."""

import argparse
import json
import lzma
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

# `LATENCY_BUCKET_BOUNDS` of crates/state-machine/src/histogram.rs, with the lower bound of the first bucket.
BUCKET_BOUNDS_MS = (0, 1, 2.5, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10000, 10000)
SUM_SUFFIX = "_sum_microseconds"
# A machine is of the first kind whose counter has grown.
MACHINE_KINDS = {
    "cut leader": "replication_committed_blocks",
    "lane leader": f"stage_block_to_certificate{SUM_SUFFIX}",
    "validator": "storage_block_checks",
    "other storage": f"stage_push_to_applied{SUM_SUFFIX}",
    "workers": "rounds",
}

Rates = defaultdict[str, float]


@dataclass
class Machine:
    """All counters are per second. `nodes` sums those of the machine's nodes."""

    name: str
    system: Rates
    nodes: Rates
    by_node: dict[str, Rates]
    round_trips_ms: list[float]

    def get_kind(self) -> str:
        return next((kind for kind, counter in MACHINE_KINDS.items() if self.nodes[counter] > 0), "clients")

    def get_cores(self, *states: str) -> float:
        return sum(self.system[f"{state}_ms"] for state in states) / 1000

    def get_busy_cores(self) -> float:
        return self.get_cores("user", "nice", "system", "irq", "softirq")


def compute_rates(before: dict[str, int], after: dict[str, int], seconds: float) -> Rates:
    return defaultdict(float, {key: (value - before.get(key, 0)) / seconds for key, value in after.items()})


def sum_rates(parts: Iterable[Rates]) -> Rates:
    total: Counter[str] = Counter()
    for part in parts:
        total.update(part)
    return defaultdict(float, total)


def read_machine(path: Path, start_time: float, end_time: float) -> Machine:
    samples: list[dict[str, Any]] = [json.loads(line) for line in lzma.decompress(path.read_bytes()).splitlines()]
    before, after = (min(samples, key=lambda sample: abs(sample["time"] - time)) for time in (start_time, end_time))
    if (seconds := after["time"] - before["time"]) <= 0:
        raise SystemExit(f"{path} has no two samples between {start_time} and {end_time}")
    earlier = {node["pid"]: node["counters"] for node in before["nodes"]}
    by_node = {
        node["name"]: compute_rates(earlier[node["pid"]], node["counters"], seconds)
        for node in after["nodes"]
        if node["pid"] in earlier
    }
    system = compute_rates(before["machine"], after["machine"], seconds)
    period = (sample for sample in samples if before["time"] < sample["time"] <= after["time"])
    round_trips_ms = [time_us / 1000 for sample in period for time_us in sample["round_trips_us"]]
    return Machine(next(iter(by_node), "client"), system, sum_rates(by_node.values()), by_node, round_trips_ms)


def list_buckets(rates: Rates, stage: str) -> list[float]:
    return [rates[f"{stage}_bucket_{index}"] for index in range(len(BUCKET_BOUNDS_MS) - 1)]


def compute_mean_ms(rates: Rates, stage: str) -> float:
    return rates[stage + SUM_SUFFIX] / 1000 / max(sum(list_buckets(rates, stage)), 1e-9)


def interpolate_quantile_ms(buckets: list[float], quantile: float) -> float:
    remainder = quantile * sum(buckets)
    for count, lower, upper in zip(buckets, BUCKET_BOUNDS_MS, BUCKET_BOUNDS_MS[1:], strict=False):
        if 0 < count >= remainder:
            return lower + (upper - lower) * remainder / count
        remainder -= count
    return BUCKET_BOUNDS_MS[-1]


def format_spread(values: Iterable[float], digits: int = 1) -> str:
    """The values at half of the machines, at nine tenths, and at the last."""
    ordered = sorted(values)
    return " / ".join(f"{ordered[-(-len(ordered) * tenths // 10) - 1]:,.{digits}f}" for tenths in (5, 9, 10))


def print_table(columns: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (columns, ["---"] * len(columns), *rows):
        print("|", " | ".join(row), "|")
    print()


def format_stage(stage: str, machines: list[Machine], total: Rates) -> list[str]:
    buckets = list_buckets(total, stage)
    means = {machine.name: compute_mean_ms(machine.nodes, stage) for machine in machines if any(list_buckets(machine.nodes, stage))}
    times = [compute_mean_ms(total, stage), *(interpolate_quantile_ms(buckets, quantile) for quantile in (0.5, 0.99))]
    cells = [f"{sum(buckets):,.0f}", *(f"{time:,.1f}" for time in times), format_spread(means.values())]
    return [stage.removeprefix("stage_"), *cells, max(means, key=means.__getitem__)]


def format_round_trips(machines: list[Machine]) -> list[list[str]]:
    means = {machine.name: fmean(machine.round_trips_ms) for machine in machines if machine.round_trips_ms}
    ordered = sorted(time for machine in machines for time in machine.round_trips_ms)
    if not ordered:
        return []
    times = (fmean(ordered), ordered[len(ordered) // 2], ordered[len(ordered) * 99 // 100])
    cells = [*(f"{time:,.1f}" for time in times), format_spread(means.values()), max(means, key=means.__getitem__)]
    return [["network round trip", "", *cells]]


def format_kind(kind: str, machines: list[Machine], interface: str) -> list[str]:
    """The shares are means over the nine tenths of the machines that were least busy."""
    included = sorted(machines, key=Machine.get_busy_cores)[: -(-len(machines) * 9 // 10)]
    system, nodes = sum_rates(machine.system for machine in included), sum_rates(machine.nodes for machine in included)
    other_ms = 1000 * sum(map(Machine.get_busy_cores, included)) - nodes["user_ms"] - nodes["system_ms"]
    times_ms = [nodes["user_ms"], nodes["system_ms"], other_ms, system["iowait_ms"], system["steal_ms"], system["idle_ms"]]
    return [
        f"{len(machines)} {kind}",
        format_spread(map(Machine.get_busy_cores, machines), 2),
        *(f"{time_ms / sum(times_ms):.0%}" for time_ms in times_ms),
        f"{nodes['queued_ms'] / 1000 / len(included):.1f}",
        f"{system['disk_busy_ms'] / 1000 / len(included):.0%}",
        format_spread((machine.system[f"{interface}.sent_packets"] for machine in machines), 0),
        format_spread(machine.system[f"{interface}.sent_bytes"] / 1e6 for machine in machines),
    ]


def format_slow_machine(machine: Machine, interface: str) -> list[str]:
    counters = ("scheduler_assigned_messages", "compute_executed_slots")
    return [
        f"{machine.name} ({machine.get_kind()})",
        f"{machine.nodes['queued_ms'] / 1000:.1f}",
        f"{fmean(machine.round_trips_ms or [0]):.1f}",
        f"{machine.get_busy_cores():.2f}",
        f"{machine.get_cores('steal'):.2f}",
        f"{max((rates['thread.event-loop.running_ms'] for rates in machine.by_node.values()), default=0) / 1000:.0%}",
        *(f"{machine.nodes[counter]:,.0f}" for counter in counters),
        f"{machine.system[f'{interface}.received_packets']:,.0f}",
    ]


def print_report(machines: list[Machine], interface: str) -> None:
    total = sum_rates(machine.nodes for machine in machines)
    servers = [machine for machine in machines if machine.by_node]
    print(
        f"{total['scheduler_assigned_messages']:,.0f} messages/s in {total['scheduler_proposals']:,.0f} proposals/s.",
        f"The nodes' machines use {sum(map(Machine.get_busy_cores, servers)):.0f} cores,",
        f"and send {sum(machine.system[f'{interface}.sent_packets'] for machine in servers):,.0f} packets/s.\n",
    )
    stages = sorted({key.partition("_bucket_")[0] for key, rate in total.items() if "_bucket_" in key and rate > 0})
    columns = ["Phase", "Per second", "Mean, ms", "p50", "p99", "Machines' means: half / 90% / last", "Last"]
    print_table(columns, [*(format_stage(stage, machines, total) for stage in stages), *format_round_trips(servers)])
    kinds = {kind: [machine for machine in machines if machine.get_kind() == kind] for kind in (*MACHINE_KINDS, "clients")}
    columns = ["Machines", "Busy cores", "Computing", "Nodes' system calls", "Other", "Disk wait", "Stolen", "Idle"]
    columns += ["Threads waiting for a core", "Disk busy", "Packets/s sent", "MB/s sent"]
    print_table(columns, (format_kind(kind, members, interface) for kind, members in kinds.items() if members))
    columns = ["Machine of", "Threads waiting for a core", "Round trip, ms", "Busy cores", "Stolen", "Busiest event loop", "Assigned/s", "Executed/s"]
    slowest = sorted(servers, key=lambda machine: -machine.nodes["queued_ms"])[:8]
    print_table([*columns, "Packets/s received"], (format_slow_machine(machine, interface) for machine in slowest))
    messages = max(total["scheduler_assigned_messages"], 1)
    roles: dict[str, list[Rates]] = defaultdict(list)
    for machine in servers:
        for name, rates in machine.by_node.items():
            roles[name.rpartition("-")[0]].append(rates)
    rows = []
    for role, members in sorted(roles.items()):
        cpu_ms = sum(rates["user_ms"] + rates["system_ms"] for rates in members)
        events = sum(rates["events"] for rates in members)
        rows.append([role, f"{cpu_ms / 1000:.0f}", f"{cpu_ms * 1000 / messages:,.0f}", f"{events / messages:.1f}"])
    print_table(["Role", "Cores", "µs per message", "Events per message"], rows)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("recordings", nargs="+", type=Path, metavar="FILE.xz", help="one per machine")
    parser.add_argument("--period", nargs=2, type=float, required=True, metavar=("START", "END"), help="Unix times")
    parser.add_argument("--interface", default="eth0", help="the network interface of the nodes' traffic")
    arguments = parser.parse_args()
    print_report([read_machine(path, *arguments.period) for path in arguments.recordings], arguments.interface)
