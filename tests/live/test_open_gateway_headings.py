"""What a gateway's sender with no heading answers for."""

from dataclasses import replace

import pytest
from carried_street import carried, play
from square import LIAR, PARKED, TRUCK, WITNESSES, lying
from street import Street
from test_open_gateway_lists import CAUGHT, ORANGE, as_orange
from test_translation import others, sensor


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_standing_hider_that_gives_no_heading_is_flagged(tmp_path, trigger):
    containers = {"originating_vehicle_container": {"orientation_angle": {"value": 3601 if trigger else 900}},
                  "sensor_information_container": [sensor(0, 1800)]}
    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE | {"fov": 180}))
    street = Street([liar, *WITNESSES], [TRUCK, *PARKED], seconds=10)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: containers))
    assert log.flagged >= CAUGHT
