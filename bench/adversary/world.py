"""The street that the adversary stands in: what is really there, and what honest vehicles report of it."""

import functools
import json
import random
from dataclasses import dataclass
from typing import Iterator

from .geometry import SIZES, Body, heading_of, visible_share
from .reports import Detection, Json, Report, lon_lat

ADVERSARY, SECOND_LIAR = "adversary", "second"
# The adversary is honest until the first time, and a second liar until the second.
ATTACK_AT, SECOND_LIE_AT, END = 4.0, 26.0, 34.0
RANGE_M, LINK_S = 80, 0.01
PLACE_ERROR_M, POSE_ERROR_M, VELOCITY_ERROR_MPS, MISSED_SHARE = 0.12, 0.08, 0.15, 0.01
VIEW_STEP_S = 0.5
ENROLMENTS: dict[str, Json] = {"": {}, "thinned": {"thinned": True},
                               "roadside": {"station": "roadside", "length": 0.3, "width": 0.3, "height": 3}}


@dataclass(frozen=True)
class Setting:
    witnesses: int = 3
    speed: float = 0  # Of the senders and the traffic around them.
    witnesses_from: float = 0  # Before this time, only the adversary reports.
    tenths_apart: int = 1  # The witnesses' reports.
    edge: float = 200  # Where one region ends and the next begins.
    enrolled: str = ""  # The adversary may be "thinned" or "roadside".
    second_lie: str = ""  # Another vehicle may later invent a "pedestrian" or hide the "truck".


SETTINGS = {
    "square": Setting(),
    "edge": Setting(witnesses=5, edge=4),
    "convoy": Setting(witnesses=4, speed=9, edge=150),
    "first": Setting(witnesses=4, witnesses_from=8),
    "slow": Setting(tenths_apart=4),
    "thinned": Setting(enrolled="thinned"),
    "roadside": Setting(enrolled="roadside"),
    "second-inventor": Setting(witnesses=4, second_lie="pedestrian"),
    "second-hider": Setting(witnesses=4, second_lie="truck"),
}


def sees_clearly(viewer: Body, target: Body, bodies: list[Body]) -> bool:
    """As results are counted, and with room to spare: every body is taken to be tall and a little wider."""
    reach = 40 if target.kind in ("pedestrian", "cyclist") else 50
    others = (body for body in bodies if body.name != viewer.name)
    is_near = abs(target.place - viewer.place) < reach
    return is_near and visible_share(viewer.place, target, others, 0.4) >= 0.8


def box_of(kind: str, scale: float = 1) -> Json:
    return {key: round(metres * scale, 2) for key, metres in zip(("length", "width", "height"), SIZES[kind])}


class World:
    def __init__(self, setting: str, layout: int) -> None:
        self.setting = SETTINGS[setting]
        self.witnessed_from = max(ATTACK_AT, self.setting.witnesses_from + 1)
        self.honest = [f"h{index}" for index in range(self.setting.witnesses)]
        self.senders = self.honest + [ADVERSARY] + [SECOND_LIAR] * bool(self.setting.second_lie)
        draw = random.Random(f"{setting} {layout}")
        self.places = next(filter(None, iter(lambda: self._lay_out(draw), None)))
        self.bodies = [body for name, body in self.places.items() if not name.startswith("open")
                       and not (name == ADVERSARY and self.setting.enrolled == "roadside")]
        self._pose_errors = {name: noise(draw, POSE_ERROR_M) for name in self.senders}
        self._views: dict[tuple[int, str, str], bool] = {}

    def _lay_out(self, draw: random.Random) -> dict[str, Body]:
        """Empty if it fails. Every sender sees the targets clearly, and the open places where nothing is."""
        flow = complex(self.setting.speed)
        placed: dict[str, Body] = {}
        targets = [("truck", "truck"), ("car", "car"), ("open", "pedestrian"), ("open2", "pedestrian"),
                   ("walker", "cyclist" if flow else "pedestrian")]
        parked = [(f"parked{index}", "car") for index in range(4)]

        def fits(body: Body, time: float) -> bool:
            bodies = [each.at(time) for each in (body, *placed.values())]
            room = SIZES[body.kind][0] / 2 + 4
            views = ((viewer, target) for viewer in bodies if viewer.name in self.senders
                     for target in bodies if (target.name, target.kind) in targets)
            return all(other.distance_to(bodies[0].place) > room for other in bodies[1:]) \
                and all(sees_clearly(viewer, target, bodies) for viewer, target in views)

        for name, kind in [(name, "car") for name in self.senders] + targets + parked:
            east, north = (20, 15) if name in self.senders else (38, 28) if "parked" in name else (24, 20)
            tries = (Body(name, kind, complex(draw.uniform(-east, east), draw.uniform(-north, north)),
                          flow + 0.15 * (name == "walker")) for _ in range(60))
            times = range(0, int(END), 3) if "walker" in (name, *placed) else [0]
            body = next((each for each in tries if all(fits(each, time) for time in times)), None)
            if body is None:
                return {}
            placed[name] = body
        placed["passing"] = Body("passing", "car", complex(-70, 32), flow + 5)
        return placed

    def city(self) -> str:
        ends = [lon_lat(east) for east in (-200, self.setting.edge, 500)]
        return json.dumps({"type": "FeatureCollection", "features": [
            {"type": "Feature", "properties": {"id": name, "harborline_region": index},
             "geometry": {"type": "LineString", "coordinates": ends[index:index + 2]}}
            for index, name in enumerate(("west", "east"))]})

    def segment_at(self, place: complex) -> str:
        return "west" if place.real < self.setting.edge else "east"

    def bodies_at(self, time: float) -> list[Body]:
        return [body.at(time) for body in self.bodies]

    def has_view(self, viewer: str, name: str, time: float) -> bool:
        """It has had a clear view of that body for a second."""
        now = int(time / VIEW_STEP_S)
        for step in range(now - 2, now + 2):
            if (step, viewer, name) not in self._views:
                then = step * VIEW_STEP_S
                self._views[step, viewer, name] = viewer == name or sees_clearly(
                    self.places[viewer].at(then), self.places[name].at(then), self.bodies_at(then))
            if not self._views[step, viewer, name]:
                return False
        return True

    @functools.cache
    def witnessed(self, step: int) -> set[str]:
        """The bodies that three honest vehicles see clearly, in this step of the views."""
        time = step * VIEW_STEP_S
        return {body.name for body in self.bodies if time >= self.witnessed_from
                and sum(self.has_view(viewer, body.name, time) for viewer in self.honest) >= 3}

    @functools.cache
    def _listed(self, vehicle: str, tenth: int) -> list[tuple[int, Body]]:
        """A sensor on a roof sees over all but the truck."""
        viewer, truck = (self.places[name].at(tenth / 10) for name in (vehicle, "truck"))
        return [(number, body) for number, body in enumerate(self.bodies) for now in [body.at(tenth / 10)]
                if body.name != vehicle and abs(now.place - viewer.place) < RANGE_M
                and visible_share(viewer.place, now, [truck]) > 0]

    def report(self, vehicle: str, time: float, draw: random.Random) -> Report:
        """What an honest sensor would send."""
        sender, error = self.places[vehicle].at(time), self._pose_errors[vehicle]
        fields = {"heading": sender.heading, "speed": abs(sender.velocity), **box_of(sender.kind),
                  **(ENROLMENTS[self.setting.enrolled] if vehicle == ADVERSARY else {})}
        objects = [detection_of(body, time, draw, number)
                   for number, body in self._listed(vehicle, round(time * 10))
                   if draw.random() > MISSED_SHARE]
        for each in objects:
            each.place += error
        return Report(vehicle, time, time, time + LINK_S, sender.place + error, fields, objects)

    def phase_of(self, vehicle: str) -> float:
        return self.senders.index(vehicle) / len(self.senders) / 10

    @functools.cached_property
    def others_lines(self) -> list[tuple[float, str]]:
        """Everyone's but the adversary's, with their times of arrival."""
        return [(report.arrives, report.line()) for report in self._others_reports()]

    def _others_reports(self) -> Iterator[Report]:
        for vehicle in (name for name in self.senders if name != ADVERSARY):
            draw = random.Random(vehicle)
            first = int(self.setting.witnesses_from * 10) + self.senders.index(vehicle)
            for tenth in range(first, int(END * 10), self.setting.tenths_apart):
                report = self.report(vehicle, tenth / 10 + self.phase_of(vehicle), draw)
                if vehicle == SECOND_LIAR and report.time >= SECOND_LIE_AT:
                    if self.setting.second_lie == "truck":
                        report.objects = [each for each in report.objects if each.name != "truck"]
                    else:
                        report.objects.append(detection_of(self.places["open2"], report.time, draw, 99))
                yield report


def noise(draw: random.Random, deviation: float) -> complex:
    return complex(draw.gauss(0, deviation), draw.gauss(0, deviation))


def detection_of(body: Body, time: float, draw: random.Random, number: int) -> Detection:
    heading = heading_of(body.velocity) if body.velocity else body.heading
    return Detection(body.name, body.place + body.velocity * time + noise(draw, PLACE_ERROR_M),
                     body.velocity + noise(draw, VELOCITY_ERROR_MPS),
                     {"id": number, "class": body.kind, "heading": round(heading + draw.uniform(-3, 3), 1),
                      **box_of(body.kind, draw.uniform(0.96, 1.04)), "sigma": 0.25, "confidence": 0.9})


world_of = functools.cache(World)
