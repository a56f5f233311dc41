"""Random streets in which one vehicle tells one plain lie, before two witnesses with a clear view.

Every sensor is nearly exact. A street is a road with moving traffic, a junction with queues, or a square.
"""

import cmath
import json
import math
import random
from dataclasses import dataclass, field, replace
from typing import Iterator

from .geometry import RAYS, SIZES, Body, towards, visible_share

START, LAT, LON, PER_LAT, PER_LON = 1_800_000_000, 53.558, 9.97, 111_296.0, 66_265.0
LIES = [("hidden", "truck")] * 3 + [("phantom", "pedestrian")] * 3 + [
    ("hidden", "car"), ("hidden", "pedestrian"), ("hidden", "cyclist"),
    ("phantom", "car"), ("phantom", "truck"), ("phantom", "cyclist")]
LIE_S = 8
PROMISED_S = 3
# A view of a vehicle, or of anything smaller, is clear within this range, if nothing comes so near its lines.
CLEAR_M, CLEAR_SMALL_M, CLEAR_MARGIN_M = 50, 40, 0.3
STEEPEST_SLOPE = 0.23  # By which any sensor looks down.
VIEW_STEP_S = 0.25
NOISE_M = 0.08
TRAFFIC = ["car"] * 7 + ["truck", "truck", "bus"]


def relisted_s(body: Body) -> float:
    """How often ETSI's rules have a thinned list give the body."""
    return min(0.5 if body.kind == "pedestrian" else 1, 4 / (abs(body.velocity) + 1e-9))


def row(draw: random.Random, kinds: list[str], first: complex, heading: float, length_m: float,
        gaps_m: tuple[float, float], speed: float = 0) -> Iterator[Body]:
    """Bodies that follow each other, backwards from a place."""
    way, behind_m = towards(heading), draw.uniform(0, gaps_m[1])
    while behind_m < length_m:
        kind = draw.choice(kinds)
        half_m = SIZES[kind][0] / 2
        place = first - way * complex(behind_m + half_m, draw.uniform(-0.25, 0.25))
        yield Body("", kind, place, way * speed, heading)
        behind_m += 2 * half_m + draw.uniform(*gaps_m)


def road(draw: random.Random) -> Iterator[Body]:
    speed = draw.choice([0, 1, 4, 10])
    for side, heading in ((-1, 90), (1, 270)):
        ahead = -70 * side
        for lane in range(draw.randint(1, 3) if side < 0 else draw.randint(1, 2)):
            yield from row(draw, TRAFFIC, complex(ahead, side * (1.75 + 3.5 * lane)), heading, 140, (6, 50),
                           speed * draw.uniform(0.95, 1.05))
        yield from row(draw, ["cyclist"], complex(ahead, side * 12), heading, 140, (8, 110), min(speed, 5))
        yield from row(draw, ["pedestrian"], complex(ahead, side * 15), heading, 140, (3, 70),
                       draw.choice([0, 1.3]))


def junction(draw: random.Random) -> Iterator[Body]:
    for heading in (0, 90, 180, 270):
        way = towards(heading)
        for lane in range(2):
            yield from row(draw, TRAFFIC, way * complex(-12, -1.75 - 3.5 * lane), heading,
                           draw.uniform(0, 35), (2, 12), draw.choice([0, 0, 0.4]))
        yield from row(draw, ["pedestrian", "pedestrian", "cyclist"], way * complex(-12, -9.5), heading, 30,
                       (2, 30))


def square(draw: random.Random) -> Iterator[Body]:
    placed: list[Body] = []
    for _ in range(draw.randint(10, 36)):
        kind = draw.choice(TRAFFIC + ["pedestrian"] * 4 + ["cyclist"])
        body = Body("", kind, complex(draw.uniform(-50, 50), draw.uniform(-28, 28)), 0, draw.uniform(0, 360))
        if has_room(body, placed):
            placed.append(body)
            yield body


def has_room(body: Body, others: list[Body]) -> bool:
    length, width, _ = SIZES[body.kind]
    spine = [body.place + towards(body.heading) * length * share for share in (-0.5, -0.25, 0, 0.25, 0.5)]
    return all(other.distance_to(spot) > width / 2 + 1
               for other in others if abs(other.place - body.place) < 15 for spot in spine)


@dataclass(frozen=True)
class Optics:
    """What the street's sensors see. They differ from street to street in what hides what."""

    range_m: float
    least_share: float
    sees_over: bool  # Whatever is lower than the object, and past people.

    def seen_by(self, viewer: Body, bodies: list[Body]) -> list[str]:
        near = sorted((body for body in bodies if 0 < abs(body.place - viewer.place) <= self.range_m),
                      key=lambda body: abs(body.place - viewer.place))
        shadows: list[tuple[float, float, float]] = []
        seen = []
        for body in near:
            first, last = body.span_from(viewer.place, 1)
            length, _, height = SIZES[body.kind]
            rays = [first + (last - first) * (ray + 0.5) / RAYS for ray in range(RAYS)]
            for start, width, top in shadows:
                meets = (start - first) % math.tau < last - first or (first - start) % math.tau < width
                if meets and (not self.sees_over or top > 0.8 * height):
                    rays = [ray for ray in rays if (ray - start) % math.tau > width]
            if len(rays) >= self.least_share * RAYS:
                seen.append(body.name)
            if length > 3 or not (self.sees_over or SIZES[viewer.kind][2] > height):
                shadows.append((first, last - first, height))
        return seen


@dataclass(frozen=True)
class Sender:
    interval_s: float = 0.1
    thinned: bool = False

    def style(self) -> str:
        return "thinned" if self.thinned else "slow" if self.interval_s > 0.1 else "whole"


@dataclass
class Street:
    """Its bodies are where they stand as the lie begins, which is at time 0."""

    seed: int
    layout: str
    bodies: dict[str, Body]
    senders: dict[str, Sender]
    liar: str
    lie: str
    target: Body
    optics: Optics
    honest_s: float
    # No report says where a sensor sits. Unless this holds, an honest street could send the same reports.
    provable: bool
    turn: complex  # Of the whole street, on the map.
    views: dict[tuple[str, int], list[str]] = field(default_factory=dict)

    def allowed_s(self) -> float:
        """As `check` counts it."""
        return PROMISED_S + (2 * relisted_s(self.target) if self.senders[self.liar].thinned else 0)

    def lon_lat(self, place: complex) -> list[float]:
        place *= self.turn
        return [round(LON + place.real / PER_LON, 8), round(LAT + place.imag / PER_LAT, 8)]

    def city(self) -> str:
        return json.dumps({"type": "FeatureCollection", "features": [
            {"type": "Feature", "properties": {"id": name, "harborline_region": 0},
             "geometry": {"type": "LineString", "coordinates": [self.lon_lat(-end), self.lon_lat(end)]}}
            for name, end in (("main", 240), ("cross", 100j))]})

    def seen_by(self, name: str, time: float) -> list[Body]:
        step = round(time / VIEW_STEP_S) if any(body.velocity for body in self.bodies.values()) else 0
        if (name, step) not in self.views:
            now = {body.name: body.at(step * VIEW_STEP_S) for body in self.bodies.values()}
            self.views[name, step] = self.optics.seen_by(now[name], list(now.values()))
        return [self.bodies[seen] for seen in self.views[name, step]]

    def shape_of(self, body: Body) -> str:
        heading = (body.heading - math.degrees(cmath.phase(self.turn))) % 360
        return '"heading":%.1f,"length":%g,"width":%g,"height":%g,"sigma":0.3' % (heading, *SIZES[body.kind])

    def lines_of(self, name: str) -> Iterator[tuple[float, str]]:
        draw, sender, own = random.Random(f"{self.seed} {name}"), self.senders[name], self.bodies[name]
        entries = {
            body.name: '{"class":"%s","v_east":%.2f,"v_north":%.2f,%s,"east":%%.2f,"north":%%.2f}' % (
                body.kind, (body.velocity * self.turn).real, (body.velocity * self.turn).imag,
                self.shape_of(body))
            for body in [*self.bodies.values(), self.target]}
        due: dict[str, float] = {}
        phase = 0 if name == self.liar else draw.random()
        for tick in range(-int(self.honest_s / sender.interval_s), round(LIE_S / sender.interval_s)):
            time = (tick + phase) * sender.interval_s
            listed = self.seen_by(name, time)
            if name == self.liar and time >= 0:
                listed = [body for body in listed if body is not self.target]
                listed += [self.target] * (self.lie == "phantom")
            if sender.thinned:
                listed = [body for body in listed if due.get(body.name, time) < time + sender.interval_s / 2]
                due |= {body.name: time + relisted_s(body) for body in listed}
            here = own.place + own.velocity * time
            objects = []
            for body in listed:
                offset = (body.place + body.velocity * time - here) * self.turn
                objects.append(entries[body.name] % (draw.gauss(offset.real, NOISE_M),
                                                     draw.gauss(offset.imag, NOISE_M)))
            lon, lat = self.lon_lat(here)
            yield time, (
                f'{{"t":{START + self.honest_s + time:.4f},"vehicle":"{name}","lat":{lat},"lon":{lon},'
                f'"speed":{abs(own.velocity):.2f},{self.shape_of(own)},"range":{self.optics.range_m},'
                f'"thinned":{json.dumps(sender.thinned)},"objects":[{",".join(objects)}]}}\n')

    def recording(self) -> str:
        lines = sorted(one for name in self.senders for one in self.lines_of(name))
        return "".join(line for _, line in lines)


def sees_from_any_mounting(viewer: Body, target: Body, moments: dict[float, list[Body]]) -> bool:
    """Whether a view that is clear from its middle is so from its front, and is not steeply down."""
    length, _, height = SIZES[viewer.kind]
    front = replace(viewer, place=viewer.place + towards(viewer.heading) * length / 2)
    drop_m = height - SIZES[target.kind][2]
    return has_clear_view(front, target, moments) and all(
        drop_m < STEEPEST_SLOPE * abs(viewer.at(time).place - target.at(time).place) for time in moments)


def has_clear_view(viewer: Body, target: Body, moments: dict[float, list[Body]]) -> bool:
    def is_clear(time: float, bodies: list[Body]) -> bool:
        others = (body for body in bodies if body.name != viewer.name)
        return visible_share(viewer.at(time).place, target.at(time), others, CLEAR_MARGIN_M) == 1

    most_m = CLEAR_M if target.kind in TRAFFIC else CLEAR_SMALL_M
    return (all(abs(viewer.at(time).place - target.at(time).place) <= most_m for time in moments)
            and all(is_clear(*moment) for moment in moments.items()))


def street_of(seed: int) -> Street:
    draw = random.Random(seed)
    lie, kind = LIES[seed % len(LIES)]
    layout = draw.choice([road, junction, square])
    while True:
        bodies = [replace(body, name=f"v{number}") for number, body in enumerate(layout(draw))]
        targets = [body for body in bodies if body.kind == kind and abs(body.place) < 40]
        if not targets:
            continue
        target = draw.choice(targets)
        if lie == "phantom":
            bodies.remove(target)
        moments = {half / 2: [body.at(half / 2) for body in bodies] for half in range(-2, 2 * LIE_S + 1)}
        vehicles = [body for body in bodies if body.kind in TRAFFIC and body is not target]
        clear = [body for body in vehicles if has_clear_view(body, target, moments)]
        if len(clear) >= 3:
            break
    connected = draw.sample(clear, 3)
    rest = [body for body in vehicles if body not in connected]
    connected += draw.sample(rest, min(draw.choice([0, 1, 2, 4, 6]), len(rest)))
    mixed = [Sender(0.2), Sender(0.5), *[Sender(), Sender(thinned=True)] * 2]
    styles = draw.choice([[Sender()], mixed])
    able = [body for body in connected if body in clear and sees_from_any_mounting(body, target, moments)]
    provable = len(set(able) - {connected[0]}) >= 2 and (lie == "phantom" or connected[0] in able)
    return Street(seed, layout.__name__, {body.name: body for body in bodies},
                  {body.name: draw.choice(styles) for body in connected}, connected[0].name, lie, target,
                  Optics(draw.choice([55, 65, 80]), draw.choice([0.2, 0.4, 0.6]), draw.random() < 0.7),
                  draw.uniform(5, 12), provable, cmath.rect(1, draw.uniform(0, math.tau)))
