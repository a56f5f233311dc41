"""Streets that differ in what stands where, and send the same reports. Each bounds a known issue."""

from dataclasses import replace

import pytest
from alike import adding, demand_alike, lacking, recorded, replay_alike
from square import PARKED
from street import Box, Car, Street, accused, cars, statuses
from test_levels import ACROSS, BRIDGE, STACKED, TUNNEL, play
from test_parties import instead

PERSON = Box("pedestrian", (0, 0))
either_way = pytest.mark.parametrize("tags", [BRIDGE, TUNNEL], ids=["viaduct", "tunnel"])


def replay_decks(folder, tags, decks, flat):
    """The log of two decks that send what one street does. Each is its vehicles and things."""
    assert recorded(*(Street(*deck) for deck in decks)) == recorded(Street(*flat))
    return play(folder, STACKED, {"other": tags}, *decks, seconds=8)


def bodies(vehicles):
    return [one.body() for one in vehicles]


# J15
@either_way
def test_a_car_above_another_with_one_witness_and_one_car_that_all_see(tmp_path, tags):
    car, moving = Box("car", (0, 0), (8, 0)), {"velocity": (8, 0), "fields": {"range": 25}}
    behind, ahead = cars((-18, 0), (-13, 4), (-13, -4), **moving), [Car("ahead", (20, 0), **moving)]
    log = replay_decks(tmp_path, tags, [(behind, [car]), (ahead, [car])], (behind + ahead, [car]))
    assert not accused(log) and None not in statuses(log, car, 1)


# J15
@either_way
def test_two_platoons_one_above_the_other_and_one_platoon(tmp_path, tags):
    car, moving = Box("car", (0, 0), (8, 0)), {"velocity": (8, 0)}
    first = cars((-18, 0), (-9, 5), (12, -5), **moving)
    second = cars((19, 0), (11, 5), (-10, -5), prefix="o", **moving)
    decks = [(first, [car, *bodies(second)]), (second, [car, *bodies(first)])]
    log = replay_decks(tmp_path, tags, decks, (first + second, [car]))
    assert not accused(log) and statuses(log, car, 2) == {"verified"}


# Q13
@either_way
def test_a_person_whom_one_sees_in_the_queue_on_another_level_and_a_phantom(tmp_path, tags):
    person, queue = Box("pedestrian", (10, 1)), [Box("car", (-15, 5)), Box("car", (-11, -5))]
    lone, others = Car("v", (-14, -2)), cars((-8, 5), (-21, -2), (-4, -5))
    decks = [([lone], [person, *queue, *bodies(others)]), (others, [*queue, lone.body()])]
    liar = replace(lone, tells=adding(person))
    log = replay_decks(tmp_path, tags, decks, ([liar, *others], queue))
    assert not accused(log) and statuses(log, person, 1) == {"unverified"}


# WD1
@either_way
def test_three_that_share_an_error_from_the_start_and_three_on_another_level(tmp_path, tags):
    def moved(one):
        return replace(one, place=(one.place[0] + 15, one.place[1]))

    three, rest = cars((12, -2), (-40, 2), (-41, -2)), cars((23, 2), (23, -2), (38, -2), (38, 2), prefix="o")
    parked = [Box("car", (-54, -2)), Box("car", (-25, 2))]
    decks = [(rest, [*parked, *bodies(three)]), ([*map(moved, three)], [*map(moved, parked + bodies(rest))])]
    ground = Street([], []).ground
    grounds = {one.name: (ground.under(*one.place), ground.under(*moved(one).place)) for one in three}

    def misplace(second, report):
        if report["vehicle"] not in grounds:
            return report
        true, fix = grounds[report["vehicle"]]
        for one in report["objects"]:
            one["east"], one["north"] = true.turned((one["east"], one["north"]), fix)
        return report | {"lat": fix.lat, "lon": fix.lon}

    lost = Street(three + rest, parked, edit=misplace)
    assert recorded(*(Street(*deck) for deck in decks)) == recorded(lost)
    log = play(tmp_path, STACKED, {"other": tags}, *decks, seconds=8)
    assert not accused(log) and statuses(log, moved(parked[1]), 2) == {"verified"}


# Q13
def test_a_person_on_a_bridge_whom_only_one_far_from_it_sees_and_a_phantom_under_it(tmp_path):
    """The deck hides her from those that are nearly beneath it."""
    person, far = Box("pedestrian", (10, 1)), Car("v", (-25, -2))
    beneath = cars((2, 4), (17, -3), (18, 5))
    honest = Street([far, *(replace(one, tells=lacking(person)) for one in beneath)], [person])
    demand_alike(Street([replace(far, tells=adding(person)), *beneath]), honest)
    log = play(tmp_path, ACROSS, {"other": BRIDGE}, (honest.vehicles, honest.things), seconds=8)
    assert not accused(log) and statuses(log, person, 1) == {"unverified"}


# FA12 and JD7
@pytest.mark.parametrize(("apart_m", "sigma"), [(0.5, 0.3), (0.8, 1)])
def test_a_third_witness_that_is_a_little_off_and_one_that_sees_only_her_neighbour(tmp_path, apart_m, sigma):
    neighbour = Box("pedestrian", (apart_m, 0)).told(sigma=sigma)
    two, third = cars((-24, -1), (-30, 1.5)), Car("third", (25, 0))
    crowd = Street([*two, third], [PERSON, neighbour, *PARKED])
    alone = Street([*two, replace(third, tells=instead(PERSON, lambda second: neighbour))], [PERSON, *PARKED])
    log = replay_alike(tmp_path, crowd, alone)
    assert not accused(log) and None not in statuses(log, PERSON, 1)


# SG1
@pytest.mark.parametrize("apart_m", [1.1, 6])
def test_two_people_either_side_of_a_screen_and_one_whom_two_liars_move(tmp_path, apart_m):
    screen = Box("unknown", (apart_m / 2, 0), heading=0, size=(4, 0.1, 2.6))
    second = Box("pedestrian", (apart_m, 0)).told(sigma=0.1)
    west, east = cars((-12, 4), (-20, 11), (-9, 9), (-26, 4)), cars((20, 5), (15, 8), prefix="e")
    honest = [replace(one, tells=lacking(screen)) for one in west + east]
    liars = [replace(one, tells=instead(PERSON, lambda at: second)) for one in east]
    plot = Street(west + liars, [PERSON], 12)
    log = replay_alike(tmp_path, Street(honest, [screen, PERSON, second], 12), plot)
    assert not accused(log) and None not in statuses(log, PERSON, 1) | statuses(log, second, 2)
