"""A value in a recording that can't be understood is named."""

import pytest
from recordings import Desk
from sketch import Sketch, Thing, ring


@pytest.mark.parametrize("kind", ["1", 1])
def test_a_class_that_is_none_gets_a_warning(tmp_path, kind):
    desk = Desk(tmp_path)
    said = desk.replay(desk.sketch(Sketch(ring(3), [Thing(kind, (0, 0))]))).stderr
    assert "is no class" in said


@pytest.mark.parametrize("heading", [90, 3601, 900])
def test_a_heading_in_tenths_of_a_degree_is_named(tmp_path, heading):
    desk = Desk(tmp_path)
    said = desk.replay(desk.sketch(Sketch(ring(3, fields={"heading": heading})))).stderr
    assert ("heading" in said) == (heading == 900)
