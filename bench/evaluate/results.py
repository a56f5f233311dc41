"""Reads what `evaluate` prints."""

import json
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Studies = dict[str, list[Json]]  # Each study's contenders, by the study's name.

SOURCES = ("simulator", "held-out", "flatland", "raycast")
ABLATED = SOURCES[:2]


@dataclass(frozen=True)
class Estimate:
    """A figure with its 95% interval."""

    value: float
    low: float
    high: float


def read_studies(path: Path) -> Studies:
    lines = [json.loads(line) for line in path.read_text().splitlines() if line.strip()]
    return {line["study"]: line["contenders"] for line in sorted(lines, key=lambda line: str(line["study"]))}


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


def ablation(studies: Studies, source: str) -> list[tuple[Json, Json]]:
    """Each contender's results on the honest drives and on the lies."""
    drives, lies = (studies.get(f"{source}/ablation/{part}", []) for part in ("drives", "lies"))
    return list(zip(drives, lies))
