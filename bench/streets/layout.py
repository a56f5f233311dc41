"""A random honest street: queues, long vehicles, riders, people, and perhaps a wall down its middle.

Places are complex numbers, in metres along the road and to its left.
"""

from dataclasses import dataclass
from random import Random

HALF_LENGTH_M = 38
VEHICLES = [  # Class, length, width and height, and how common it is.
    ("car", (4.5, 1.8, 1.5), 10),
    ("car", (3.7, 1.65, 1.5), 2),
    ("car", (5.2, 2.0, 2.1), 2),
    ("truck", (7.2, 2.3, 2.8), 1),
    ("truck", (10, 2.5, 3.5), 1),
    ("truck", (16.5, 2.5, 4), 1),
    ("bus", (12, 2.55, 3.2), 1),
    ("bus", (18, 2.55, 3.2), 0.3),
    ("motorcycle", (2.1, 0.8, 1.5), 1),
]
OPTIONAL = ["heading", "v_east v_north", "length width height", "height", "sigma", "id"]


@dataclass
class Sensor:
    name: str
    ahead_m: float  # Of its vehicle's centre.
    fov_deg: float
    range_m: float
    hz: int
    omits: frozenset[str]


@dataclass
class Pace:
    speed_mps: float = 0
    starts_s: float = 99  # From then on it gains 1 m/s each second.

    def at(self, second: float) -> tuple[float, float]:
        """The way made, and the speed."""
        gained = max(second - self.starts_s, 0)
        return self.speed_mps * second + gained**2 / 2, self.speed_mps + gained


@dataclass(eq=False)
class Thing:
    kind: str
    size: tuple[float, float, float]
    start: complex
    way: int  # 1 along the road, and -1 against it.
    pace: Pace
    sensor: Sensor | None = None

    def place(self, second: float) -> complex:
        return self.start + self.way * self.pace.at(second)[0]


def _lane(dice: Random, left_m: float, way: int) -> list[Thing]:
    pace = dice.choice([Pace(), Pace(), Pace(0, dice.uniform(3, 9)), Pace(2), Pace(dice.uniform(5, 12))])
    most_gap_m = dice.choice([3, 8, 25]) + 2 * pace.speed_mps
    along_m, things = -HALF_LENGTH_M - 6 * pace.speed_mps + dice.uniform(0, 8), []
    while along_m < HALF_LENGTH_M - 2 * pace.speed_mps:
        kind, size, _ = dice.choices(VEHICLES, [weight for _, _, weight in VEHICLES])[0]
        place = complex(way * (along_m + size[0] / 2), left_m + dice.uniform(-0.25, 0.25))
        things.append(Thing(kind, size, place, way, pace))
        along_m += size[0] + dice.uniform(1.2 + pace.speed_mps, most_gap_m)
    return things


def _kerb(dice: Random, edge_m: float, way: int) -> list[Thing]:
    def places(most: int, out_m: float) -> list[complex]:
        steps = dice.sample(range(-HALF_LENGTH_M, HALF_LENGTH_M, 3), dice.randint(0, most))
        return [complex(step + dice.random(), edge_m - way * out_m) for step in steps]

    riding = Pace(dice.choice([0, 4]))
    riders = [Thing("cyclist", (1.8, 0.6, 1.7), place, way, riding) for place in places(2, 0.7)]
    standing = [Thing("pedestrian", (0.6, 0.6, 1.7), place, way, Pace()) for place in places(2, 2)]
    walking = [Thing("pedestrian", (0.6, 0.6, 1.7), place, way, Pace(1.3)) for place in places(2, 3.2)]
    return riders + standing + walking


def _sensor(dice: Random, name: str, length_m: float, sparing: float) -> Sensor:
    fov_deg = dice.choice([360, 360, 360, 180, 120])
    ahead = dice.choice([0, 0.9, dice.uniform(-0.9 if fov_deg == 360 else 0, 0.9)])
    omits = frozenset(field for fields in OPTIONAL if dice.random() < sparing for field in fields.split())
    return Sensor(name, ahead * length_m / 2, fov_deg, dice.choice([50, 80]), dice.choice([10, 10, 5]), omits)


def draw(dice: Random) -> list[Thing]:
    width_m, has_wall = dice.uniform(3.2, 3.7), dice.random() < 0.2
    things = [Thing("wall", (400, 0.3, 4.5), 0j, 1, Pace())] * has_wall
    for way in (1, -1):
        edge_m = -way * 0.8 * has_wall
        for _ in range(dice.randint(1, 2)):
            things += _lane(dice, edge_m - way * width_m / 2, way)
            edge_m -= way * width_m
        things += _kerb(dice, edge_m, way)
    vehicles = [thing for thing in things if thing.kind in ("car", "truck", "bus", "motorcycle")]
    sparing = dice.choice([0, 0.2, 0.6])
    for number, thing in enumerate(dice.sample(vehicles, min(dice.randint(3, 10), len(vehicles)))):
        thing.sensor = _sensor(dice, f"v{number}", thing.size[0], sparing)
    return things
