"""Radios that deliver in bunches."""

import math
import random

import pytest
from sketch import START
from street import Box, Street, accused, cars
from test_doubt import PARKED, SQUARE


@pytest.mark.parametrize("trigger", [False, True])
def test_a_radio_that_delivers_in_bunches_gets_no_honest_vehicle_accused(tmp_path, trigger):
    """Each car misses one sighting in twenty. The reports of two arrive every 0.45 s, in order."""

    def delivered(report):
        second, bunched = report["t"] - START, trigger and report["vehicle"] in ("v0", "v1")
        arrives = math.ceil(second / 0.45) * 0.45 + second % 0.45 / 100 if bunched else second
        return report | {"arrives": START + arrives}

    def accused_with(seed):
        chance = random.Random(seed)
        vehicles = cars(*SQUARE, tells=lambda second, seen: [one for one in seen if chance.random() < 0.95])
        things = [*PARKED, Box("truck", (0, 0)), Box("pedestrian", (-8, -9))]
        street = Street(vehicles, things, seconds=30, noise_m=0.15)
        reports = sorted(map(delivered, street.reports()), key=lambda report: report["arrives"])
        return accused(street.replay(tmp_path, reports))

    assert not any(map(accused_with, range(6)))
