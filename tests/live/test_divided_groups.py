"""A group whose members disagree bears out only what they all say."""

from dataclasses import replace

import pytest
from square import PARKED, SINCE, TRUCK, lying
from street import Box, Car, Street, accused, cars, retelling, statuses

CAR = Box("car", (0, 0))
LIARS, MATES = [(0, -14), (10, -14)], [(-8, 12), (10, 11), (-15, -9), (0, 20)]
LONE = Car("lone", (22, 8))


def in_two_groups(first, later):
    later = [replace(one, sends=lambda second: second >= 1) for one in later]
    return [replace(one, fields={"group": "ab"[index % 2]}) for index, one in enumerate(first + later)]


@pytest.mark.parametrize("liars_first", [False, True])
@pytest.mark.parametrize("lie", [{"length": 14}, {"class": "pedestrian"}, {"heading": 0}], ids=str)
def test_two_liars_in_groups_of_two_frame_nobody(tmp_path, liars_first, lie):
    liars, mates = cars(*LIARS, prefix="liar", tells=retelling(CAR, 3, **lie)), cars(*MATES[:2])
    fleets = in_two_groups(liars, mates) if liars_first else in_two_groups(mates, liars)
    log = Street([*fleets, LONE], [CAR], 9).replay(tmp_path)
    assert accused(log) <= {"liar0", "liar1"}
    shown = [one for scene in log.between(4) for one in log.find(scene, CAR)]
    assert shown and not [one for one in shown if one["length"] > 6 and "size" in one.get("borne_out", [])]


@pytest.mark.parametrize("mates", [2, 4])
def test_nor_by_a_truck_that_their_mates_see_is_not_there(tmp_path, mates):
    liars = [lying(adds=[TRUCK], liar=one) for one in cars(*LIARS, prefix="liar")]
    log = Street([*in_two_groups(liars, cars(*MATES[:mates])), LONE], PARKED, 10).replay(tmp_path)
    assert accused(log) <= {"liar0", "liar1"} and "verified" not in statuses(log, TRUCK, SINCE)


def test_groups_that_are_divided_on_a_trucks_length_still_convict_its_hider(tmp_path):
    longer = cars(*LIARS, prefix="long", tells=retelling(TRUCK, length=14))
    hider = lying(lacks=[TRUCK], liar=replace(LONE, name="hider"))
    log = Street([*in_two_groups(longer, cars(*MATES[:2])), hider], [TRUCK, *PARKED], 8).replay(tmp_path)
    assert SINCE < log.caught()["hider"] <= SINCE + 3
