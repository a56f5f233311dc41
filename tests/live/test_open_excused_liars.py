"""A liar in plain view keeps its weight, because its lie has the form of something honest."""

import random
from dataclasses import replace

from open_bug import with_control
from sketch import lying
from street import SIZE, USUAL_SIZES, Box, Car, Street, accused, cars, retelling
from test_plain_lies import LIAR, WITNESSES

SINCE = 6
TRUCK = Box("truck", (2, 0), heading=0)
PARKED = [Box("car", place) for place in [(-30, 4), (-31, -5), (-22, -10), (-26, 12), (-36, 0)]]
PEOPLE = [Box("pedestrian", place) for place in [(-13, 5), (3, 15), (16, -3), (-14, -6)]]


def telling(**lie):
    return lying(LIAR, when=lambda second: second >= SINCE, **lie)


def five_seconds_of(liar, *things, witnesses=WITNESSES, **more):
    return Street([liar, *witnesses], [*things, *PARKED], SINCE + 5, **more)


@with_control("AU6: a vehicle may claim any range, unless it is enrolled with a least one")
def test_a_hider_that_shortens_its_range_is_caught(tmp_path, trigger):
    def shorten(second, report):
        shortens = trigger and report["vehicle"] == "liar" and second >= SINCE
        return report | {"range": 19} if shortens else report

    beside_it = cars((-11, 11), (-11, -11), (-18, 14))
    scene = five_seconds_of(telling(hides=TRUCK), TRUCK, witnesses=beside_it, edit=shorten)
    assert accused(scene.replay(tmp_path)) == {"liar"}


@with_control("AU7: a small thing of no class is never taken for a phantom, though it walks")
def test_the_inventor_of_a_walking_thing_of_no_class_is_caught(tmp_path, trigger):
    walker = Box("unknown" if trigger else "pedestrian", (0, -3 - 1.4 * SINCE), (0, 1.4), heading=0,
                 size=USUAL_SIZES["pedestrian"])
    assert accused(five_seconds_of(telling(adds=walker), *PEOPLE).replay(tmp_path)) == {"liar"}


@with_control("AU14: a car and a truck may be confused, and a size that is left out is not compared")
def test_a_vehicle_that_lists_a_truck_as_a_car_with_no_size_is_caught(tmp_path, trigger):
    size = dict.fromkeys(SIZE) if trigger else dict(zip(SIZE, USUAL_SIZES["car"]))
    belittler = replace(LIAR, tells=retelling(TRUCK, SINCE, **size, **{"class": "car"}))
    assert accused(five_seconds_of(belittler, TRUCK).replay(tmp_path)) == {"liar"}


@with_control("LM5: a huge box that nobody denies spoils plain views, though its lister has no weight")
def test_a_flagged_vehicles_huge_boxes_excuse_no_other_hider(tmp_path, trigger):
    draw = random.Random(1)
    size = (1500, 1500, 4) if trigger else (18, 2.5, 4)
    boxes = [Box("truck", (draw.uniform(-50, 50), draw.uniform(-50, 50)), heading=draw.uniform(0, 360),
                 size=size) for _ in range(40)]
    other = Car("boxes", (-40, 12), tells=lambda second, seen: seen + boxes * (second > 1))
    log = five_seconds_of(telling(hides=TRUCK), TRUCK, witnesses=[*WITNESSES, other]).replay(tmp_path)
    assert log.caught()["boxes"] < SINCE - 1
    liars = accused(log)
    assert liars == {"boxes", "liar"}
