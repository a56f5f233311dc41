"""What the fixes of short trucks, boundaries and a sender's shapes leave open. All of it is replayed."""

from dataclasses import replace

import pytest
from open_bug import require, with_control
from square import BYSTANDERS, LIAR, PARKED, TRUCK, WITNESSES, lying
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


@pytest.mark.parametrize("lie", ["hidden", "stretched"])
@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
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


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_boundary_flags_no_lidar_in_a_haze(tmp_path, trigger):
    (lidar,) = in_fog([Car("lidar", (-30, 8))], 25, FOG_COMES)
    log = divided(hazy_street(lidar, Box("truck", (0, 0)), 3), 70, 1 + trigger).replay(tmp_path)
    require(accused(log) <= {"lidar"}, "another is accused")
    assert not accused(log)


@pytest.mark.parametrize("east", [45, 115, 150])
def test_nor_does_one_that_parts_those_who_show_the_haze(tmp_path, east):
    (lidar,) = in_fog([Car("lidar", (-30, 8))], 25, FOG_COMES)
    assert not accused(divided(hazy_street(lidar, Box("truck", (0, 0)), 3), east, 2).replay(tmp_path))


@pytest.mark.parametrize("east", [70, 115])
@pytest.mark.parametrize("groups", ["ab", "aba", "abab"])
def test_two_groups_fake_no_haze_from_both_sides_of_a_boundary(tmp_path, groups, east):
    truck = Box("truck", (0, 0))
    liar = replace(lying(lacks=[truck]), place=(-30, 8))
    street = hazy_street(liar, truck, len(groups))
    for car, group in zip(street.vehicles[3:], groups):
        car.fields["group"] = group
    assert accused(divided(street, east, 2).replay(tmp_path)) == {"liar"}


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


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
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
