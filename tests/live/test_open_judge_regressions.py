"""Liars that 0.4.0 caught, and honest vehicles that it left alone."""

import math
import random

import pytest
from open_bug import with_control
from street import Box, Car, Street, accused, cars

SINCE = 4
PARKED = [Box("car", (east, -6)) for east in (-45, -32, -20, 22, 34, 46)]
WITNESSES = cars((-12, 2), (14, 3), (8, 14), prefix="w")


def swapping(hidden, added=()):
    def tells(second, seen):
        return [box for box in seen if box not in hidden] + list(added) if second > SINCE else seen

    return tells


def assert_caught(street, folder):
    assert street.replay(folder).caught().get("liar", math.inf) <= SINCE + 3


@with_control("YJ2")
def test_a_sender_that_sees_a_short_way_and_gives_no_range(tmp_path, trigger):
    def near(second, seen):
        return [box for box in seen if math.hypot(*box.place) < 30]

    people = [Box("pedestrian", (4 * index - 20, -7 if index % 2 else -10)) for index in range(5)]
    short = Car("short", (0, 0), tells=near, fields={} if trigger else {"range": 30})
    vehicles = [*cars((10, -2), (14, 8), (-10, 3)), short]
    assert not accused(Street(vehicles, [*people, Box("truck", (38, 12))]).replay(tmp_path))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_that_calls_a_truck_a_person_under_a_bridge(tmp_path, trigger):
    truck = Box("truck", (1, 2))
    liar = Car("liar", (20, 5), tells=swapping([truck], [Box("pedestrian", truck.place)]))
    roads = {"main": [(-200, 0), (200, 0)], "over": [(0, -200), (0, 200)]}
    street = Street([*cars((-14, -2), (18, -3), (-24, 6)), liar], [truck, *PARKED], 15, roads)
    city = street.city()
    city["features"][1]["properties"] |= {"bridge": "yes", "layer": "1"} if trigger else {}
    street.city = lambda: city
    assert_caught(street, tmp_path)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_that_stretches_a_car_over_the_truck_in_front(tmp_path, trigger):
    gap = 1 if trigger else 2
    queue = [Box("car", (-5, 22)), Box("truck", (2.25 + gap, 22))]
    stretched = Box("car", (gap / 2, 22), size=(14.5 + gap, 1.8, 1.5))
    liar = Car("liar", (0, 0), tells=swapping(queue, [stretched]))
    assert_caught(Street([*WITNESSES, liar], queue + PARKED, 15), tmp_path)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_phantom_among_sensors_that_miss_at_random(tmp_path, trigger):
    since, chance = 12, random.Random(1)

    def flickers(second, seen):
        return [box for box in seen if chance.random() >= 0.1 * trigger]

    def invents(second, seen):
        return flickers(second, seen) + [Box("pedestrian", (2, 3))] * (second > since)

    angles = [0.4 + index * math.pi / 4 for index in range(8)]
    *places, last = [(15 * math.cos(angle), 15 * math.sin(angle)) for angle in angles]
    things = [Box("car", (east, -22)) for east in (-30, -15, 15, 30)]
    street = Street([*cars(*places, tells=flickers), Car("liar", last, tells=invents)], things, since + 9)
    assert street.replay(tmp_path).caught().get("liar", math.inf) <= since + 3
