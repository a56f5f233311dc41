"""`record` and `drive` say so when they lose their feed while vehicles are served."""

import os
import re
import signal
import subprocess
import time
from contextlib import contextmanager

import convoy
import pytest
from machines import Machines
from network import VEHICLES, WiredCluster, shell
from open_bug import open_bug
from recordings import read, write
from rig import PROGRAM, harborline, read_log
from test_client_clock import SHIFTED_CLOCK, preloadable
from test_record import Recorder

CUT_S = 13  # Long enough for the link to be given up, with all that was waiting in it.


def end(recorder):
    """Its status, what it said, and how many reports it wrote or owned up to."""
    recorder.process.send_signal(signal.SIGINT)
    said = recorder.process.communicate()[1]
    lacking = sum(map(int, re.findall(r"It lacks (\d+)", said)))
    return recorder.process.returncode, said, len(recorder.path.read_text().splitlines()) + lacking


def answered(log):
    lines = read_log(log)
    return sum(line["latency_ms"] is not None for line in lines["delivery"])


@pytest.fixture
def wired(tmp_path, city):
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        yield cluster


def test_a_cut_link_to_a_leader_is_owned_up_to_with_the_number_of_reports(wired, tmp_path):
    recorder = Recorder(wired, tmp_path / "recorded.jsonl")
    drive = wired.drive(convoy.write_reports(tmp_path / "sent.jsonl", (0, CUT_S + 6)), tmp_path / "log")
    drive.wait_until(1)
    with wired.without_tcp(VEHICLES, wired.names):
        drive.wait_until(1 + CUT_S)
    assert "The log lacks" in drive.process.stderr.read() and drive.process.wait() == 1
    wired.settle()
    status, said, accounted = end(recorder)
    assert status == 1 and accounted >= answered(drive.log), said


def test_a_leader_that_is_still_out_of_reach_at_the_end_is_named(wired, tmp_path):
    recorder = Recorder(wired, tmp_path / "recorded.jsonl")
    leader = wired.segment("road-0")["leader"]
    drive = wired.drive(convoy.write_reports(tmp_path / "sent.jsonl", (0, 5)), tmp_path / "log")
    drive.wait_until(1)
    with wired.without_tcp(VEHICLES, [leader]):
        assert "The log lacks" in drive.process.stderr.read() and drive.process.wait() == 1
        status, said, _ = end(recorder)
    assert status == 1 and f"It may lack reports that {leader} took" in said


@pytest.mark.parametrize("trigger", [False, True])
def test_a_stalled_recorder_owns_up_to_its_loss(trio, tmp_path, trigger):
    recorder = Recorder(trio, tmp_path / "recorded.jsonl")
    drive = trio.drive(convoy.write_reports(tmp_path / "sent.jsonl", (0, 20)), tmp_path / "log")
    drive.wait_until(2)
    recorder.process.send_signal(signal.SIGSTOP)
    try:
        drive.wait_until(17)
        if trigger:
            trio.run("revoke", "--node", trio.segment("road-0")["leader"])
        time.sleep(2)
    finally:
        recorder.process.send_signal(signal.SIGCONT)
        drive.process.communicate()
        recorder.process.send_signal(signal.SIGINT)
        said = recorder.process.communicate()[1]
    sent = len(read_log(drive.log)["delivery"])
    assert recorder.process.returncode == 1 or len(recorder.path.read_text().splitlines()) > 0.95 * sent, said


@pytest.mark.parametrize("trigger", [False, True])
def test_drive_owns_up_to_a_lost_feed_however_late_the_answers(tmp_path, city, trigger):
    reports = convoy.write_reports(tmp_path / "sent.jsonl", (0, 9))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        command = [PROGRAM, "drive", "--dir", cluster.dir, "--reports", reports, "--out", tmp_path / "log"]
        radio = ["--radio-round-trip-ms", "200" if trigger else "20"]
        drive = subprocess.Popen(command + radio, stderr=subprocess.PIPE, text=True)
        next(line for line in drive.stderr if line == "playing\n")
        time.sleep(1)
        with cluster.without_tcp(VEHICLES, cluster.names):
            said = drive.communicate()[1]
    assert drive.returncode == 1 and "The log lacks" in said, said


@pytest.mark.parametrize("trigger", [False, True])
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
    assert drive.process.returncode == 0 and served and served <= logged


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


@pytest.mark.parametrize("trigger", [False, True])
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
    assert [one["vehicle"] for one in read_log(drive.log)["flag_event"]].count("hider") >= 1
    assert checked.returncode == 0, checked.stdout


@pytest.mark.parametrize("trigger", [False, True])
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
    assert trigger or recorder.process.returncode == 0
    assert recorder.process.returncode == 1 or len(recorded) >= answered


@pytest.mark.parametrize("trigger", [False, True])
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


@pytest.mark.parametrize("trigger", [False, True])
def test_drive_owns_up_to_a_second_of_scenes_that_died_with_their_leader(wired, tmp_path, trigger):
    leader = wired.segment("road-0")["leader"]
    drive = wired.drive(write(tmp_path / "reports", standing(4, 50, seconds=6)), tmp_path / "log")
    drive.wait_until(2)
    with wired.without_tcp(VEHICLES, [leader]):
        time.sleep(1.2 if trigger else 0)
        wired.kill(leader)
    said = drive.process.communicate()[1]
    assert (drive.process.returncode, "The log lacks" in said) == (int(trigger), trigger), said


CAN_LIMIT_BACKOFF = os.path.exists("/proc/sys/net/ipv4/tcp_rto_max_ms")
ON_OLD_KERNELS = [] if CAN_LIMIT_BACKOFF else [open_bug("FL4: before Linux 6.15, TCP's backoff has no limit")]


@pytest.mark.parametrize("cut_s", [pytest.param(3.4, marks=ON_OLD_KERNELS)])
def test_the_feed_resumes_whole_after_a_cut_that_took_four_retransmissions(wired, tmp_path, cut_s):
    """Left to double its wait, TCP would not try a fifth time before the link was given up."""
    leader = wired.segment("road-0")["leader"]
    drive = wired.drive(write(tmp_path / "reports", standing(4, 50, seconds=8)), tmp_path / "log")
    drive.wait_until(1)
    with wired.without_tcp(VEHICLES, [leader]):
        time.sleep(cut_s)
    times = [one["t"] for one in drive.finish()["scene"] if one["segment"] == "road-0"]
    assert times[-1] - times[0] > 7 and max(later - earlier for earlier, later in zip(times, times[1:])) < 1
