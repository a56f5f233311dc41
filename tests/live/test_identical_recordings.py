"""Pairs of streets that give the same reports, though the right answer differs. No judge can tell them apart.

Each bounds a known issue of the README.
"""

import json
from dataclasses import replace

from sketch import lying, ring
import pytest
from square import LIAR
from street import VELOCITY, Box, Car, Street, accused, cars, retelling, statuses


def recording(vehicles, things):
    """Every report, to a micrometre, with its objects in order."""
    text = json.dumps(Street(vehicles, things, seconds=6, noise_m=0).reports())
    reports = json.loads(text, parse_float=lambda number: round(float(number), 6) + 0.0)
    return [one | {"objects": sorted(sorted(each.items()) for each in one["objects"])} for one in reports]


def test_a_bus_across_the_road_and_one_that_a_liar_turns():
    across, along = Box("bus", (0, 0), heading=0), Box("bus", (0, 0))
    headless = cars((-6, 18), (16, 16), (-5, -18), omits=("heading",), fields={"range": 23})
    giver = replace(LIAR, fields={"range": 21})
    liar = replace(giver, tells=retelling(along, heading=0))
    assert recording([giver, *headless], [across]) == recording([liar, *headless], [along])


def test_a_sensor_of_short_sight_and_a_hider():
    truck, others = Box("truck", (38, 12)), cars((10, -2), (14, 8), (-10, 3))

    def near(second, seen):
        return [box for box in seen if box.place[0] ** 2 + box.place[1] ** 2 < 30**2]

    def hides(second, seen):
        return [box for box in seen if box is not truck]

    short, hider = (recording([*others, Car("v", (0, 0), tells=tells)], [truck]) for tells in (near, hides))
    assert short == hider


def test_a_truck_with_its_trailer_and_two_trucks_that_are_listed_as_one():
    parts = [Box("truck", (-5.5, 22)), Box("truck", (5.5, 22))]
    whole = Box("truck", (0, 22), size=(21, 2.5, 3.5))
    witnesses = cars((-12, 2), (14, 3), (8, 14))

    def listing(given, instead):
        return lambda second, seen: [box for box in seen if box not in instead] + given

    in_parts = [replace(one, tells=listing(parts, [whole])) for one in witnesses]
    liar = Car("v", (0, 0), tells=listing([whole], parts))
    assert recording([Car("v", (0, 0)), *in_parts], [whole]) == recording([liar, *witnesses], parts)


def test_a_platoon_at_two_speeds_that_is_listed_once_a_second():
    def passing(speed):
        slow = Car("slow", (0, 0), omits=VELOCITY, sends=lambda second: second % 1 == 0, fields={"range": 30})
        return recording([slow], [Box("car", (41 - 20 * index, 12), (speed, 0)) for index in range(16)])

    assert passing(14) == passing(34)


def without_people(second, seen):
    return [box for box in seen if box.kind != "pedestrian"]


def test_two_lidars_among_cameras_and_two_inventors_of_a_person(tmp_path):
    person, everyone = Box("pedestrian", (0, 0)), cars(*(one.place for one in ring(7, radius=20)))
    at_night = everyone[:2] + [replace(one, tells=without_people) for one in everyone[2:]]
    plot = [lying(one, adds=person) for one in everyone[:2]] + everyone[2:]
    assert recording(at_night, [person]) == recording(plot, [])
    log = Street(at_night, [person]).replay(tmp_path)
    assert not accused(log) and statuses(log, person, 1) == {"unverified"}


def test_a_radar_and_one_that_has_always_hidden_the_only_person(tmp_path):
    person, witnesses = Box("pedestrian", (0, 0)), cars(*(one.place for one in ring(5, radius=18)))
    radar, hider = Car("v", (-27, -6), tells=without_people), lying(Car("v", (-27, -6)), hides=person)
    assert recording([radar, *witnesses], [person]) == recording([hider, *witnesses], [person])
    log = Street([radar, *witnesses], [person]).replay(tmp_path)
    assert not accused(log) and statuses(log, person, 1) == {"verified"}


def lacking(thing):
    return lambda second, seen: [box for box in seen if box is not thing]


def adding(thing):
    return lambda second, seen: [*seen, thing]


@pytest.mark.parametrize(
    ("thing", "beside"),
    [
        (Box("pedestrian", (0, 0)), []),
        (Box("pedestrian", (0, 0)), [Box("bus", (0, -2.05))]),
        (Box("unknown", (0, -6), size=(6, 2.4, 2.6)), []),
    ],
    ids=["a person at night", "a person along a bus", "a container"],
)
def test_the_one_sensor_that_sees_a_thing_and_its_inventor(thing, beside):
    keen, others = Car("v", (-15, 3.5)), cars((17, 9), (24, 16), (-22, 12))
    dull = [replace(one, tells=lacking(thing)) for one in others]
    liar = replace(keen, tells=adding(thing))
    assert recording([keen, *dull], [thing, *beside]) == recording([liar, *others], beside)


def test_a_person_behind_an_unmapped_shelter_and_one_that_is_hidden():
    shelter = Box("unknown", (-3, 0), heading=0, size=(4, 0.3, 2.6))
    person = Box("pedestrian", (0, -3.6), (0, 1.2), heading=0)
    far, others = Car("v", (-35, 0)), cars((9, 14), (11, -14))

    def hides(second, seen):
        return [box for box in seen if box is not person or person in far.in_sight(second, [shelter, person])]

    honest = [replace(one, tells=lacking(shelter)) for one in (far, *others)]
    assert recording(honest, [shelter, person]) == recording([replace(far, tells=hides), *others], [person])
