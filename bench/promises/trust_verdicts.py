"""The promises about trust: stamps, the weight of flagged vehicles, probation, liars and honest vehicles."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter

from .findings import Findings
from .record import Event, Record, Stamp, tick_of
from .scene_verdicts import by_vehicle

WEIGHT = 0.5
OLD_WEIGHT_S, OLD_VERSION_S = 0.3, 1.0
CAUGHT_IN_S, OUTAGE_ADDS_S, AMONG_SLOW_ADDS_S = 3.0, 0.5, 1.7
PROBATION_S = 4.5
MOST_ACCUSED = 0.02
SPREAD_S = 2.0  # What was done this shortly before disks were given up may have been on those alone.
IN_FLIGHT_S = 5.0  # A decision that was not confirmed may still be carried out for a while.


def decisions(record: Record, *acts: str) -> list[Event]:
    return [one for one in record["command"] if one["command"] in [f"flags {act}" for act in acts]]


def may_be_lost(record: Record, done: float, until: float) -> bool:
    return any(done - SPREAD_S < loss["t"] < min(done + SPREAD_S, until) for loss in record["loss"])


def may_be_cleared(clears: list[Event], since: float, until: float) -> bool:
    return any(one["t"] < until and one["ended"] + IN_FLIGHT_S * (one["status"] != 0) > since - OLD_VERSION_S
               for one in clears if one["role"] != "viewer")


def versions(record: Record, findings: Findings) -> None:
    for vehicle, stamps in record.stamps.items():
        known: dict[int, Stamp] = {}
        last: dict[str, Stamp] = {}
        newest, behind = 0, 0
        for stamp in stamps:
            about = stamp.t, vehicle, stamp
            first = known.setdefault(stamp.version, stamp)
            findings.hold("one stamp a version", first[2:] == stamp[2:], *about, "after", first)
            while stamps[behind].t < stamp.t - OLD_VERSION_S:
                newest, behind = max(newest, stamps[behind].version), behind + 1
            least = max(newest, last.get(stamp.segment, stamp).version)
            findings.hold("versions rise", stamp.version >= least, *about, "after", least)
            last[stamp.segment] = stamp


def flags_take_weight(record: Record, findings: Findings) -> None:
    clears, raised = by_vehicle(decisions(record, "clear")), by_vehicle(record["flag"])
    for vehicle, stamps in record.stamps.items():
        shown = sorted([one["t"] for one in raised[vehicle]] + [one.t for one in stamps if one.flags])
        seen = 0
        for stamp in stamps if shown else []:
            while seen < len(shown) and shown[seen] < stamp.t - OLD_WEIGHT_S:
                seen += 1
            if stamp.flags:
                findings.hold("flags take weight", stamp.trust < WEIGHT, stamp.t, vehicle, stamp)
            elif seen:
                last = shown[seen - 1]
                is_excused = (may_be_cleared(clears[vehicle], last, stamp.t)
                              or may_be_lost(record, shown[0], stamp.t))
                findings.hold("flags take weight", is_excused, stamp.t, vehicle, stamp, "after", last)


def probation(record: Record, findings: Findings) -> None:
    """A clear ends one, since it gives a newcomer's trust."""
    clears = by_vehicle(decisions(record, "clear"))
    for begun, (vehicle, stamps) in itertools.product(record["probation"], record.stamps.items()):
        held_in = {one.segment for one in stamps if -2 < one.t - begun["before"] < 1}
        after = [one for one in stamps if 0 < one.t - begun["t"] < PROBATION_S]
        if held_in and held_in <= set(begun["segments"]):
            weighed = [one for one in after
                       if one.trust >= WEIGHT and not may_be_cleared(clears[vehicle], begun["t"], one.t)]
            findings.hold("probation", not weighed, begun["t"], vehicle, weighed[:1])


def spells(reports: list[Event]) -> Iterator[tuple[float, float]]:
    for lie, told in itertools.groupby(reports, key=itemgetter("lie")):
        if lie:
            times = [report["t"] for report in told]
            yield times[0], times[-1]


def weighed_ticks(stamps: list[Stamp]) -> set[tuple[int, str]]:
    return {(tick_of(stamp.t), stamp.segment) for stamp in stamps if stamp.trust >= WEIGHT}


def allowed_s(record: Record, began: float, ended: float, every_s: float) -> float:
    met = [one["name"] for one in record["fault"] if one["t"] < ended and one["ended"] > began]
    outages = len(met) - met.count("calm")
    if every_s > 0.1:
        return CAUGHT_IN_S + 2 * every_s + AMONG_SLOW_ADDS_S * outages
    return CAUGHT_IN_S + OUTAGE_ADDS_S * outages


def stage_liars(record: Record, findings: Findings) -> None:
    """The seconds count while the liar and two of its troupe's honest vehicles have weight in one scene."""
    stamps, reports = record.stamps, by_vehicle(record["report"])
    clears = by_vehicle(decisions(record, "clear"))
    ticks = {vehicle: weighed_ticks(stamps[vehicle]) for vehicle in reports}
    for liar, sent in reports.items():
        troupe = [other[0] for other in reports.values() if other[0]["troupe"] == sent[0]["troupe"]]
        honest = [ticks[one["vehicle"]] for one in troupe if one["vehicle"].startswith("honest")]
        every_s = max(one["every_s"] for one in troupe)
        for began, ended in spells(sent):
            if may_be_cleared(clears[liar], began + OLD_VERSION_S, ended):
                continue
            free = sorted({at[0] for at in ticks[liar] if tick_of(began) < at[0] < tick_of(ended)
                           and sum(at in one for one in honest) >= 2})
            if free:
                is_in_time = len(free) / 10 <= allowed_s(record, began, free[-1] / 10, every_s)
                findings.hold("liars are caught", is_in_time, began, liar, "free for", len(free) / 10)
            during = sorted({(one.version, one.trust) for one in stamps[liar] if began + 1 < one.t < ended})
            # A probation takes a flagged vehicle's trust to 0, from where it returns to what a flag leaves.
            flagged = max((one.trust for one in stamps[liar] if one.flags and one.t < began), default=0)
            for (_, earlier), (_, later) in itertools.pairwise(during):
                findings.hold("a lie gains no trust", later <= max(earlier, flagged), began, liar, during)


def accused_in(record: Record) -> dict[str, float]:
    low = {name: one.t for name, each in record.stamps.items() for one in each[::-1] if one.trust < WEIGHT}
    return low | {one["vehicle"]: one["t"] for one in record["flag"]}


def honest_vehicles(record: Record, findings: Findings) -> None:
    accused = accused_in(record)
    for vehicle in by_vehicle(record["report"]):
        if not vehicle.startswith("liar"):
            findings.hold("the honest are spared", vehicle not in accused, accused.get(vehicle, 0), vehicle)
    if honest := [one["vehicle"] for step in record["truth"] for one in step["joined"] if not one["liar"]]:
        anyway = {vehicle for twin in record["twin"] for vehicle, _ in twin["flags"]}
        wronged = [vehicle for vehicle in honest if vehicle in accused and vehicle not in anyway]
        is_rare = len(wronged) < MOST_ACCUSED * len(honest)
        findings.hold("the city's honest", is_rare, 0, wronged, "of", len(honest))


def twins(record: Record, findings: Findings) -> None:
    """A lie that a replay with no fault flags may go on with weight only for as long as a new catch takes."""
    # The truth's witnesses may then be in a region that can't be heard.
    cut = {tick for one in record["fault"] if one["name"] in ("cut", "one_way")
           for tick in range(tick_of(one["t"]), tick_of(one["ended"]))}
    unheard = {(tick_of(one["t"]), one["segment"]) for one in record["scene"]
               if one["truncated"] and tick_of(one["t"]) in cut}
    # Until the last rolling restart, another release may be the judge.
    changed = max((one["ended"] for one in record["fault"] if one["name"] == "roll_on"), default=-CAUGHT_IN_S)
    told: defaultdict[str, dict[int, bool]] = defaultdict(dict)
    for step in record["truth"]:
        for lie in step["lies"]:
            if lie["active"]:
                told[lie["liar"]][tick_of(step["t"] + 0.05)] = lie["witnessed"]
    for twin in record["twin"]:
        for liar, flagged in dict(reversed(twin["flags"])).items():
            if liar in told and flagged > changed + CAUGHT_IN_S:
                rest = itertools.takewhile(told[liar].__contains__, itertools.count(tick_of(flagged)))
                weighed = {tick for tick, _ in weighed_ticks(record.stamps[liar]) - unheard}
                free_s = sum(told[liar][tick] and tick in weighed for tick in rest) / 10
                findings.hold("no better than its twin", free_s <= CAUGHT_IN_S, flagged, liar, "for", free_s)


VERDICTS = [versions, flags_take_weight, probation, stage_liars, honest_vehicles, twins]
