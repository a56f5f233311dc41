"""A phantom car in the open, among ordinary sensors."""

import random

import pytest
from open_bug import require, with_control
from sketch import Sketch, Thing, Vehicle

SINCE = 4
PLACES = {"w0": (-15, 0), "w1": (20, 0), "w2": (8, 25), "w3": (2, -12), "liar": (0, 0)}


@pytest.mark.parametrize("speed", [0, 12])
@with_control("the trees put off the verdict on a phantom car until two limits have passed")
def test_a_phantom_car_that_four_witnesses_deny_is_flagged_in_time(tmp_path, speed, trigger):
    """Every sensor errs by 0.25 m. With the trigger, each also drops 3% of its sightings."""
    dice, velocity = random.Random(1), (speed, 0)
    phantom = Thing("car", (4, 11), velocity)

    def vehicle(name, place):
        def tells(second, seen):
            kept = [thing for thing in seen if not trigger or dice.random() >= 0.03]
            return kept + [phantom] * (name == "liar" and second >= SINCE)
        return Vehicle(name, place, velocity, {"range": 48}, tells)

    vehicles = [vehicle(name, place) for name, place in PLACES.items()]
    log = Sketch(vehicles, [Thing("truck", (4, -28), velocity)], seconds=12, noise_m=0.25).replay(tmp_path)
    require(log.flagged == {("liar", "phantom")}, log.flagged)
    took = log.flags[0]["second"] - SINCE
    require(took < 6, took)
    assert took <= 3
