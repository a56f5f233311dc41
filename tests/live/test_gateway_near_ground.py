"""What a gateway's sender answers for close by, and with a sensor on its trailer."""

from dataclasses import replace

import pytest
from carried_street import carried, play
from square import LIAR, PARKED, TRUCK, WITNESSES, lying
from street import Box, Car, Street, cars
from test_open_gateway_blind_spots import blind_circle, gap_to_the_south
from test_open_gateway_lists import CAUGHT, ORANGE, OWN, as_orange
from test_translation import others


def flagged_on(folder, street, containers):
    with carried(folder, street) as exchange:
        events = as_orange(exchange, street, lambda tick: containers)
        return play(exchange, street, others(street), events).flagged


@pytest.mark.parametrize("containers", [gap_to_the_south(6), blind_circle(3)], ids=["gap", "region"])
def test_a_blind_spot_frees_no_hider_of_a_person_close_by_and_outside_it(tmp_path, containers):
    person = Box("pedestrian", (0, 5.5))
    liar = lying(lacks=[person], liar=Car("liar", (0, 0), fields=ORANGE))
    things = [person, Box("pedestrian", (10, -12)), Box("pedestrian", (-20, -3)), *PARKED]
    street = Street([liar, *cars((-14, 16), (14, 14), (16, 3), (-2, 22))], things, seconds=9)
    assert flagged_on(tmp_path, street, containers) >= CAUGHT


@pytest.mark.parametrize("trailer", [0, 1])
def test_a_sender_of_json_answers_for_no_sensor_on_its_trailer(tmp_path, trailer):
    sweep = {"range": 600, "stationary_horizontal_opening_angle_start": 0,
             "stationary_horizontal_opening_angle_end": 1800}
    shapes = {"ref_point_id": trailer, "x_coordinate": 0, "y_coordinate": 0, "radial_shapes_list": [sweep]}
    sensors = [OWN | {"perception_region_shape": {"radial_shapes": shapes}}]
    liar = lying(lacks=[TRUCK], liar=replace(LIAR, fields=ORANGE | {"fov": 180}))
    street = Street([liar, *WITNESSES], [TRUCK, *PARKED], seconds=8)
    flagged = flagged_on(tmp_path, street, {"sensor_information_container": sensors})
    assert flagged == set() if trailer else flagged >= CAUGHT
