"""What a street's sensors report. Each lists all that two of five lines of sight reach, to within 0.1 m."""

import cmath
import math
from collections.abc import Iterator
from hashlib import blake2s
from random import Random
from typing import Any

from .layout import Sensor, Thing, draw

START_S, LON, LAT, M_PER_LON, M_PER_LAT = 1_800_000_000, 9.98, 53.54, 66_296.0, 111_297.0
SECONDS = 12
NOISE_M = 0.1
MAST_M = 0.1
# A sensor that slips loses each object for this share of such spells, and misnames it for as many.
SLIP_SHARE, SLIP_S = 0.04, 0.6
MISNAMED = {"car": "truck", "truck": "bus", "bus": "truck", "motorcycle": "cyclist", "cyclist": "motorcycle"}


def _chance(key: str) -> float:
    return int.from_bytes(blake2s(key.encode(), digest_size=4).digest(), "big") / 2**32


def _sensor_of(sender: Thing) -> Sensor:
    assert sender.sensor is not None
    return sender.sensor


def _blocks(box: Thing, centre: complex, end: complex, eye_m: float, end_m: float) -> bool:
    """Places are from the sensor."""
    enters, leaves = 0.0, 1.0
    for middle, step, side in zip((centre.real, centre.imag), (end.real, end.imag), box.size):
        one, other = (middle - side / 2) / (step or 1e-9), (middle + side / 2) / (step or 1e-9)
        enters, leaves = max(enters, min(one, other)), min(leaves, max(one, other))
        if enters >= leaves:
            return False
    return eye_m + (end_m - eye_m) * (enters if end_m > eye_m else leaves) < box.size[2]


def _in_sight(sender: Thing, things: list[Thing], second: float) -> Iterator[Thing]:
    sensor, eye_m = _sensor_of(sender), sender.size[2] + MAST_M
    eye = sender.place(second) + sender.way * sensor.ahead_m
    around = [(thing, thing.place(second) - eye) for thing in things if thing is not sender]
    around.sort(key=lambda one: abs(one[1]) - one[0].size[0] / 2)
    for thing, at in around:
        off_deg = abs(math.degrees(cmath.phase(at * sender.way)))
        if thing.kind == "wall" or abs(at) > sensor.range_m or off_deg > sensor.fov_deg / 2:
            continue
        (length, width, height), x, y = thing.size, at.real, at.imag
        near = [
            (box, centre) for box, centre in around
            if 2 * abs(centre.real * y - centre.imag * x)
            < (box.size[0] + length) * abs(y) + (box.size[1] + width) * abs(x) and box is not thing
        ]
        diagonal, free = complex(length, -math.copysign(width, x * y)), 0
        for share in (-0.4, 0.4, -0.2, 0.2, 0):
            end = at + share * diagonal
            free += not any(_blocks(box, centre, end, eye_m, 0.7 * height) for box, centre in near)
            if free == 2:
                yield thing
                break


class Street:
    def __init__(self, seed: int, slips: bool = False) -> None:
        self._seed, self._slips = seed, slips
        self._dice = Random(seed)
        self._turn = cmath.rect(1, self._dice.uniform(0, math.tau))
        self.things = draw(self._dice)

    def place_of(self, record: dict[str, Any]) -> complex:
        return complex((record["lon"] - LON) * M_PER_LON, (record["lat"] - LAT) * M_PER_LAT) / self._turn

    def city(self) -> dict[str, Any]:
        def line(left_m: float, **properties: Any) -> dict[str, Any]:
            ends = [self._lon_lat(complex(along_m, left_m)) for along_m in (-200, 200)]
            geometry = {"type": "LineString", "coordinates": ends}
            return {"type": "Feature", "properties": properties, "geometry": geometry}

        walls = [line(0, barrier="wall", height=one.size[2]) for one in self.things if one.kind == "wall"]
        features = [line(-2, id="main"), *walls]
        return {"type": "FeatureCollection", "harborline_origin": [LON, LAT], "features": features}

    def reports(self) -> list[dict[str, Any]]:
        turns = []
        for sender in (thing for thing in self.things if thing.sensor):
            phase, hz = self._dice.random(), _sensor_of(sender).hz
            turns += [((tick + phase) / hz, sender) for tick in range(SECONDS * hz)]
        return [self._report(sender, second) for second, sender in sorted(turns, key=lambda turn: turn[0])]

    def _lon_lat(self, place: complex) -> list[float]:
        place *= self._turn
        return [round(LON + place.real / M_PER_LON, 8), round(LAT + place.imag / M_PER_LAT, 8)]

    def _box(self, thing: Thing) -> dict[str, float]:
        heading = round(90 - math.degrees(cmath.phase(thing.way * self._turn))) % 360
        return {"heading": heading, "sigma": 0.3, **dict(zip(("length", "width", "height"), thing.size))}

    def _slip(self, sender: Thing, thing: Thing, second: float) -> str | None:
        if not self._slips:
            return None
        pair = f"{self._seed} {_sensor_of(sender).name} {thing.start}"
        spell = int(second / SLIP_S + _chance(pair))
        return {0: "lost", 1: "misnamed"}.get(int(_chance(f"{pair} {spell}") / SLIP_SHARE))

    def _report(self, sender: Thing, second: float) -> dict[str, Any]:
        sensor, here = _sensor_of(sender), sender.place(second)

        def entry(thing: Thing) -> dict[str, Any]:
            error = complex(self._dice.gauss(0, NOISE_M), self._dice.gauss(0, NOISE_M))
            at = (thing.place(second) - here + error) * self._turn
            velocity = thing.way * thing.pace.at(second)[1] * self._turn
            motion = {"east": at.real, "north": at.imag, "v_east": velocity.real, "v_north": velocity.imag}
            fields = {"class": thing.kind, "id": self.things.index(thing), **self._box(thing)}
            if self._slip(sender, thing, second) == "misnamed":
                fields["class"] = MISNAMED.get(thing.kind, "unknown")
            fields |= {name: round(value, 2) for name, value in motion.items()}
            return {name: value for name, value in fields.items() if name not in sensor.omits}

        seen = _in_sight(sender, self.things, second)
        return {
            "t": round(START_S + second, 4),
            "vehicle": sensor.name,
            **dict(zip(("lon", "lat"), self._lon_lat(here))),
            **self._box(sender),
            "speed": round(sender.pace.at(second)[1], 2),
            "fov": sensor.fov_deg,
            "range": sensor.range_m,
            "objects": [entry(thing) for thing in seen if self._slip(sender, thing, second) != "lost"],
        }
