"""A ring road beside the simulated city, on which every truth is known and every sensor is exact.

Troupes of cars circle it, each round a truck, past people who stand on the pavement. They cross into another
region every 20 s. The vehicles use the client library, and note what it gives them by a clock of their own.
"""

import cmath
import importlib
import math
import random
import sys
import time
import zlib
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .record import Event, Writer, lat_lon, pair, place_of

CENTRE, RADIUS_M, SEGMENTS = 6000j, 250.0, 16
RING_M = 2 * math.pi * RADIUS_M
SPEED_MPS, RANGE_M = 5.0, 45
FULL_TROUPES, TROUPES = 6, 8
# Along the road from the truck, and across it. The last three of a full troupe lie in turn.
SEATS = [(-17, 4), (17, -4), (0, 7), (-18, -4), (18, 4), (0, -7)]
PEOPLE_APART_M, PAVEMENT_M, PHANTOM_AT = RING_M / 60, -12, (24, 13)
FIRST_LIE_S, LIE_S, LIE_EVERY_S = 7, 7, 35
KEPT_SCENE_S = 0.16


@dataclass(frozen=True)
class Thing:
    id: int
    kind: str
    along_m: float
    across_m: float
    speed_mps: float

    def bearing(self, t: float) -> complex:
        return cmath.exp(1j * (self.along_m + self.speed_mps * t) / RADIUS_M)

    def place(self, t: float) -> complex:
        return CENTRE + (RADIUS_M + self.across_m) * self.bearing(t)

    def velocity(self, t: float) -> complex:
        return 1j * self.bearing(t) * self.speed_mps * (1 + self.across_m / RADIUS_M)

    def heading(self, t: float) -> float:
        return -math.degrees(cmath.phase(self.bearing(t))) % 360

    def size(self) -> dict[str, float]:
        sizes = {"CAR": (4.4, 1.8, 1.5), "TRUCK": (10, 2.5, 3.5), "PEDESTRIAN": (0.6, 0.6, 1.7)}
        return dict(zip(("length", "width", "height"), sizes[self.kind]))


@dataclass
class Actor:
    name: str
    group: str
    troupe: int
    body: Thing
    truck: Thing
    has_sensors: bool = True
    lie: str | None = None
    lies_from_s: float = math.inf
    naps: bool = False  # It is switched off between its lies, so that its dossier is parked.
    every_s: float = 0.1

    def is_off(self, t: float) -> bool:
        into = (t - self.lies_from_s) % LIE_EVERY_S
        return self.naps and t > self.lies_from_s and LIE_S + 1 < into < LIE_EVERY_S - 2

    def lie_began(self, t: float) -> float | None:
        into = (t - self.lies_from_s) % LIE_EVERY_S if t >= self.lies_from_s else LIE_S
        return t - into if into < LIE_S else None


class Stage:
    def __init__(self, seed: int, duration_s: float, has_slow_senders: bool) -> None:
        dice = random.Random(seed)
        self.actors: list[Actor] = []
        self.things = [Thing(n, "PEDESTRIAN", n * PEOPLE_APART_M, PAVEMENT_M, 0) for n in range(60)]
        first_m = dice.uniform(0, RING_M)
        for troupe in range(TROUPES):
            self._add_troupe(troupe, first_m + troupe * (RING_M / TROUPES + 2))
        for actor in self.actors if has_slow_senders else []:
            actor.every_s = 0.5 if actor.troupe % 2 else dice.choice([0.1, 0.2, 0.5])
        liars = [actor for actor in self.actors if actor.name.startswith("liar")]
        dice.shuffle(liars)
        for turn, liar in enumerate(liars):
            liar.lie, liar.naps = dice.choice(["hidden", "phantom"]), dice.random() < 0.4
            liar.lies_from_s = FIRST_LIE_S + turn * (duration_s - FIRST_LIE_S - 10) / len(liars)

    def _add_troupe(self, troupe: int, along_m: float) -> None:
        """Past the full troupes, one is all of one group, and the last has two sensors, also of one."""
        truck = Thing(len(self.things), "TRUCK", along_m, 0, SPEED_MPS)
        self.things.append(truck)
        for seat, (ahead_m, across_m) in enumerate([*SEATS, (-32, 0)]):
            body = Thing(len(self.things), "CAR", along_m + ahead_m, across_m, SPEED_MPS)
            self.things.append(body)
            has_sensors = seat < (2 if troupe == TROUPES - 1 else len(SEATS))
            is_liar = troupe < FULL_TROUPES and seat >= 3
            role = "beacon" if not has_sensors else "liar" if is_liar else "honest"
            name = f"{role}{troupe}x{seat}"
            group = f"owner{troupe}" if troupe >= FULL_TROUPES and has_sensors else name
            self.actors.append(Actor(name, group, troupe, body, truck, has_sensors))

    def near(self, actor: Actor, t: float) -> list[Thing]:
        here, along_m = actor.body.place(t), actor.body.along_m + SPEED_MPS * t
        about = (one for one in self.things
                 if (one.along_m + one.speed_mps * t - along_m + 60) % RING_M < 120)
        return [one for one in about if one is not actor.body and abs(one.place(t) - here) < RANGE_M]

    def listed(self, actor: Actor, t: float) -> list[Thing]:
        things = self.near(actor, t) if actor.has_sensors else []
        began = actor.lie_began(t)
        if began is None:
            return things
        if actor.lie == "hidden":
            return [one for one in things if one is not actor.truck]
        along_m = actor.truck.along_m + SPEED_MPS * began + PHANTOM_AT[0] - 3 * (actor.body.id % 3)
        return [*things, Thing(1000 + round(began), "PEDESTRIAN", along_m, PHANTOM_AT[1], 0)]

    def enrolments(self) -> str:
        return "name,group\n" + "".join(f"{actor.name},{actor.group}\n" for actor in self.actors)


def roads(first_region: int) -> list[Event]:
    """As GeoJSON's features. Each is a region."""
    def point(step: float) -> tuple[float, float]:
        return lat_lon(CENTRE + RADIUS_M * cmath.exp(2j * math.pi * step / SEGMENTS))[::-1]

    return [{"type": "Feature", "properties": {"id": f"ring{n}", "harborline_region": first_region + n},
             "geometry": {"type": "LineString", "coordinates": [point(n + k / 8) for k in range(9)]}}
            for n in range(SEGMENTS)]


@dataclass
class Player:
    """One actor's client."""

    actor: Actor
    stage: Stage
    library: Any
    client: Any
    writer: Writer
    due: float
    sent: deque[float] = field(default_factory=lambda: deque(maxlen=64))
    kept: tuple[float, Any, Event] | None = None

    def submit(self) -> None:
        t, actor, library = self.writer.now(), self.actor, self.library
        here, things = actor.body.place(t), self.stage.listed(actor, t)
        objects = [
            library.Detection(*pair(one.place(t) - here), library.Kind[one.kind], one.id,
                              *pair(one.velocity(t)), one.heading(t), **one.size(), sigma=0.1)
            for one in things
        ]
        self.client.submit(library.Report(
            self.writer.start + t, *lat_lon(here), actor.body.heading(t), abs(actor.body.velocity(t)),
            objects, sigma=0.1, range=RANGE_M if actor.has_sensors else 0, **actor.body.size()))
        self.sent.append(t)
        self.writer.note(
            "report", t=t, left=self.writer.now(), vehicle=actor.name, group=actor.group, troupe=actor.troupe,
            place=pair(here), has_sensors=actor.has_sensors, every_s=actor.every_s,
            lie=None if actor.lie_began(t) is None else actor.lie,
            objects=[pair(one.place(t)) + pair(one.velocity(t)) for one in things])

    def read(self) -> None:
        if self.kept and self.writer.now() > self.kept[0] + KEPT_SCENE_S:
            self.writer.note("answer", **self.kept[2], **self._asked(self.kept[1]), again=True, objects=[])
            self.kept = None
        if not (scene := self.client.read()):
            return
        asked = self._asked(scene)
        submitted = -scene.age + self.writer.now()  # In this order it is never too early.
        objects = [[*pair(place_of(one.lat, one.lon)), one.status.name.lower(), one.witnesses, one.id,
                    round(one.existence, 2), round(one.length, 1)] for one in scene.objects]
        head = dict(vehicle=self.actor.name, segment=scene.segment, frame=scene.frame,
                    made=scene.time - self.writer.start, degraded=scene.degraded, truncated=scene.truncated,
                    report_t=max((t for t in self.sent if t <= submitted), default=None),
                    digest=zlib.crc32(repr((scene.time, scene.degraded, sorted(objects))).encode()))
        self.writer.note("answer", **head, **asked, again=False, objects=objects)
        if not self.kept and scene.frame % 4 == 0:
            self.kept = (asked["t"], scene, head)

    def _asked(self, scene: Any) -> Event:
        """The clock is read first and `stale` next, so that no delay here can make the library look wrong."""
        t, stale, made = self.writer.now(), scene.stale, scene.time - self.writer.start
        body, real = self.actor.body, self.stage.near(self.actor, made)
        empty = Thing(0, "CAR", body.along_m + 7, body.across_m, SPEED_MPS)
        return dict(t=t, stale=stale, real=len(real), clear=scene.is_clear([lat_lon(empty.place(made))]),
                    on_clear=[pair(at) for one in real if scene.is_clear([lat_lon(at := one.place(made))])])


def play(stage: Stage, build: Path, folder: Path, start: float, duration_s: float) -> None:
    sys.path.insert(0, str(build / "python"))
    library = importlib.import_module("harborline")
    writer = Writer(folder / "record", "stage", start)
    players = [
        Player(actor, stage, library, library.Client(folder / "keys" / f"{actor.name}.key", ground=True),
               writer, due=actor.every_s * turn / len(stage.actors))
        for turn, actor in enumerate(stage.actors)
    ]
    while writer.now() < duration_s:
        for player in players:
            if (late_s := writer.now() - player.due) >= 0:
                if not player.actor.is_off(writer.now()):
                    player.submit()
                player.due += player.actor.every_s * (1 + late_s // player.actor.every_s)
            player.read()
        time.sleep(0.005)
    writer.close()
