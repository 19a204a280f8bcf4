#!/usr/bin/env python3
"""Draws the settlement p99 by second of `veract bench market --json` reports."""

import argparse
import html
import json
import math
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from svg_chart import BOTTOM, LEFT, RIGHT, TOP, format_text, write_svg

COLORS = ("#1f6fb2", "#c2571a", "#2a8a4a", "#8a4ab2")
TICKS_MS = [digit * 10**exponent for exponent in range(7) for digit in (1, 2, 5)]


@dataclass
class Series:
    label: str
    # The worst p99 among the reports, by second. It is infinite if too many bids did not settle.
    latencies_ms: dict[int, float]
    fault_times_s: set[float]


def read_series(argument: str) -> Series:
    """Reads the reports that `argument` names as [LABEL=]FILE,..."""
    label, _, names = argument.rpartition("=")
    series = Series(label or names, {}, set())
    for name in names.split(","):
        try:
            report = json.loads(Path(name).read_bytes())
            rows = [row for row in report["seconds"] if row["bid_count"]]
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise argparse.ArgumentTypeError(f"{name} is no benchmark report: {error!r}") from error
        for row in rows:
            earlier_ms = series.latencies_ms.get(row["second"], 1)
            series.latencies_ms[row["second"]] = max(earlier_ms, row["settlement_p99_ms"] or math.inf)
        period = report.get("fault_period") or {}
        series.fault_times_s |= {period[key] for key in ("start_s", "end_s") if period.get(key)}
    if not series.latencies_ms:
        raise argparse.ArgumentTypeError(f"{names} has no bids")
    return series


def draw_elements(title: str, all_series: list[Series], marks_s: list[float]) -> Iterator[str]:
    """Yields a line chart with a logarithmic latency axis. Infinite latencies lie on its top."""
    values = [value for series in all_series for value in series.latencies_ms.values()]
    finite = [value for value in values if math.isfinite(value)] or [1]
    ticks = TICKS_MS[
        sum(tick <= min(finite) for tick in TICKS_MS) - 1 : sum(tick <= max(finite) for tick in TICKS_MS) + 1
    ]
    duration_s = max(max(series.latencies_ms) for series in all_series) + 1

    def compute_x(time_s: float) -> float:
        return LEFT + (RIGHT - LEFT) * time_s / duration_s

    def compute_y(latency_ms: float) -> float:
        height = math.log(min(latency_ms, ticks[-1]) / ticks[0], ticks[-1] / ticks[0])
        return BOTTOM - (BOTTOM - TOP) * height

    yield format_text(10, 24, html.escape(title), "start")
    for tick in ticks:
        yield f'<path d="M{LEFT} {compute_y(tick):.0f}H{RIGHT}" stroke="#ddd"/>'
        yield format_text(LEFT - 8, compute_y(tick) + 4, f"{tick:,}", "end")
    step_s = next(step for step in TICKS_MS if 12 * step >= duration_s)
    for second in range(0, duration_s + 1, step_s):
        yield format_text(compute_x(second), BOTTOM + 22, str(second))
    for time_s in sorted(set(marks_s).union(*(series.fault_times_s for series in all_series))):
        yield f'<path d="M{compute_x(time_s):.0f} {TOP}V{BOTTOM}" stroke="#666" stroke-dasharray="4"/>'
    for index, series in enumerate(all_series):
        color = COLORS[index % len(COLORS)]
        points = " ".join(
            f"{compute_x(second + 0.5):.0f},{compute_y(latency_ms):.0f}"
            for second, latency_ms in sorted(series.latencies_ms.items())
        )
        yield f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>'
        yield format_text(RIGHT, 18 + 16 * index, f"&#9632; {html.escape(series.label)}", "end", color)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("series", nargs="+", type=read_series, metavar="[LABEL=]FILE,...")
    parser.add_argument("--out", type=Path, required=True, help="the SVG file to write")
    parser.add_argument("--title", default="Settlement p99 in ms by second")
    parser.add_argument(
        "--mark", type=float, action="append", default=[], help="the second of an external event"
    )
    arguments = parser.parse_args()
    if arguments.out.suffix != ".svg":
        parser.error(f"--out {arguments.out} must end in .svg")
    write_svg(arguments.out, draw_elements(arguments.title, arguments.series, arguments.mark))
