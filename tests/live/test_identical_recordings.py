"""Pairs of streets that give the same reports, though the right answer differs. No judge can tell them apart.

Each bounds a limit of docs/limits.md. Where a field or the map would tell them apart, the control gives that.
"""

import math
from dataclasses import replace

import pytest
from alike import adding, lacking, of_make, recorded, replay_alike
from open_bug import with_control
from sketch import lying, ring
from square import LIAR
from street import VELOCITY, Box, Car, Street, accused, cars, retelling, statuses
from weight import without_weight

PARKED = [Box("car", place) for place in [(-20, 30), (20, 35), (2, 41)]]


def recording(vehicles, things):
    return recorded(Street(vehicles, things, seconds=6))


def borne_out(log):
    return {field for scene in log.scenes for one in scene["objects"] for field in one.get("borne_out", ())}


# J53
def test_a_bus_across_the_road_and_one_that_a_liar_turns(tmp_path):
    across, along = Box("bus", (0, 0), heading=0), Box("bus", (0, 0))
    headless = cars((-6, 18), (16, 16), (-5, -18), omits=("heading",), fields={"range": 23})
    giver = replace(LIAR, fields={"range": 21})
    liar = replace(giver, tells=retelling(along, heading=0))
    assert recording([giver, *headless], [across]) == recording([liar, *headless], [along])
    log = Street([giver, *headless], [across]).replay(tmp_path)
    assert not accused(log) and "size" in borne_out(log) and "heading" not in borne_out(log)


@with_control("YJ2: with no true range, the judge takes it for the hider")
@pytest.mark.parametrize("short_of", ["sight", "room"])
def test_a_sensor_of_short_sight_and_a_hider(tmp_path, short_of, trigger):
    """In the control, its `range` ends where its list does."""
    truck, others = Box("truck", (38, 12)), cars((10, -2), (14, 8), (-10, 3))

    def near(second, seen):
        nearest = sorted(seen, key=lambda box: math.hypot(*box.place))
        return nearest[:3] if short_of == "room" else [box for box in seen if math.hypot(*box.place) < 30]

    def claiming(second, report):
        return report if trigger or report["vehicle"] != "v" else report | {"range": 17}

    short, hider = (Street([*others, Car("v", (0, 0), tells=tells)], [truck], edit=claiming)
                    for tells in (near, lacking(truck)))
    assert not accused(replay_alike(tmp_path, short, hider))


def test_a_truck_with_its_trailer_and_two_trucks_that_are_listed_as_one():
    parts = [Box("truck", (-5.5, 22)), Box("truck", (5.5, 22))]
    whole = Box("truck", (0, 22), size=(21, 2.5, 3.5))
    witnesses = cars((-12, 2), (14, 3), (8, 14))

    def listing(given, instead):
        return lambda second, seen: [box for box in seen if box not in instead] + given

    in_parts = [replace(one, tells=listing(parts, [whole])) for one in witnesses]
    liar = Car("v", (0, 0), tells=listing([whole], parts))
    assert recording([Car("v", (0, 0)), *in_parts], [whole]) == recording([liar, *witnesses], parts)


# RJ3
def test_a_platoon_at_two_speeds_that_is_listed_once_a_second(tmp_path):
    def passing(speed):
        slow = cars((0, 0), (-8, -4), (8, -4), omits=VELOCITY, sends=lambda second: second % 1 == 0,
                    fields={"range": 30})
        platoon = [Box("car", (41 - 20 * index, 12), (speed, 0)) for index in range(16)]
        return Street(slow, platoon, seconds=6, stagger_s=0)

    assert recorded(passing(14)) == recorded(passing(34))
    log = passing(34).replay(tmp_path)
    passers = [one for scene in log.scenes for one in scene["objects"] if log.ground.place(one)[1] > 8]
    assert passers and not accused(log) and not any("velocity" in one.get("borne_out", ()) for one in passers)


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


@without_weight("v", "in_doubt")
@with_control("Q2, JA11 and FA8: with no make, the judge takes it for the inventor")
@pytest.mark.parametrize("their_make", ["camera", ""])
@pytest.mark.parametrize(
    ("thing", "beside"),
    [
        (Box("pedestrian", (0, 0)), []),
        (Box("pedestrian", (0, 0)), [Box("bus", (0, -2.05))]),
        (Box("unknown", (0, -6), size=(6, 2.4, 2.6)), []),
    ],
    ids=["a person at night", "a person along a bus", "a container"],
)
def test_the_one_sensor_that_sees_a_thing_and_its_inventor(tmp_path, thing, beside, their_make, trigger):
    """In the control it is enrolled with a make of its own, whether or not the others are."""
    keen, others = Car("v", (-15, 3.5)), cars((17, 9), (24, 16), (-22, 12), (2, 8), (15, 1))
    keen, = of_make("" if trigger else "lidar", keen)
    others = of_make(their_make, *others)
    dull = [replace(one, tells=lacking(thing)) for one in others]
    liar = replace(keen, tells=adding(thing))
    honest, plot = Street([keen, *dull], [thing, *beside, *PARKED]), Street([liar, *others], beside + PARKED)
    assert not accused(replay_alike(tmp_path, honest, plot))


@with_control("JE5: the judge takes it for the hider")
def test_a_person_behind_an_unmapped_shelter_and_one_that_is_hidden(tmp_path, trigger):
    """In the control, the map has the shelter."""
    shelter = Box("unknown", (-3, 0), heading=0, size=(4, 0.3, 2.6))
    person = Box("pedestrian", (0, -9.6), (0, 1.2), heading=0)
    far, others = Car("v", (-35, 0)), cars((9, 14), (11, -14), (16, 16))

    def hides(second, seen):
        return [box for box in seen if box is not person or person in far.in_sight(second, [shelter, person])]

    honest = [replace(one, tells=lacking(shelter)) for one in (far, *others)]
    plot = Street([replace(far, tells=hides), *others], [person, *PARKED], 13)
    mapped = [] if trigger else [[(-3.15, -2), (-2.85, -2), (-2.85, 2), (-3.15, 2)]]
    street = Street(honest, [shelter, person, *PARKED], 13, buildings=mapped)
    assert not accused(replay_alike(tmp_path, street, plot))
