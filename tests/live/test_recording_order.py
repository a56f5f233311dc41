"""The readers of a recording agree on its order, and no vehicle's clock costs another its reports."""

import re
import subprocess

import convoy
import pytest
from convoy import START
from recordings import Desk, write
from rig import Cluster, read_log
from sketch import Sketch, Vehicle, ring


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("order")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=1) as running:
        yield running


def report(vehicle, second, east=2250, **fields):
    lat, lon = convoy.lat_lon(east, 0)
    pose = {"lat": lat, "lon": lon, "heading": 90, "speed": 0}
    return {"t": START + second, "vehicle": vehicle, **pose, **fields}


def drive(cluster, folder, reports, **options):
    files = ["--reports", write(folder / "reports", reports), "--out", folder / "log"]
    return cluster.run("drive", *files, check=False, **options)


def refused(replayed):
    assert replayed.returncode == 0, replayed.stderr
    return sum(map(int, re.findall(r"(\d+) refused", replayed.stderr)))


def set_clocks(reports, **ahead_s):
    return [one | {"t": one["t"] + ahead_s.get(one["vehicle"], 0)} for one in reports]


@pytest.mark.parametrize("fast", [["v2"], ["v2", "v3"]])
def test_replay_refuses_nobody_for_the_fast_clocks_of_others(tmp_path, fast):
    desk = Desk(tmp_path)
    reports = set_clocks(desk.sketch(Sketch(ring(8), seconds=5)), **dict.fromkeys(fast, 18))
    assert refused(desk.replay(reports)) <= 50 * len(fast)


@pytest.mark.parametrize("held_up", [False, True])
def test_two_lines_of_a_fast_clock_in_a_row_cost_the_others_nothing(tmp_path, held_up):
    desk = Desk(tmp_path)
    reports = set_clocks(desk.sketch(Sketch(ring(5), seconds=10)), v1=5)
    if held_up:
        reports.insert(105, reports.pop(101))
    assert refused(desk.replay(reports)) <= 1


@pytest.mark.parametrize("van_reports", [300, 10])
def test_replay_puts_a_short_part_of_a_joined_recording_in_its_place(tmp_path, van_reports):
    desk = Desk(tmp_path)
    fleet = desk.sketch(Sketch(ring(3), seconds=200))
    van = Sketch([Vehicle("van", (150, 0))], seconds=van_reports / 10).reports()
    assert refused(desk.replay(fleet + van)) == 0


@pytest.mark.parametrize("van_reports", [30, 8])
def test_drive_puts_a_short_part_of_a_joined_recording_in_its_place(cluster, tmp_path, van_reports):
    fleet = [report(f"f{n}", tick / 10, 2000 + 4 * n, range=1) for tick in range(30) for n in range(100)]
    van = [report("van", tick / 10, range=1) for tick in range(van_reports)]
    driven = drive(cluster, tmp_path, fleet + van)
    assert (driven.returncode, len(read_log(tmp_path / "log")["delivery"])) == (0, len(fleet + van))


@pytest.mark.parametrize("order", ["a slow1 slow2 b c d", "a slow1 b slow2 c d"])
def test_drive_sends_a_right_clocks_reports_at_their_dates_between_slow_ones(cluster, tmp_path, order):
    names = order.split()
    reports = [
        report(name, tick / 10 + index / 100 - 5 * name.startswith("slow"), 2100 + 20 * index)
        for tick in range(20)
        for index, name in enumerate(names)
    ]
    drive(cluster, tmp_path, reports)
    deliveries = read_log(tmp_path / "log")["delivery"]
    delays = [one.get("delay_ms", 0) for one in deliveries if one["vehicle"] == "b"]
    assert delays == pytest.approx([0] * 20, abs=50)


@pytest.mark.parametrize("place, second", [(10, 86400), (20, 86400), (0, 1 - START)])
def test_one_bad_date_does_not_hold_drive_up(cluster, tmp_path, place, second):
    reports = [report("car", tick / 10) for tick in range(20)]
    reports.insert(place, report("other", second, 2270))
    try:
        status = drive(cluster, tmp_path, reports, timeout=15).returncode
    except subprocess.TimeoutExpired:
        status = None
    assert status == 0


@pytest.mark.parametrize("key, value", [("group", "Acme"), ("station", "roadside"), ("thinned", True)])
@pytest.mark.parametrize("agrees", [True, False])
def test_drive_refuses_a_vehicle_that_is_enrolled_otherwise(cluster, tmp_path, key, value, agrees):
    name = f"van-{key}-{agrees}"
    drive(cluster, tmp_path, [report(name, 0, **{key: value if agrees else None})])
    driven = drive(cluster, tmp_path, [report(name, 0, **{key: value})])
    named = f'reports:1: {name} is enrolled already, and not with this "{key}"' in driven.stderr
    assert (driven.returncode, named) == ((0, False) if agrees else (2, True))
