"""A thinned sender moves a standing car by 3 m, before witnesses that are thinned too."""

from dataclasses import replace

import pytest
from street import Box
from test_plain_lies import WITNESSES, liar, seconds_to_catch, street

CAR = Box("car", (0, 0))


def thinned(car, tenth):
    """It lists all that it sees in one report of each second."""

    def tells(second, seen):
        return car.tells(second, seen) if int(second * 10 + 0.001) % 10 == tenth else []

    return replace(car, tells=tells, fields={"thinned": True})


def seconds_to_catch_mover(folder, to, tenths):
    mover = thinned(liar(hides=CAR, adds=replace(CAR, place=to)), 0)
    witnesses = list(map(thinned, WITNESSES, tenths))
    return seconds_to_catch(folder, street(mover, CAR, witnesses=witnesses, lasts_s=9))


@pytest.mark.parametrize("to", [(0, 3), (2.1, 2.1)])
def test_it_is_caught_within_two_periods_more(tmp_path, to):
    assert seconds_to_catch_mover(tmp_path, to, (1, 3, 6, 8)) <= 5


@pytest.mark.parametrize("to", [(0, 3), (3, 0)])
def test_listing_just_before_its_witnesses_does_not_free_it(tmp_path, to):
    assert seconds_to_catch_mover(tmp_path, to, (0, 0, 0, 0)) <= 8
