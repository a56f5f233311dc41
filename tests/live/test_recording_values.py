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


def test_reports_that_arrive_before_1970_are_named_and_not_counted_as_late(tmp_path):
    desk = Desk(tmp_path)
    reports = desk.town(2, 5)
    for report in reports:
        report["t"] -= 2e9
        report.pop("arrives", None)
    done = desk.replay(reports)
    assert done.returncode == 2 and "0 or more" in done.stderr and "late" not in done.stderr
