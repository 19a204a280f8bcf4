#!/usr/bin/env python3
"""Merges the `veract bench --with-samples --json` reports of one run's generators."""

import argparse
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

PERCENTILES = {"p50": 500, "p99": 990, "p999": 999, "max": 1000}


@dataclass
class Bids:
    count: int = 0
    assignment_us: list[int] = field(default_factory=list)
    settlement_us: list[int] = field(default_factory=list)

    def add_second(self, row: dict[str, Any]) -> None:
        self.count += row["bid_count"]
        self.assignment_us += row["assignment_us"]
        self.settlement_us += row["settlement_us"]


def read_report(name: str) -> dict[str, Any]:
    try:
        report: dict[str, Any] = json.loads(Path(name).read_bytes())
        Bids().add_second(report["seconds"][0])
    except (OSError, ValueError, LookupError, TypeError) as error:
        message = f"{name} is no report of `veract bench --with-samples --json`: {error!r}"
        raise argparse.ArgumentTypeError(message) from error
    return report


def compute_percentiles(latencies_us: list[int], count: int) -> dict[str, float | None]:
    """Uses the nearest rank. Those of the `count` bids without a latency have an infinite one, or None."""
    ordered = sorted(latencies_us)
    ranks = {name: -(-count * per_mille // 1000) for name, per_mille in PERCENTILES.items()}
    return {name: ordered[rank - 1] / 1000 if 0 < rank <= len(ordered) else None for name, rank in ranks.items()}


def summarize_second(second: int, bids: Bids) -> dict[str, float | None]:
    settlement = compute_percentiles(bids.settlement_us, bids.count)
    return {
        "second": second,
        "bid_count": bids.count,
        "assignment_p99_ms": compute_percentiles(bids.assignment_us, bids.count)["p99"],
        "settlement_p50_ms": settlement["p50"],
        "settlement_p99_ms": settlement["p99"],
    }


def merge_audits(reports: list[dict[str, Any]]) -> dict[str, Any]:
    """A bid may be absent from the logs only if its generator got no assignment for it."""
    absent, unassigned = (
        {nonce for report in reports for nonce in report.get(key, [])} for key in ("absent_nonces", "unassigned_nonces")
    )
    violations = [violation for report in reports for violation in report["violations"]]
    if lost := sorted(absent - unassigned):
        violations.append(f"{len(lost)} bids are in no log, and no report lists them as unassigned: {lost[:100]}")
    is_audited = any(report["audit"] != "skipped" for report in reports)
    audit = "failed" if violations else "passed" if is_audited else "skipped"
    return {"audit": audit, "violations": violations, "absent_count": len(absent)}


def merge_reports(reports: list[dict[str, Any]], period: range | None) -> dict[str, Any]:
    total = Bids()
    seconds: dict[int, Bids] = {}
    for report in reports:
        for row in report["seconds"]:
            if period is None or row["second"] in period:
                total.add_second(row)
                seconds.setdefault(row["second"], Bids()).add_second(row)
    return {
        "bid_count": total.count,
        "unsettled_count": total.count - len(total.settlement_us),
        "first_error": next((report["first_error"] for report in reports if report["first_error"]), None),
        "assignment_ms": compute_percentiles(total.assignment_us, total.count),
        "settlement_ms": compute_percentiles(total.settlement_us, total.count),
        **merge_audits(reports),
        "seconds": [summarize_second(second, seconds[second]) for second in sorted(seconds)],
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=read_report, metavar="FILE")
    parser.add_argument("--seconds", nargs=2, type=int, metavar=("START", "END"), help="excludes END")
    arguments = parser.parse_args()
    print(json.dumps(merge_reports(arguments.reports, range(*arguments.seconds) if arguments.seconds else None)))
