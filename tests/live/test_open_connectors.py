"""Open bugs of `replay`, `diagnose`, `drive` and `record`, from an independent tester."""

import math
import os
import random
import signal
import time
from contextlib import contextmanager
from dataclasses import replace

import convoy
import pytest
from machines import Machines
from network import WiredCluster, shell
from open_bug import with_control
from recordings import Desk, read, write
from rig import harborline, read_log
from sketch import Sketch, Thing, Vehicle, ring
from test_client_clock import SHIFTED_CLOCK, preloadable
from test_record import Recorder


def with_clocks(reports, ahead_s):
    return [one | {"t": one["t"] + ahead_s.get(one["vehicle"], 0)} for one in reports]


def with_ids(report, id_at):
    nearest_first = sorted(report["objects"], key=lambda one: math.hypot(one["east"], one["north"]))
    return report | {"objects": [one | {"id": id_at(index)} for index, one in enumerate(nearest_first)]}


@with_control("XV1: diagnose takes one id for one object")
@pytest.mark.parametrize("id_at", [lambda index: index, lambda _: 0, lambda _: -1.0],
                         ids=["place-in-list", "zero", "minus-one-point-zero"])
def test_ids_that_are_no_tracks_do_not_make_right_velocities_a_fault(tmp_path, id_at, trigger):
    desk = Desk(tmp_path)
    reports = desk.town(seconds=30, vehicles=30)
    assert desk.faults([with_ids(one, id_at if trigger else lambda _: -1) for one in reports]) == {}


@with_control("XV2: fast and slow clocks together have a recording sorted by them")
def test_diagnose_names_fast_clocks_and_a_slow_one_together(tmp_path, trigger):
    desk = Desk(tmp_path)
    clocks = {"v1": 18, "v2": 18} | ({"v8": -3} if trigger else {})
    reports = with_clocks(desk.sketch(Sketch(ring(9, radius=25), seconds=10)), clocks)
    assert desk.faults(reports) == dict.fromkeys(clocks, "clock")


@with_control("XV2: a newcomer after two fast clocks have left has a recording sorted by its clocks")
def test_diagnose_names_fast_clocks_that_left_before_a_newcomer_came(tmp_path, trigger):
    desk = Desk(tmp_path)
    fleet = ring(9, radius=25)
    fleet[1].sends = fleet[2].sends = lambda second: second < 5
    fleet[8].sends = lambda second: second >= (6 if trigger else 4)
    reports = with_clocks(desk.sketch(Sketch(fleet, seconds=10)), {"v1": 18, "v2": 18})
    assert desk.faults(reports) == {"v1": "clock", "v2": "clock"}


@with_control("XV3: over 64 fast clocks in a row set the time for everyone")
def test_a_minority_of_fast_clocks_costs_the_others_nothing_in_a_large_fleet(tmp_path, trigger):
    desk = Desk(tmp_path)
    scale = 10 if trigger else 1
    fleet = [Vehicle(f"v{n}", (2.4 * n - 240, 0), fields={"range": 1}) for n in range(40 * scale)]
    reports = desk.sketch(Sketch(fleet, seconds=1, stagger_s=0))
    buses = fleet[20 * scale:27 * scale]
    assert "refused" not in desk.replay(with_clocks(reports, {bus.name: 18 for bus in buses})).stderr


@with_control("XV4: drive's log drops the scenes that follow a leader's correction of its clock")
def test_the_log_has_every_second_that_a_leader_with_a_fast_clock_served(tmp_path, city, trigger):
    clock = {"LD_PRELOAD": str(preloadable(tmp_path, SHIFTED_CLOCK)), "SHIFT": "4" if trigger else "0"}
    # One vehicle can't correct a node, so some scenes are sure to be dated by the fast clock.
    reports = [one for one in read(convoy.write_reports(tmp_path / "reports", (0, 7)))
               if one["vehicle"] == "w1" or one["t"] >= convoy.START + 1]
    with Machines(tmp_path, city, nodes=1) as cluster:
        cluster.stop("n0")
        cluster.start("n0", environment=os.environ | clock)
        cluster.settle()
        drive = cluster.drive(write(tmp_path / "reports", reports), tmp_path / "log")
        drive.process.communicate()
    log = read_log(drive.log)
    served = {int(one["t"]) for one in log["delivery"] if one.get("segment") == "road-0" and not one["stale"]}
    logged = {int(one["t"]) for one in log["scene"] if one["segment"] == "road-0"}
    assert drive.process.returncode == 1 or served <= logged


@with_control("XV5: an id that many objects share joins different cars into one that moves")
@pytest.mark.parametrize("given", [-1.0, 0, ""])
def test_parked_cars_with_one_id_for_all_are_shown_standing(tmp_path, given, trigger):
    row, chance = [Thing("car", (-30 + 5.5 * index, 12)) for index in range(12)], random.Random(1)
    fields = {"id": given if trigger else -1, "v_east": None, "v_north": None}

    def tells(second, seen):
        return [replace(one, fields=fields) for one in seen if chance.random() < 0.9]

    log = Sketch([Vehicle("v0", (0, 0), tells=tells)], row, seconds=20, noise_m=0.08).replay(tmp_path)
    shown = [one for scene in log.between(1) for one in scene["objects"]]
    assert max(math.hypot(one["v_east"], one["v_north"]) for one in shown) < 5


@contextmanager
def incoming_tcp(rule):
    """Within a WiredCluster, applies to the links of what the test itself started. Datagrams pass."""
    chain = "add chain ip links in { type filter hook input priority 0; }"
    shell(f"nft 'add table ip links; {chain}; add rule ip links in ip protocol tcp {rule}'")
    try:
        yield
    finally:
        shell("nft delete table ip links")


def standing(count, apart_m, seconds, objects=()):
    """The reports of vehicles along the convoy's road, spread evenly over each tenth of a second."""
    def report(tick, n):
        lat, lon = convoy.lat_lon((n + 0.5) * apart_m, 0)
        pose = {"lat": lat, "lon": lon, "heading": 90, "speed": 0, "range": 1}
        return {"t": convoy.START + (tick + n / count) / 10, "vehicle": f"v{n}", **pose, "objects": objects}

    return [report(tick, n) for tick in range(10 * seconds) for n in range(count)]


@with_control("XV6: a flag's event is not sent again once drive's link is back")
def test_check_blames_nobody_for_a_flag_cleared_while_drives_link_was_down(tmp_path, city, trigger):
    reports = convoy.write_reports(tmp_path / "reports", (0, 16))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        def clear():
            with cluster.beside("n0"):
                cluster.run("flags clear", "hider-1", "--reason", "the sensor was mended")

        drive = cluster.drive(reports, tmp_path / "log")
        drive.wait_until(12)
        if not trigger:
            clear()
        with incoming_tcp("reject with tcp reset"):
            time.sleep(0.3)
            if trigger:
                clear()
        drive.process.communicate()
    checked = harborline("check", "--city", city, "--log", drive.log, check=False)
    assert drive.process.returncode == 1 or checked.returncode == 0, checked.stdout


@with_control("XV7: record does not own up to the last reports of a leader that crashes")
def test_record_has_or_owns_up_to_each_report_that_a_crashed_leader_answered(trio, tmp_path, trigger):
    recorder = Recorder(trio, tmp_path / "recorded.jsonl")
    drive = trio.drive(write(tmp_path / "reports", standing(60, 7, seconds=9)), tmp_path / "log")
    for turn in range(5 if trigger else 0):
        drive.wait_until(1 + 1.5 * turn)
        leader = trio.segment("road-0")["leader"]
        time.sleep(0.25 + 0.02 * turn)  # The question sent off all that the node had gathered.
        trio.kill(leader)
        time.sleep(0.3)
        trio.run("up")
    drive.process.communicate()
    recorder.process.send_signal(signal.SIGINT)
    recorder.process.communicate()
    recorded = {(one["vehicle"], one["t"]) for one in read(recorder.path)}
    answered = sum(one["latency_ms"] is not None for one in read_log(drive.log)["delivery"])
    assert recorder.process.returncode == 1 or len(recorded) >= answered


@with_control("XV8: drive does not notice a feed that is thinned out")
def test_drive_has_or_owns_up_to_the_scenes_that_a_slow_link_could_not_carry(tmp_path, city, trigger):
    crowd = [{"class": "pedestrian", "east": n % 32 * 4 - 64, "north": n // 32 * 4 + 5} for n in range(250)]
    reports = write(tmp_path / "reports", standing(12, 250, seconds=30, objects=crowd))
    with WiredCluster(tmp_path, city, nodes=1) as cluster:
        drive = cluster.drive(reports, tmp_path / "log")
        with incoming_tcp("limit rate over 500 kbytes/second drop" if trigger else "accept"):
            drive.wait_until(25)
        drive.process.communicate()
    with open(drive.log) as lines:
        scenes = sum('"scene"' in line for line in lines)
    drive.log.unlink()  # Hundreds of megabytes.
    assert drive.process.returncode == 1 or scenes >= 0.95 * 6 * 300
