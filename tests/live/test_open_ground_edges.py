"""What lies just past a small blind spot, and a sender with no heading that has lost its bearings."""

import random

import pytest
from carried_street import carried, play
from open_bug import require, with_control
from square import PARKED, TRUCK, lying
from street import Box, Car, Street, cars, statuses
from test_open_gateway_blind_spots import blind_circle
from test_open_gateway_lists import CAUGHT, ORANGE, as_orange
from test_open_gateway_pacing import NO_HEADING, facing
from test_translation import others, sensor


@with_control("VW1: a blind spot of just over 2 m excuses all whose centre is within 4 m")
def test_a_hider_of_a_truck_in_the_next_lane_is_flagged_despite_a_small_blind_spot(tmp_path, trigger):
    truck = Box("truck", (0, 3.6))
    liar = lying(lacks=[truck], liar=Car("liar", (0, 0), fields=ORANGE))
    things = [truck, Box("pedestrian", (10, -12)), Box("pedestrian", (-20, -3)), *PARKED]
    street = Street([liar, *cars((-14, 16), (14, 14), (16, 3), (-2, 22))], things, seconds=9)
    containers = blind_circle(3)
    [region] = containers["perception_region_container"]
    region["perception_region_shape"]["circular"]["radius"] = 21 if trigger else 19
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: containers))
    require("verified" in statuses(log, truck, 4), "nobody else sees it")
    assert log.flagged >= CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_creeping_sender_that_seldom_describes_its_sensors_does_not_answer_for_its_side(tmp_path, trigger):
    def covered(_, seen):
        return [one for one in seen if abs(one.place[0] + 20) < 1.5 * abs(one.place[1])]

    def containers(tick):
        sensors = {"sensor_information_container": [sensor(3000, 600), sensor(1200, 2400)]}
        return facing(NO_HEADING) | ({} if tick % (40 if trigger else 5) else sensors)

    honest = Car("honest", (-20, -4), (0, 1), ORANGE, covered, facing=(0, 1))
    bystanders = [Box("car", (east, north)) for north in (-24, 24) for east in (-32, 10)]
    street = Street([honest, *cars((-3, -16), (16, -7), (17, 9), (-2, 17))], [TRUCK, *bystanders], seconds=9)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_standing_sender_with_a_poor_fix_does_not_answer_for_its_side(tmp_path, trigger):
    dice = random.Random(3)

    def wandering(second, report):
        if "format" not in report:
            return report
        at = street.ground.under(-20 + dice.gauss(0, 1), -4 + dice.gauss(0, 1))
        return report | {"lat": at.lat, "lon": at.lon}

    def covered(_, seen):
        return [one for one in seen if abs(one.place[0] + 20) < 1.5 * abs(one.place[1])]

    def containers(tick):
        sensors = {"sensor_information_container": [sensor(3000, 600), sensor(1200, 2400)]}
        return facing(NO_HEADING) | ({} if trigger and tick % 10 else sensors)

    honest = Car("honest", (-20, -4), (0, 0), ORANGE, covered, facing=(0, 1))
    bystanders = [Box("car", (east, north)) for north in (-24, 24) for east in (-32, 10)]
    street = Street([honest, *cars((-3, -16), (16, -7), (17, 9), (-2, 17))], [TRUCK, *bystanders], seconds=9,
                    edit=wandering)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers))
    assert log.flagged == set()
