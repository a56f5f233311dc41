"""A sender that numbers the objects of each part of a list anew."""

import pytest
from carried_street import carried, play
from open_bug import require
from street import VELOCITY, Box, Car, Street, statuses
from test_open_gateway_lists import ORANGE
from test_open_gateway_pacing import paced
from test_translation import orange_object, others


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_car_in_the_next_lane_with_an_earlier_parts_id_is_shown(tmp_path, monkeypatch, trigger):
    def moving(one):
        velocity = {f"{axis}_velocity": {"value": round(100 * one[key])} for axis, key in zip("xy", VELOCITY)}
        return orange_object(one) | {"object_id": 0 if trigger else one["id"],
                                     "velocity": {"cartesian_velocity": velocity}}

    monkeypatch.setattr("test_open_gateway_lists.orange_object", moving)
    places = [(-102, 2), (-145, 4), (-148, -8), (-102, -2)]
    traffic = [Box("car", place, (20, 0), {"id": index}) for index, place in enumerate(places)]
    street = Street([Car("honest", (-120, 0), (20, 0), ORANGE), Car("far", (230, 30))], traffic, seconds=5)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), paced(exchange, street, 4, 0.025))
    require("unverified" in statuses(log, traffic[0], 2), "the first part is in no scene")
    assert log.always_shows(traffic[-1], since=2, within=3.6)
