"""Liars that write their own excuse, and are never caught. Each control lies without the trick."""

import math
from dataclasses import replace

import pytest
from open_bug import with_control
from street import SIZE, Box, Car, Street, accused, cars

SINCE, SECONDS = 3, 15
TRUCK, PERSON = Box("truck", (0, 0), heading=0), Box("pedestrian", (0, 0))
LIAR = Car("liar", (-20, 0))
WITNESSES = cars((-6, 18), (16, 11), (17, -10), (-5, -18))
BYSTANDERS = [
    Box("car" if n % 3 else "pedestrian", (metres * math.cos(angle), metres * math.sin(angle)))
    for n in range(20)
    for metres, angle in [(29 + 7 * (n % 2), math.radians(9 + 18 * n))]
]


def lying(lacks=(), adds=(), liar=LIAR):
    def tells(second, seen):
        return seen if second < SINCE else [thing for thing in seen if thing not in lacks] + list(adds)

    return replace(liar, tells=tells)


def claiming(**fields):
    """An edit of the liar's own fields, once it lies."""
    return lambda second, one: one | fields if one["vehicle"] == "liar" and second >= SINCE else one


def assert_caught(folder, liar, things, witnesses=WITNESSES, others=BYSTANDERS, **street):
    assert accused(Street([liar, *witnesses], things + others, SECONDS, **street).replay(folder)) == {"liar"}


@with_control("J16: nothing beyond the rest of a list is in plain view")
def test_the_hider_of_the_farthest_object(tmp_path, trigger):
    near = [Box("car", place) for place in [(-45, 8), (-45, -8), (-38, 15), (-38, -15)]]
    far = [] if trigger else [Box("car", (-80, 0)), Box("car", (-35, 45))]
    witnesses = cars((-22, 15), (-22, -15), (-28, 9), (-28, -9))
    assert_caught(tmp_path, lying([TRUCK], liar=Car("liar", (-35, 0))), [TRUCK], witnesses, near + far)


@with_control("J30: a vehicle's own heading is never judged")
def test_a_hider_that_faces_away(tmp_path, trigger):
    assert_caught(tmp_path, lying([TRUCK]), [TRUCK], edit=claiming(fov=359, heading=270 if trigger else 90))


@with_control("J31: a witnessed box over the sensor excuses every miss")
def test_a_hider_that_lists_its_own_body(tmp_path, trigger):
    def edit(second, report):
        if report["vehicle"] != "liar" or second < SINCE:
            return report
        objects = [one | {"east": one["east"] - 0.8} for one in report["objects"]]
        return report | {"lon": report["lon"] + 0.8 / 66296, "objects": objects}

    assert_caught(tmp_path, lying([TRUCK], [LIAR.body()] * trigger), [TRUCK], edit=edit)


@with_control("J32: a speck is taken for the truck, moved")
def test_a_hider_that_leaves_a_speck(tmp_path, trigger):
    speck = Box("unknown", (0, 6.8 if trigger else 12), size=(0.3, 0.3, 0.3))
    assert_caught(tmp_path, lying([TRUCK], [speck]), [TRUCK])


@with_control("J33: clutter with no size casts a car's shadow, and is never judged")
def test_a_hider_behind_invented_clutter(tmp_path, trigger):
    screen = Box("unknown", (-16 if trigger else -24, 0), heading=0).told(**dict.fromkeys(SIZE))
    assert_caught(tmp_path, lying([TRUCK], [screen]), [TRUCK])


@with_control("J34: the liar's word that a box is a group excuses the witnesses' misses")
def test_a_phantom_in_a_box_that_reaches_a_real_person(tmp_path, trigger):
    phantom = Box("pedestrian", (0, 0), heading=0, size=(8 if trigger else 0.6, 0.6, 1.7))
    assert_caught(tmp_path, lying(adds=[phantom]), [Box("pedestrian", (0, 4))])


@with_control("J35: a pedestrian's size is never judged")
def test_a_hider_that_stretches_a_bystander(tmp_path, trigger):
    other = Box("pedestrian", (0, 4), heading=0)
    told = other.told(length=8 if trigger else 0.6)
    assert_caught(tmp_path, lying([PERSON, other], [told]), [PERSON, other])


@pytest.mark.parametrize("trigger", [False, True])
def test_a_phantom_lorry_given_sideways(tmp_path, trigger):
    heading, size = (90, (2.5, 12, 3.5)) if trigger else (0, (12, 2.5, 3.5))
    assert_caught(tmp_path, lying(adds=[Box("unknown", (0, 0), heading=heading, size=size)]), [])


@with_control("J37: a phantom near a vehicle's centre has no strength, whatever its size")
def test_a_phantom_bus_on_a_real_car(tmp_path, trigger):
    bus = Box("bus", (0.5, 0), heading=0, size=(18, 2.5, 3.2))
    assert_caught(tmp_path, lying(adds=[bus]), [Box("car", (0, 0))] * trigger)


@with_control("J40: a claim outside the holder's area is never judged")
def test_a_phantom_far_down_the_road(tmp_path, trigger):
    ends = [-700, -200, 300] if trigger else [-450, 50]
    roads = {f"road-{start}": [(start, 0), (end, 0)] for start, end in zip(ends, ends[1:])}
    near_it = [Box("car", place) for place in [(-420, 8), (-380, -8), (-385, 10)]]
    assert_caught(tmp_path, lying(adds=[PERSON], liar=Car("liar", (-400, 0))), near_it, roads=roads)


@with_control("J41: any sighting in a gate excuses a miss, and the sender's sigma widens the gate")
def test_a_hider_that_nudges_the_next_car(tmp_path, trigger):
    car = Box("car", (3.2, 0), heading=0)
    told = replace(car, place=(2 if trigger else 3.2, 0)).told(sigma=1)
    assert_caught(tmp_path, lying([TRUCK, car], [told]), [TRUCK, car])
