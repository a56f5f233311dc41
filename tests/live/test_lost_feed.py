"""`record` and `drive` say so when they lose their feed while vehicles are served."""

import re
import signal
import subprocess
import time

import convoy
import pytest
from network import VEHICLES, WiredCluster
from rig import PROGRAM, read_log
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
