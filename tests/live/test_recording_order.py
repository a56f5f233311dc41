"""The readers of a recording agree on its order, and no vehicle's clock costs another its reports."""

import json
import re
import subprocess
import time

import convoy
import pytest
from convoy import START
from recordings import Desk, write
from rig import PROGRAM, Cluster, harborline, read_log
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


@pytest.mark.parametrize("trigger", [False, True])
def test_diagnose_names_fast_clocks_and_a_slow_one_together(tmp_path, trigger):
    desk = Desk(tmp_path)
    clocks = {"v1": 18, "v2": 18} | ({"v8": -3} if trigger else {})
    reports = set_clocks(desk.sketch(Sketch(ring(9, radius=25), seconds=10)), **clocks)
    assert desk.faults(reports) == dict.fromkeys(clocks, "clock")


@pytest.mark.parametrize("trigger", [False, True])
def test_diagnose_names_fast_clocks_that_left_before_a_newcomer_came(tmp_path, trigger):
    desk = Desk(tmp_path)
    fleet = ring(9, radius=25)
    fleet[1].sends = fleet[2].sends = lambda second: second < 5
    fleet[8].sends = lambda second: second >= (6 if trigger else 4)
    reports = set_clocks(desk.sketch(Sketch(fleet, seconds=10)), **{"v1": 18, "v2": 18})
    assert desk.faults(reports) == {"v1": "clock", "v2": "clock"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_minority_of_fast_clocks_costs_the_others_nothing_in_a_large_fleet(tmp_path, trigger):
    desk = Desk(tmp_path)
    scale = 10 if trigger else 1
    fleet = [Vehicle(f"v{n}", (2.4 * n - 240, 0), fields={"range": 1}) for n in range(40 * scale)]
    reports = desk.sketch(Sketch(fleet, seconds=1, stagger_s=0))
    buses = fleet[20 * scale:27 * scale]
    assert "refused" not in desk.replay(set_clocks(reports, **{bus.name: 18 for bus in buses})).stderr


@pytest.mark.parametrize("trigger", [False, True])
def test_a_fast_clock_that_begins_a_recording_costs_the_others_nothing(tmp_path, trigger):
    desk = Desk(tmp_path)
    alone_s = 14 if trigger else 2
    reports = desk.sketch(Sketch(ring(5), seconds=alone_s + 10))
    reports = [one for one in reports if one["vehicle"] == "v1" or one["t"] >= START + alone_s]
    own = sum(one["vehicle"] == "v1" for one in reports)
    assert refused(desk.replay(set_clocks(reports, v1=18))) <= own


@pytest.mark.parametrize("trigger", [False, True])
def test_the_shortest_part_of_a_joined_recording_is_put_in_its_place(tmp_path, trigger):
    desk = Desk(tmp_path)
    fleet = desk.sketch(Sketch(ring(3), seconds=20))
    van = Sketch([Vehicle("van", (150, 0))], seconds=0.4 if trigger else 1).reports()
    assert refused(desk.replay(fleet + van)) == 0


@pytest.mark.parametrize("trigger", [False, True])
def test_batches_lose_no_report_in_a_pipe(tmp_path, trigger):
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch(ring(4), seconds=20))
    batches = sorted(reports, key=lambda one: ((one["t"] - START + 1e-4) // 1, one["vehicle"]))
    lines = "".join(json.dumps(one) + "\n" for one in (batches if trigger else reports))
    replayed = harborline("replay", "--city", desk.city, "--reports", "-", "--out", desk.log, stdin=lines)
    assert refused(replayed) == 0


def stalled(reports, vehicle, first_s, length_s):
    """A vehicle's link stalls, and what it had queued then arrives at once."""
    first = reports[0]["t"] + first_s

    def arrival(one):
        is_held = one["vehicle"] == vehicle and first <= one["t"] < first + length_s
        return first + length_s if is_held else one["t"]

    return sorted(reports, key=arrival)


@pytest.mark.parametrize("trigger", [False, True])
def test_a_stalled_link_does_not_make_drive_wait_for_anothers_fast_clock(cluster, tmp_path, trigger):
    reports = [report(f"v{n}", tick / 10 + n / 100, 2100 + 20 * n, range=1)
               for tick in range(30) for n in range(6)]
    reports = set_clocks(stalled(reports, "v1", 1, 1 if trigger else 0), v2=3600)
    files = ["--reports", write(tmp_path / "reports", reports), "--out", tmp_path / "log"]
    try:
        status = cluster.run("drive", *files, check=False, timeout=15).returncode
    except subprocess.TimeoutExpired:
        status = None
    assert status == 0


@pytest.mark.parametrize("trigger", [False, True])
def test_a_stalled_link_gets_nobody_flagged_for_anothers_fast_clock(tmp_path, trigger):
    desk = Desk(tmp_path)
    reports = [one | {"arrives": None} for one in desk.town(seconds=30, vehicles=40)]
    desk.replay(set_clocks(stalled(reports, "v1", 3, 1 if trigger else 0), v2=5, v7=5, v9=5))
    assert [flag["vehicle"] for flag in read_log(desk.log)["flag"]] == []


@pytest.mark.parametrize("trigger", [False, True])
def test_a_stalled_link_hides_no_wrong_clock_from_diagnose(tmp_path, trigger):
    desk = Desk(tmp_path)
    reports = stalled(desk.sketch(Sketch(ring(6), seconds=10)), "v1", 3, 1 if trigger else 0)
    assert desk.faults(set_clocks(reports, v2=18)) == {"v2": "clock"}


@pytest.mark.parametrize("trigger", [False, True])
def test_drive_keeps_up_with_a_live_pipe_when_most_vehicles_leave(cluster, tmp_path, trigger):
    command = [PROGRAM, "drive", "--dir", cluster.dir, "--reports", "-", "--out", tmp_path / "log"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as drive:
        started = time.monotonic()
        for tick in range(100):
            count = 2 if trigger and tick >= 30 else 30
            drive.stdin.writelines(
                json.dumps(report(f"p{n}", tick / 10, 1000 + 20 * n, range=1)) + "\n" for n in range(count)
            )
            drive.stdin.flush()
            time.sleep(max(0, started + (tick + 1) / 10 - time.monotonic()))
    deliveries = read_log(tmp_path / "log")["delivery"]
    answered = [one["latency_ms"] is not None for one in deliveries if one["vehicle"] == "p0"]
    assert sum(answered) >= 80


@pytest.mark.parametrize("trigger", [False, True])
def test_replay_takes_the_reports_of_a_quiet_start_at_their_given_arrivals(tmp_path, trigger):
    desk = Desk(tmp_path)
    fleet = desk.sketch(Sketch(ring(6)))
    silence_s = 100 if trigger else 50
    early = [one | {"t": one["t"] - silence_s} for one in fleet[:3]]
    replayed = desk.replay([one | {"arrives": one["t"] + 0.02} for one in early + fleet])
    assert "refused" not in replayed.stderr


@pytest.mark.parametrize("piped", [False, True])
def test_arrivals_that_were_cut_to_whole_seconds_are_refused_or_ignored(tmp_path, piped):
    desk = Desk(tmp_path)
    reports = desk.sketch(Sketch(ring(4), seconds=3))

    def replayed(lines, *options):
        path = write(desk.reports, lines)
        source = {"stdin": path.read_text()} if piped else {}
        files = ["--city", desk.city, "--reports", "-" if piped else path, "--out", "-"]
        return harborline("replay", *files, *options, check=False, **source)

    cut = [one | {"arrives": int(one["t"])} for one in reports]
    refused = replayed(cut)
    assert refused.returncode == 2 and "rounded to whole seconds" in refused.stderr
    is_same = replayed(cut, "--ignore-arrives").stdout == replayed(reports).stdout != ""
    assert is_same


@pytest.mark.parametrize("piped", [False, True])
def test_a_part_that_is_joined_to_a_long_recording_is_refused_only_in_a_pipe(tmp_path, piped):
    reports = [report(name, tick / 10) for name, size in (("a", 110_000), ("b", 10)) for tick in range(size)]
    desk = Desk(tmp_path)
    path = write(desk.reports, reports)
    source = "-" if piped else path
    diagnosed = harborline("diagnose", "--reports", source, stdin=path.read_text(), check=False)
    assert ("too far to put in order in a pipe" in diagnosed.stderr) == piped
    assert diagnosed.returncode == 2 or not piped


@pytest.mark.parametrize("batch_s", [0.4, 1, 2])
def test_a_recording_that_is_joined_from_each_vehicles_batches_loses_no_report(tmp_path, batch_s):
    sketch = Sketch([Vehicle(f"v{index}", (10 * index, 0)) for index in range(4)], seconds=20)
    joined = sorted(sketch.reports(), key=lambda one: ((one["t"] - START + 1e-4) // batch_s, one["vehicle"]))
    city, reports = tmp_path / "city.geojson", tmp_path / "reports.jsonl"
    city.write_text(json.dumps(sketch.city()))
    reports.write_text("".join(json.dumps(report) + "\n" for report in joined))
    said = harborline("replay", "--city", city, "--reports", reports, "--out", tmp_path / "log").stderr
    assert "refused" not in said, said


@pytest.mark.parametrize("ahead_s", [-18, 3600])
def test_a_wrong_clock_that_joins_a_live_pipe_holds_nobody_up(cluster, tmp_path, ahead_s):
    command = [PROGRAM, "drive", "--dir", cluster.dir, "--reports", "-", "--out", tmp_path / "log"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as driven:
        for tick in range(40):
            lines = [report(f"q{n}", tick / 10, 1000 + 20 * n) for n in range(3 if tick < 20 else 4)]
            driven.stdin.writelines(json.dumps(one) + "\n" for one in set_clocks(lines, q3=ahead_s))
            driven.stdin.flush()
            time.sleep(0.1)
        try:
            driven.communicate(timeout=15)
        finally:
            driven.kill()
    deliveries = read_log(tmp_path / "log")["delivery"]
    delays = [one.get("delay_ms", 0) for one in deliveries if one["vehicle"] == "q0"]
    assert driven.returncode == 0 and delays == pytest.approx([0] * 40, abs=50)
