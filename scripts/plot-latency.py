#!/usr/bin/env python3
"""Draws journal/measurements/latency.svg from journal/measurements/latency.csv, with a logarithmic latency axis."""

import math
from collections.abc import Iterator

from svg_chart import BOTTOM, LEFT, RIGHT, TOP, format_text, write_chart

SERIES = {"p50_ms": ("p50", "#1f6fb2"), "p99_ms": ("p99", "#c2571a")}
LATENCY_TICKS_MS = (10, 20, 50, 100, 200, 500, 1_000, 2_000, 5_000)
RATE_STEP = 50_000


def draw_elements(rows: list[dict[str, str]]) -> Iterator[str]:
    """Yields the SVG elements of a line chart with one point per offered rate."""
    rates = [int(row["offered_rate"]) for row in rows]
    max_latency = max(float(row["p99_ms"]) for row in rows)
    ticks = LATENCY_TICKS_MS[: sum(tick < max_latency for tick in LATENCY_TICKS_MS) + 1]

    def compute_x(rate: int) -> float:
        return LEFT + (RIGHT - LEFT - 10) * rate / max(rates)

    def compute_y(latency: float) -> float:
        return BOTTOM - (BOTTOM - TOP) * math.log(latency / ticks[0], ticks[-1] / ticks[0])

    yield format_text(10, 24, "Settlement time in ms against offered messages/s", "start")
    for tick in ticks:
        yield f'<path d="M{LEFT} {compute_y(tick):.0f}H{RIGHT}" stroke="#ddd"/>'
        yield format_text(LEFT - 8, compute_y(tick) + 4, f"{tick:,}", "end")
    for rate in range(0, max(rates) + 1, RATE_STEP):
        yield format_text(compute_x(rate), BOTTOM + 22, f"{rate:,}")
    for index, (column, (label, color)) in enumerate(SERIES.items()):
        points = " ".join(
            f"{compute_x(rate):.0f},{compute_y(float(row[column])):.0f}"
            for rate, row in zip(rates, rows, strict=True)
        )
        yield f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>'
        yield format_text(RIGHT, 24 + 18 * index, f"&#9632; {label}", "end", color)


if __name__ == "__main__":
    write_chart("journal/measurements/latency", draw_elements)
