"""Only three witnesses that surely speak of one object verify it, and a second party's object is shown."""

import random
from dataclasses import replace

import pytest
from street import SIZE, Box, Car, Street, accused, cars, statuses
from test_guessed_matches import PARKED
from test_levels import STACKED, TUNNEL, play

PERSON = Box("pedestrian", (0, 0))


def instead(thing, sighting):
    return lambda second, seen: [sighting(second) if one is thing else one for one in seen]


@pytest.mark.parametrize(
    "place, status", [((0.5, 0.5), "verified"), ((1.9, 1.2), "unverified"), ((0, 2.2), "unverified")]
)
def test_a_stray_echo_is_no_third_witness_of_a_car(tmp_path, place, status):
    car = Box("car", (0, 0))
    echo = Box("unknown", place).told(sigma=1, heading=None, **dict.fromkeys(SIZE))
    radar = Car("radar", (2, 30), tells=instead(car, lambda second: echo))
    log = Street([*cars((-14, -3), (15, -4)), radar], [car, *PARKED], 4).replay(tmp_path)
    assert statuses(log, car, 1) == {status}


def test_noise_makes_no_several_people_of_one(tmp_path):
    dice = random.Random(1)
    noisy = instead(PERSON, lambda _: replace(PERSON, place=(dice.gauss(0, 0.4), dice.gauss(0, 0.4))))
    cameras = cars((-14, -3), (15, -4), prefix="camera", tells=noisy)
    log = Street([*cameras, *cars((2, 16))], [PERSON, *PARKED], 12).replay(tmp_path)
    shown = [[one["status"] for one in log.find(scene, PERSON, 2)] for scene in log.between(2)]
    assert sum("verified" in each for each in shown) > 0.9 * len(shown)


def test_a_person_whom_one_of_three_steadily_misplaces_passes_for_two_and_is_unverified(tmp_path):
    neighbour = Box("pedestrian", (0.8, 0)).told(sigma=1)

    def street(camera, others, people):
        vehicles = [Car("camera", (25, 0), tells=camera), *cars((-24, -1), (-30, 1.5), tells=others)]
        return Street(vehicles, [*people, *PARKED], 4)

    def without(person):
        return lambda second, seen: [one for one in seen if one is not person]

    one = street(instead(PERSON, lambda second: neighbour), without(None), [PERSON])
    two = street(without(PERSON), without(neighbour), [PERSON, neighbour])
    assert one.reports() == two.reports()
    log = one.replay(tmp_path)
    assert statuses(log, PERSON, 1) == {"unverified"} and not accused(log)


def test_two_witnesses_above_and_one_below_verify_no_car(tmp_path):
    upper, lower = Box("car", (0, 2)), Box("car", (0, 2))
    decks = (cars((-14, -2), (20, -2), prefix="above"), [upper]), (cars((-27, -2), prefix="below"), [lower])
    assert statuses(play(tmp_path, STACKED, {"other": TUNNEL}, *decks), lower, 1) == {"unverified"}


def test_a_car_that_one_level_sees_along_a_tunnel_is_one_verified_object(tmp_path):
    car = Box("car", (0, 2))
    deck = cars((-14, -2), (20, -2), (-26, 2), (34, 2), (-40, -2)), [car]
    log = play(tmp_path, STACKED, {"other": TUNNEL}, deck)
    assert {tuple(one["status"] for one in log.find(scene, car, 4)) for scene in log.between(1)} == {
        ("verified",)
    }
