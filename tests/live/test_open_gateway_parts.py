"""How a gateway joins unnumbered parts and reads sizes."""

from dataclasses import replace

import pytest
from carried_street import carried, play
from open_bug import require
from square import LIAR, PARKED, TRUCK, WITNESSES, lying
from street import Box, Car, Street, cars, statuses
from test_open_converted_hiders import flagged_in, through_sdsms
from test_open_gateway_lists import CAUGHT, ORANGE, OWN, as_orange, halves, tick_of
from test_translation import others

SDSM = {"format": "sdsm"}


def split(street, name, when):
    """That sender's lists of those ticks take two messages."""
    return [part for one in street.reports()
            for part in (halves(one) if one["vehicle"] == name and when(tick_of(one)) else [one])]


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_slow_sender_whose_list_once_took_two_messages_loses_no_object(tmp_path, trigger):
    person = Box("pedestrian", (-30, 8))

    def tells(second, seen):
        return [thing for thing in seen if thing not in PARKED or second < 1.9]

    slow = Car("slow", (-20, 0), fields=SDSM, tells=tells, sends=lambda second: round(10 * second) % 10 == 0)
    street = Street([slow, Car("far", (200, 0))], [person, *PARKED, Box("car", (220, 5))], seconds=6)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, split(street, "slow", lambda tick: trigger and tick == 10))
    require(log.between(3), "no whole scene came")
    assert "unverified" in statuses(log, person, 3)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_whose_list_takes_two_messages_now_and_then_is_flagged(tmp_path, trigger):
    def tells(second, seen):
        return [thing for thing in seen if thing is not TRUCK or second < 3 or round(10 * second) % 5 == 0]

    street = Street([replace(LIAR, tells=tells, fields=SDSM), *WITNESSES], [TRUCK, *PARKED], seconds=12)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, split(street, "liar", lambda tick: trigger and tick % 40 == 20))
    assert log.flagged >= CAUGHT


def test_a_hider_that_lists_the_truck_in_every_third_whole_message_is_flagged(tmp_path):
    def tells(second, seen):
        return [thing for thing in seen if thing is not TRUCK or second < 3 or round(10 * second) % 3 == 0]

    street = Street([replace(LIAR, tells=tells), *WITNESSES], [TRUCK, *PARKED], seconds=11)
    assert flagged_in(tmp_path, street, lambda reports: through_sdsms(tmp_path, reports)) == CAUGHT


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_blind_region_in_the_first_of_two_cpms_excuses_a_miss(tmp_path, trigger):
    def circle(radius_m, east_m=0):
        centre = {"x_coordinate": 100 * east_m, "y_coordinate": 0}
        return {"perception_region_shape": {"circular": {"radius": 10 * radius_m,
                                                         "shape_reference_point": centre}}}

    described = {"sensor_information_container": [OWN | circle(80)],
                 "perception_region_container": [{"perception_region_confidence": 10} | circle(9, 20)]}
    seen_ticks = set()

    def containers(tick):
        is_first = tick not in seen_ticks
        seen_ticks.add(tick)
        return described if is_first or not trigger else {}

    honest = replace(lying(lacks=[TRUCK]), name="honest", fields=ORANGE)
    street = Street([honest, *WITNESSES], [TRUCK, *PARKED], seconds=9)
    reports = split(street, "honest", lambda tick: True)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street, others(street), as_orange(exchange, street, containers, reports))
    assert log.flagged == set()


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_the_witness_of_a_person_behind_a_long_tram_is_not_flagged(tmp_path, trigger):
    half_m = 22 if trigger else 12
    tram = Box("bus", (0, 0), size=(2 * half_m, 2.5, 3.3))
    person = Box("pedestrian", (half_m - 4, 6))
    beyond = cars(*[(half_m - back, -12) for back in (11, 4, -3)])
    near = [Box("pedestrian", (half_m - back, -20)) for back in (8, 0)]
    street = Street([Car("honest", (half_m - 4, 18)), *beyond], [tram, person, *near], seconds=8)
    with carried(tmp_path, street) as exchange:
        log = play(exchange, street)
    assert log.flagged == set()
