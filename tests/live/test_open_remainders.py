"""What the fixes of short trucks, boundaries and a sender's shapes leave open. All of it is replayed."""

import math
from dataclasses import replace

import pytest
from open_bug import open_bug, require, with_control
from square import BYSTANDERS, LIAR, PARKED, SINCE, TRUCK, WITNESSES, lying
from street import Box, Car, Street, accused
from test_mixed_fleet import hazy_street
from test_open_boundaries import divided
from test_open_converted_hiders import flagged_in, through_cpms
from test_open_gateway_lists import CAUGHT, tick_of
from test_open_gateway_pacing import ALL_ROUND, BLIND_TO_THE_TRUCK, NO_HEADING, facing
from test_open_gateway_regions import blind
from test_translation import FRONT_AND_REAR
from test_visibility import SINCE as FOG_COMES
from test_visibility import in_fog


@pytest.mark.parametrize(("lie", "trigger"), [
    ("hidden", False), ("hidden", True), ("stretched", False),
    pytest.param("stretched", True, marks=open_bug("JH1: a wide truck of under 4.5 m passes for an end")),
])
def test_a_lie_about_a_short_wide_truck_is_caught(tmp_path, lie, trigger):
    """The hider lists a second one truly, which stands in line with it."""
    size = (4.2 if trigger else 4.8, 2.5, 3.5)
    truck, second = (Box("truck", (0, north), heading=0, size=size) for north in (-4, 4))
    if lie == "stretched":
        liar, things = lying(lacks=[truck], adds=[truck.told(length=12)]), [truck]
    else:
        liar, things = lying(lacks=[truck]), [truck, second]
    log = Street([liar, *WITNESSES], things + BYSTANDERS, seconds=12).replay(tmp_path)
    require(accused(log) <= {"liar"}, "a witness is accused")
    assert accused(log) == {"liar"}


@with_control("RH2: only a region's own vehicles show it a haze")
def test_a_boundary_flags_no_lidar_in_a_haze(tmp_path, trigger):
    (lidar,) = in_fog([Car("lidar", (-30, 8))], 25, FOG_COMES)
    log = divided(hazy_street(lidar, Box("truck", (0, 0)), 3), 70, 1 + trigger).replay(tmp_path)
    require(accused(log) <= {"lidar"}, "another is accused")
    assert not accused(log)


@with_control("VH2: a sender with no heading that may have turned answers only for what it covers all round")
def test_a_creeping_hider_with_no_heading_that_described_its_sensors_once_is_flagged(tmp_path, trigger):
    """It creeps straight at the truck. The control describes its sensors in every message."""
    sensors = {"sensor_information_container": FRONT_AND_REAR}

    def carry(reports):
        described = [one | {"containers": {} if trigger and tick_of(one) else sensors} for one in reports]
        return through_cpms(tmp_path, described, facing(NO_HEADING))

    def tells(second, seen):
        ahead_or_behind = [one for one in seen if abs(one.place[1]) < 1.5 * abs(one.place[0] + 26 - second)]
        return lying(lacks=[TRUCK]).tells(second, ahead_or_behind)

    liar = replace(LIAR, place=(-26, 0), velocity=(1, 0), tells=tells)
    assert flagged_in(tmp_path, Street([liar, *WITNESSES], [TRUCK, *PARKED], seconds=11), carry) == CAUGHT


@with_control("VJ2: only one list in five is excused for the lack of its part with regions")
def test_a_sender_that_loses_its_blind_region_twice_in_five_lists_is_not_flagged(tmp_path, trigger):
    """It truly can't see the truck, and says so after each list. The control loses one of those in five."""
    lost = (0, 2) if trigger else (0,)

    def parts(report):
        is_lost = tick_of(report) >= 10 and tick_of(report) % 5 in lost
        return [report] + [report | {"objects": [], "containers": BLIND_TO_THE_TRUCK}] * (not is_lost)

    def carry(reports):
        return through_cpms(tmp_path, sum(map(parts, reports), []), facing(900) | ALL_ROUND)

    unseeing = replace(LIAR, tells=lambda _, seen: [one for one in seen if one is not TRUCK])
    assert not flagged_in(tmp_path, Street([unseeing, *WITNESSES], [TRUCK, *PARKED], seconds=15), carry)


@with_control("VJ3: a list whose parts have over 256 shapes together denies nothing")
def test_a_hider_whose_parts_each_give_their_own_regions_is_flagged(tmp_path, trigger):
    def regions(part):
        return blind([(3 * place - 60, -50 - 3 * part) for place in range(40 if trigger else 30)], 1)

    def carry(reports):
        parts = [one | {"objects": one["objects"][part::8], "containers": regions(part)}
                 for one in reports for part in range(8)]
        return through_cpms(tmp_path, parts, facing(900) | ALL_ROUND)

    street = Street([lying(lacks=[TRUCK]), *WITNESSES], [TRUCK, *PARKED, *BYSTANDERS], seconds=9)
    assert flagged_in(tmp_path, street, carry) == CAUGHT


@with_control("VJ6: at an uneven rate, one more listing that is withheld passes for lost")
def test_a_thinned_hider_gains_no_second_from_its_rhythm(tmp_path, trigger):
    """It sends only when things are due. The control takes 3.2 s (J51), as both did in 0.6.0."""
    due = {0: PARKED[:2], 3 if trigger else 6: PARKED[2:], 8: [TRUCK]}

    def tells(second, seen):
        tenth = round(10 * second) % 10
        listed = [one for one in lying(lacks=[TRUCK]).tells(second, seen) if one in due.get(tenth, [])]
        return listed + [one for one in seen if one not in [TRUCK, *PARKED]] * (tenth == 0)

    street = Street([replace(LIAR, tells=tells, fields={"thinned": True}), *WITNESSES], [TRUCK, *PARKED], 10)
    caught = street.replay(tmp_path, [one for one in street.reports() if one["objects"]]).caught()
    late_s = caught.get("liar", math.inf) - (SINCE + 0.8)
    require(caught.keys() == {"liar"} and 0 < late_s < 4.5, f"caught: {caught}")
    assert late_s < 3.5
