"""Each object is shown once, and where its lists have it."""

from dataclasses import replace

import pytest
from carried_street import carried, play
from open_bug import require
from street import Box, Car, Street, accused, cars
from test_guessed_matches import PARKED
from test_parties import PERSON, instead


def shown(log, thing, within, since=2):
    """The statuses of the objects that each scene has at a thing."""
    return {tuple(one["status"] for one in log.find(scene, thing, within)) for scene in log.between(since)}


@pytest.mark.parametrize("trigger", [False, True])
def test_two_far_cameras_within_their_sigma_make_no_second_person(tmp_path, trigger):
    sighting = replace(PERSON, place=(-0.7 if trigger else -0.3, 0)).told(sigma=1)
    cameras = cars((-42, 4), (-44, -4), prefix="camera", tells=instead(PERSON, lambda second: sighting))
    log = Street([*cars((11, 5), (-10, 7), (-2, -12)), *cameras], [PERSON, *PARKED], 5).replay(tmp_path)
    require(not accused(log), "nobody is accused")
    assert shown(log, PERSON, 2) == {("verified",)}


class Bridged(Street):
    def city(self):
        city = super().city()
        city["features"][1]["properties"] |= {"bridge": "yes", "layer": "1"}
        return city


@pytest.mark.parametrize("trigger", [False, True])
def test_a_truck_in_a_queue_under_a_bridge_is_one_verified_object(tmp_path, trigger):
    truck, east = Box("truck", (0, 0)), 0 if trigger else 100
    roads = {"main": [(-250, 0), (250, 0)], "over": [(east, -250), (east, 250)]}
    log = Bridged(cars((-21, 0.5), (-14, 0), (14, 0), (21, -0.5)), [truck], 5, roads=roads).replay(tmp_path)
    assert shown(log, truck, 2) == {("verified",)}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_person_beside_one_that_another_unbound_sender_lists_is_shown(tmp_path, trigger):
    adult, child = Box("pedestrian", (0, 0)), Box("pedestrian", (2, 0))
    order = [child, adult] if trigger else [adult, child]
    first = Car("first", (-15, 0), tells=lambda second, seen: [replace(adult, place=(0.4, 0))])
    both = Car("both", (1, -14), tells=lambda second, seen: order, sends=lambda second: second >= 1)
    street = Street([first, both, Car("bound", (150, 0))], [adult, child], 6, noise_m=0.03)
    with carried(tmp_path, street, unbound=("first", "both")) as exchange:
        log = play(exchange, street)
    require(log.between(3), "scenes are published")
    assert log.always_shows(child, since=3, within=1.2)


class Runner(Box):
    """She stands for three seconds, and then runs north."""

    def at(self, second):
        return [0, 2.2 * max(second - 3.05, 0) - 5]


@pytest.mark.parametrize("trigger", [False, True])
def test_a_slow_unbound_sender_holds_back_no_person_who_steps_out(tmp_path, trigger):
    runner = Runner("pedestrian", (0, 0))

    def tells(second, seen):
        return [runner.told(v_north=2.2 * (second > 3.05))]

    def slowly(second):
        return round(10 * second) % 10 == 0 and (trigger or second > 0.9)

    slow = Car("slow", (-10, 10), tells=tells, sends=slowly)
    fast = Car("fast", (10, -12), tells=tells, sends=lambda second: second > 0.5)
    street = Street([slow, fast, Car("bound", (150, 0))], [runner], 6, noise_m=0.03)
    with carried(tmp_path, street, unbound=("slow", "fast")) as exchange:
        log = play(exchange, street)
    require(log.between(3.7, 4) or 3.7 in log.unsent, "scenes are published")
    assert log.always_shows(runner, since=3, within=1.3)
