"""The judge on a street of boxes that cast shadows."""

from sketch import lying
from street import Box, Street, accused, cars, statuses

BUS, PERSON = Box("bus", (0, 3.5)), Box("pedestrian", (2, 6))


def test_a_person_behind_a_bus_is_unverified_and_nobody_is_accused(tmp_path):
    log = Street(cars((18, 9), (-2, -4), (5, -4), (2, -8)), [BUS, PERSON]).replay(tmp_path)
    assert statuses(log, PERSON, 1) == {"unverified"} and statuses(log, BUS, 1) == {"verified"}
    assert not accused(log)


def test_the_hider_of_a_bus_in_the_open_is_caught(tmp_path):
    liar, *honest = cars((0, -12), (-18, 0), (18, 0), (8, 18))
    log = Street([lying(liar, hides=BUS), *honest], [BUS, Box("car", (-30, -25)), Box("car", (30, -25))])
    assert accused(log.replay(tmp_path)) == {"v0"}
