"""A liar that goes free in clear view, and an honest vehicle that one lapse gets flagged."""

import math

import pytest
from open_bug import with_control
from square import SINCE, lying
from street import Box, Car, Street, accused, cars, statuses

PARKED = [Box("car", (east, -6)) for east in (-45, -32, -20, 22, 34, 46)]
FAR_OFF = [Box("car", (45 * math.cos(turn), 45 * math.sin(turn))) for turn in (0.8, 1.8, 2.9, 4, 5.2, 5.9)]


@with_control("ZJ1")
@pytest.mark.parametrize("kind", ["car", "truck"])
def test_a_phantom_vehicle_that_just_two_witnesses_refute(tmp_path, kind, trigger):
    phantom = Box(kind, (0, 0))
    witnesses = cars((14, 5), (-12, 9), (2, 15))[: 2 if trigger else 3]
    liar = lying(adds=[phantom], liar=Car("liar", (0, -12)))
    log = Street([liar, *witnesses], FAR_OFF, 15).replay(tmp_path)
    if statuses(log, phantom, SINCE + 1) != {"refuted"}:
        pytest.fail("the witnesses don't see the place clearly")
    assert log.caught().get("liar", math.inf) <= SINCE + 3


@with_control("ZJ2")
def test_a_booth_is_missed_once_as_a_person_walks_behind_it(tmp_path, trigger):
    booth = Box("unknown", (0, 6), size=(1.5, 1.2, 1.9))

    def no_clutter(second, seen):
        return [box for box in seen if box is not booth]

    def blinks(second, seen):
        return no_clutter(second, seen) if trigger and 2.6 <= second < 2.7 else seen

    vehicles = [*cars((-12, 2), (14, 3), (8, 14), tells=no_clutter), Car("honest", (0, 0), tells=blinks)]
    things = [booth, Box("pedestrian", (-5, 22), (0.8, 0)), *PARKED]
    assert not accused(Street(vehicles, things, 12).replay(tmp_path))
