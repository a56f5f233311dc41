"""Scenes and the judge take what senders state of a box, a sigma, a score or a speed for what it is."""

import math

import pytest
from square import SINCE, TRUCK, WITNESSES, lying
from street import Box, Car, Street, accused, cars, retelling
from test_doubt import shown_as

AROUND = cars((-20, 0), (-5, 0), (10, 0), (25, 0))


@pytest.mark.parametrize("senders", [1, 4])
@pytest.mark.parametrize(
    "heading, size, axis", [(90, (8, 12.2, 4), 0), (0, (12.2, 2.5, 3), 0), (60, (12, 2.5, 3), 60)]
)
def test_a_box_that_moves_sideways_keeps_its_ground(tmp_path, senders, heading, size, axis):
    load = Box("truck", (-25, 20), (4, 0), heading=heading, size=size)
    log = Street(AROUND[:senders], [load], seconds=12).replay(tmp_path)
    shown = shown_as(log, load, 1)
    assert shown and all(abs((one["heading"] - axis + 90) % 180 - 90) < 3 for one in shown)
    assert not accused(log)


@pytest.mark.parametrize("own, its", [(0.2, 4), (4, 0.2), (0.2, 1000), (0.2, 0.2)])
def test_a_scenes_sigma_is_no_less_than_its_only_sender_states(tmp_path, own, its):
    person = Box("pedestrian", (20, 5), fields={"sigma": its})
    log = Street([Car("lone", (0, 0), fields={"sigma": own})], [person], seconds=2).replay(tmp_path)
    least = min(math.hypot(own, its), 5)
    shown = shown_as(log, person, 0.05)
    assert shown and all(least - 0.05 <= one["sigma"] <= least * 1.25 + 0.2 for one in shown)


def test_one_vehicles_great_sigma_blurs_nothing_that_others_see(tmp_path):
    person = Box("pedestrian", (0, 12))
    vague = Car("vague", (0, 20), tells=retelling(person, sigma=1000))
    shown = shown_as(Street([vague, *AROUND], [person], seconds=2).replay(tmp_path), person, 0.5)
    assert shown and max(one["sigma"] for one in shown) < 0.4


@pytest.mark.parametrize("score", [0.1, 0.45])
def test_witnesses_that_give_a_truck_a_low_score_catch_its_hider(tmp_path, score):
    truck = TRUCK.told(confidence=score)
    log = Street([lying([truck]), *WITNESSES[::3]], [truck, Box("car", (10, 30))]).replay(tmp_path)
    assert accused(log) == {"liar"} and log.caught()["liar"] <= SINCE + 3
