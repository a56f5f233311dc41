"""Open bugs next to the fixes of the judge and the tracker. Each has a file journal/bugs/RJ*.md."""

import math
import random
from dataclasses import replace

import pytest
from sketch import START, Sketch, Thing, Vehicle
from street import SIZE, VELOCITY, Box, Car, Street, accused, cars, retelling
from test_doubt import LIAR, PARKED, SQUARE, shown_as
from weight import without_weight


def tick(second):
    return int(second * 10 + 1e-3)


def in_lane(log, north, since):
    objects = [one for scene in log.between(since) for one in scene["objects"]]
    return [one for one in objects if abs(log.ground.place(one)[1] - north) < 3]


@pytest.mark.parametrize("trigger", [False, True])
def test_parked_cars_that_a_sensor_misses_now_and_then_are_shown_standing(tmp_path, trigger):
    row, chance = [Thing("car", (-30 + 5.5 * index, 12)) for index in range(12)], random.Random(1)

    def tells(second, seen):
        fields = dict.fromkeys(VELOCITY) if trigger else {}
        return [replace(one, fields=fields) for one in seen if chance.random() < 0.9]

    log = Sketch([Vehicle("v0", (0, 0), tells=tells)], row, seconds=20, noise_m=0.08).replay(tmp_path)
    assert max(math.hypot(one["v_east"], one["v_north"]) for one in in_lane(log, 12, 1)) < 5


def platoon(folder, omits, stagger):
    """Cars pass at 50 km/h, 20 m apart. Four honest vehicles list them once a second."""
    passers = [Box("car", (-90 - 20 * index, 12), (14, 0)) for index in range(11)]
    street = Street(cars((0, 0), (9, 24), (18, -2), (27, 26), omits=omits), passers, seconds=16)

    def is_sent(report):
        return (tick(report["t"] - START) + stagger * int(report["vehicle"][1])) % 10 == 0

    return street.replay(folder, list(filter(is_sent, street.reports())))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_platoon_is_not_verified_as_driving_the_wrong_way(tmp_path, trigger):
    shown = in_lane(platoon(tmp_path, VELOCITY * trigger, stagger=1), 12, 8)
    assert not [one for one in shown if one["status"] == "verified" and one["v_east"] < -2]


@without_weight("v1", "lost_position")
@pytest.mark.parametrize("trigger", [False, True])
def test_a_platoon_gets_no_honest_vehicle_flagged(tmp_path, trigger):
    assert not accused(platoon(tmp_path, VELOCITY * trigger, stagger=3))


def headings_of(log, bus):
    return {(one["status"], round(one["heading"]) % 180) for one in shown_as(log, bus, 6)}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_that_speaks_first_cannot_turn_a_verified_bus(tmp_path, trigger):
    bus = Box("bus", (0, 0))
    starts = 0 if trigger else 2
    liar = replace(LIAR, tells=retelling(bus, heading=0), sends=lambda second: starts <= second < 4)
    honest = cars(*SQUARE, omits=("heading",), sends=lambda second: second > 1)
    log = Street([liar, *honest], [bus, *PARKED]).replay(tmp_path)
    assert headings_of(log, bus) == {("verified", 90)}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_heading_that_one_vehicle_gives_is_marked_as_a_guess_whoever_came_first(tmp_path, trigger):
    bus = Box("bus", (0, 0), heading=0)
    giver = Car("giver", SQUARE[3], sends=lambda second: second > 1 or not trigger)
    others = cars(*SQUARE[:3], omits=("heading",), sends=lambda second: second > 1 or trigger)
    log = Street([giver, *others], [bus, *PARKED]).replay(tmp_path)
    assert headings_of(log, bus) == {("verified", 90 if trigger else 0)}
    assert {tuple(one["borne_out"]) for one in shown_as(log, bus, 6)} == {("class", "size", "velocity")}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_cannot_stay_lost_for_free_by_misfitting_now_and_then(tmp_path, trigger):
    parked = [Box("car", (-45 + 11 * index, 34 - 68 * (index % 2))) for index in range(9)]
    astray = [replace(car, place=(car.place[0] + 4.5, car.place[1] + 4.5)) for car in parked]
    liar, *honest = cars((-20, 2), (-6, 18), (16, 11), (17, -10), (-5, -18))

    def tells(second, seen):
        misfits = tick(second) % 4 == 0 or not trigger
        return seen if second < 2 else [Box("pedestrian", (0, 0))] + (astray if misfits else seen)

    log = Street([replace(liar, tells=tells), *honest], parked, seconds=45).replay(tmp_path)
    assert accused(log) == {"v0"}


@pytest.mark.parametrize("trigger", [False, True])
def test_one_vehicle_cannot_resize_a_bus_whose_witnesses_give_no_length(tmp_path, trigger):
    bus = Box("bus", (0, 0))
    honest = cars(*SQUARE, omits=("length",) if trigger else SIZE)
    liar = replace(LIAR, tells=retelling(bus, length=30, width=12), sends=lambda second: second > 3)
    shown = shown_as(Street([liar, *honest], [bus, *PARKED]).replay(tmp_path), bus, 6)
    assert shown and max(one["width"] for one in shown) < 3.5 and max(one["length"] for one in shown) < 15


@pytest.mark.parametrize("trigger", [False, True])
def test_a_walkers_true_velocity_is_believed_though_her_places_are_noisy(tmp_path, trigger):
    walker = Box("pedestrian", (-14, 0), (1.4, 0))
    street = Street(cars(SQUARE[0]), [walker, *PARKED], seconds=20, noise_m=0.3 if trigger else 0.15)
    assert max(abs(one["v_east"] - 1.4) for one in shown_as(street.replay(tmp_path), walker, 2, 2)) < 1
