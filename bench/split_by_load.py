"""Cuts a map's crowded regions anew, into so many that each has an equal share of a recording's reports.

It shows what splitting regions by load could gain, once a split has settled: give the map that it prints to
`scripts/bench --city`. A running cluster spreads a crowd in other ways, and journal/crowds.md says why.
"""

import argparse
import itertools
import json
import math
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

REGION = "harborline_region"
SAMPLE = 5000
CROWDED_SHARE = 0.05


@dataclass
class Road:
    properties: dict[str, Any]
    line: list[complex]  # East and north, in degrees of latitude.
    reports: int = 0

    def distance(self, place: complex) -> float:
        def from_leg(start: complex, end: complex) -> float:
            share = min(max(((place - start) / (end - start)).real, 0), 1)
            return abs(start + share * (end - start) - place)

        return min(itertools.starmap(from_leg, itertools.pairwise(self.line)))

    def middle(self) -> complex:
        return (self.line[0] + self.line[-1]) / 2


def bisect(roads: list[Road], parts: int) -> list[list[Road]]:
    """Across the longer side, so that the parts are compact."""
    if parts == 1:
        return [roads]
    east, north = zip(*((road.middle().real, road.middle().imag) for road in roads))
    axis = 1 if max(east) - min(east) > max(north) - min(north) else 1j
    roads = sorted(roads, key=lambda road: (road.middle() / axis).real)
    sums = list(itertools.accumulate(road.reports for road in roads))
    first, rest = parts // 2, parts - parts // 2
    cuts = range(first, len(roads) - rest + 1)
    cut = min(cuts, key=lambda at: abs(sums[at - 1] / sums[-1] - first / parts))
    return bisect(roads[:cut], first) + bisect(roads[cut:], rest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("city", type=Path, help="a map that `simulate` wrote")
    parser.add_argument("reports", type=Path, help="a recording on it")
    parser.add_argument("regions", type=int, help="how many the crowd gets")
    options = parser.parse_args()
    city = json.loads(options.city.read_text())
    narrowing = math.cos(math.radians(city["harborline_origin"][1]))
    roads = [
        Road(each["properties"], [complex(x * narrowing, y) for x, y in each["geometry"]["coordinates"]])
        for each in city["features"]
        if REGION in each["properties"]
    ]
    load: Counter[int] = Counter()
    with options.reports.open() as lines:
        for report in map(json.loads, itertools.islice(lines, SAMPLE)):
            place = complex(report["lon"] * narrowing, report["lat"])
            nearest = min(roads, key=lambda road: road.distance(place))
            nearest.reports += 1
            load[nearest.properties[REGION]] += 1
    crowded = [road for road in roads if load[road.properties[REGION]] > CROWDED_SHARE * load.total()]
    if not 0 < options.regions <= len(crowded):
        sys.exit(f"the crowd stands on {len(crowded)} segments, and each region needs one")
    for part, members in enumerate(bisect(crowded, options.regions)):
        for road in members:
            road.properties[REGION] = part - options.regions
    numbers = sorted({road.properties[REGION] for road in roads})
    for road in roads:
        road.properties[REGION] = numbers.index(road.properties[REGION])
    json.dump(city, sys.stdout)


if __name__ == "__main__":
    main()
