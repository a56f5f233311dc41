"""Liars that write their own excuse, and are never caught. Each control lies without the trick."""

import pytest
from open_bug import with_control
from square import LIAR, SINCE, TRUCK, assert_caught, claiming, lying
from street import SIZE, Box, Car, cars


@with_control("J16: nothing beyond the rest of a list is in plain view")
def test_the_hider_of_the_farthest_object(tmp_path, trigger):
    near = [Box("car", place) for place in [(-45, 8), (-45, -8), (-38, 15), (-38, -15)]]
    far = [] if trigger else [Box("car", (-80, 0)), Box("car", (-35, 45))]
    witnesses = cars((-22, 15), (-22, -15), (-28, 9), (-28, -9))
    assert_caught(tmp_path, lying([TRUCK], liar=Car("liar", (-35, 0))), [TRUCK], witnesses, near + far)


@with_control("J30: a vehicle's own heading is never judged")
def test_a_hider_that_faces_away(tmp_path, trigger):
    assert_caught(tmp_path, lying([TRUCK]), [TRUCK], edit=claiming(fov=359, heading=270 if trigger else 90))


@with_control("J31: a witnessed box over the sensor excuses every miss")
def test_a_hider_that_lists_its_own_body(tmp_path, trigger):
    def edit(second, report):
        if report["vehicle"] != "liar" or second < SINCE:
            return report
        objects = [one | {"east": one["east"] - 0.8} for one in report["objects"]]
        return report | {"lon": report["lon"] + 0.8 / 66296, "objects": objects}

    assert_caught(tmp_path, lying([TRUCK], [LIAR.body()] * trigger), [TRUCK], edit=edit)


@with_control("J33: clutter with no size casts a car's shadow, and is never judged")
def test_a_hider_behind_invented_clutter(tmp_path, trigger):
    screen = Box("unknown", (-16 if trigger else -24, 0), heading=0).told(**dict.fromkeys(SIZE))
    assert_caught(tmp_path, lying([TRUCK], [screen]), [TRUCK])


@pytest.mark.parametrize("trigger", [False, True])
def test_a_phantom_lorry_given_sideways(tmp_path, trigger):
    heading, size = (90, (2.5, 12, 3.5)) if trigger else (0, (12, 2.5, 3.5))
    assert_caught(tmp_path, lying(adds=[Box("unknown", (0, 0), heading=heading, size=size)]), [])
