"""What witnesses once saw shields its last lister only for a while."""

import pytest
from street import Box, Car, Street, accused, cars

SINCE = 2
PARKED = [Box("car", place) for place in ((35, -12), (-8, 32), (12, -33), (-33, 16))]
RING = [(17, 5), (0, 18), (-17, 6), (-11, -14)]


def play(folder, kind, until):
    """Three witnesses lose it, and the fourth goes on listing it."""
    thing = Box(kind, (0, 0))
    keeper = Car("keeper", RING[0], tells=lambda second, seen: [*seen, thing])
    witnesses = cars(*RING[1:], tells=lambda second, seen: seen + [thing] * (not SINCE <= second < until))
    return Street([keeper, *witnesses], PARKED, SINCE + 8).replay(folder)


@pytest.mark.parametrize("kind", ["pedestrian", "car"])
def test_a_liar_that_keeps_what_has_gone_indoors_is_caught(tmp_path, kind):
    caught = play(tmp_path, kind, until=99).caught()
    assert caught.keys() == {"keeper"} and caught["keeper"] <= SINCE + 6.5


def test_the_last_to_see_a_person_whom_the_rest_lose_for_four_seconds_is_not(tmp_path):
    assert "keeper" not in accused(play(tmp_path, "pedestrian", until=SINCE + 4))
