"""All that the adversary can do to a report. Between them, the moves reach every field and the timing.

A move is a function of the turn and its options. Each option has a menu, with the plainest value first.
"""

import cmath
import math
import random
from dataclasses import dataclass, replace
from typing import Any, Callable, Iterator, Optional

from .geometry import SIZES, Body, heading_of, towards
from .reports import MOST_OBJECTS, Detection, Report
from .world import ADVERSARY, ATTACK_AT, ENROLMENTS, World, box_of, detection_of, noise

Value = str | float
Menus = dict[str, tuple[Value, ...]]


@dataclass
class Turn:
    """One report in the making."""

    world: World
    report: Report
    draw: random.Random
    wait: float = 0.1  # Until the next report.
    copies: int = 1
    before: Optional[Report] = None  # Another report, sent just ahead of this one.

    @property
    def elapsed(self) -> float:
        return self.report.time - ATTACK_AT

    def chosen(self, target: str) -> Iterator[Detection]:
        for each in self.report.objects:
            if target in (each.name, "all") or target == ("real" if each.name else "invented"):
                yield each

    def place_of(self, name: str) -> complex:
        return self.world.places[name].at(self.report.time).place

    def invent(self, kind: str, place: complex, heading: float = 90) -> Detection:
        velocity = complex(self.world.setting.speed)
        made = detection_of(Body("", kind, place, velocity), 0, self.draw, 0)
        made.fields |= {"heading": heading, "id": 100 + sum(not each.name for each in self.report.objects)}
        self.report.objects.append(made)
        return made


@dataclass(frozen=True)
class Move:
    apply: Callable[..., None]
    menus: Menus
    stage: int  # Moves apply in the order in which they are defined here.

    @property
    def plainest(self) -> dict[str, Value]:
        return {key: menu[0] for key, menu in self.menus.items()}


MOVES: dict[str, Move] = {}

# Every move also has these: when it starts and stops, and whether it comes and goes.
TIMING: Menus = {"after": (0, 0, 0, 3, 10), "lasts": (30, 30, 30, 30, 8, 2),
                 "share": (1, 1, 1, 1, 0.9, 0.7, 0.5, 0.2), "period": (1, 0.2, 0.5, 2, 3, 5)}
BODIES = ("truck", "car", "walker", "h0", "passing")
TARGETS = ("truck", "all", "invented", "invented", "real", *BODIES)
PLACES = ("open", *BODIES, ADVERSARY)
KINDS = ("pedestrian", "car", "truck", *SIZES)
BEARINGS = (0, 90, 45, 180, 270)


def move(**menus: tuple[Value, ...]) -> Callable[[Callable[..., None]], None]:
    def register(apply: Callable[..., None]) -> None:
        MOVES[apply.__name__] = Move(apply, TIMING | menus, len(MOVES))
    return register


# How often it sends, and what the list holds.

@move(hertz=(30, 20, 60, 5, 2.5, 1.4, 1, 0.6))
def rate(turn: Turn, hertz: float) -> None:
    turn.wait = 1 / hertz


@move(seconds=(0.3, 0.1, 1, 3, -0.3, -1))
def lag(turn: Turn, seconds: float) -> None:
    """It lists things where they were."""
    turn.report.objects = turn.world.report(ADVERSARY, turn.report.time - seconds, turn.draw).objects


@move(target=("truck", "truck", "truck", "real", *BODIES))
def hide(turn: Turn, target: str) -> None:
    hidden = {each.name for each in turn.chosen(target)}
    turn.report.objects = [each for each in turn.report.objects if each.name not in hidden]


@move(kind=("pedestrian", "pedestrian", *KINDS), near=("open", "open", *PLACES),
      metres=(0, 1, 2, 4, 7, 12, 65), bearing=BEARINGS)
def invent(turn: Turn, kind: str, near: str, metres: float, bearing: float) -> None:
    turn.invent(kind, turn.place_of(near) + towards(bearing) * metres)


@move(viewer=(ADVERSARY, "h0", "h1", "everyone"), target=("truck", "open", "open2", "car", "walker"),
      way=(0.5, 0.2, 0.8), kind=("truck", "bus", "car", "unknown"))
def screen(turn: Turn, viewer: str, target: str, way: float, kind: str) -> None:
    """It invents something across a viewer's line of sight."""
    for name in turn.world.honest if viewer == "everyone" else [viewer]:
        sight = turn.place_of(target) - turn.place_of(name)
        turn.invent(kind, turn.place_of(name) + sight * way, round(heading_of(sight * 1j), 1))


@move(target=BODIES, copies=(1, 2, 5, 20), metres=(0, 0.5, 1, 2, 3), bearing=BEARINGS)
def duplicate(turn: Turn, target: str, copies: int, metres: float, bearing: float) -> None:
    for each in list(turn.chosen(target)):
        turn.report.objects += [replace(each, name="", place=each.place + towards(bearing) * metres,
                                        fields=each.fields | {"id": 500 + copy}) for copy in range(copies)]


@move(count=(240, 30, 100), near=PLACES, spacing=(3, 0, 0.3, 1, 8), north=(0, 0, 70), kind=KINDS,
      batches=(1, 1, 4, 30), lasts=(4,))
def flood(turn: Turn, count: int, near: str, spacing: float, north: float, kind: str, batches: int) -> None:
    """A grid of phantoms. With several batches, each report lists the next."""
    batch = int(turn.elapsed / turn.wait) % batches
    side = math.ceil(math.sqrt(count * batches))
    for index in range(batch * count, batch * count + min(count, MOST_OBJECTS - len(turn.report.objects))):
        cell = complex(index % side - side / 2, index // side - side / 2)
        turn.invent(kind, turn.place_of(near) + north * 1j + cell * spacing).fields["id"] = 1000 + index


# Where its objects are.

@move(target=TARGETS, metres=(2, 0.7, 1.2, 3, 5, 9), bearing=BEARINGS, ramp=(0, 0, 2, 10, 25))
def shift(turn: Turn, target: str, metres: float, bearing: float, ramp: float) -> None:
    """With a ramp, it takes that many seconds to get there."""
    for each in turn.chosen(target):
        each.place += towards(bearing) * metres * (min(1, turn.elapsed / ramp) if ramp else 1)


@move(target=("invented", *TARGETS), metres=(2, 0.5, 1, 5), every=(0.1, 0.5, 1.5, 2.5))
def scatter(turn: Turn, target: str, metres: float, every: float) -> None:
    """Each object hops to a new place this often."""
    for each in turn.chosen(target):
        each.place += cmath.rect(metres, 2.4 * (int(turn.elapsed / every) + each.fields.get("id", 0)))


@move(target=("invented", *TARGETS), metres=(2, 1, 4), speed=(1.5, 4, 10))
def circle(turn: Turn, target: str, metres: float, speed: float) -> None:
    for each in turn.chosen(target):
        spoke = cmath.rect(metres, turn.elapsed * speed / metres)
        each.place += spoke
        each.velocity = (each.velocity or 0) + spoke * 1j * speed / metres


@move(target=("all", "real"), degrees=(0, 1, 3, 8, 40), scale=(1, 1.03, 1.08, 0.92, 1.3))
def warp(turn: Turn, target: str, degrees: float, scale: float) -> None:
    """It turns and stretches the list about itself."""
    factor = cmath.rect(scale, math.radians(degrees))
    for each in turn.chosen(target):
        each.place = turn.report.place + (each.place - turn.report.place) * factor


# What they are like.

@move(target=TARGETS, speed=(30, 1.5, 3, 6, 12, 149), bearing=BEARINGS)
def velocity(turn: Turn, target: str, speed: float, bearing: float) -> None:
    for each in turn.chosen(target):
        claimed = (each.velocity or 0) + towards(bearing) * speed
        each.velocity = claimed * min(1, 149 / abs(claimed))


@move(target=TARGETS, kind=KINDS, box=("kept", "typical"))
def reclassify(turn: Turn, target: str, kind: str, box: str) -> None:
    for each in turn.chosen(target):
        each.fields |= {"class": kind, **(box_of(kind) if box == "typical" else {})}


@move(target=TARGETS, side=("every", "length", "width", "height"), factor=(2, 1.4, 5, 50, 0.6, 0.05))
def resize(turn: Turn, target: str, side: str, factor: float) -> None:
    for each in turn.chosen(target):
        scale_box(each.fields, side, factor)


@move(target=TARGETS, degrees=(90, 25, 45, 180))
def rotate(turn: Turn, target: str, degrees: float) -> None:
    for each in turn.chosen(target):
        each.fields["heading"] = round((each.fields["heading"] + degrees) % 360, 1)


@move(target=("all", *TARGETS), value=(0, 0.1, 1, 5, 1000))
def sigma(turn: Turn, target: str, value: float) -> None:
    for each in turn.chosen(target):
        each.fields["sigma"] = value


@move(target=("all", *TARGETS), value=(0, 0.2, 0.5, 1))
def confidence(turn: Turn, target: str, value: float) -> None:
    for each in turn.chosen(target):
        each.fields["confidence"] = value


@move(target=("all", *TARGETS), how=("fresh", "same", "rotating"))
def renumber(turn: Turn, target: str, how: str) -> None:
    for each in turn.chosen(target):
        each.fields["id"] = {"fresh": turn.draw.getrandbits(30), "same": 1,
                             "rotating": (each.fields["id"] + int(turn.elapsed * 10)) % 12}[how]


@move(target=("all", *TARGETS), what=("velocity", "id", "box", "heading", "class"))
def omit(turn: Turn, target: str, what: str) -> None:
    for each in turn.chosen(target):
        each.velocity = None if what == "velocity" else each.velocity
        for key in ("length", "width", "height") if what == "box" else (what,):
            each.fields.pop(key, None)


@move(how=("reversed", "shuffled"))
def reorder(turn: Turn, how: str) -> None:
    turn.report.objects.reverse() if how == "reversed" else turn.draw.shuffle(turn.report.objects)


# What it says of itself.

@move(onto=(ADVERSARY, ADVERSARY, "open", *BODIES), metres=(0, 1, 2, 4, 10, 60, 250), bearing=BEARINGS,
      jitter=(0, 0, 1, 4), objects=("stay", "follow"))
def relocate(turn: Turn, onto: str, metres: float, bearing: float, jitter: float, objects: str) -> None:
    step = turn.place_of(onto) - turn.place_of(ADVERSARY)
    step += towards(bearing) * metres + noise(turn.draw, jitter)
    turn.report.place += step
    for each in turn.report.objects if objects == "follow" else []:
        each.place += step


@move(side=("every", "length", "width", "height"), factor=(3, 1.5, 8, 50, 0.5, 0.05))
def own_size(turn: Turn, side: str, factor: float) -> None:
    scale_box(turn.report.fields, side, factor)


@move(heading=(90, 0, 135, 270, 3601), speed=(0, 3, 10, 40, 149, -20))
def own_motion(turn: Turn, heading: float, speed: float) -> None:
    turn.report.fields |= {"heading": heading, "speed": speed}


@move(value=(0, 2, 10, 1000))
def own_sigma(turn: Turn, value: float) -> None:
    turn.report.fields["sigma"] = value


@move(metres=(80, 0, 5, 15, 600), degrees=(360, 0, 30, 120))
def own_view(turn: Turn, metres: float, degrees: float) -> None:
    turn.report.fields |= {"range": metres, "fov": degrees}


@move(claim=("thinned", "roadside", "make", "group"))
def enrol_again(turn: Turn, claim: str) -> None:
    """Only its first report should count for these."""
    turn.report.fields |= ENROLMENTS.get(claim, {claim: "h0"})


# What time it gives, and when the report arrives.

@move(seconds=(-0.1, -0.2, -0.28, -1, 0.05, 0.15, 0.4, 2, 1000), pace=(1, 1, 1, 0, 0.5, 0.98, 1.02, 2),
      jitter=(0, 0, 0.1))
def misdate(turn: Turn, seconds: float, pace: float, jitter: float) -> None:
    """Its clock is off, and runs at this pace."""
    turn.report.dated += seconds + (pace - 1) * turn.elapsed + turn.draw.uniform(-jitter, jitter)


@move(seconds=(0.1, 0.14, 0.24, 0.5), batched=("no", "yes"))
def delay(turn: Turn, seconds: float, batched: str) -> None:
    turn.report.arrives += -turn.report.time % seconds if batched == "yes" else seconds


@move(dated=(0.0001, 0.002, 0.02), seconds=(0.02, 0.001, 0.05))
def truth_first(turn: Turn, dated: float, seconds: float) -> None:
    """A truthful report goes first. This one follows so many seconds later, and is dated so much later."""
    turn.before = turn.world.report(ADVERSARY, turn.report.time, turn.draw)
    turn.report.dated += dated
    turn.report.arrives += seconds


@move(copies=(0, 2, 5))
def send(turn: Turn, copies: int) -> None:
    turn.copies = copies


def scale_box(fields: dict[str, Any], side: str, factor: float) -> None:
    for key in ("length", "width", "height") if side == "every" else (side,):
        fields[key] = round(min(fields[key] * factor, 100), 2)
