"""Senders list once a second, with no ids or velocities, so a sighting may be of any car of a platoon."""

import pytest
from sketch import START
from square import PARKED, SINCE, lying
from street import VELOCITY, Box, Street, accused, cars, statuses
from weight import without_weight

CAR = Box("car", (12, 12))


def slowly(folder, vehicles, things, stagger=3):
    street = Street(vehicles, things, seconds=20)
    turn = {one.name: stagger * index for index, one in enumerate(vehicles)}
    sent = [one for one in street.reports()
            if (int(10 * (one["t"] - START) + 0.01) + turn[one["vehicle"]]) % 10 == 0]
    return street.replay(folder, sent)


def senders():
    return cars((0, 0), (9, 24), (18, -2), (27, 26), omits=VELOCITY)


@without_weight("v0 v1 v2 v3", "lost_position")
@pytest.mark.parametrize(("speed", "gap"), [(17, 15), (9, 9), (11, 12), (20, 20), (14, 28)])
def test_a_platoon_that_seems_to_stand_is_not_refuted_and_accuses_nobody(tmp_path, speed, gap):
    platoon = [Box("car", (-60 - gap * index, 12), (speed, 0)) for index in range(20)]
    log = slowly(tmp_path, senders(), platoon)
    assert not accused(log)
    assert not [one for scene in log.scenes for one in scene["objects"] if one["status"] == "refuted"]


@pytest.mark.parametrize("lie", ["phantom", "hidden", "moved"])
def test_a_row_of_parked_cars_is_no_other_reading_of_a_lie_in_it(tmp_path, lie):
    row = [Box("car", (east, 12)) for east in (-6, 30, 37)]
    liar, *witnesses = senders()
    liar = lying(lacks=[CAR], adds=[Box("car", (5, 12))] * (lie != "hidden"), liar=liar)
    log = slowly(tmp_path, [liar, *witnesses], [*row, *PARKED] + [CAR] * (lie != "phantom"))
    assert accused(log) == {"v0"} and log.caught()["v0"] > SINCE
    assert "verified" not in statuses(log, Box("car", (5, 12)), 0)
