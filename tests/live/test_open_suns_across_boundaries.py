"""A region hears its neighbour's vehicles that speak for a low sun, and also those that speak against it."""

import pytest
from street import Box, Car, Street, accused, cars
from test_open_boundaries import divided
from test_visibility import AGAINST_THE_SUN, FACING_WEST, dazzled, lying


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_three_that_fail_to_fake_a_sun_free_no_hider_beyond_a_boundary(tmp_path, trigger):
    fakers = dazzled(cars(*FACING_WEST[:3], prefix="faker"))
    clear = cars((30, -14), (34, -2), (31, 16), (38, 11), (6, 24), (12, 28), (4, -24), (12, -28))
    truck = Box("truck", (90, 0), heading=0)
    hider = lying(Car("hider", (115, 1)), lacks=[truck], since=8)
    witnesses = cars((90, 18), (92, -18), (102, 14), prefix="w", fields={"make": "other"})
    parked = [Box("car", place) for place in ((41, 27), (36, -31), (0, 8.5), (0, -8), (120, 30), (122, -32))]
    things = [Box("truck", (0, 0), heading=0), truck, *parked, *AGAINST_THE_SUN]
    street = Street([*fakers, *clear, hider, *witnesses], things, 20)
    assert "hider" in accused(divided(street, 60, 1 + trigger).replay(tmp_path))
