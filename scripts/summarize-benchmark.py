#!/usr/bin/env python3
"""Prints one line for the JSON report of `veract bench market`, `chain` or `single` on standard input."""

import json
import sys


def format_latency(latency: dict[str, float | None]) -> str:
    values = (latency[percentile] for percentile in ("p50", "p99", "p999"))
    return "/".join("inf" if value is None else f"{value:.1f}" for value in values)


def main() -> None:
    report = json.load(sys.stdin)
    print(
        *sys.argv[1:],
        f"{report['messages_per_second']:.0f}/s",
        f"assign {format_latency(report['assignment_ms'])}",
        f"settle {format_latency(report['settlement_ms'])}",
        f"worst {report['worst_second_p99_ms']}",
        f"gap {report['hot_assignment_gap_ms']}",
        f"{report['cpu_us_per_message']:.0f}us",
        f"{report['stored_bytes_per_message']:.0f}B",
        f"{report['node_memory_bytes'] / 1e9:.1f}GB",
        f"unsettled {report['unsettled_count']}",
        f"audit {report['audit']}",
        *report["violations"][:1],
    )


if __name__ == "__main__":
    main()
