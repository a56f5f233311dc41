"""A sensor that another vehicle stands over has no say, and is not blamed for what it can't see."""

import pytest
from street import Box, Car, Street, accused, cars
from weight import without_weight

SINCE = 2
TRUCK = Box("truck", (0, 20))
PARKED = [Box("car", place) for place in [(-30, -22), (-8, -34), (14, -30), (33, -18), (38, 9)]]
WITNESSES = cars((-16, 8), (17, 9), (-9, -14))


def covered(lists):
    """A car at the origin. From SINCE on, it lists what `lists` makes of all that stands round it."""
    around = [TRUCK, *PARKED, *(one.body() for one in WITNESSES)]
    return Car("covered", (0, 0), tells=lambda second, seen: around if second < SINCE else lists(around))


@without_weight("covered", "blinded")
@pytest.mark.parametrize("length_m", [7, 8.5])
def test_a_car_that_witnesses_take_for_the_van_over_it_may_go_blind(tmp_path, length_m):
    van = Box("truck", (0.3, 0), size=(length_m, 2.5, 3.5))
    street = Street([covered(lambda around: []), *WITNESSES], [van, TRUCK, *PARKED], 16)
    assert not accused(street.replay(tmp_path))


@without_weight("covered other", "blinded")
def test_a_car_may_lose_one_side_to_another_that_says_it_is_there(tmp_path):
    other = Car("other", (0.2, 0.6), tells=lambda second, seen: [Box("car", (0, 0))])
    vehicles = [other, covered(lambda around: [other.body(), *around[1:]]), *WITNESSES]
    assert not accused(Street(vehicles, [TRUCK, *PARKED], 10).replay(tmp_path))


def test_its_own_word_for_that_is_no_excuse(tmp_path):
    vehicles = [covered(lambda around: [Box("car", (0.2, 0.6)), *around[1:]]), *WITNESSES]
    log = Street(vehicles, [TRUCK, *PARKED], 6).replay(tmp_path)
    assert accused(log) == {"covered"} and log.caught()["covered"] <= SINCE + 3
