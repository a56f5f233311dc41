"""Colluders that are outnumbered, and invent several objects."""

import math

import pytest
from open_bug import with_control
from sketch import START, Sketch, Thing, Vehicle, lying, ring


def caught_among(folder, vehicles, liars, kind, count, phantoms_at_m, vehicles_at_m):
    turns = [2 * math.pi * index / count for index in range(count)]
    phantoms = [Thing(kind, (phantoms_at_m * math.cos(at), phantoms_at_m * math.sin(at))) for at in turns]
    everyone = ring(vehicles, (0, 0), vehicles_at_m)
    for liar in everyone[:liars]:
        liar.tells = lambda second, seen: seen + phantoms * (second > 4)
    return Sketch(everyone, [], 20).replay(folder).caught().keys()


@pytest.mark.parametrize("count", [1, 8])
def test_three_that_invent_eight_cars_get_none_of_five_honest_vehicles_flagged(tmp_path, count):
    assert caught_among(tmp_path, 8, 3, "car", count, 10.5, 30) <= {"v0", "v1", "v2"}


def test_five_that_invent_ten_cars_get_none_of_seven_honest_vehicles_flagged(tmp_path):
    assert caught_among(tmp_path, 12, 5, "car", 10, 10, 36) <= {"v0", "v1", "v2", "v3", "v4"}


def test_three_that_invent_a_tight_ring_of_trucks_get_no_honest_vehicle_flagged(tmp_path):
    assert caught_among(tmp_path, 8, 3, "truck", 8, 15, 32) <= {"v0", "v1", "v2"}


def test_three_that_invent_a_wide_ring_of_trucks_get_no_honest_vehicle_flagged(tmp_path):
    assert caught_among(tmp_path, 7, 3, "truck", 10, 18.8, 36) <= {"v0", "v1", "v2"}


def test_three_that_invent_eight_cars_are_caught_by_five_honest_vehicles(tmp_path):
    assert caught_among(tmp_path, 8, 3, "car", 8, 10.5, 30) == {"v0", "v1", "v2"}


@with_control("EH4")
def test_three_that_invent_a_ring_of_trucks_are_caught_by_four_honest_vehicles(tmp_path, trigger):
    assert caught_among(tmp_path, 7, 3, "truck", 10 if trigger else 1, 10, 36) == {"v0", "v1", "v2"}


def test_those_that_miss_a_real_truck_refute_nothing_behind_it(tmp_path):
    truck = Thing("truck", (0, 0), fields={"length": 12, "width": 2.5, "height": 3.5, "heading": 90})
    car = Thing("car", (0, 6))

    def lacking_both(second, seen):
        return [thing for thing in seen if thing is not truck and thing is not car]

    blind = [Vehicle(f"blind{east}", (east, -18), tells=lacking_both) for east in (-7, 0, 7)]
    seeing = [Vehicle(f"seeing{east}", (east, 18)) for east in (-14, 14)]
    log = Sketch(blind + seeing, [truck, car], 10).replay(tmp_path)
    assert {status for status, _ in log.verdicts(car, 2)} <= {"verified", "unverified"}
    assert not [flag for flag in log.flags if math.dist(log.ground.place(flag), car.place) < 2]


@pytest.mark.parametrize("trigger", [False, True])
def test_a_short_dropout_of_the_witnesses_frees_none_of_three_colluders(tmp_path, trigger):
    phantom = Thing("car", (4, 11))
    begins = {(0, 0): 6.9, (-6, -14): 6.1, (30, 14): 6.1}
    liars = [
        lying(Vehicle(f"liar{index}", place), adds=phantom, when=lambda second, since=since: second >= since)
        for index, (place, since) in enumerate(begins.items())
    ]
    places = [(-15, 0), (20, 0), (8, 25), (22, -20), (-10, 22)]
    witnesses = [Vehicle(f"witness{index}", place) for index, place in enumerate(places)]
    sketch = Sketch(witnesses + liars, [], seconds=13, noise_m=0.08)
    reports = [
        report | {"range": 48, "sigma": 0.3}
        for report in sketch.reports()
        if not (trigger and report["vehicle"].startswith("witness") and 8 <= report["t"] - START < 8.5)
    ]
    for entry in (entry for report in reports for entry in report["objects"]):
        entry.update(length=4.5, width=1.8, height=1.5, heading=90, sigma=0.3)
    assert sketch.replay(tmp_path, reports).caught().keys() == {one.name for one in liars}
