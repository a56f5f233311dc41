"""A tram that is longer than a CPM can say hides as much between its listings as in them."""

import pytest
from carried_street import carried, play
from street import Box, Car, Street, cars


def thinly(second, seen):
    tick = int(10 * second + 0.01)
    return [one for one in seen if tick % (5 if one.kind == "pedestrian" else 10) == 0]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_thinned_senders_behind_a_long_tram_deny_no_person(tmp_path, trigger):
    tram, person = Box("bus", (0, 0), size=(44, 2.5, 3.3)), Box("pedestrian", (18, 6))
    thinned = {"fields": {"thinned": True}, "tells": thinly} if trigger else {}
    beyond = cars((11, -12), (18, -12), (25, -12), **thinned)
    near = [Box("pedestrian", (east, -20)) for east in (14, 22)]
    street = Street([Car("honest", (18, 18)), *beyond], [tram, person, *near], seconds=9)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street)
    assert log.flagged == set()
