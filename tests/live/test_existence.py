"""An object's existence grows with its independent witnesses, and not with one witness's repetitions."""

import pytest
from sketch import Sketch, Thing, ring


def existence(folder, thing, vehicles, seconds=4):
    log = Sketch(vehicles, [thing], seconds).replay(folder)
    (shown,) = log.find(log.between(0)[-1], thing)
    return shown["existence"]


@pytest.mark.parametrize("kind", ["pedestrian", "truck"])
def test_each_independent_witness_makes_an_object_surer(tmp_path, kind):
    one, two, three = (existence(tmp_path, Thing(kind, (0, 0)), ring(count)) for count in (1, 2, 3))
    assert 0.5 < one < two < three and three - one > 0.05


def test_repeating_it_does_not(tmp_path):
    soon, late = (existence(tmp_path, Thing("car", (0, 0)), ring(1), seconds) for seconds in (2, 20))
    assert late <= soon + 0.01


def test_a_group_is_as_sure_as_one_vehicle(tmp_path):
    car = Thing("car", (0, 0))
    group = existence(tmp_path, car, ring(4, fields={"group": "fleet"}))
    assert group == pytest.approx(existence(tmp_path, car, ring(1)), abs=0.01)


def test_it_falls_back_once_the_other_witnesses_have_gone(tmp_path):
    car = Thing("car", (0, 0))
    first, *others = ring(4)
    for other in others:
        other.sends = lambda second: second < 3
    left = existence(tmp_path, car, [first, *others], 12)
    assert left == pytest.approx(existence(tmp_path, car, [first]), abs=0.01)
