"""Open bugs of the quorum guards, of feeds that are lost, and of the files that an operator names."""

import json
import signal
import subprocess
import time
from contextlib import nullcontext

import convoy
import pytest
from network import VEHICLES, WiredCluster
from open_bug import open_bug, with_control
from rig import PROGRAM, Cluster, read_log
from test_record import Recorder


def unserved(cluster):
    return [region["region"] for region in cluster.status()["regions"] if not region["leader"]]


@with_control("RD1: a revocation that the guard lets through stops regions for good")
def test_a_revocation_without_force_stops_no_region(tmp_path, city, trigger):
    """It takes a revocation between two moves that are half a second apart, so it is tried a few times."""
    began = time.monotonic()
    for attempt in range(4 if trigger else 1):
        with Cluster(tmp_path / str(attempt), city, nodes=4) as cluster:
            cluster.settle()
            cluster.run("nodes drain", "n0")
            cluster.run("revoke", "--node", "n3")
            if not trigger:
                cluster.settle()
            deadline = time.monotonic() + 8
            while cluster.run("revoke", "--node", "n1", check=False).returncode == 2:
                if time.monotonic() > deadline:
                    break
            time.sleep(2)
            if unserved(cluster):
                time.sleep(5)
            assert not unserved(cluster)
        if time.monotonic() - began > 40:
            break


@with_control("RD2: the wait returns 0 while two followers can't reach each other")
def test_a_node_may_go_once_the_wait_has_returned_0(tmp_path, city, trigger):
    roads = json.loads(city.read_text())
    city.write_text(json.dumps(roads | {"features": roads["features"][:1]}))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        time.sleep(3)  # For the region to reach the leader that it prefers.
        leader = cluster.segment("road-0")["leader"]
        one, other = cluster.others(leader)
        with cluster.split([one], [other]) if trigger else nullcontext():
            time.sleep(5)
            if cluster.run("status", "--wait", 3, check=False).returncode == 0:
                cluster.signal(leader, signal.SIGTERM)
                time.sleep(5)
                assert not unserved(cluster)


@with_control("RD3: a recorder forgets the reports of a node that was revoked during a stall")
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


@with_control("RD4: drive does not notice a lost feed while its vehicles' answers are late")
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


def enrol(cluster, folder, text):
    """The exit status, and the names that got keys."""
    (folder / "fleet.csv").write_text(text)
    result = cluster.run("enrol", "--csv", folder / "fleet.csv", "--out", folder / "keys", check=False)
    return result.returncode, {key.stem for key in folder.glob("keys/*.key")}


@with_control("RD5: a vehicle's row is taken for the header")
def test_a_row_that_says_vehicle_does_not_replace_the_header(trio, tmp_path, trigger):
    header = "Name:,Type:\n" if trigger else "Name,Type\n"
    status, names = enrol(trio, tmp_path, header + "pole-1,roadside\nvan-1,vehicle\nbus-1,bus\ncab-1,taxi\n")
    assert (status, names) == (0, {"pole-1", "van-1", "bus-1", "cab-1"})


@with_control("RD6: a title is still taken for the header if the true one heads the names otherwise")
def test_a_title_does_not_stand_in_for_a_header_that_has_no_name(trio, tmp_path, trigger):
    title = "Name:,Spring pilot,\n" if trigger else ""
    status, names = enrol(trio, tmp_path, title + "plate,group,make\nbus-1,Acme,x\nbus-2,Acme,x\n")
    assert (status, names) == (2, set())


@open_bug("RD7: an output may name a file of the cluster's directory that the command reads")
@pytest.mark.parametrize(
    "command, name", [("drive", "vehicles.jsonl"), ("record", "vehicles.jsonl"), ("audit", "operator.key")]
)
def test_no_output_destroys_a_file_that_the_command_reads(trio, tmp_path, command, name):
    trio.run("enrol", "bus", "--out", tmp_path / "keys")
    reports = convoy.write_reports(tmp_path / "sent.jsonl", (0, 1))
    options = {"drive": ["--reports", reports], "record": ["--seconds", 1], "audit": []}[command]
    path = trio.dir / name
    before = path.read_bytes()
    trio.run(command, *options, "--out", path, check=False)
    is_kept = path.read_bytes().startswith(before)
    path.write_bytes(before)
    assert is_kept
