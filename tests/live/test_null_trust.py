"""A vehicle that is lost or blinded has no weight, which is no refuge for a liar."""

import math
from contextlib import nullcontext
from dataclasses import replace

import pytest
from street import Box, Street, accused, cars
from weight import bound, without_weight

TRUCK, PHANTOM = Box("truck", (0, 0), heading=0), Box("pedestrian", (0, 0))
PARKED = [Box("car", (-45 + 11 * index, 34 - 68 * (index % 2))) for index in range(9)]
LIAR, *HONEST = cars((-20, 2), (-6, 18), (16, 11), (17, -10), (-5, -18))
SINCE = 2


def liar_listing(*things):
    return replace(LIAR, tells=lambda second, seen: list(things) if second > SINCE else seen)


@pytest.mark.parametrize("real, told", [([], [PHANTOM]), ([TRUCK], PARKED[:2])], ids=["phantom", "hidden"])
def test_a_car_invented_on_its_own_sensor_excuses_no_lie(tmp_path, real, told):
    log = Street([liar_listing(*told, LIAR.body()), *HONEST], real + PARKED, seconds=10).replay(tmp_path)
    assert accused(log) == {"v0"} and log.caught()["v0"] <= SINCE + 3


def test_a_car_invented_on_its_own_sensor_buys_a_gross_hider_no_time(tmp_path):
    def caught_at(*told):
        street = Street([liar_listing(*PARKED[:2], *told), *HONEST], [TRUCK, *PARKED], seconds=10)
        return street.replay(tmp_path).caught().get("v0", math.inf)

    assert caught_at(LIAR.body()) < min(caught_at() + 1, 10)


def test_the_time_counts_while_a_lost_vehicle_lists_too_little_to_be_found(tmp_path):
    astray = [replace(car, place=(car.place[0] + 4.5, car.place[1] + 4.5)) for car in PARKED]

    def tells(second, seen):
        return seen if second < SINCE else [PHANTOM] + astray[: 9 if second < SINCE + 0.3 else 2]

    log = Street([replace(LIAR, tells=tells), *HONEST], PARKED, seconds=26).replay(tmp_path)
    assert accused(log) == {"v0"}


@pytest.mark.parametrize("cause, is_declared", [("in_doubt", False), ("lost_position", True)])
@without_weight("v1", "lost_position")
def test_a_replay_fails_if_a_vehicle_has_no_weight_for_long_and_the_test_does_not_say_why(cause, is_declared):
    entry = {"vehicle": "v1", "trust": None, "cause": cause}
    scenes = [{"t": (tenth + 0.5) / 10, "vehicles": [entry]} for tenth in range(16)]
    bound.demand_of(scenes[1:])
    with nullcontext() if is_declared else pytest.raises(pytest.fail.Exception, match="v1 is never accused"):
        bound.demand_of(scenes)
