#!/usr/bin/env python3
"""Runs the loads of docs/performance.md with `veract bench market`, and prints one line for each."""

import argparse
import json
import subprocess
from typing import Any

LOADS = {
    "standard": "--duration 15",
    "overload": "--rate 400000 --duration 10",
    "tenfold": "--rate 600000 --duration 20",
    "kill-scheduler": "--fault kill-scheduler --fault-at 4 --duration 8",
    "pause-scheduler": "--fault pause-scheduler --fault-at 4 --duration 8",
    "kill-storage": "--fault kill-storage --fault-at 4 --duration 8",
    "pause-storage": "--fault pause-storage --fault-at 4 --duration 8",
    "kill-compute": "--fault kill-compute --fault-at 3 --duration 10",
    "pause-compute": "--fault pause-compute --fault-at 3 --duration 10",
    "kill-committee": "--fault kill-committee --fault-at 3 --fault-duration 4 --duration 18",
    "kill-all": "--fault kill-all --fault-at 5 --fault-duration 1 --duration 22",
    "bursts": "--burst-factor 3 --duration 10",
    "queries": "--query-rate 100000 --duration 3",
    "cold": "--cold-auctions 20000 --duration 10",
}


def format_numbers(*values: float | None) -> str:
    return "/".join("-" if value is None else f"{value:.0f}" for value in values)


def summarize_report(report: dict[str, Any]) -> str:
    """Latencies are in ms, as p50/p99/p99.9."""
    percentiles = ("p50", "p99", "p999")
    fields = {
        "ms": format_numbers(*(report["settlement_ms"][key] for key in percentiles)),
        "worst": format_numbers(report["worst_second_p99_ms"]),
        "unsettled": report["unsettled_count"],
    }
    if period := report.get("fault_period"):
        fields["recovery_s"] = format_numbers(*((period[key] or {}).get("recovery_s") for key in ("during", "after")))
    else:
        fields["non_hot"] = format_numbers(report["non_hot_settlement_ms"]["p99"])
        fields["k/s"] = format_numbers(report["messages_per_second"] / 1e3)
        fields["us"] = format_numbers(report["cpu_us_per_message"])
        fields["MB"] = format_numbers(report["node_memory_bytes"] / 1e6)
    for key in ("queries", "cold_auctions"):
        if requests := report.get(key):
            latencies = format_numbers(*(requests["latency_ms"][key] for key in percentiles))
            fields[key] = f"{latencies},failed:{requests['failed_count']}"
    return " ".join(f"{key}={value}" for key, value in fields.items()) + f" {report['audit']}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="a release build of veract")
    parser.add_argument("--load", action="append", choices=LOADS, help="run only this load; may be repeated")
    parser.add_argument("--skip-audit", action="store_true")
    parser.add_argument("--with-auditor", action="store_true", help="run the continuous auditor beside the nodes")
    arguments = parser.parse_args()
    for name in arguments.load or LOADS:
        command = [arguments.binary, "bench", "market", "--json", *LOADS[name].split()]
        command += ["--skip-audit"] if arguments.skip_audit else []
        command += [] if arguments.with_auditor else ["--no-auditor"]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        summary = summarize_report(json.loads(run.stdout)) if run.stdout else f"error: {run.stderr.strip()[:80]}"
        print(name, summary, flush=True)


if __name__ == "__main__":
    main()
