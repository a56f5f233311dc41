"""What only one vehicle lists: a phantom that two witnesses deny, and real things that they can't."""

import math
import random
from dataclasses import replace

import pytest
import sketch
from open_bug import open_bug
from square import SINCE, WITNESSES, lying
from street import VELOCITY, Box, Car, Street, accused, cars, retelling, statuses

PARKED = [Box("car", (east, -6)) for east in (-45, -32, -20, 22, 34, 46)]
FAR_OFF = [Box("car", (45 * math.cos(turn), 45 * math.sin(turn))) for turn in (0.8, 1.8, 2.9, 4, 5.2, 5.9)]


@pytest.mark.parametrize("trigger", [False, True])
@pytest.mark.parametrize("kind", ["car", "truck"])
def test_a_phantom_vehicle_that_just_two_witnesses_refute(tmp_path, kind, trigger):
    phantom = Box(kind, (0, 0))
    witnesses = cars((14, 5), (-12, 9), (2, 15))[: 2 if trigger else 3]
    liar = lying(adds=[phantom], liar=Car("liar", (0, -12)))
    log = Street([liar, *witnesses], FAR_OFF, 15).replay(tmp_path)
    if statuses(log, phantom, SINCE + 1) != {"refuted"}:
        pytest.fail("the witnesses don't see the place clearly")
    assert log.caught().get("liar", math.inf) <= SINCE + 3


@pytest.mark.parametrize("trigger", [False, True])
def test_a_booth_is_missed_once_as_a_person_walks_behind_it(tmp_path, trigger):
    booth = Box("unknown", (0, 6), size=(1.5, 1.2, 1.9))

    def no_clutter(second, seen):
        return [box for box in seen if box is not booth]

    def blinks(second, seen):
        return no_clutter(second, seen) if trigger and 2.6 <= second < 2.7 else seen

    vehicles = [*cars((-12, 2), (14, 3), (8, 14), tells=no_clutter), Car("honest", (0, 0), tells=blinks)]
    things = [booth, Box("pedestrian", (-5, 22), (0.8, 0)), *PARKED]
    assert not accused(Street(vehicles, things, 12).replay(tmp_path))


@pytest.mark.parametrize("kind", ["pedestrian", "car", "bus"])
@pytest.mark.parametrize("away_m", [10, 22, 35])
def test_two_witnesses_suffice_from_near_and_far(tmp_path, kind, away_m):
    away_m = min(away_m, 22) if kind == "pedestrian" else away_m
    witnesses = cars(*[(away_m * math.cos(turn), away_m * math.sin(turn)) for turn in (0.35, 2.45)])
    liar = lying(adds=[Box(kind, (0, 0))], liar=Car("liar", (0, -12)))
    log = Street([liar, *witnesses], FAR_OFF).replay(tmp_path)
    assert accused(log) == {"liar"} and log.caught()["liar"] <= SINCE + 3


@pytest.mark.parametrize("seed", range(6))
def test_a_booth_that_is_missed_at_random(tmp_path, seed):
    booth, chance = Box("unknown", (0, 6), size=(1.5, 1.2, 1.9)), random.Random(seed)

    def missing(share):
        return lambda second, seen: [box for box in seen if box is not booth or chance.random() >= share]

    witnesses = cars((-12, 2), (14, 3), (8, 14), tells=missing(1))
    vehicles = [*witnesses, Car("honest", (0, 0), tells=missing(0.2))]
    things = [booth, Box("pedestrian", (-5, 22), (0.8, 0)), *PARKED]
    assert not accused(Street(vehicles, things, 12).replay(tmp_path))


def caught_behind_a_post(folder, lister, when):
    post = sketch.Thing("unknown", (0, -14), fields={"length": 0.3, "width": 0.3, "height": 1.3})
    person = sketch.Thing("pedestrian", (-3.2, -2), (0.8, 0))

    def tells(name):
        def told(second, seen):
            kept = [one for one in seen if one is not person or name != "liar" or second < 4]
            return [*kept, post] if name == lister and when(second) else kept

        return told

    both = [sketch.Vehicle(name, place, tells=tells(name))
            for name, place in [("liar", (0, -17)), ("other", (10, -14))]]
    return sketch.Sketch([*sketch.ring(4, (0, 5), 20), *both], [person], 10).replay(folder).caught()


@pytest.mark.parametrize(
    "lister, when",
    [
        ("other", lambda second: second < 3.9),
        ("other", lambda second: round(second * 10) % 3 == 0),
        ("liar", lambda second: 2.7 < second < 4),
        ("liar", lambda second: 2.7 < second < 4.3),
        pytest.param("liar", lambda second: 2.7 < second < 5.5, marks=open_bug("CJ1: the excuse lasts")),
    ],
    ids=["anothers ghost", "a flickering ghost", "its own until then", "a little longer", "much longer"],
)
def test_a_post_that_the_hider_does_not_go_on_listing_is_no_excuse(tmp_path, lister, when):
    caught = caught_behind_a_post(tmp_path, lister, when)
    assert set(caught) == {"liar"} and caught["liar"] <= 4 + 3


def test_a_posts_excuse_ends_with_the_post(tmp_path):
    caught = caught_behind_a_post(tmp_path, "liar", lambda second: 2.7 < second < 5.5)
    assert set(caught) == {"liar"} and caught["liar"] <= 5.5 + 3


@pytest.mark.parametrize(
    "thinned, again, lost",
    [(False, 5.9, (4.7, 4.9)), (False, 6.2, (4.8, 5.5)), (False, 15.7, (4.7, 14.7)), (True, 5.9, (4.7, 4.9))],
)
def test_lost_reports_do_not_join_two_short_ghosts(tmp_path, thinned, again, lost):
    honest = sketch.lying(
        sketch.Vehicle("honest", (3, -22), fields={"thinned": thinned}),
        adds=sketch.Thing("pedestrian", (0, 0)),
        when=lambda second: 3 < second < 3.7 or again < second < again + 0.9,
        sends=lambda second: not lost[0] < second < lost[1],
    )
    street = sketch.Sketch([*sketch.ring(4), honest], [sketch.Thing("pedestrian", (8, 4))], again + 4)
    assert not street.replay(tmp_path).flagged


@pytest.mark.parametrize("speed, within_s", [(0, 3.1), (6, 3.7), (12, 3.7)])
def test_a_phantom_car_that_is_listed_twice_a_second_with_no_velocity(tmp_path, speed, within_s):
    """A moving one is first seen to be one object at its third sighting."""
    common = {"omits": VELOCITY, "sends": lambda second: int(second * 10 + 1e-3) % 5 == 0}
    liar = lying(adds=[Box("car", (-5.5 * speed, 1), (speed, 0))], liar=Car("liar", (-20, -8), **common))
    log = Street([liar, *[replace(one, **common) for one in WITNESSES]], FAR_OFF).replay(tmp_path)
    assert accused(log) == {"liar"} and log.caught()["liar"] <= SINCE + within_s


@pytest.mark.parametrize("place", [(-10, -5), (-20, -8), (-32, -8)])
@pytest.mark.parametrize("moved_to", [(3, 0), (0, 3), (0, -3)])
def test_two_witnesses_suffice_for_a_car_that_is_moved_by_three_metres(tmp_path, place, moved_to):
    car = Box("car", (0, 0), fields={"sigma": 0.5})
    liar = lying([car], [replace(car, place=moved_to)], liar=Car("liar", place))
    log = Street([liar, *WITNESSES[:2]], [car]).replay(tmp_path)
    assert accused(log) == {"liar"} and log.caught()["liar"] <= SINCE + 3


def test_a_car_that_one_calls_a_truck_may_be_hidden_by_cars(tmp_path):
    real = Box("car", (0, 0))
    turns = [(math.cos(turn), math.sin(turn)) for turn in (0.3, 1.5, 2.8)]
    screens = [Box("car", (7 * x, 7 * y), heading=math.degrees(math.atan2(y, -x))) for x, y in turns]
    witnesses = cars(*[(24 * east, 24 * north) for east, north in turns])
    honest = Car("honest", (0, -12), tells=retelling(real, **{"class": "truck"}))
    log = Street([honest, *witnesses], [real, *screens, *FAR_OFF], 12).replay(tmp_path)
    assert not accused(log) and statuses(log, real, 1) == {"unverified"}
