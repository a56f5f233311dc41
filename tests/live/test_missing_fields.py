"""A field that a whole fleet leaves out accuses nobody, and excuses no hider in the open."""

import json
import re

import pytest
from rig import ROOT, harborline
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
