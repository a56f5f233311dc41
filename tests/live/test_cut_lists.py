"""A list that was cut short marks every scene that may lack its objects, and no other."""

import copy
from dataclasses import replace

import pytest
from sketch import START, Ground, Sketch, Vehicle
from test_convert import STATION, captured, convert, vectors

# The sender stands on the first. Each has a vehicle of its own, so that it has scenes.
ROADS = {
    "own": [(-100, 0), (100, 0)],
    "next": [(100, 0), (400, 0)],
    "far": [(400, 0), (900, 0)],
    "farthest": [(900, 0), (1800, 0)],
}
BYSTANDERS = [Vehicle(name, (line[1][0] - 60, 0)) for name, line in ROADS.items()]


def marked(log, *span):
    """The roads whose scenes are all marked in that span. Those of the others must all be whole."""
    marks = {road: {scene.get("truncated", False) for scene in log.between(*span, road)} for road in ROADS}
    assert all(len(one) == 1 for one in marks.values()), marks
    return {road for road in ROADS if True in marks[road]}


@pytest.mark.parametrize(("range_m", "reached"), [(10, {"own"}), (150, {"own", "next"})])
def test_a_cut_list_marks_the_roads_in_its_range_until_it_would_have_lapsed(tmp_path, range_m, reached):
    fields = {"range": range_m, "cut_short": True}
    sender = Vehicle("crowded", (-20, 0), fields=fields, sends=lambda second: 1 <= second < 2)
    log = Sketch([sender, *BYSTANDERS], seconds=4.5, roads=ROADS).replay(tmp_path)
    assert [marked(log, *span) for span in ((0.3, 0.9), (1.1, 3), (3.5, 4.4))] == [set(), reached, set()]


def test_an_object_that_convert_leaves_out_marks_its_road_though_that_is_out_of_range(tmp_path):
    vector = copy.deepcopy(vectors("orange")["one-truck"])
    [truck] = vector["payload"]["message"]["perceived_object_container"]
    truck["position"]["x_coordinate"]["value"], truck["position"]["y_coordinate"]["value"] = 700_00, 0
    lines, done = convert(tmp_path, f"name,format,ids,length\nv1,orange,{STATION},4.6\n", [captured(vector)])
    assert "1 object beyond a report's limits" in done.stderr
    sketch = replace(Sketch(BYSTANDERS, roads=ROADS), ground=Ground(lines[0]["lat"], lines[0]["lon"]))
    sent = sorted(sketch.reports() + lines, key=lambda line: line.get("arrives", line["t"]))
    assert lines[0]["arrives"] == START + 1
    assert marked(sketch.replay(tmp_path, sent), 1.1, 1.9) == {"own", "next", "far"}
