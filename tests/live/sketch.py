"""Small, exact recordings, written from the file formats alone, and what `replay` makes of them.

Places are metres east and north of an origin. Nothing casts a shadow: a vehicle lists all that is within
its range and field of view, unless a test says otherwise.
"""

import json
import math
import random
from dataclasses import dataclass, field, replace
from typing import Callable

import weight
from rig import harborline

START = 1799150000.0
EQUATOR_M, FLATTENING = 6378137.0, 1 / 298.257223563
SQUASH = (1 - FLATTENING) ** 2


def dot(one, other):
    return sum(a * b for a, b in zip(one, other))


class Ground:
    """The plane that touches the WGS84 ellipsoid at a place, with its axes due east and due north there."""

    def __init__(self, lat, lon):
        self.lat, self.lon = lat, lon
        sin_lat, cos_lat = math.sin(math.radians(lat)), math.cos(math.radians(lat))
        sin_lon, cos_lon = math.sin(math.radians(lon)), math.cos(math.radians(lon))
        radius = EQUATOR_M / math.sqrt(1 - (1 - SQUASH) * sin_lat**2)
        self.centre = (radius * cos_lat * cos_lon, radius * cos_lat * sin_lon, radius * SQUASH * sin_lat)
        self.axes = ((-sin_lon, cos_lon, 0), (-sin_lat * cos_lon, -sin_lat * sin_lon, cos_lat))

    def under(self, east, north):
        """The ground at a place on this plane."""
        x, y, z = (centre + east * a + north * b for centre, a, b in zip(self.centre, *self.axes))
        return Ground(math.degrees(math.atan2(z, SQUASH * math.hypot(x, y))), math.degrees(math.atan2(y, x)))

    def turned(self, vector, other):
        """A vector of this plane, on the axes of another."""
        spatial = [vector[0] * a + vector[1] * b for a, b in zip(*self.axes)]
        return [dot(spatial, axis) for axis in other.axes]

    def place(self, record):
        offset = [a - b for a, b in zip(Ground(record["lat"], record["lon"]).centre, self.centre)]
        return [dot(offset, axis) for axis in self.axes]


@dataclass
class Thing:
    kind: str
    place: tuple
    velocity: tuple = (0, 0)
    fields: dict = field(default_factory=dict)  # Added to its entry in a report. None takes a field out.

    def at(self, second):
        return [start + speed * second for start, speed in zip(self.place, self.velocity)]


@dataclass
class Vehicle:
    name: str
    place: tuple
    velocity: tuple = (0, 0)
    fields: dict = field(default_factory=dict)
    tells: Callable = lambda second, seen: seen
    sends: Callable = lambda second: True
    facing: tuple = (1, 0)

    def body(self):
        return Thing("car", self.place, self.velocity)

    def sees(self, thing, second):
        offset = [there - here for there, here in zip(thing.at(second), self.body().at(second))]
        reach = math.hypot(*offset)
        ahead = dot(offset, self.facing) / math.hypot(*self.facing)
        half_angle = math.radians(self.fields.get("fov", 360) / 2)
        return 1 < reach <= self.fields.get("range", 80) and ahead >= reach * math.cos(half_angle) - 1e-9


def lying(vehicle, hides=None, adds=None, when=lambda second: True, **changes):
    def tells(second, seen):
        return [thing for thing in seen if thing is not hides] + [adds] * bool(adds) if when(second) else seen

    return replace(vehicle, tells=tells, **changes)


def ring(count, centre=(0, 0), radius=15, **common):
    """Vehicles v0, v1, ... spread evenly round a place, so that none is in another's way."""
    angles = [0.4 + 2 * math.pi * index / max(count, 3) for index in range(count)]
    east, north = centre
    places = [(east + radius * math.cos(angle), north + radius * math.sin(angle)) for angle in angles]
    return [Vehicle(f"v{index}", place, **common) for index, place in enumerate(places)]


def _present(fields):
    return {key: value for key, value in fields.items() if value is not None}


@dataclass
class Sketch:
    vehicles: list
    things: list = field(default_factory=list)
    seconds: float = 2
    roads: dict = field(default_factory=lambda: {"main": [(-250, 0), (250, 0)], "next": [(250, 0), (750, 0)]})
    buildings: list = field(default_factory=list)
    ground: Ground = field(default_factory=lambda: Ground(53.54, 9.97))
    noise_m: float = 0
    stagger_s: float = 0.011

    def city(self):
        def feature(kind, coordinates, **properties):
            geometry = {"type": kind, "coordinates": coordinates}
            return {"type": "Feature", "properties": properties, "geometry": geometry}

        def line(places):
            return [[spot.lon, spot.lat] for spot in (self.ground.under(*place) for place in places)]

        roads = [feature("LineString", line(places), id=name) for name, places in self.roads.items()]
        buildings = [feature("Polygon", [line(corners + corners[:1])]) for corners in self.buildings]
        return {"type": "FeatureCollection", "features": roads + buildings}

    def write_with_a_region_for_each_road(self, folder):
        city = self.city()
        for region, road in enumerate(city["features"][: len(self.roads)]):
            road["properties"]["harborline_region"] = region
        (folder / "city.geojson").write_text(json.dumps(city))
        (folder / "sent.jsonl").write_text("".join(json.dumps(report) + "\n" for report in self.reports()))

    def reports(self):
        noise = random.Random(1)
        turns = [
            (round(tick / 10 + index * self.stagger_s % 0.1, 3), index)
            for tick in range(round(self.seconds * 10))
            for index in range(len(self.vehicles))
        ]
        senders = [(self.vehicles[index], second) for second, index in sorted(turns)]
        return [self._report(vehicle, second, noise) for vehicle, second in senders if vehicle.sends(second)]

    def _report(self, vehicle, second, noise):
        here = vehicle.body().at(second)
        ground = self.ground.under(*here)

        def entry(thing):
            offset = [there - at + noise.gauss(0, self.noise_m) for there, at in zip(thing.at(second), here)]
            east, north = self.ground.turned(offset, ground)
            v_east, v_north = self.ground.turned(thing.velocity, ground)
            told = {"class": thing.kind, "east": east, "north": north, "v_east": v_east, "v_north": v_north}
            return _present(told | thing.fields)

        around = self.things + [other.body() for other in self.vehicles if other.sends(second)]
        seen = vehicle.tells(second, [thing for thing in around if vehicle.sees(thing, second)])
        heading = math.degrees(math.atan2(*self.ground.turned(vehicle.facing, ground))) % 360
        speed = math.hypot(*vehicle.velocity)
        pose = {"lat": ground.lat, "lon": ground.lon, "heading": heading, "speed": speed}
        objects = [entry(thing) for thing in seen]
        return {"t": START + second, "vehicle": vehicle.name, **pose, "objects": objects, **vehicle.fields}

    def replay(self, folder, reports=None, options=()):
        city = folder / "city.geojson"
        city.write_text(json.dumps(self.city()))
        lines = "".join(json.dumps(report) + "\n" for report in reports or self.reports())
        result = harborline("replay", "--city", city, "--reports", "-", "--out", "-", *options, stdin=lines)
        log = Log(map(json.loads, result.stdout.splitlines()), self.ground)
        weight.bound.demand_of(log.scenes)
        return log


class Log:
    """A log, with each record's time also as `second`, counted from the start.

    In the `unsent` seconds the sender was held up, so a scene may lack a thing. It may not misjudge it.
    """

    def __init__(self, records, ground, unsent=()):
        self.ground, self.unsent = ground, unsent
        self.records = [record | {"second": round(record["t"] - START, 4)} for record in records]
        self.scenes, self.flags, self.loads = (
            [one for one in self.records if one["type"] == kind] for kind in ("scene", "flag", "load")
        )
        self.flagged = {(flag["vehicle"], flag["kind"]) for flag in self.flags}
        self.refused = sum(load["refused"] for load in self.loads)

    def between(self, first, last=math.inf, segment="main"):
        return [one for one in self.scenes if one["segment"] == segment and first <= one["second"] <= last]

    def find(self, scene, thing, within=1.0):
        """The scene's objects that are where a thing is."""
        place = thing.at(scene["second"])
        return [entry for entry in scene["objects"] if math.dist(self.ground.place(entry), place) <= within]

    def _entries(self, thing, scenes, within=1.0):
        """The thing's entries in these scenes, and None for each that lacks it."""
        return [entry for scene in scenes
                for entry in self.find(scene, thing, within) or [None] * (scene["second"] not in self.unsent)]

    def always_shows(self, thing, since, within):
        entries = self._entries(thing, self.between(since), within)
        return bool(entries) and all(entries)

    def verdicts(self, thing, *span, **where):
        """Every (status, witnesses) that a thing has in a span of seconds, and None if a scene lacks it."""
        entries = self._entries(thing, self.between(*span, **where))
        return {entry and (entry["status"], entry["witnesses"]) for entry in entries}

    def denies(self, thing, *span):
        """Whether it is shown as a person is whom witnesses miss, that are not seen to detect people."""
        entries = self._entries(thing, self.between(*span))
        return bool(entries) and all(
            entry and entry["status"] == "unverified" and entry["witnesses"] >= 2 and entry["existence"] < 0.4
            for entry in entries
        )

    def trusts(self, name):
        """(second, trust) for each scene that gives a vehicle a trust."""
        entries = [(scene["second"], entry) for scene in self.scenes for entry in scene["vehicles"]]
        own = [(second, entry["trust"]) for second, entry in entries if entry["vehicle"] == name]
        return [(second, trust) for second, trust in own if trust is not None]

    def caught(self):
        """The second at which each down-weighted vehicle first was."""
        names = {entry["vehicle"] for scene in self.scenes for entry in scene["vehicles"]}
        times = {name: [at for at, trust in self.trusts(name) if trust < 0.5] for name in names}
        return {name: min(ats) for name, ats in times.items() if ats}
