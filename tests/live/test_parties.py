"""Only three witnesses that surely speak of one object verify it, and a second party's object is shown."""

import random
from dataclasses import replace

import pytest
from street import SIZE, VELOCITY, Box, Car, Street, accused, cars, statuses
from test_guessed_matches import MOTORCYCLE, PARKED
from test_levels import STACKED, TUNNEL, play
from test_matching import LORRY, ROUND_THE_LORRY, TRACTOR, TRAILER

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


@pytest.mark.parametrize("parts", [[], [TRACTOR], [TRACTOR, TRAILER]], ids=["whole", "one end", "two parts"])
def test_a_lorry_is_shown_where_it_is_if_its_first_witnesses_list_a_part(tmp_path, parts):
    def in_part(second, seen):
        return [one for one in seen if one is not LORRY] + (parts or [LORRY])

    vehicles = cars(*ROUND_THE_LORRY[:2], tells=in_part) + cars(*ROUND_THE_LORRY[2:], prefix="w")
    log = Street(vehicles, [LORRY, *PARKED], 5).replay(tmp_path)
    out_of_place = [
        one for scene in log.scenes for one in log.find(scene, LORRY, 9)
        if one["length"] > 17 and one not in log.find(scene, LORRY, 1.5)
    ]
    assert len(out_of_place) <= 1, "its track moves over with the first witnesses' next reports"
    for scene in log.between(2.2):
        assert "verified" in {one["status"] for one in log.find(scene, LORRY, 2.5)}


@pytest.mark.parametrize("omits", [(), VELOCITY])
def test_neighbours_in_thinned_lists_with_no_ids_are_two_objects(tmp_path, omits):
    pair = [Box("motorcycle", (0, 1.5 * at), size=MOTORCYCLE) for at in (0, 1)]

    def thinly(second, seen):
        tick = int(second * 10 + 0.01)
        return [one for one in seen if (tick > 20 and tick % 10 == 5 if one is pair[1] else tick % 10 == 0)]

    vehicles = cars((-25, 1), (25, 1), (-30, 8), fields={"thinned": True}, tells=thinly, omits=omits)
    log = Street(vehicles, [*pair, *PARKED]).replay(tmp_path)
    assert all(len(log.find(scene, one, 0.6)) == 1 for scene in log.between(3.5) for one in pair)
