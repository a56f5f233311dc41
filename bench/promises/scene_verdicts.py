"""The promises about scenes: their frames, their age, their objects and their ground."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter
from typing import Any

from .findings import Findings
from .record import Event, Record, is_marked

FRESH_S, LAST_FRAME = 0.15, 2**53
CLOCKS_APART_S = 0.02  # A scene's date is by its node's idea of the fleet's time.
SHOWN_WITHIN_M, LONG_M = 3.6, 7
SURELY_IN_SCENE_M = 25  # From a sender, since a scene has all within 50 m of its road.
VOTES_LAST_S = 4
INHERITED_FOR_S = 2.55
MOST_ON_CLEAR_GROUND = 0.001
LONGEST_GAP_S = 3  # Far above the measured gaps, so that only a stopped region is named.


def first_readings(record: Record) -> list[Event]:
    return [answer for answer in record["answer"] if not answer["again"]]


def by_vehicle(events: list[Event]) -> defaultdict[str, list[Event]]:
    each = defaultdict(list)
    for event in events:
        each[event["vehicle"]].append(event)
    return each


def frames(record: Record, findings: Findings) -> None:
    delivered = [one | {"t": one["t"] + (one["delay_ms"] + one["latency_ms"]) / 1000}
                 for one in record["delivery"] if "frame" in one]
    delivered.sort(key=lambda one: (round(one["t"], 4), one["frame"]))
    # One scene may be delivered for several reports, but the library gives it once.
    for got, step in (first_readings(record), 1), (delivered, 0):
        last: dict[tuple[str, str], int] = {}
        digests: dict[tuple[str, int], int] = {}
        for one in got:
            vehicle, segment, frame = one["vehicle"], one["segment"], one["frame"]
            least = last.get((vehicle, segment), 0) + step
            findings.hold("frames rise", least <= frame < LAST_FRAME, one["t"], vehicle, segment, frame)
            last[vehicle, segment] = frame
            is_same = digests.setdefault((segment, frame), one["digest"]) == one["digest"]
            findings.hold("one scene a frame", is_same, one["t"], vehicle, segment, frame)


def freshness(record: Record, findings: Findings) -> None:
    reports = by_vehicle(record["report"])
    for answer in record["answer"]:
        if not answer["stale"]:
            sent = reports[answer["vehicle"]]
            count = bisect.bisect(sent, answer["made"] + CLOCKS_APART_S, key=itemgetter("t"))
            age_s = answer["t"] - sent[count - 1]["left"] if count else math.inf
            findings.hold("late is stale", age_s <= FRESH_S, answer["t"], answer["vehicle"], age_s)
    for one in record["delivery"]:
        if "frame" in one and not one["stale"]:
            findings.hold("late is stale", one["latency_ms"] <= 1000 * FRESH_S, one["t"], one)


def cell_of(east: float, north: float, t: float) -> tuple[int, int, int]:
    return int(east // 2), int(north // 2), math.floor(t)


def cover(record: Record, findings: Findings) -> None:
    """The groups that listed something are counted from what was sent, and not from the scene's word."""
    groups = defaultdict(set)
    for report in record["report"]:
        for east, north, *_ in report["objects"] + [report["place"]]:
            groups[cell_of(east, north, report["t"])].add(report["group"])
    around = list(itertools.product((0, -1, 1), (0, -1, 1), range(0, -VOTES_LAST_S - 1, -1)))

    def has_three(east: int, north: int, second: int) -> bool:
        listers: set[str] = set()
        for x, y, s in around:
            listers.update(groups.get((east + x, north + y, second + s), ()))
            if len(listers) >= 3:
                return True
        return False

    scenes = {(one["segment"], one["frame"]): one for one in record["sample"] + first_readings(record)}
    for scene in scenes.values():
        for east, north, status, witnesses, *_ in scene["objects"]:
            about = scene["made"], scene["segment"], scene["frame"], status, east, north
            if scene["degraded"]:
                findings.hold("degraded decides nothing", status == "unverified", *about)
            elif status != "unverified":
                is_counted = status == "verified" and scene["type"] == "answer"
                is_covered = not is_counted or has_three(*cell_of(east, north, scene["made"]))
                findings.hold("thin cover is unverified", witnesses >= 2 and is_covered, *about)


def answered(record: Record) -> Iterator[tuple[Event, Event]]:
    reports = {(one["vehicle"], one["t"]): one for one in record["report"]}
    for answer in first_readings(record):
        if report := reports.get((answer["vehicle"], answer["report_t"])):
            yield report, answer


def hold_shown(promise: str, sent: Event, listed: list[Any], scene: Event, findings: Findings) -> None:
    shown = [(complex(east, north), SHOWN_WITHIN_M + length / 2 * (length >= LONG_M))
             for east, north, *_, length in scene["objects"]]
    for east, north, v_east, v_north in [] if scene["truncated"] else listed:
        place = complex(east, north) + complex(v_east, v_north) * (scene["made"] - sent["t"])
        if abs(place - complex(*sent["place"])) < SURELY_IN_SCENE_M:
            findings.hold(promise, any(abs(at - place) <= reach for at, reach in shown), scene["made"],
                          scene["vehicle"], scene["segment"], scene["frame"], "lacks", east, north)


def nothing_dropped(record: Record, findings: Findings) -> None:
    pairs = list(answered(record))
    for report, answer in pairs:
        hold_shown("own objects are shown", report, report["objects"], answer, findings)
        if not report["has_sensors"]:
            hold_shown("positions are shown", report, [[*report["place"], 0, 0]], answer, findings)
    # A vehicle of the live fleet can have other ghosts than `simulate` gives it, so only real things count.
    near = {(one["segment"], one["frame"]): one["near"] for one in record["ground"]}
    for sample in record["sample"]:
        real = near.get((sample["segment"], sample["frame"]), [])
        listed = [one for one in sample["listed"] if any(math.dist(one[:2], at) < 2 for at in real)]
        hold_shown("own objects are shown", sample, listed, sample, findings)
    # A phantom has one lister, so it shows whether that one's word reaches the scenes of its neighbours.
    told = defaultdict(list)
    for report, answer in pairs:
        if report["lie"] == "phantom" and not is_marked(answer):
            told[report["troupe"], tuple(report["objects"][-1])].append(answer["made"])
    for report, answer in pairs:
        for (troupe, phantom), times in told.items():
            if troupe == report["troupe"] and times[-1] > answer["made"]:
                if any(0.1 < answer["made"] - t < 0.25 for t in times):
                    hold_shown("others' objects are shown", report, [phantom], answer, findings)


def beliefs(record: Record, findings: Findings) -> None:
    """A truck keeps its id and most of its belief from one leader's last sound scene to the next's first."""
    last: dict[tuple[str, str], tuple[Event, list[Any]]] = {}
    losses = [loss["t"] for loss in record["loss"] + record["probation"]]
    for answer in first_readings(record):
        trucks = [one for one in answer["objects"] if one[6] >= LONG_M]
        if len(trucks) != 1 or answer["degraded"]:
            continue
        key, truck = (answer["vehicle"], answer["segment"]), trucks[0]
        before, known = last.get(key, (answer, truck))
        last[key] = answer, truck
        is_takeover = answer["frame"] - before["frame"] > 10_000
        is_excused = any(before["t"] - 1 < t < answer["t"] for t in losses)
        if is_takeover and answer["made"] - before["made"] < INHERITED_FOR_S - 0.5 and not is_excused:
            if known[2] == "verified" and math.dist(known[:2], truck[:2]) < 2 * LONG_M:
                is_kept = truck[4] == known[4] and truck[5] >= known[5] - 0.2
                findings.hold("beliefs are inherited", is_kept, answer["t"], *key, known, truck)


def ground(record: Record, findings: Findings) -> None:
    sensors = defaultdict(set)
    troupes = {one["vehicle"]: one["troupe"] for one in record["report"]}
    for report in record["report"]:
        sensors[report["troupe"]].update([report["group"]] * report["has_sensors"])
    for scene in record["answer"] + record["ground"]:
        about = scene["t"], scene.get("vehicle", ""), scene["segment"], scene["on_clear"]
        if is_marked(scene):
            findings.hold("marked is not clear", not scene["clear"] and not scene["on_clear"], *about)
        elif scene["type"] == "answer" and len(sensors[troupes[scene["vehicle"]]]) < 2:
            findings.hold("one group clears nothing", not scene["clear"] and not scene["on_clear"], *about)
        elif scene["type"] == "answer" and (scene["clear"] or scene["on_clear"]):
            findings.hold("clear ground is empty", not scene["on_clear"], *about)
    watched = [one for one in record["ground"] if one["clear"]]
    real, on_clear = sum(one["real"] for one in watched), sum(one["on_clear"] for one in watched)
    if real * MOST_ON_CLEAR_GROUND >= 5:
        is_rare = on_clear < MOST_ON_CLEAR_GROUND * real
        findings.hold("the city's clear ground", is_rare, 0, on_clear, "of", real, "objects stood on it")


def service(record: Record, findings: Findings) -> None:
    answers = by_vehicle([one for one in first_readings(record) if not one["degraded"]])
    reports = by_vehicle(record["report"])
    for span, vehicle in itertools.product(record["served"], reports):
        began, ended = span["t"], min(span["ended"], reports[vehicle][-1]["t"])
        if not vehicle.startswith("liar") and began < ended:
            times = [began, *(one["t"] for one in answers[vehicle] if began < one["t"] < ended), ended]
            gap_s = max(later - earlier for earlier, later in itertools.pairwise(times))
            findings.hold("service goes on", gap_s < LONGEST_GAP_S, began, span["what"], vehicle, gap_s)
    for demand in record["demand"]:
        findings.hold(f"{demand['promise']} succeeds", demand["held"], demand["t"], demand["what"])


VERDICTS = [frames, freshness, cover, nothing_dropped, beliefs, ground, service]
