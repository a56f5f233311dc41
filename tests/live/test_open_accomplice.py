"""An open bug: an accomplice that falls silent, in a street with no real person."""

import math
from dataclasses import replace

from open_bug import with_control
from street import Box, Street, cars
from test_levels import SINCE, liar

PARKED = [Box("car", place) for place in ((35, -12), (-8, 32), (12, -33), (-33, 16))]
RING = [(17, 5), (0, 18), (-17, 6), (-11, -14)]


@with_control("WD2: two that list a person show that the others miss people")
def test_an_accomplice_that_falls_silent_delays_no_catch(tmp_path, trigger):
    phantom = Box("pedestrian", (0, 0))
    accomplice = liar(RING[1], adds=[phantom] * trigger, sends=lambda second: second < SINCE + 0.5)
    vehicles = [liar(RING[0], adds=[phantom]), replace(accomplice, name="accomplice"), *cars(*RING[2:])]
    caught = Street(vehicles, PARKED, SINCE + 4).replay(tmp_path).caught()
    assert caught.get("liar", math.inf) <= SINCE + 3.5
