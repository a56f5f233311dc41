"""`replay`, on files as people really make them."""

import json
import os

import convoy
import pytest
from rig import PROGRAM, harborline, read_log
from sketch import Log, Sketch, Thing, Vehicle, lying
from trial import simulated


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("replay")
    city = convoy.write_city(folder / "city.geojson")
    return city, convoy.write_reports(folder / "reports.jsonl", (0, 16), (90, 92)).read_text()


def replay(city, reports, **options):
    return harborline("replay", "--city", city, "--reports", "-", "--out", "-", stdin=reports, **options)


def records(result, kind):
    return [record for record in map(json.loads, result.stdout.splitlines()) if record["type"] == kind]


def test_the_same_input_gives_the_same_log(files):
    city, reports = files
    assert replay(city, reports).stdout == replay(city, "\ufeff" + reports.replace("\n", "\r\n\r\n")).stdout


def test_the_log_is_the_same_on_any_number_of_cores(tmp_path):
    town = simulated(tmp_path, "town", seconds=5, seed=1, connected=120, spare_s=0)
    cores = sorted(os.sched_getaffinity(0))
    logs = {
        harborline("-c", ",".join(map(str, cores[:count])), PROGRAM, "replay", "--city", town.city,
                   "--reports", town.reports, "--out", "-", program="taskset").stdout
        for count in (1, 2, len(cores))
    }
    assert len(logs) == 1 and logs.pop().count('"scene"') > 500


def test_a_full_disk_ends_it_with_the_cause(files):
    city, reports = files
    result = harborline("replay", "--city", city, "--reports", "-", "--out", "/dev/full", stdin=reports,
                        check=False)
    assert result.returncode == 2 and "/dev/full: No space left" in result.stderr


def test_liars_are_flagged_and_stay_so_across_town(files, tmp_path):
    city, reports = files
    (tmp_path / "log.jsonl").write_text(replay(city, reports).stdout)
    log = read_log(tmp_path / "log.jsonl")
    flagged = {(flag["vehicle"], flag["kind"]) for flag in log["flag"]}
    assert flagged == {("hider", "hidden"), ("inventor", "phantom")}
    last = [scene for scene in log["scene"] if scene["segment"] == "road-5"][-3]
    assert {entry["vehicle"] for entry in last["vehicles"] if entry["trust"] < 0.5} == {"hider", "inventor"}


def test_every_tenth_of_a_second_has_a_scene(files):
    times = [scene["t"] for scene in records(replay(*files), "scene") if scene["segment"] == "road-3"]
    tenths = {int((time - convoy.START) * 10) for time in times}
    assert tenths >= set(range(2, 160))


@pytest.mark.parametrize(
    "spoilt", ['{"t": 1799150001, "vehic', '{"t": NaN}', '{"t": 1799150001, "vehicle": "x"}']
)
def test_a_broken_line_is_named_and_counted_and_changes_no_scene(files, spoilt):
    city, reports = files
    lines = reports.splitlines()
    result = replay(city, "\n".join(lines[:70] + [spoilt] + lines[70:]))
    assert ":71:" in result.stderr
    assert sum(load["refused"] for load in records(result, "load")) == 1
    assert records(result, "scene") == records(replay(city, reports), "scene")


def test_one_report_dated_next_year_makes_no_other_late(files):
    city, reports = files
    lines = reports.splitlines()
    stray = json.loads(lines[69]) | {"vehicle": "wrong-clock", "t": convoy.START + 365 * 86400}
    result = replay(city, "\n".join(lines[:70] + [json.dumps(stray)] + lines[70:]))
    assert sum(load["refused"] for load in records(result, "load")) == 0


def test_a_recording_sorted_by_vehicle_is_put_in_order_from_a_file_or_a_pipe(files, tmp_path):
    city, reports = files
    lines = sorted(reports.splitlines(), key=lambda line: json.loads(line)["vehicle"])
    (tmp_path / "sorted.jsonl").write_text("\n".join(lines))
    in_order = sorted(lines, key=lambda line: json.loads(line).get("arrives", json.loads(line)["t"]))
    result = harborline("replay", "--city", city, "--reports", tmp_path / "sorted.jsonl", "--out", "-")
    assert result.stdout == replay(city, "\n".join(in_order)).stdout and "refused" not in result.stderr
    assert replay(city, "\n".join(lines)).stdout == result.stdout


def test_a_name_that_is_no_class_is_named_once(files):
    city, reports = files
    assert replay(city, reports.replace('"truck"', '"lorry"')).stderr.count('"lorry" is no class') == 1


def test_a_city_with_no_roads_is_refused_by_name(files, tmp_path):
    empty = tmp_path / "empty.geojson"
    empty.write_text('{"type": "FeatureCollection", "features": []}')
    result = replay(empty, files[1], check=False)
    assert result.returncode == 2 and "empty.geojson" in result.stderr


def test_calibrate_names_standard_input_and_not_its_copy(files, tmp_path):
    city, reports = files
    options = ("--city", city, "--reports", "-", "--out", tmp_path / "model.json")
    result = harborline("calibrate", *options, stdin="oops\n" + reports, check=False)
    assert "standard input:1: " in result.stderr and "/proc" not in result.stderr
    assert "standard input: no line is a report" in replay(city, "oops\n", check=False).stderr


@pytest.mark.parametrize("phase", range(0, 10, 2))
def test_slow_witnesses_keep_their_weight_across_a_boundary(tmp_path, phase):
    person = Thing("pedestrian", (0, 0))
    honest = [Vehicle(f"east-{n}", (16, 14 * n - 14)) for n in range(3)]
    hiders = [lying(Vehicle(f"west-{n}", (-14, 8 * n)), person, when=lambda at: at >= 5) for n in range(2)]
    roads = {"main": [(-500, 0), (0, 0)], "next": [(0, 0), (500, 0)]}
    sketch = Sketch(honest + hiders, [person], seconds=15, roads=roads, stagger_s=0.005)
    sketch.write_with_a_region_for_each_road(tmp_path)
    ticks = {"west-0": 0, "west-1": 0} | {f"east-{n}": (phase + n) % 10 for n in range(3)}
    once_a_second = [one for one in sketch.reports() if round(one["t"] * 10) % 10 == ticks[one["vehicle"]]]
    result = replay(tmp_path / "city.geojson", "".join(json.dumps(one) + "\n" for one in once_a_second))
    log = Log(map(json.loads, result.stdout.splitlines()), sketch.ground)
    assert "refuted" not in {status for status, _ in log.verdicts(person, 3, 14)}
    assert log.flagged == {("west-0", "hidden"), ("west-1", "hidden")}
