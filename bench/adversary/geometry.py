"""Boxes on a flat map, and how much of one a viewer sees. A place is a complex number: east + north * 1j."""

import cmath
import math
from dataclasses import dataclass, replace
from typing import Iterable

SIZES = {"car": (4.5, 1.8, 1.5), "truck": (10.0, 2.5, 3.5), "bus": (12.0, 2.5, 3.2),
         "unknown": (1.0, 1.0, 1.0), "motorcycle": (2.1, 0.8, 1.5), "cyclist": (1.8, 0.6, 1.7),
         "pedestrian": (0.6, 0.6, 1.7)}
RAYS = 5


def towards(heading: float) -> complex:
    return cmath.rect(1, math.radians(90 - heading))


def heading_of(direction: complex) -> float:
    return (90 - math.degrees(cmath.phase(direction))) % 360


@dataclass(frozen=True)
class Body:
    """Something real. It moves in a straight line."""

    name: str
    kind: str
    place: complex
    velocity: complex = 0
    heading: float = 90

    def at(self, time: float) -> "Body":
        return replace(self, place=self.place + self.velocity * time) if self.velocity else self

    def distance_to(self, place: complex) -> float:
        """From the edge of its box."""
        length, width, _ = SIZES[self.kind]
        local = (place - self.place) / towards(self.heading)
        return math.hypot(max(abs(local.real) - length / 2, 0), max(abs(local.imag) - width / 2, 0))

    def span_from(self, viewer: complex, axis: complex) -> tuple[float, float]:
        """The angles that it fills, in radians from the axis."""
        length, width, _ = SIZES[self.kind]
        along, centre = towards(self.heading), self.place - viewer
        middle = cmath.phase(centre / axis)
        turns = [cmath.phase((centre + along * complex(x * length, y * width) / 2) / centre)
                 for x in (-1, 1) for y in (-1, 1)]
        return middle + min(turns), middle + max(turns)


def visible_share(viewer: complex, target: Body, others: Iterable[Body], margin: float = 0) -> float:
    """The share of rays to the target that pass all nearer bodies, each widened by `margin` metres."""
    axis = target.place - viewer
    if abs(axis) < 1e-6:
        return 0
    low, high = target.span_from(viewer, axis)
    rays = [low + (high - low) * (ray + 0.5) / RAYS for ray in range(RAYS)]
    for other in others:
        offset = other.place - viewer
        if other.name != target.name and 0 < abs(offset) < abs(axis) + SIZES[other.kind][0] / 2 \
                and (offset / axis).real > 0:
            first, last = other.span_from(viewer, axis)
            spread = margin / abs(offset)
            rays = [ray for ray in rays if not first - spread <= ray <= last + spread]
    return len(rays) / RAYS
