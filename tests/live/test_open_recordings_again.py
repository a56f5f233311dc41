"""Open bugs that came with the fixes to the readers of recordings, `check` and `diagnose`."""

import json
import subprocess
import time

import convoy
import pytest
from convoy import START
from open_bug import with_control
from recordings import Desk, write
from rig import PROGRAM, Cluster, read_log
from sketch import Sketch, Thing, Vehicle, lying, ring


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("again")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=1) as running:
        yield running


def report(vehicle, second, east):
    lat, lon = convoy.lat_lon(east, 0)
    pose = {"lat": lat, "lon": lon, "heading": 90, "speed": 0}
    return {"t": START + second, "vehicle": vehicle, **pose, "range": 1}


def stalled(reports, vehicle, first_s, length_s):
    """A vehicle's link stalls, and what it had queued then arrives at once."""
    first = reports[0]["t"] + first_s

    def arrival(one):
        is_held = one["vehicle"] == vehicle and first <= one["t"] < first + length_s
        return first + length_s if is_held else one["t"]

    return sorted(reports, key=arrival)


def set_clocks(reports, ahead_s, *vehicles):
    return [one | {"t": one["t"] + ahead_s * (one["vehicle"] in vehicles)} for one in reports]


@pytest.mark.parametrize("trigger", [False, True])
def test_check_passes_a_replay_in_which_a_slow_senders_ghost_is_refuted(tmp_path, trigger):
    desk = Desk(tmp_path)
    sender, *witnesses = ring(3)
    every = 10 if trigger else 1
    sender = lying(sender, adds=Thing("pedestrian", (0, 0)), sends=lambda at: round(at * 10) % every == 0)
    reports = desk.sketch(Sketch([sender, *witnesses], seconds=5))
    desk.replay(reports)
    checked = desk.check(reports)
    assert checked.returncode == 0, checked.stdout


@pytest.mark.parametrize("trigger", [False, True])
def test_a_stalled_link_does_not_make_drive_wait_for_anothers_fast_clock(cluster, tmp_path, trigger):
    reports = [report(f"v{n}", tick / 10 + n / 100, 2100 + 20 * n) for tick in range(30) for n in range(6)]
    reports = set_clocks(stalled(reports, "v1", 1, 1 if trigger else 0), 3600, "v2")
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
    desk.replay(set_clocks(stalled(reports, "v1", 3, 1 if trigger else 0), 5, "v2", "v7", "v9"))
    assert [flag["vehicle"] for flag in read_log(desk.log)["flag"]] == []


@pytest.mark.parametrize("trigger", [False, True])
def test_a_stalled_link_hides_no_wrong_clock_from_diagnose(tmp_path, trigger):
    desk = Desk(tmp_path)
    reports = stalled(desk.sketch(Sketch(ring(6), seconds=10)), "v1", 3, 1 if trigger else 0)
    assert desk.faults(set_clocks(reports, 18, "v2")) == {"v2": "clock"}


@with_control("RV3: a pipe's reports are held back until 128 more have come")
def test_drive_keeps_up_with_a_live_pipe_when_most_vehicles_leave(cluster, tmp_path, trigger):
    command = [PROGRAM, "drive", "--dir", cluster.dir, "--reports", "-", "--out", tmp_path / "log"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as drive:
        started = time.monotonic()
        for tick in range(100):
            count = 2 if trigger and tick >= 30 else 30
            drive.stdin.writelines(
                json.dumps(report(f"p{n}", tick / 10, 1000 + 20 * n)) + "\n" for n in range(count)
            )
            drive.stdin.flush()
            time.sleep(max(0, started + (tick + 1) / 10 - time.monotonic()))
    deliveries = read_log(tmp_path / "log")["delivery"]
    answered = [one["latency_ms"] is not None for one in deliveries if one["vehicle"] == "p0"]
    assert sum(answered) >= 80


@with_control("RV4: reports before a silence of over a minute are taken for misdated")
def test_replay_takes_the_reports_of_a_quiet_start_at_their_given_arrivals(tmp_path, trigger):
    desk = Desk(tmp_path)
    fleet = desk.sketch(Sketch(ring(6)))
    silence_s = 100 if trigger else 50
    early = [one | {"t": one["t"] - silence_s} for one in fleet[:3]]
    replayed = desk.replay([one | {"arrives": one["t"] + 0.02} for one in early + fleet])
    assert "refused" not in replayed.stderr


@with_control("RV5: any vehicle's refusals excuse a log that lacks other vehicles")
def test_check_fails_a_log_that_lacks_a_vehicle_whatever_else_was_refused(tmp_path, trigger):
    desk = Desk(tmp_path)
    lone = Vehicle("lone", (600, 0))
    others = [Vehicle("slow", (-200, 0))] if trigger else []
    reports = desk.sketch(Sketch([*ring(4), lone, *others], [Thing("pedestrian", (610, 5))], seconds=5))
    reports = set_clocks(reports, -5, "slow")
    desk.replay([one for one in reports if one["vehicle"] != "lone"])
    assert desk.check(reports).returncode == 1
