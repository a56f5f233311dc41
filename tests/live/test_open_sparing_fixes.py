"""What spares honest vehicles frees no liar, and verifies no guess."""

from dataclasses import replace

import pytest
from sketch import START
from square import BYSTANDERS, PARKED, PERSON, SINCE, TRUCK, WITNESSES, lying
from street import Box, Car, Street, accused, statuses
from test_open_harm_to_the_honest import parked, polar, weighted_share


@pytest.mark.parametrize("trigger", [False, True])
@pytest.mark.parametrize("hides", [False, True], ids=["phantom", "hidden"])
def test_a_liar_that_sends_a_poor_fix_before_each_lie_is_caught(tmp_path, hides, trigger):
    liar = lying(lacks=[TRUCK]) if hides else lying(adds=[PERSON])
    street = Street([liar, *WITNESSES], [TRUCK] * hides + BYSTANDERS[:12], 12)
    reports, off = street.reports(), street.ground.under(-20, 60)
    reports += [one | {"t": one["t"] - 0.02, "lat": off.lat, "lon": off.lon, "sigma": 10, "objects": []}
                for one in reports if trigger and one["vehicle"] == "liar" and one["t"] >= START + SINCE]
    assert accused(street.replay(tmp_path, sorted(reports, key=lambda one: one["t"]))) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_car_whose_first_fixes_were_far_out_regains_its_weight(tmp_path, trigger):
    def edit(second, report):
        if report["vehicle"] != "cold" or second >= 1:
            return report
        fix = street.ground.under(-100, 50 if trigger else 70)
        return report | {"lat": fix.lat, "lon": fix.lon, "sigma": 30}

    vehicles = [Car("cold", (-100, 0), fields={"sigma": 1.5}), Car("other", (-85, -4))]
    street = Street(vehicles, parked(*((east, 8) for east in range(-110, 0, 30))), 12, edit=edit)
    assert weighted_share(street.replay(tmp_path), "cold", 5) == 1


@pytest.mark.parametrize("trigger", [False, True])
def test_two_people_are_not_one_verified_person_if_sigmas_are_cautious(tmp_path, trigger):
    west, east = (Box("pedestrian", (x, 0)).told(sigma=0.8 if trigger else 0.3) for x in (-0.5, 0.5))
    vehicles = [Car(f"v{index}", place, tells=lambda _, seen, far=far: [o for o in seen if o is not far])
                for index, (place, far) in enumerate([((-24, -1.6), east), ((-27, 1.6), east),
                                                      ((24, 1.6), west), ((27, -1.6), west)])]
    log = Street(vehicles, [west, east, *PARKED], 5).replay(tmp_path)
    assert "verified" not in statuses(log, west, 2) | statuses(log, east, 2)


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_that_once_claimed_a_witnesss_spot_cannot_take_it_back(tmp_path, trigger):
    victim, other = Car("victim", (3, -13)), Car("other", (-3, 13))
    phantom = Box("pedestrian", (-4, 1))
    liar = Car("liar", (-14, 0), tells=lambda second, seen: seen + [phantom] * (second >= 10))
    things = [Box("pedestrian", polar(20, 45 + 90 * step)) for step in range(4)]
    things += parked(*(polar(32, 20 + 45 * step) for step in range(8)))
    street = Street([liar, victim, other], things, seconds=18)
    swapped = [replace(liar, place=victim.place), replace(victim, place=liar.place), other]
    reports = []
    for true, false in zip(street.reports(), replace(street, vehicles=swapped).reports()):
        second = true["t"] - START
        poses = true["vehicle"] == "liar" and (second > 9 or trigger and second < 1)
        if true["vehicle"] != "victim" or second > 2:
            reports.append(false if poses else true)
    assert accused(street.replay(tmp_path, reports)) == {"liar"}
