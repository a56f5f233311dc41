"""Honest errors and lone sightings that accuse nobody, each beside the lie that is still caught."""

from dataclasses import replace

import pytest
from open_bug import open_bug
from street import Box, Car, Street, accused, cars, statuses
from test_visibility import circle, in_the_dark, lying
from weight import without_weight

PARKED = [Box("car", place) for place in [(36, -13), (-9, 31), (13, -32), (-34, 17), (41, 15), (-27, -23)]]
PERSON = Box("pedestrian", (1, 1))


def has_weight(log, name, second):
    return any(at >= second for at, _ in log.trusts(name))


def among(make, lister):
    places = circle(4, 21)
    lister = replace(lister, place=places[0], fields={"make": "lidar"})
    return [lister, *cars(*places[1:], fields={"make": make})]


@without_weight("lidar", "in_doubt")
def test_a_lidar_is_not_accused_by_enrolled_cameras_that_see_no_people(tmp_path):
    lidar, *cameras = among("camera", Car("lidar", None))
    log = Street([lidar, *in_the_dark(cameras)], [PERSON, *PARKED], 20).replay(tmp_path)
    assert not accused(log) and statuses(log, PERSON, 2) == {"unverified"}


@pytest.mark.parametrize(("make", "people"), [("lidar", []), ("camera", [Box("pedestrian", (4, -5))])])
def test_an_inventor_is_caught_by_its_own_make_or_one_that_sees_people(tmp_path, make, people):
    log = Street(among(make, lying(Car("liar", None), adds=[PERSON])), people + PARKED).replay(tmp_path)
    assert set(log.caught()) == {"liar"} and log.caught()["liar"] <= 6


def test_an_inventor_has_no_weight_until_other_makes_see_people_and_is_then_flagged(tmp_path):
    real = Box("pedestrian", (4, -5))
    liar, *cameras = among("camera", lying(Car("liar", None), adds=[PERSON]))
    log = Street([liar, *(lying(one, adds=[real], since=10) for one in cameras)], PARKED, 14).replay(tmp_path)
    assert not [at for at, _ in log.trusts("liar") if 6 < at < 10]
    assert set(log.caught()) == {"liar"} and 10 < log.caught()["liar"] < 12


@without_weight("one", "in_doubt")
@pytest.mark.parametrize(
    ("speed", "omits", "make", "caught"),
    [(0, (), "camera", False), (3, (), "camera", True), (0, ("class",), "camera", True),
     (0, (), "lidar", True)],
)
def test_other_makes_need_not_list_what_stands_and_has_no_class(tmp_path, speed, omits, make, caught):
    thing = Box("unknown", (-5 * speed, 0), (speed, 0), size=(6, 2.4, 2.6))
    log = Street(among(make, lying(Car("one", None, omits=omits), adds=[thing])), PARKED, 10).replay(tmp_path)
    assert accused(log) == ({"one"} if caught else set())


def in_an_outage(seconders, hiders, back_s):
    """A person comes at 7 s. The seconders' radio is out from 5 s."""
    places = circle(1 + seconders + hiders, 21)
    silent = cars(*places[1:-hiders], prefix="silent", sends=lambda second: not 5 < second < back_s)
    return lying(Car("lister", places[0]), adds=[PERSON], since=7), silent, cars(*places[-hiders:])


@without_weight("lister", "in_doubt")
@pytest.mark.parametrize("seconders", [3, 4])
def test_two_hiders_frame_nobody_while_its_seconders_radio_is_out(tmp_path, seconders):
    lister, silent, hiders = in_an_outage(seconders, 2, back_s=12)
    silent = [lying(one, adds=[PERSON], since=7) for one in silent]
    log = Street([lister, *silent, *hiders], PARKED, 15).replay(tmp_path)
    assert "lister" not in accused(log) and has_weight(log, "lister", 14)


def test_an_inventor_has_no_weight_in_an_outage_and_is_flagged_as_it_ends(tmp_path):
    lister, silent, others = in_an_outage(4, 2, back_s=12)
    log = Street([lister, *silent, *others], PARKED, 15).replay(tmp_path)
    assert not [at for at, _ in log.trusts("lister") if 10 < at < 12]
    assert set(log.caught()) == {"lister"} and log.caught()["lister"] < 13.5


def test_cars_that_park_one_by_one_delay_no_flag(tmp_path):
    lister, silent, others = in_an_outage(3, 2, back_s=99)
    silent = [replace(one, sends=lambda second, at=4 + turn: second < at) for turn, one in enumerate(silent)]
    log = Street([lister, *silent, *others], PARKED, 11).replay(tmp_path)
    assert set(log.caught()) == {"lister"} and log.caught()["lister"] <= 10


def slipping(vehicle):
    """It has a ghost for 0.3 s in each 0.7 s, each time in another place."""
    spots = circle(11, 9)

    def tells(second, seen):
        turn, tick = divmod(round(second * 10), 7)
        return vehicle.tells(second, seen) + [Box("pedestrian", spots[4 * turn % 11])] * (tick < 3)

    return replace(vehicle, tells=tells)


def accused_in(folder, vehicle, things, seconds=17):
    witnesses = cars((-6, 15), (14, 12), (16, -9), (-4, -16))
    return accused(Street([vehicle, *witnesses], things + PARKED, seconds, noise_m=0.3).replay(folder))


def changing(vehicle, change, since=10, until=14):
    return replace(vehicle, tells=lambda second, seen: change(seen) if since <= second < until else seen)


TOO_SOON = open_bug("Q1: an honest sensor's error can last as long as it takes to catch a liar")


@pytest.mark.parametrize(
    ("range_m", "until", "caught"),
    [pytest.param(48, 14, False, marks=TOO_SOON), (48, 99, True), (25, 14, True)],
)
def test_a_sensor_that_slips_may_lose_a_far_truck_for_a_while(tmp_path, range_m, until, caught):
    truck = Box("truck", (0, 0), heading=0)
    vehicle = Car("one", (-range_m, 0))
    vehicle = changing(vehicle, lambda seen: [one for one in seen if one is not truck], until=until)
    assert accused_in(tmp_path, slipping(vehicle), [truck], 20) == ({"one"} if caught else set())


@pytest.mark.parametrize("lists_her_too", [pytest.param(False, marks=TOO_SOON), True])
def test_a_sensor_that_slips_may_misplace_a_person_for_a_while(tmp_path, lists_her_too):
    def change(seen):
        return [o for o in seen if lists_her_too or o is not PERSON] + [Box("pedestrian", (1, 5.4))]

    vehicle = slipping(changing(Car("one", (-36, 1)), change))
    assert accused_in(tmp_path, vehicle, [PERSON]) == ({"one"} if lists_her_too else set())


@pytest.mark.parametrize("range_m", [54, 30])
def test_a_sensor_that_slips_may_take_a_far_car_for_a_longer_one(tmp_path, range_m):
    car = Box("car", (0, 0))
    vehicle = Car("one", (-range_m, 0))
    vehicle = changing(vehicle, lambda seen: [one.told(length=11) if one is car else one for one in seen])
    assert accused_in(tmp_path, slipping(vehicle), [car]) == ({"one"} if range_m == 30 else set())


@pytest.mark.parametrize("ghosts", [3, 8])
def test_three_long_ghosts_of_a_sensor_that_slips_are_no_hopping_phantom(tmp_path, ghosts):
    def tells(second, seen):
        turn = int((second - 10) // 2)
        return seen + [Box("pedestrian", circle(3, 4)[turn % 3])] * (0 <= turn < ghosts)

    vehicle = slipping(Car("one", (-22, 0), tells=tells))
    assert accused_in(tmp_path, vehicle, [], 24) == ({"one"} if ghosts > 3 else set())


@pytest.mark.parametrize("make", ["camera", "lidar"])
def test_the_first_of_a_make_is_taken_to_judge_ranges_as_it_is_seen_to(tmp_path, make):
    car, eye = Box("car", (0, 0)), (-38, 0)

    def out_by(thing, share):
        return replace(thing, place=[at + share * (at - start) for at, start in zip(thing.place, eye)])

    def tells(second, seen):
        share = (make == "camera") * (0.03 if second % 2 < 1 else -0.03)
        return [out_by(o, 0.08 if o is car and 10 <= second < 14 else share) for o in seen]

    vehicle = Car("one", eye, fields={"make": make}, tells=tells)
    assert accused_in(tmp_path, vehicle, [car]) == (set() if make == "camera" else {"one"})
