"""A field that a whole fleet leaves out accuses nobody, and excuses no hider in the open."""

import json
import re

import convoy
import pytest
from rig import ROOT, harborline, read_log
from sketch import lying
from street import SIZE, Box, Street, cars

SINCE = 4
TRUCK = Box("truck", (30, 0), heading=0)
PARKED = [Box("car", place) for place in [(-10, 20), (-12, -18), (8, 28), (6, -26)]]


@pytest.mark.parametrize("omits, seed, seconds", [(("height",), 5, 10), (SIZE, 11, 18)])
def test_honest_traffic_among_vans_of_unknown_height_is_not_flagged(tmp_path, omits, seed, seconds):
    scenario, city, sent = tmp_path / "honest.toml", tmp_path / "city.geojson", tmp_path / "sent.jsonl"
    scenario.write_text((ROOT / "scenarios/town.toml").read_text().split("[[liars]]")[0])
    reports = harborline("simulate", "--scenario", scenario, "--seed", seed, "--duration", seconds,
                         "--city", city, "--reports", "-").stdout
    field = re.compile(f',"(?:{"|".join(omits)})":[0-9.]+')
    with sent.open("w") as out:
        for line in reports.splitlines():
            sender, key, objects = line.partition('"objects"')
            print(sender + key + field.sub("", objects), file=out)
    log = harborline("replay", "--city", city, "--reports", sent, "--out", "-").stdout
    sent.unlink()
    assert log and [json.loads(line) for line in log.splitlines() if line.startswith('{"type":"flag"')] == []


@pytest.mark.parametrize("omits", [("height",), SIZE, ("class", "height")])
def test_a_hider_in_the_open_is_caught_in_a_fleet_that_gives_no_heights(tmp_path, omits):
    honest, *witnesses = cars((0, 0), (20, 16), (20, -16), (42, 14), (42, -14), omits=omits)
    liar = lying(honest, hides=TRUCK, when=lambda second: second >= SINCE)
    caught = Street([liar, *witnesses], [TRUCK, *PARKED]).replay(tmp_path).caught()
    assert caught.keys() == {liar.name} and caught[liar.name] <= SINCE + 3


@pytest.mark.parametrize("period_s", [0.1, 0.15, 0.25])
def test_a_mover_with_no_heading_faces_its_course_when_its_lister_first_has_weight(tmp_path, city, period_s):
    lat, lon = convoy.lat_lon(30, 0)
    sender = {"vehicle": "car", "lat": lat, "lon": lon, "heading": 90, "speed": 0}
    cyclist = {"class": "cyclist", "east": 12, "v_east": 0, "v_north": -4}
    with open(tmp_path / "sent", "w") as sent:
        for second in (step * period_s for step in range(6)):
            listed = {"t": convoy.START + 0.03 + second, "objects": [cyclist | {"north": 3 - 4 * second}]}
            print(json.dumps(sender | listed), file=sent)
    harborline("replay", "--city", city, "--reports", tmp_path / "sent", "--out", tmp_path / "log")
    objects = [one for scene in read_log(tmp_path / "log")["scene"] for one in scene["objects"]]
    headings = [one["heading"] for one in objects if one["class"] == "cyclist"]
    assert len(headings) >= 6 and headings == pytest.approx([180] * len(headings), abs=5)
