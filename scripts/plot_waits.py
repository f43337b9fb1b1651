#!/usr/bin/env python3
"""Draws docs/wait-against-load.svg from the CSV beside it, whose rows are trials of `quorumwatch-compare`."""

import csv
from collections import defaultdict
from collections.abc import Iterator
from math import log10
from pathlib import Path
from statistics import median

DATA = Path(__file__).resolve().parents[1] / "docs/wait-against-load.csv"
COLOURS = {"quorumwatch": "#0072b2", "PostgreSQL": "#d55e00", "etcd": "#666666"}
WIDTH, HEIGHT, MARGIN, TOP, BOTTOM = 300, 220, 56, 34, 46
TOP_RATE, DECADES = 23_000, 4


def x(rate: float) -> float:
    return round(WIDTH * rate / TOP_RATE, 1)


def y(wait_ms: float) -> float:
    return round(HEIGHT * (1 - log10(wait_ms) / DECADES), 1)


def text(left: float, top: float, words: str, anchor: str = "middle", colour: str = "#222") -> str:
    return f'<text x="{left}" y="{top}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def axes(title: str) -> Iterator[str]:
    yield text(WIDTH / 2, -14, title)
    for wait_ms in (10**decade for decade in range(DECADES + 1)):
        yield f'<path d="M0 {y(wait_ms)}H{WIDTH}" stroke="#ddd"/>'
        yield text(-6, y(wait_ms) + 4, f"{wait_ms:,}", "end")
    for rate in range(0, TOP_RATE, 5000):
        yield f'<path d="M{x(rate)} {HEIGHT}v4" stroke="#888"/>'
        yield text(x(rate), HEIGHT + 17, f"{rate:,}")
    yield text(WIDTH / 2, HEIGHT + 36, "updates offered a second")


def curve(waits: dict[int, list[float]], colour: str) -> Iterator[str]:
    """A line through the medians, and a bar from the best run to the worst."""
    points = " ".join(f"{x(rate)},{y(median(runs))}" for rate, runs in sorted(waits.items()))
    yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'
    for rate, runs in waits.items():
        bar = f"M{x(rate)} {y(min(runs))}V{y(max(runs))}"
        yield f'<path d="{bar}" stroke="{colour}" stroke-width="5" stroke-linecap="round"/>'


def picture(rows: list[dict[str, str]]) -> Iterator[str]:
    size = f'width="{2 * (WIDTH + MARGIN) + 12}" height="{TOP + HEIGHT + BOTTOM}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    yield f'<rect {size} fill="white"/>'
    for panel, column in enumerate(("p50", "p99")):
        yield f'<g transform="translate({MARGIN + panel * (WIDTH + MARGIN)} {TOP})">'
        yield from axes(f"{column} wait, ms")
        for place, (system, colour) in enumerate(COLOURS.items()):
            waits = defaultdict(list)
            for row in rows:
                if row["system"] == system:
                    waits[int(row["rate"])].append(float(row[column]))
            yield from curve(waits, colour)
            yield text(8, 16 + 15 * place, system, "start", colour)
        yield "</g>"
    yield "</svg>"


if __name__ == "__main__":
    with DATA.open() as data:
        DATA.with_suffix(".svg").write_text("\n".join(picture(list(csv.DictReader(data)))) + "\n")
