"""A few vehicles give a truck a false shape before any other vehicle has listed it."""

import pytest
from sketch import Sketch, Thing, ring

TRUCK = Thing("truck", (0, 0), fields={"length": 10, "width": 2.5, "height": 3.5, "heading": 90})
SHAPES = {
    "feet": {"length": 32.8, "width": 8.2, "height": 11.5},
    "cube": {"length": 0.5, "width": 0.5, "height": 0.5},
    "tall": {"height": 30},
    "turned": {"heading": 0},
}


def replay(folder, shape, first, later):
    false = Thing("truck", TRUCK.place, fields=TRUCK.fields | SHAPES[shape])
    vehicles = ring(first + later, radius=22)
    for vehicle in vehicles[:first]:
        vehicle.tells = lambda second, seen: [false if thing is TRUCK else thing for thing in seen]
    for vehicle in vehicles[first:]:
        vehicle.sends = lambda second: second >= 3
    return Sketch(vehicles, [TRUCK], 14, noise_m=0.1).replay(folder)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize(("first", "later"), [(2, 10), (2, 3), (4, 5)])
def test_a_majority_that_comes_later_sets_the_shape_and_is_not_flagged(tmp_path, shape, first, later):
    log = replay(tmp_path, shape, first, later)
    assert log.caught().keys() <= {f"v{index}" for index in range(first)}
    (shown,) = log.find(log.between(12)[0], TRUCK)
    assert {field: shown[field] for field in TRUCK.fields} == pytest.approx(TRUCK.fields, rel=0.05)


def test_two_that_come_first_get_no_two_others_flagged(tmp_path):
    assert replay(tmp_path, "feet", 2, 2).caught().keys() <= {"v0", "v1"}
