"""A sender with no heading that moves too slowly to be given one."""

import pytest
from carried_street import carried, play
from square import TRUCK
from street import Box, Car, Street, cars
from test_open_gateway_lists import ORANGE, as_orange
from test_open_gateway_pacing import NO_HEADING, facing
from test_translation import others, sensor


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_creeping_sender_with_no_heading_does_not_answer_for_its_side(tmp_path, trigger):
    def covered(_, seen):
        return [one for one in seen if abs(one.place[0] + 20) < 1.5 * abs(one.place[1])]

    def containers(tick):
        sensors = {"sensor_information_container": [sensor(3000, 600), sensor(1200, 2400)]}
        return facing(NO_HEADING) | ({} if tick % 10 else sensors)

    honest = Car("honest", (-20, -4), (0, 1 if trigger else 0), ORANGE, covered, facing=(0, 1))
    bystanders = [Box("car", (east, north)) for north in (-24, 24) for east in (-32, 10)]
    street = Street([honest, *cars((-3, -16), (16, -7), (17, 9), (-2, 17))], [TRUCK, *bystanders], seconds=7)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged == set()
