"""Inputs that a tool could misread without a word."""

import json
import math

import pytest
from recordings import Desk, read, write
from rig import harborline, read_log
from sketch import Sketch, Thing, ring


@pytest.mark.parametrize("rounding, every", [(math.floor, 1), (round, 1), (math.ceil, 1), (math.floor, 3)])
def test_rounded_arrivals_are_refused_unless_they_are_ignored(tmp_path, rounding, every):
    desk = Desk(tmp_path)
    reports = desk.town(12, 40, "--seed", 1)
    names = sorted({one["vehicle"] for one in reports})
    for one in reports:
        one["t"] += 0.6 * (one["vehicle"] in names[::8])
        if one["vehicle"] in names[::every]:
            one["arrives"] = rounding(one["arrives"])
    refused = desk.replay(reports)
    assert refused.returncode == 2 and "--ignore-arrives" in refused.stderr
    files = ["--city", desk.city, "--reports", desk.reports, "--out", desk.log]
    harborline("replay", *files, "--ignore-arrives")
    log = read_log(desk.log)
    assert log["scene"] and [flag["vehicle"] for flag in log["flag"]] == []
    for command in (desk.check, desk.diagnose):
        assert "--ignore-arrives" in command(reports).stderr
        assert command(reports, "--ignore-arrives").returncode != 2


def test_a_queue_that_is_let_go_on_a_whole_second_is_no_rounding(tmp_path):
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch(ring(4), seconds=6))
    release = int(reports[0]["t"]) + 4
    desk.replay([one | {"arrives": max(one["t"] + 0.02, release)} for one in reports]).check_returncode()


@pytest.mark.parametrize("group, witnesses", [("-", 2), ("N/A", 2), (" none", 2), ("\u2014", 2), ("Nord", 0)])
def test_a_word_for_no_group_makes_no_group(tmp_path, group, witnesses):
    person = Thing("pedestrian", (0, 0))
    log = Sketch(ring(3, fields={"group": group}), [person]).replay(tmp_path)
    assert {count for _, count in log.verdicts(person, 1)} == {witnesses}


@pytest.mark.parametrize("kind", ["rail", "ship"])
def test_what_is_no_road_user_is_left_out_of_a_trace_with_a_warning(tmp_path, kind):
    Desk(tmp_path).sketch(Sketch([]))
    (tmp_path / "types.xml").write_text(f'<routes><vType id="big" vClass="{kind}"/></routes>')
    vehicles = "".join(
        f'<vehicle id="{name}" x="{lon}" y="53.54" angle="90" speed="0" type="{name}"/>\n'
        for name, lon in (("big", 9.97), ("DEFAULT_VEHTYPE", 9.971))
    )
    steps = "".join(f'<timestep time="{step / 10}">\n{vehicles}</timestep>\n' for step in range(20))
    (tmp_path / "fcd.xml").write_text(f"<fcd-export>\n{steps}</fcd-export>\n")
    trace = 'city = "city.geojson"\nfloating_cars = "fcd.xml"\nvehicle_types = ["types.xml"]\n'
    (tmp_path / "a.toml").write_text(f"duration_s = 1\n[trace]\n{trace}")
    done = harborline("simulate", "--scenario", tmp_path / "a.toml", "--truth", tmp_path / "truth")
    assert done.stderr.count(f'vClass "{kind}" are left out') == 1
    assert {len(step["objects"]) for step in read(tmp_path / "truth")} == {1}


@pytest.mark.parametrize(
    "start, before, after", [("", "\x1e", "\n"), ("", "", "\n"), ("\ufeff", "", "\r\n\r\n")]
)
def test_a_sequence_of_features_imports_as_their_collection_does(tmp_path, start, before, after):
    export = Sketch([]).city()
    for road in export["features"]:
        road["properties"]["highway"] = "primary"
    sequence = start + "".join(before + json.dumps(road) + after for road in export["features"])
    whole = harborline("city", "import", write(tmp_path / "export", [export])).stdout
    assert harborline("city", "import", "-", stdin=sequence).stdout == whole
    broken = harborline("city", "import", "-", stdin=sequence.rstrip()[:-1], check=False)
    assert broken.returncode == 2 and "feature 1" in broken.stderr
