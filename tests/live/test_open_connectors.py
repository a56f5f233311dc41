"""Open bugs of `replay`, from an independent tester."""

import math
import random
from dataclasses import replace

import pytest
from open_bug import with_control
from sketch import Sketch, Thing, Vehicle


@with_control("XV5: an id that many objects share joins different cars into one that moves")
@pytest.mark.parametrize("given", [-1.0, 0, ""])
def test_parked_cars_with_one_id_for_all_are_shown_standing(tmp_path, given, trigger):
    row, chance = [Thing("car", (-30 + 5.5 * index, 12)) for index in range(12)], random.Random(1)
    fields = {"id": given if trigger else -1, "v_east": None, "v_north": None}

    def tells(second, seen):
        return [replace(one, fields=fields) for one in seen if chance.random() < 0.9]

    log = Sketch([Vehicle("v0", (0, 0), tells=tells)], row, seconds=20, noise_m=0.08).replay(tmp_path)
    shown = [one for scene in log.between(1) for one in scene["objects"]]
    assert max(math.hypot(one["v_east"], one["v_north"]) for one in shown) < 5
