"""Ground close to a gateway's sender, that it says it can't perceive."""

import pytest
from carried_street import PORT, carried, play
from exchange import page
from open_bug import require
from square import PARKED
from street import Box, Car, Street, cars, statuses
from test_open_gateway_lists import ORANGE, OWN, as_orange
from test_open_gateway_pacing import ALL_ROUND, circle
from test_translation import others


def gap_to_the_south(depth_m):
    def box(west, south, east, north):
        corners = [(west, south), (east, south), (east, north), (west, north)]
        polygon = [{"x_coordinate": 100 * x, "y_coordinate": 100 * y} for x, y in corners]
        return {"perception_region_shape": {"polygonal": {"polygon": polygon}}}

    boxes = [box(-60, 0, 60, 60), box(-60, -60, -4, 0), box(4, -60, 60, 0), box(-4, -60, 4, -depth_m)]
    return {"sensor_information_container": [OWN | {"sensor_id": n} | one for n, one in enumerate(boxes)]}


def blind_circle(radius_m):
    region = {"perception_region_confidence": 10} | circle(radius_m)
    return ALL_ROUND | {"perception_region_container": [region]}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
@pytest.mark.parametrize("ground", [gap_to_the_south, blind_circle])
def test_a_sender_is_not_flagged_for_a_person_in_the_blind_spot_at_its_side(tmp_path, ground, trigger):
    person = Box("pedestrian", (0, -4.5))

    def tells(second, seen):
        return [thing for thing in seen if thing is not person or second < 3]

    witnesses = cars((-14, -16), (14, -14), (16, -3), (-2, -22))
    things = [person, Box("pedestrian", (10, 12)), Box("pedestrian", (-20, 3)), *PARKED]
    street = Street([Car("honest", (0, 0), fields=ORANGE, tells=tells), *witnesses], things, seconds=9)
    containers = ground(6 if trigger else 12)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: containers))
        require(page(PORT)["messages"]["malformed"] == 0, "its messages are refused")
    require("verified" in statuses(log, person, 4), "nobody else sees her")
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_person_in_two_senders_blind_spots_is_not_refuted(tmp_path, trigger):
    person = Box("pedestrian", (0, -4.5))
    blind = cars((0, 0), (0, -9), fields=ORANGE, tells=lambda _, seen: [one for one in seen if one != person])
    things = [person, Box("pedestrian", (10, 14)), Box("pedestrian", (-20, 3)), *PARKED]
    street = Street([*blind, Car("honest", (20, -4))], things, seconds=7)
    containers = blind_circle(6 if trigger else 12)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: containers))
        require(page(PORT)["messages"]["malformed"] == 0, "their messages are refused")
    assert ("refuted" in statuses(log, person, 3), log.flagged) == (False, set())
