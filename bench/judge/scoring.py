"""Counts catches and false flags as the checker does, from when a judge first blames each vehicle."""
import math
from dataclasses import dataclass

import numpy as np

from .splits import Array, Split

# From a report's arrival to the first scene that shows its flag: a round, and its commit.
LAG_S = 0.1
ROUNDING_S = 1e-4
STEADY_SHARE = 0.9
DRIVES_AN_HOUR = 6
Z = 1.96  # All intervals are of 95%.


@dataclass
class Share:
    hits: int
    total: int

    def __str__(self) -> str:
        """With Wilson's interval."""
        if self.total == 0:
            return "none"
        total = self.total + Z * Z
        middle = (self.hits + Z * Z / 2) / total
        half = Z * math.sqrt(self.hits * (self.total - self.hits) / self.total + Z * Z / 4) / total
        return f"{100 * self.hits / self.total:.0f} ({100 * (middle - half):.0f}-{100 * (middle + half):.0f})"


@dataclass
class Accused:
    count: int
    hours: float  # Each vehicle's, until it is first blamed.

    def in_a_drive(self, count: float) -> float:
        return 100 * (1 - math.exp(-count / self.hours / DRIVES_AN_HOUR))

    def __str__(self) -> str:
        """In ten minutes, with the score interval of a Poisson count."""
        if self.hours == 0:
            return "none"
        middle, half = self.count + Z * Z / 2, Z * math.sqrt(self.count + Z * Z / 4)
        low, high = self.in_a_drive(max(middle - half, 0)), self.in_a_drive(middle + half)
        return f"{self.in_a_drive(self.count):.1f} ({low:.1f}-{high:.1f})"


def first_blamed(split: Split) -> Array:
    """When the judge first blames each vehicle. The checker's counts must come out of it."""
    blamed = np.full(len(split.vehicles["liar"]), np.inf)
    groups = lie_groups(split)
    for number, recording in enumerate(split.recordings):
        verdicts = recording["verdicts"]
        own = split.vehicles["recording"] == number
        blamed[own] = [verdicts["blamed_s"].get(name, np.inf) for name in split.vehicles["name"][own]]
        plain = caught(split, blamed, own, groups["trucks"] | groups["phantoms"])
        if (plain.hits, plain.total) != (verdicts["plain_lies_caught"], verdicts["plain_lies"]):
            raise ValueError(f"seed {recording['seed']} is not counted as the checker counts it")
    return blamed


def lie_groups(split: Split) -> dict[str, Array]:
    kind, target = split.lies["kind"], split.lies["target"]
    steady = split.lies["told_share"] >= STEADY_SHARE
    truck = (kind == "hidden") & (target == "truck")
    person = (kind == "phantom") & (target == "pedestrian")
    return {"trucks": truck & steady, "phantoms": person & steady, "on and off": (truck | person) & ~steady,
            "lesser": ~truck & ~person}


def accused(split: Split, blamed: Array, among: Array) -> Accused:
    honest = among & ~split.vehicles["liar"]
    driven = np.minimum(blamed, split.vehicles["last_s"]) - split.vehicles["first_s"]
    return Accused(int(np.isfinite(blamed[honest]).sum()), float(driven[honest].sum() / 3600))


def caught(split: Split, blamed: Array, among: Array, lies: Array, in_time: bool = True) -> Share:
    """Of the lies that are witnessed for 3 s, and whose liars had weight as they began."""
    liar = split.lies["vehicle"]
    counted = lies & among[liar] & (split.lies["deadline_s"] >= 0) & (blamed[liar] >= split.lies["start_s"])
    deadline = split.lies["deadline_s"] + (0 if in_time else np.inf)
    hits = counted & (blamed[liar] <= deadline + ROUNDING_S) & np.isfinite(blamed[liar])
    return Share(int(hits.sum()), int(counted.sum()))
