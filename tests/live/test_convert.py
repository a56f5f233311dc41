"""`convert` reads what other encoders wrote, and liars are caught through each format."""

import json
import math

import pytest
from rig import ROOT, Cluster, harborline
from sketch import START, Ground, Log, Sketch, Thing, lying, ring

STATION = 2436832332
WRITTEN_FORMATS = ["cpm-cdd211", "cpm-cdd241", "sdsm"]
FILES = {name: f"{name}-plain" for name in WRITTEN_FORMATS} | {"orange": "orange-json"}


def vectors(form):
    lines = (ROOT / "tests/v2x/vectors" / f"{FILES[form]}.jsonl").read_text().splitlines()
    return {vector["name"]: vector for vector in map(json.loads, lines)}


def captured(vector):
    return {"arrives": START + 1, "hex": vector.get("hex") or json.dumps(vector["payload"]).encode().hex()}


def convert(folder, senders, lines, given="--messages", check=True):
    (folder / "senders.csv").write_text(senders)
    text = "".join((line if isinstance(line, str) else json.dumps(line)) + "\n" for line in lines)
    files = ["--senders", folder / "senders.csv", given, "-", "--out", "-"]
    done = harborline("convert", *files, stdin=text, check=check)
    return [json.loads(line) for line in done.stdout.splitlines()], done


def degrees_apart(one, other):
    return abs((one - other + 180) % 360 - 180)


def assert_same_objects(form, got, meant):
    assert [one["id"] for one in got] == [one["id"] for one in meant]
    for one, other in zip(got, meant):
        # Orange's encoder has no motorcyclist.
        assert one["class"] == other["class"] or (form, other["class"]) == ("orange", "motorcycle")
        for field, within in {"east": 0.11, "north": 0.11, "v_east": 0.03, "v_north": 0.03}.items():
            assert one[field] == pytest.approx(other[field], abs=within), field
        if form != "sdsm":
            assert degrees_apart(one["heading"], other["heading"]) < 0.11
            assert one["confidence"] == other["confidence"]
        if form != "sdsm" or other["class"] not in ("pedestrian", "cyclist", "unknown"):
            for side in ("length", "width", "height"):
                assert one[side] == pytest.approx(other[side], abs=0.11), side
        if form != "orange":
            assert one["sigma"] == pytest.approx(other["sigma"], abs=0.011)


@pytest.mark.parametrize("form", FILES)
def test_each_vector_gives_the_report_that_it_was_made_from(tmp_path, form):
    with_meanings = [vector for vector in vectors(form).values() if "meaning" in vector]
    assert len(with_meanings) >= 7
    for vector in with_meanings:
        meant = vector["meaning"]
        station = meant.get("station", "vehicle")
        senders = f"name,format,ids,length,station\nv1,{form},5 {STATION},{meant['length']},{station}\n"
        [got], _ = convert(tmp_path, senders, [captured(vector)])
        assert got["t"] == meant["t"] and got["arrives"] == START + 1 and got["vehicle"] == "v1"
        assert got.get("thinned", False) == (form != "sdsm")
        assert math.hypot(*Ground(meant["lat"], meant["lon"]).place(got)) < 0.03
        assert got["sigma"] == pytest.approx(meant["sigma"], abs=0.011)
        if form != "sdsm" and station == "vehicle":
            assert got["heading"] == meant["heading"]
        if form.startswith("cpm"):
            assert (got["range"], got["fov"]) == (meant["range"], meant["fov"]), vector["name"]
        assert_same_objects(form, got["objects"], meant["objects"])


def test_another_encoders_segments_make_one_report(tmp_path):
    known = vectors("cpm-cdd241")
    parts = [captured(known[f"forty-segment-{number}-of-2"]) for number in (2, 1)]
    senders = f"name,format,ids,length\nv1,cpm-cdd241,{STATION},4.6\n"
    [got], _ = convert(tmp_path, senders, parts)
    assert_same_objects("cpm-cdd241", got["objects"], known["forty"]["meaning"]["objects"])
    reports, done = convert(tmp_path, senders, parts[:1], check=False)
    assert not reports and done.returncode == 1 and "v1: 1 list left out" in done.stderr


def test_bad_lines_are_named_and_the_rest_are_kept(tmp_path):
    good = captured(vectors("cpm-cdd241")["one-truck"])
    wrong_dictionary = captured(vectors("cpm-cdd211")["forty"])
    lines = ["{", good | {"hex": "0z"}, good | {"hex": "a5" * 65536}, wrong_dictionary, good, good]
    senders = f"\ufeffName;Format;IDs;Length (m)\r\nv1;CPM-CDD241;{STATION};4,6\r\n"
    [got], done = convert(tmp_path, senders, lines)
    assert got["length"] == 4.6
    for said in (":2: \"hex\"", ":3: it is no CPM", "v1: 1 message refused", "the message is cpm-cdd211"):
        assert said in done.stderr
    assert "Refused 4 lines, and passed over 1 repeat" in done.stderr


@pytest.mark.parametrize(
    "rows, cause",
    [
        ("a,cpm,1", ':2: format is "cpm"'),
        ("a,sdsm,", ":2: the sender has no ids"),
        ("a,sdsm,2.4E+09", "not a whole number"),
        ("a,sdsm,1 2\nb,orange,2", ':3: the id 2 is also "a"\'s'),
    ],
)
def test_a_senders_file_that_is_wrong_is_refused_by_its_line(tmp_path, rows, cause):
    _, done = convert(tmp_path, f"name,format,ids\n{rows}\n", [], check=False)
    assert done.returncode == 2 and cause in done.stderr


def test_a_hider_that_changes_its_pseudonym_is_caught_among_all_formats(tmp_path):
    truck = Thing("truck", (0, 0))
    vehicles = ring(6, radius=20)
    vehicles[0] = lying(vehicles[0], hides=truck, when=lambda second: second > 1)
    sketch = Sketch(vehicles, [truck], seconds=5.5)
    reports = sketch.reports()

    def senders(*firsts):
        rows = [
            f"v{index},{WRITTEN_FORMATS[index % 3]},{' '.join(str(first + index) for first in firsts)},no\n"
            for index in range(len(vehicles))
        ]
        return "name,format,ids,thinned\n" + "".join(rows)

    half = len(reports) // 2
    messages = convert(tmp_path, senders(100), reports[:half], "--reports")[0]
    messages += convert(tmp_path, senders(200), reports[half:], "--reports")[0]
    heard, _ = convert(tmp_path, senders(100, 200), messages)
    assert len(heard) == len(reports)
    caught = sketch.replay(tmp_path, heard).caught()
    assert list(caught) == ["v0"] and caught["v0"] < 4

    (tmp_path / "heard.jsonl").write_text("".join(json.dumps(report) + "\n" for report in heard))
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        records = cluster.drive(tmp_path / "heard.jsonl", tmp_path / "log.jsonl").finish()
    assert list(Log(records["scene"], sketch.ground).caught()) == ["v0"]
