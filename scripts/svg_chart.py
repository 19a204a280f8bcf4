"""The layout and output that the plots in docs/ and journal/ share."""

import csv
from collections.abc import Callable, Iterator
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent
WIDTH, HEIGHT = 640, 360
LEFT, RIGHT, TOP, BOTTOM = 70, 620, 60, 320


def format_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#222") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def write_chart(name: str, draw_elements: Callable[[list[dict[str, str]]], Iterator[str]]) -> None:
    """Writes NAME.svg with the elements for the rows of NAME.csv; `name` is relative to the repository."""
    with open(REPOSITORY_DIRECTORY / f"{name}.csv", newline="", encoding="utf-8") as file:
        write_svg(REPOSITORY_DIRECTORY / f"{name}.svg", draw_elements(list(csv.DictReader(file))))


def write_svg(path: Path, element_iterator: Iterator[str]) -> None:
    elements = "\n".join(element_iterator)
    attributes = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13"'
    background = f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    svg = f'<svg xmlns="http://www.w3.org/2000/svg" {attributes}>\n{background}\n{elements}\n</svg>\n'
    path.write_text(svg, encoding="utf-8")
