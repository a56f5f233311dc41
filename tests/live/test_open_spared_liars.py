"""What spares honest vehicles must not spare a liar."""

from dataclasses import replace

import pytest
from street import Box, Car, Street, cars
from test_open_boundaries import divided
from test_spared_witnesses import PARKED, PERSON, among, slipping
from test_visibility import circle, in_fog, lying
from weight import without_weight

TRUCK = Box("truck", (0, 0), heading=0)
WITNESSES = cars((-6, 15), (14, 12), (16, -9), (-4, -16))


def weighs_after(log, second):
    return any(at > second and trust >= 0.5 for at, trust in log.trusts("liar"))


@without_weight("liar", "in_doubt")
@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_phantom_that_hops_among_another_make_costs_its_inventor_its_weight(tmp_path, trigger):
    def tells(second, seen):
        return seen + [replace(PERSON, place=circle(5, 5)[2 * int(second) % 5])] * (second >= 5)

    vehicles = among("camera" if trigger else "lidar", Car("liar", None, tells=tells))
    assert not weighs_after(Street(vehicles, PARKED, 25).replay(tmp_path), 15)


def weighs_after_hiding(folder, range_m, *others):
    liar = slipping(lying(Car("liar", (-range_m, 0)), lacks=[TRUCK], since=10))
    street = Street([liar, *WITNESSES], [TRUCK, *others, *PARKED], 16, noise_m=0.3)
    return weighs_after(street.replay(folder), 13)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_near_truck_that_is_hidden_beside_a_car(tmp_path, trigger):
    assert not weighs_after_hiding(tmp_path, 20, Box("car", (-10, 3.5 if trigger else 7)))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_far_truck_that_is_hidden_in_plain_view(tmp_path, trigger):
    assert not weighs_after_hiding(tmp_path, 48 if trigger else 38)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_person_who_is_hidden_far_from_a_bank_of_fog(tmp_path, trigger):
    beyond = in_fog(cars((60, 5), (64, -25), (90, 22), (95, -8), prefix="beyond"), 15 if trigger else 80)
    liar = lying(Car("liar", (-28, -3)), lacks=[PERSON], since=8)
    street = Street([liar, *WITNESSES, *beyond], [PERSON, *PARKED], 13)
    assert not weighs_after(divided(street, 40, 2).replay(tmp_path), 11)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_an_inventor_is_flagged_though_one_group_has_just_stopped(tmp_path, trigger):
    liar, *witnesses = cars(*circle(5, 21))
    liar = replace(liar, name="liar", tells=lambda second, seen: seen + [PERSON] * (6 <= second < 11))
    gone = cars(*circle(3, 30, 1)[: 2 + trigger], prefix="gone", fields={"group": "depot"},
                sends=lambda second: second < 5)
    assert Street([liar, *witnesses, *gone], PARKED, 20).replay(tmp_path).flagged == {("liar", "phantom")}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_person_who_is_moved_by_a_lanes_width(tmp_path, trigger):
    moved = replace(PERSON, place=(1, 4.5 if trigger else 7))
    liar = slipping(lying(Car("liar", (-28, 1)), lacks=[PERSON], adds=[moved], since=10))
    street = Street([liar, *WITNESSES], [PERSON, *PARKED], 16, noise_m=0.3)
    assert not weighs_after(street.replay(tmp_path), 13)
