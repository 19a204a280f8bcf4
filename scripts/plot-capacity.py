#!/usr/bin/env python3
"""Draws journal/measurements/capacity.svg: the highest rate of capacity.csv with a p99 below 1 s, for each size."""

import math
from collections.abc import Iterator

from svg_chart import BOTTOM, LEFT, RIGHT, TOP, format_text, write_chart

BAR_WIDTH = 90
GRID_STEP = 100_000
MAX_P99_MS = 1_000


def draw_elements(rows: list[dict[str, str]]) -> Iterator[str]:
    rates: dict[int, int] = {}
    for row in rows:
        if float(row["p99_ms"]) < MAX_P99_MS:
            node_count = int(row["node_count"])
            rates[node_count] = max(rates.get(node_count, 0), int(row["offered_rate"]))
    top_rate = math.ceil(max(rates.values()) / GRID_STEP) * GRID_STEP
    pixels_per_message = (BOTTOM - TOP) / top_rate
    yield format_text(10, 24, "Highest tried rate with a p99 below 1 s, in messages/s", "start")
    for rate in range(0, top_rate + 1, GRID_STEP):
        y = BOTTOM - rate * pixels_per_message
        yield f'<path d="M{LEFT} {y:.0f}H{RIGHT}" stroke="#ddd"/>'
        yield format_text(LEFT - 8, y + 4, f"{rate:,}", "end")
    for index, (node_count, rate) in enumerate(sorted(rates.items())):
        x, y = LEFT + (RIGHT - LEFT) * (index + 0.5) / len(rates), BOTTOM - rate * pixels_per_message
        yield f'<path d="M{x - BAR_WIDTH / 2:.0f} {BOTTOM}V{y:.0f}h{BAR_WIDTH}V{BOTTOM}" fill="#1f6fb2"/>'
        yield format_text(x, y - 5, f"{rate:,}")
        yield format_text(x, BOTTOM + 22, f"{node_count:,} nodes")


if __name__ == "__main__":
    write_chart("journal/measurements/capacity", draw_elements)
