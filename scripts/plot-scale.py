#!/usr/bin/env python3
"""Draws journal/measurements/scale.svg from journal/measurements/scale.csv, with the standard library only."""

import math
from collections.abc import Iterator

from svg_chart import BOTTOM, LEFT, RIGHT, TOP, format_text, write_chart

SERIES = {"all": ("Full replication", "#1f6fb2"), "5": ("replication_factor = 5", "#c2571a")}
BAR_WIDTH = 64
GRID_STEP = 50_000


def draw_elements(rows: list[dict[str, str]]) -> Iterator[str]:
    """Yields the SVG elements of a bar chart with one group per node count."""
    node_counts = sorted({int(row["node_count"]) for row in rows})
    step_count = math.ceil(max(int(row["settled_rate"]) for row in rows) / GRID_STEP)
    pixels_per_message = (BOTTOM - TOP) / (step_count * GRID_STEP)
    centers = {
        count: LEFT + (RIGHT - LEFT) * (index + 0.5) / len(node_counts)
        for index, count in enumerate(node_counts)
    }
    yield format_text(10, 24, "Settled messages/s", "start")
    for rate in range(0, step_count * GRID_STEP + 1, GRID_STEP):
        y = BOTTOM - rate * pixels_per_message
        yield f'<path d="M{LEFT} {y:.0f}H{RIGHT}" stroke="#ddd"/>'
        yield format_text(LEFT - 8, y + 4, f"{rate:,}", "end")
    for count, x in centers.items():
        yield format_text(x, BOTTOM + 22, f"{count:,} nodes")
    for index, (replication, (label, color)) in enumerate(SERIES.items()):
        yield format_text(RIGHT, 24 + 18 * index, f"&#9632; {label}", "end", color)
        for row in (row for row in rows if row["replication"] == replication):
            rate = int(row["settled_rate"])
            x = centers[int(row["node_count"])] + (index - 1) * BAR_WIDTH
            y = BOTTOM - rate * pixels_per_message
            yield f'<path d="M{x:.0f} {BOTTOM}V{y:.0f}h{BAR_WIDTH - 2}V{BOTTOM}" fill="{color}"/>'
            yield format_text(x + BAR_WIDTH / 2, y - 5, f"{rate:,}")


if __name__ == "__main__":
    write_chart("journal/measurements/scale", draw_elements)
