"""A sketch in which things have boxes and cast shadows, for tests of the judge.

A `Car` lists each thing in range whose middle or either end it can see. Its `tells` then changes that list,
and `Street.edit` may change a whole report, such as its date. Headings are degrees clockwise from north.
"""

import math
from dataclasses import dataclass, replace
from typing import Callable

from sketch import Sketch, Thing, Vehicle

SIZE = ("length", "width", "height")
VELOCITY = ("v_east", "v_north")
USUAL_SIZES = {
    "pedestrian": (0.6, 0.6, 1.7),
    "car": (4.5, 1.8, 1.5),
    "truck": (10, 2.5, 3.5),
    "bus": (12, 2.5, 3.2),
    "unknown": (0.5, 0.5, 0.8),
}
SENSOR_HEIGHT_M = 1.6


@dataclass
class Box(Thing):
    heading: float = 90
    size: tuple = ()

    def __post_init__(self):
        self.size = self.size or USUAL_SIZES[self.kind]

    def told(self, **fields):
        """The same thing, listed with these fields changed. None takes a field out."""
        return replace(self, fields=self.fields | fields)

    def along(self):
        return math.sin(math.radians(self.heading)), math.cos(math.radians(self.heading))

    def blocks(self, eye, spot, second):
        """Whether the line between two points, each east, north and up, passes through the box."""
        (east, north), (x, y) = self.at(second), self.along()

        def local(point):
            right, up = point[0] - east, point[1] - north
            return right * x + up * y, right * y - up * x, point[2] - self.size[2] / 2

        enters, leaves = 0, 1
        for start, end, side in zip(local(eye), local(spot), self.size):
            shares = [(edge - start) / (end - start or 1e-9) for edge in (-side / 2, side / 2)]
            enters, leaves = max(enters, min(shares)), min(leaves, max(shares))
        return enters < leaves

    def spots(self, second):
        (east, north), (x, y) = self.at(second), self.along()
        reaches = [share * self.size[0] for share in (0, -0.4, 0.4)]
        return [(east + x * reach, north + y * reach, 0.7 * self.size[2]) for reach in reaches]


@dataclass
class Car(Vehicle):
    omits: tuple = ()  # Optional fields that its lists lack, unless `Box.told` gives them.

    def body(self):
        return Box("car", self.place, self.velocity, heading=math.degrees(math.atan2(*self.facing)) % 360)

    def in_sight(self, second, things):
        eye = (*self.body().at(second), SENSOR_HEIGHT_M)

        def shows(thing, spot):
            return not any(other.blocks(eye, spot, second) for other in things if other is not thing)

        return [thing for thing in things if any(shows(thing, spot) for spot in thing.spots(second))]

    def listing(self, second, things):
        def entry(box):
            measured = {"heading": box.heading, **dict(zip(SIZE, box.size)), "sigma": 0.3}
            return replace(box, fields=measured | dict.fromkeys(self.omits) | box.fields)

        return [entry(box) for box in self.tells(second, self.in_sight(second, things))]


@dataclass
class Shaped(Car):
    """A sender that others see as this box. It tells its own size truly."""

    box: Box = None

    def body(self):
        return replace(self.box, place=self.place)


def cars(*places, prefix="v", **common):
    """Cars v0, v1, ... at these places."""
    return [Car(f"{prefix}{index}", place, **common) for index, place in enumerate(places)]


def retelling(box, since=0, **fields):
    """A `tells` that lists one thing with other fields, from that second on."""
    return lambda second, seen: [
        box.told(**fields) if thing is box and second >= since else thing for thing in seen
    ]


@dataclass
class Street(Sketch):
    seconds: float = 8
    noise_m: float = 0.08
    edit: Callable = lambda second, report: report

    def _report(self, vehicle, second, noise):
        own_box = dict(zip(SIZE, vehicle.body().size))
        sensor = replace(vehicle, tells=vehicle.listing, fields=own_box | {"sigma": 0.3} | vehicle.fields)
        return self.edit(second, super()._report(sensor, second, noise))


def statuses(log, thing, *span):
    """Every status that a thing has in a span of seconds, and None if a scene lacks it."""
    return {verdict and verdict[0] for verdict in log.verdicts(thing, *span)}


def accused(log):
    """The vehicles that were flagged or down-weighted."""
    return set(log.caught()) | {flag["vehicle"] for flag in log.flags}
