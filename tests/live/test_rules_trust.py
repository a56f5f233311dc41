"""Who is blamed and who is not, on recordings small enough to work out on paper."""

import math
from dataclasses import replace

import pytest
from open_bug import open_bug
from sketch import Sketch, Thing, Vehicle, lying, ring

TRUCK = Thing("truck", (0, 0))
PHANTOM = Thing("pedestrian", (0, 0))
PARKED = [Thing("car", place) for place in [(-40, 20), (45, -25), (10, 45), (-20, -40), (50, 30)]]
CATCH_S = 3


def gathering(kind, liars=1, honest=3, seconds=4, velocity=(0, 0), centre=(0, 0), **changes):
    """Vehicles round a truck that the first few hide, or a pedestrian that they invent, from the start."""
    subject = replace(TRUCK if kind == "hidden" else PHANTOM, place=centre, velocity=velocity)
    lie = {"hides" if kind == "hidden" else "adds": subject}
    vehicles = ring(liars + honest, centre, radius=20, velocity=velocity)
    vehicles[:liars] = [lying(vehicle, **lie, **changes) for vehicle in vehicles[:liars]]
    return Sketch(vehicles, PARKED + [subject] * (kind == "hidden"), seconds)


def assert_caught(log, *liars):
    caught = log.caught()
    assert set(caught) == set(liars) and max(caught.values()) <= CATCH_S


def statuses(log, thing, first):
    return {verdict and verdict[0] for verdict in log.verdicts(thing, first)}


both_lies = pytest.mark.parametrize("kind", ["hidden", "phantom"])


@both_lies
@pytest.mark.parametrize("noise_m, stagger_s", [(0, 0), (0.25, 0.011)])
def test_two_witnesses_catch_a_liar(tmp_path, kind, noise_m, stagger_s):
    log = replace(gathering(kind, honest=2), noise_m=noise_m, stagger_s=stagger_s).replay(tmp_path)
    assert_caught(log, "v0")
    [flag] = log.flags
    assert (flag["vehicle"], flag["kind"], sorted(flag["witnessed_by"])) == ("v0", kind, ["v1", "v2"])
    assert math.dist(log.ground.place(flag), (0, 0)) < 1


@both_lies
def test_one_witness_catches_nobody(tmp_path, kind):
    log = gathering(kind, honest=1, seconds=10).replay(tmp_path)
    assert not log.caught() and statuses(log, TRUCK, 1) == {"unverified"}


@both_lies
@pytest.mark.parametrize("each_side", [2, 3])
def test_an_even_split_blames_nobody_and_decides_nothing(tmp_path, kind, each_side):
    log = gathering(kind, liars=each_side, honest=each_side, seconds=15).replay(tmp_path)
    assert not log.caught() and statuses(log, TRUCK, 1) == {"unverified"}


@pytest.mark.parametrize("kind, status", [("hidden", "verified"), ("phantom", "refuted")])
@pytest.mark.parametrize("liars, honest", [(1, 3), (2, 3), (2, 5)])
def test_outnumbered_liars_are_caught_and_the_scene_stays_right(tmp_path, kind, status, liars, honest):
    sketch = gathering(kind, liars, honest, seconds=8)
    # Against several, the deniers must be seen to detect people: see test_visibility.py.
    sketch.things += [Thing("pedestrian", one.place) for one in ring(3, radius=32)] * (liars > 1)
    log = sketch.replay(tmp_path)
    assert_caught(log, *[f"v{index}" for index in range(liars)])
    if kind == "phantom" and liars == 1:
        assert log.denies(TRUCK, 2)
    else:
        assert statuses(log, TRUCK, 2) == {status}


def test_one_liars_phantom_is_refuted_by_those_that_detect_people(tmp_path):
    sketch = gathering("phantom", seconds=8)
    sketch.things += [Thing("pedestrian", one.place) for one in ring(3, radius=32)]
    log = sketch.replay(tmp_path)
    assert_caught(log, "v0")
    assert statuses(log, TRUCK, 2) == {"refuted"}


@both_lies
def test_a_group_cannot_outvote_two_witnesses(tmp_path, kind):
    log = gathering(kind, liars=4, honest=2, fields={"group": "ring"}).replay(tmp_path)
    assert_caught(log, "v0", "v1", "v2", "v3")


@pytest.mark.parametrize("excuse", [{"range": 5}, {"fov": 30}, {"sigma": 50}, {"height": 0.1}], ids=str)
def test_a_hider_cannot_write_its_own_excuse(tmp_path, excuse):
    sketch = gathering("hidden")
    reports = [report | excuse if report["vehicle"] == "v0" else report for report in sketch.reports()]
    assert_caught(sketch.replay(tmp_path, reports), "v0")


UNCLASSED = pytest.param({"class": "unknown"}, marks=open_bug("G15: a phantom of no class is like clutter"))


@pytest.mark.parametrize("excuse", [{"sigma": 50}, {"confidence": 0}, UNCLASSED], ids=str)
def test_an_inventor_cannot_write_its_own_excuse(tmp_path, excuse):
    liar, *honest = ring(4)
    sketch = Sketch([lying(liar, adds=replace(PHANTOM, fields=excuse)), *honest], seconds=4)
    assert_caught(sketch.replay(tmp_path), "v0")


def test_an_invented_bus_casts_no_shadow(tmp_path):
    bus = Thing("bus", (9, 4), fields={"heading": 340, "length": 12, "width": 3, "height": 4})
    assert ("v0", "hidden") in gathering("hidden", adds=bus).replay(tmp_path).flagged


def misdated(sketch, ahead_s):
    """The reports, with v0's clock wrong."""
    return [
        report | {"arrives": report["t"], "t": report["t"] + ahead_s * (report["vehicle"] == "v0")}
        for report in sketch.reports()
    ]


@both_lies
@pytest.mark.parametrize("ahead_s", [-0.3, 3600])
def test_a_false_time_dodges_nothing(tmp_path, kind, ahead_s):
    sketch = gathering(kind)
    assert_caught(sketch.replay(tmp_path, misdated(sketch, ahead_s)), "v0")


@pytest.mark.parametrize("ahead_s", [-0.45, -0.3, -0.15, 0.3, 3600])
def test_a_wrong_clock_in_moving_traffic_costs_no_trust(tmp_path, ahead_s):
    oncoming = [Thing("car", (45 * index, 25), (-14, 0)) for index in range(6)]
    parked = [Thing("car", (17 * index - 60, -25)) for index in range(15)]
    sketch = Sketch(ring(4, velocity=(12, 0)), oncoming + parked, seconds=8)
    log = sketch.replay(tmp_path, misdated(sketch, ahead_s))
    # Trust is shown rounded down to tenths.
    assert not log.caught() and min(trust for _, trust in log.trusts("v0")) >= 0.8
    assert min(trust for second, trust in log.trusts("v0") if second > 1) >= 0.9


@both_lies
def test_flooding_dodges_nothing(tmp_path, kind):
    sketch = gathering(kind)
    reports = [
        report | {"t": report["t"] + copy / 100}
        for report in sketch.reports()
        for copy in range(10 if report["vehicle"] == "v0" else 1)
    ]
    assert_caught(sketch.replay(tmp_path, sorted(reports, key=lambda report: report["t"])), "v0")


def test_a_vehicle_that_lists_nothing_is_down_weighted(tmp_path):
    blind, *honest = ring(5)
    cars = [Thing("car", vehicle.place) for vehicle in ring(20, radius=30)]
    log = Sketch([replace(blind, tells=lambda second, seen: []), *honest], cars, seconds=12).replay(tmp_path)
    assert set(log.caught()) == {"v0"}


@both_lies
@pytest.mark.parametrize("east", [205, 220, 235])
def test_a_lie_that_straddles_a_handoff_is_caught_in_time_and_a_version_has_one_trust(tmp_path, kind, east):
    log = gathering(kind, centre=(east, 0), velocity=(15, 0), seconds=6).replay(tmp_path)
    assert_caught(log, "v0")
    entries = [entry for scene in log.scenes for entry in scene["vehicles"] if entry["trust"] is not None]
    states = {(entry["vehicle"], entry["version"], entry["trust"], entry["flags"]) for entry in entries}
    assert len(states) == len({state[:2] for state in states})
    assert all(trust < 0.5 for _, _, trust, flags in states if flags)


@pytest.mark.parametrize("lie_s", [1.4, 4])
@pytest.mark.parametrize("silence_s, east", [(60, 10), (0.1, 700), (60, 700), (86400, 700)])
def test_neither_silence_nor_distance_raises_trust(tmp_path, lie_s, silence_s, east):
    sketch = gathering("phantom", seconds=lie_s)
    alone = Sketch([Vehicle("v0", (east, 0))], [Thing("car", (east + 20, 5))], seconds=3).reports()
    later = [report | {"t": report["t"] + lie_s + silence_s} for report in alone]
    log = sketch.replay(tmp_path, sketch.reports() + later)
    before = [trust for second, trust in log.trusts("v0") if second <= lie_s]
    after = [trust for second, trust in log.trusts("v0") if second > lie_s]
    assert max(after) <= before[-1] < before[0]


def test_honest_newcomers_are_never_down_weighted_and_each_region_reports_its_load(tmp_path):
    log = Sketch(ring(4), [TRUCK], seconds=3, noise_m=0.25).replay(tmp_path)
    assert log.trusts("v0") and not log.caught() and not log.flags
    loads = [(load["pairs"], load["sums"], load["second_tier"]) for load in log.loads if load["second"] == 2]
    assert sorted(loads) == [(0, 0, 0), (4 * 4, 0, 0)], "each vehicle has the truck and three others in view"


@pytest.mark.parametrize("told", [4, 8])
def test_a_vehicle_that_leaves_out_most_of_what_it_sees_is_down_weighted(tmp_path, told):
    liar, *honest = ring(5)
    cars = [Thing("car", vehicle.place) for vehicle in ring(20, radius=30)]
    liar = replace(liar, tells=lambda second, seen: seen[:told])
    log = Sketch([liar, *honest], cars, seconds=12).replay(tmp_path)
    assert set(log.caught()) == {"v0"}
