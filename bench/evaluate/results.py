"""Reads what `evaluate --json` writes."""

import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Cells = dict[str, list[Json]]  # Each cell's results, one for each judge, by the cell's name.

SOURCES = ("simulator", "validation", "flatland", "raycast")
ABLATED = SOURCES[:2]


@dataclass(frozen=True)
class Estimate:
    """A figure with its 95% interval."""

    value: float
    low: float
    high: float


def read_cells(path: Path) -> Cells:
    cells: Cells = {}
    for line in filter(str.strip, path.read_text().splitlines()):
        result = json.loads(line)
        cells.setdefault(result["cell"], []).append(result)
    return cells


def seconds(value: float | None) -> float:
    return math.inf if value is None else value


def share(figure: Json) -> Estimate:
    return Estimate(figure["share"], *figure["interval"])


def median_s(lie: Json) -> Estimate:
    return Estimate(seconds(lie["median_s"]), *map(seconds, lie["median_interval_s"]))


def flags_per_hour(contender: Json) -> Estimate:
    """Its interval is that of the share of vehicles flagged, scaled by the mean length of their drives."""
    flagged = contender["detection"]["false_flags"]
    drives_per_hour = flagged["of"] / contender["detection"]["honest_hours"]
    return Estimate(*(drives_per_hour * value for value in (flagged["share"], *flagged["interval"])))
