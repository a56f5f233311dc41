"""What a thinned stranger lists, while enrolled vehicles come and go."""

import pytest
from carried_street import carried, play
from open_bug import require
from street import Box, Car, Street, statuses


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_thinned_strangers_car_stays_when_an_enrolled_vehicle_stops_listing_it(tmp_path, trigger):
    parked = Box("car", (0, 12))

    def each_second(second, seen):
        return [thing for thing in seen if thing is not parked or round(10 * second) % 10 == 0]

    def now_and_then(second, seen):
        return [thing for thing in seen if thing is not parked or (trigger and round(10 * second) % 20 < 11)]

    stranger = Car("stranger", (-20, 0), tells=each_second)
    street = Street([Car("passing", (75, 0), tells=now_and_then), stranger], [parked], seconds=9)
    with carried(tmp_path, street, ["stranger"]) as exchange:
        log = play(exchange, street)
    require("unverified" in statuses(log, parked, 2), "the car is in no scene")
    assert None not in statuses(log, parked, 2)
