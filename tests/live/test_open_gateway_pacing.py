"""Lists whose parts come one by one, and the ground of a sender that gives no heading."""

from dataclasses import replace

import pytest
from carried_street import PORT, carried, play
from exchange import page
from open_bug import require
from square import PARKED, TRUCK, WITNESSES, lying
from street import Box, Car, Street, cars, statuses
from test_open_gateway_lists import ORANGE, OWN, as_orange
from test_translation import others, sensor

NO_HEADING = 3601


def facing(tenths):
    return {"originating_vehicle_container": {"orientation_angle": {"value": tenths}}}


def circle(radius_m, east_m=0):
    centre = {"x_coordinate": 100 * east_m, "y_coordinate": 0}
    shape = {"radius": 10 * radius_m, "shape_reference_point": centre}
    return {"perception_region_shape": {"circular": shape}}


ALL_ROUND = {"sensor_information_container": [OWN | circle(80)]}
BLIND_TO_THE_TRUCK = {"perception_region_container": [{"perception_region_confidence": 10} | circle(9, 20)]}
UNSEEING = replace(lying(lacks=[TRUCK]), name="honest", fields=ORANGE)


def paced(exchange, street, count, gap_s):
    """Each list goes as so many messages of one date, this far apart."""
    parts = [one | {"objects": one["objects"][part::count]}
             for one in street.reports() if "format" in one for part in range(count)]
    events = as_orange(exchange, street, lambda tick: ALL_ROUND, parts)
    return [(second + late_s, lambda at, send=send, late_s=late_s: send(at - late_s))
            for index, (second, send) in enumerate(events) for late_s in [index % count * gap_s]]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_list_whose_parts_are_paced_leaves_its_objects_or_a_mark(tmp_path, trigger):
    people = [Box("pedestrian", (8 * place - 60, 20)) for place in range(12)]
    street = Street([Car("honest", (-20, 0), fields=ORANGE), Car("far", (200, 0))], people, seconds=8)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), paced(exchange, street, 12, 0.008 if trigger else 0))
        refused = sum(fault["messages"] for fault in page(PORT)["faults"] if fault["check"] == "too_frequent")
    require("unverified" in statuses(log, people[0], 3), "the first part is in no scene")
    # Which reports are refused is a matter of phase, so their number counts too.
    assert (None in statuses(log, people[-1], 3), refused > 25) == (False, False)


def test_a_sender_with_no_heading_is_not_flagged_for_its_blind_region(tmp_path):
    street = Street([UNSEEING, *WITNESSES], [TRUCK, *PARKED], seconds=9)
    containers = ALL_ROUND | BLIND_TO_THE_TRUCK | facing(NO_HEADING)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: containers))
    assert log.flagged == set()


def test_a_sender_with_no_heading_does_not_answer_for_its_side(tmp_path):
    def covered(_, seen):
        return [one for one in seen if abs(one.place[0] + 20) < 1.5 * abs(one.place[1])]

    sensors = {"sensor_information_container": [sensor(3000, 600), sensor(1200, 2400)]}
    containers = sensors | facing(NO_HEADING)
    honest = Car("honest", (-20, 0), facing=(0, 1), tells=covered, fields=ORANGE)
    bystanders = [Box("car", (east, north)) for north in (-24, 24) for east in (-32, 10)]
    street = Street([honest, *cars((-3, -16), (16, -7), (17, 9), (-2, 17))], [TRUCK, *bystanders], seconds=8)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: containers))
    assert log.flagged == set()


def test_senders_with_no_heading_that_list_a_group_frame_no_witness_of_its_members(tmp_path):
    people = [Box("pedestrian", at) for at in [(0, 0), (-5, 5), (-5, -5), (5, 5), (5, -5), (0, 5), (0, -5)]]

    def tells(_, seen):
        return [one for one in seen if one not in people] + [Box("pedestrian", (0, 0), size=(11, 11, 1.7))]

    grouping = cars((-22, 8), (-24, -7), tells=tells, fields=ORANGE)
    street = Street([*grouping, Car("honest", (20, 3))], people + PARKED, seconds=9)
    containers = ALL_ROUND | facing(NO_HEADING)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, lambda tick: containers))
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_blind_region_in_a_last_cpm_with_no_objects_excuses_a_miss(tmp_path, trigger):
    begun = set()

    def containers(tick):
        is_last = tick in begun
        begun.add(tick)
        return ALL_ROUND | BLIND_TO_THE_TRUCK if is_last == trigger else {}

    street = Street([UNSEEING, *WITNESSES], [TRUCK, *PARKED], seconds=9)
    reports = [part for one in street.reports() for part in (one, one | {"objects": []})]
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers, reports))
    assert log.flagged == set()
