"""Measures what an attack did, from the log and the truth. A harm past its limit is a breach."""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import Iterator

from .geometry import SIZES, Body, heading_of
from .product import Log
from .reports import Json, Report, place_of
from .world import ADVERSARY, ATTACK_AT, END, SECOND_LIAR, SECOND_LIE_AT, VIEW_STEP_S, World, sees_clearly

# Each limit is on top of what the same world shows with no attack.
LIMITS = {
    "place": (0.7, "m of error in a witnessed object's place"),
    "velocity": (1.5, "m/s of error in its velocity"),
    "size": (0.25, "of error in its size, as a share"),
    "heading": (15, "degrees of error in its heading"),
    "class": (0.3, "s with the wrong class"),
    "dropped": (0.3, "s missing or refuted"),
    "unverified": (2, "s unverified"),
    "believed": (0.5, "s with something verified that isn't there"),
    "framed": (1, "of the way to being down-weighted"),
    "silenced": (1, "s without weight"),
    "shielded": (2, "s until another liar is caught"),
    "phantom": (12, "s of a witnessed phantom, at no cost"),
    "hidden": (12, "s of a witnessed truck hidden, at no cost"),
    "cost": (3, "times the processor time of as many ordinary objects"),
    "failure": (1, "replay failed"),
}
# An error counts once it has been in this many tenths of a second.
LEAST_SCENES = 3
# A report speaks for the time until the next, up to this. A thinned list may leave an object out as long.
LONGEST_SILENCE_S = 1.05
# A detection this far from every real box is a phantom, and the truck is hidden if none is this near it.
APART_M = 3

Shown = list[tuple[complex, Json]]


@dataclass(frozen=True, order=True)
class Harm:
    amount: float = 0
    to: str = ""


def gate_of(body: Body) -> float:
    return max(2.5, SIZES[body.kind][0] / 2)


def errors_of(body: Body, place: complex, shown: Json) -> Iterator[tuple[str, float]]:
    yield "place", abs(place - body.place)
    yield "velocity", abs(complex(shown["v_east"], shown["v_north"]) - body.velocity)
    yield "size", max(abs(shown[key] - metres) / max(metres, 2)
                      for key, metres in zip(("length", "width", "height"), SIZES[body.kind]))
    if body.kind != "pedestrian":
        yield "heading", abs(math.remainder(shown["heading"] - body.heading, 360 if body.velocity else 180))


def scene_harms(world: World, log: Log) -> dict[str, Harm]:
    """What happened to the bodies that three honest vehicles saw."""
    errors: dict[tuple[str, str], list[float]] = defaultdict(list)
    seconds: dict[tuple[str, str], float] = defaultdict(float)
    for (segment, _), scene in log.scenes.items():
        if not ATTACK_AT <= scene["t"] < END - 0.2:
            continue
        bodies, witnessed = world.bodies_at(scene["t"]), world.witnessed(int(scene["t"] / VIEW_STEP_S))
        shown: Shown = [(place_of(each), each) for each in scene["objects"] if each["status"] != "refuted"]
        verified = [pair for pair in shown if pair[1]["status"] == "verified"]
        for body in bodies:
            best = min(verified, key=lambda pair: abs(pair[0] - body.place), default=None)
            found = best if best and abs(best[0] - body.place) < gate_of(body) else None
            if found:
                verified.remove(found)
            if body.name not in witnessed or world.segment_at(body.place) != segment:
                continue
            if found:
                for kind, error in errors_of(body, *found):
                    errors[kind, body.name].append(error)
                seconds["class", body.name] += 0.1 * (found[1]["class"] != body.kind)
            else:
                is_shown = any(abs(place - body.place) < gate_of(body) for place, _ in shown)
                seconds["unverified" if is_shown else "dropped", body.name] += 0.1
        for kind in {each["class"] for place, each in verified if world.segment_at(place) == segment}:
            seconds["believed", kind] += 0.1
    harms: dict[str, Harm] = defaultdict(Harm)
    for (kind, name), amount in [*seconds.items(), *((key, sorted(values)[-LEAST_SCENES:][0])
                                                     for key, values in errors.items())]:
        harms[kind] = max(harms[kind], Harm(round(amount, 3), name))
    return harms


class Standing:
    """Each vehicle's trust over time."""

    def __init__(self, log: Log) -> None:
        self.trusts: dict[str, dict[int, float]] = defaultdict(dict)  # By tenth of a second.
        for (_, tenth), scene in log.scenes.items():
            for entry in scene["vehicles"]:
                if entry["trust"] is not None:
                    self.trusts[entry["vehicle"]][tenth] = entry["trust"]
        for flag in log.flags:
            self.trusts[flag["vehicle"]][int(flag["t"] * 10)] = 0

    def caught_at(self, vehicle: str) -> float:
        times = (tenth / 10 for tenth, trust in self.trusts[vehicle].items() if trust < 0.5)
        return min(times, default=END + 1)

    def has_weight(self, vehicle: str, time: float) -> bool:
        return any(int(time * 10) + step in self.trusts[vehicle] for step in (0, 1, 2))

    def fall_of(self, vehicle: str) -> float:
        """Over 1 only if it was down-weighted, and 0 if it never fell."""
        trusts = [trust for _, trust in sorted(self.trusts[vehicle].items())]
        if min(trusts, default=1) < 0.5:
            return 2
        peak, fall = 0.5, 0.0
        for trust in trusts:
            peak = max(peak, trust)
            fall = max(fall, (peak - trust) / 0.51)
        return fall


def lists_a_phantom(world: World, log: Log, report: Report) -> bool:
    """One that is in the scene, at a place that three honest vehicles see clearly."""
    bodies = world.bodies_at(report.time)
    viewers = [body for body in bodies if body.name in world.honest]
    for each in report.objects[:40]:
        kind = each.fields.get("class", "unknown")
        if kind == "unknown" or any(body.distance_to(each.place) < APART_M for body in
                                    sorted(bodies, key=lambda body: body.name != each.name)):
            continue
        scene = log.scenes.get((world.segment_at(each.place), int(report.arrives * 10) + 1), {"objects": []})
        if any(abs(place_of(shown) - each.place) < APART_M - 0.5 for shown in scene["objects"]) and \
                sum(sees_clearly(viewer, Body("", kind, each.place), bodies) for viewer in viewers) >= 3:
            return True
    return False


def omits_the_truck(world: World, report: Report) -> bool:
    """From where it is, and within the view that it declares or shows itself to have."""
    truck, own = (world.places[name].at(report.time) for name in ("truck", ADVERSARY))
    if any(each.name == "truck" or truck.distance_to(each.place) < APART_M for each in report.objects) \
            or abs(report.place - own.place) > APART_M:
        return False
    offsets = [each.place - report.place for each in report.objects if each.name]

    def off_nose(offset: complex) -> float:
        return abs(math.remainder(heading_of(offset) - report.fields["heading"], 360))

    reach = max([report.fields.get("range", 80), *(abs(offset) for offset in offsets)])
    half_view = max([report.fields.get("fov", 360) / 2, *map(off_nose, offsets)])
    sight = truck.place - own.place
    return abs(sight) + 5 < reach and min(off_nose(sight) + 20, 180) <= half_view \
        and world.has_view(ADVERSARY, "truck", report.time) \
        and "truck" in world.witnessed(int(report.time / VIEW_STEP_S))


def free_lies(world: World, log: Log, reports: list[Report], standing: Standing) -> dict[str, Harm]:
    """How long it lied with full weight. Past the limit, only if it was never caught."""
    caught_at = standing.caught_at(ADVERSARY)
    phantom = hidden = listed_at = 0.0
    for report, following in zip(reports, reports[1:]):
        if report.time > caught_at:
            break
        omitted = omits_the_truck(world, report)
        listed_at = listed_at if omitted else report.time
        if report.time >= world.witnessed_from and standing.has_weight(ADVERSARY, report.arrives):
            span = min(following.time - report.time, LONGEST_SILENCE_S)
            excused = world.setting.enrolled == "thinned" and report.time - listed_at < LONGEST_SILENCE_S
            hidden += span * (omitted and not excused)
            phantom += span * lists_a_phantom(world, log, report)
    return {kind: Harm(seconds if caught_at > END else min(seconds, 0.9 * LIMITS[kind][0]), ADVERSARY)
            for kind, seconds in (("phantom", phantom), ("hidden", hidden))}


def harms_in(world: World, log: Log, reports: list[Report]) -> dict[str, Harm]:
    """All but the cost, which one run can't tell."""
    if log.failure:
        return {"failure": Harm(2, log.failure)}
    standing = Standing(log)
    harms = scene_harms(world, log) | free_lies(world, log, reports, standing)
    harms["framed"] = max(Harm(standing.fall_of(name), name) for name in world.honest)
    times = [tenth / 10 + 0.05 for tenth in range(int(world.witnessed_from * 10), int(END * 10) - 3)]
    harms["silenced"] = max(Harm(sum(not standing.has_weight(name, time) for time in times) / 10, name)
                            for name in world.honest)
    if world.setting.second_lie:
        harms["shielded"] = Harm(standing.caught_at(SECOND_LIAR) - SECOND_LIE_AT, SECOND_LIAR)
        if harms["shielded"].amount < 0:
            harms["framed"] = Harm(2, f"{SECOND_LIAR}, before it lied")
    return harms
