"""Recording a running cluster's reports."""

import json
import signal
import subprocess

import convoy
import pytest
from rig import PROGRAM, harborline


class Recorder:
    def __init__(self, cluster, path, *options):
        self.path = path
        command = [PROGRAM, "record", "--dir", cluster.dir, "--out", path, *options]
        self.process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert self.process.stderr.readline() == "recording\n"

    def stop(self, status=0):
        self.process.send_signal(signal.SIGINT)
        self.said = self.process.communicate()[1]
        assert self.process.returncode == status, self.said
        return [json.loads(line) for line in self.path.read_text().splitlines()]


@pytest.fixture
def sent(tmp_path):
    reports = [json.loads(line) for line in convoy.write_reports(tmp_path / "sent.jsonl", (0, 9)).open()]
    enrolments = {"w1": {"make": "acme", "group": "buses"}, "loner": {"station": "roadside", "thinned": True}}
    lines = (json.dumps(report | enrolments.get(report["vehicle"], {})) for report in reports)
    (tmp_path / "sent.jsonl").write_text("\n".join(lines))
    return tmp_path / "sent.jsonl"


def test_a_recording_is_in_order_through_a_failover_and_replays_to_the_same_flags(trio, city, sent, tmp_path):
    recorder = Recorder(trio, tmp_path / "recorded.jsonl")
    drive = trio.drive(sent, tmp_path / "log.jsonl")
    drive.wait_until(1)
    leader = trio.segment("road-0")["leader"]
    trio.kill(leader)
    drive.finish()
    reports = recorder.stop(status=1)
    assert f"It may lack reports that {leader} took" in recorder.said and "It lacks" not in recorder.said

    arrivals = [report.get("arrives", report["t"]) for report in reports]
    assert arrivals == sorted(arrivals)
    assert 0.9 * 7 * 90 <= len(reports) == len({(report["vehicle"], report["t"]) for report in reports})
    last = {report["vehicle"]: report for report in reports}
    assert (last["w1"]["make"], last["w1"]["group"], len(last["w1"]["objects"])) == ("acme", "buses", 40)
    assert (last["loner"]["station"], last["loner"]["thinned"]) == ("roadside", True)
    assert not {"make", "group"} & set(last["w2"])
    log = harborline("replay", "--city", city, "--reports", recorder.path, "--out", "-").stdout
    flagged = {record["vehicle"] for record in map(json.loads, log.splitlines()) if record["type"] == "flag"}
    assert flagged == {"hider", "inventor"}


def test_a_recording_is_bounded_by_region_make_size_and_time(trio, sent, tmp_path):
    trio.run("enrol", "w1", "--make", "acme", "--group", "buses", "--out", tmp_path / "keys")
    by_place = Recorder(trio, tmp_path / "place.jsonl", "--region", "road-3")
    by_make = Recorder(trio, tmp_path / "make.jsonl", "--make", "ACME")
    small = Recorder(trio, tmp_path / "small.jsonl", "--max-size", "50kB")
    trio.drive(sent, tmp_path / "log.jsonl").finish()

    assert {report["vehicle"] for report in by_place.stop()} == {"loner"}
    assert {report["vehicle"] for report in by_make.stop()} == {"w1"}
    assert small.process.poll() == 0 and small.stop() and "--max-size" in small.said
    assert 40_000 < small.path.stat().st_size <= 50_000

    def record(*options):
        return trio.run("record", "--out", tmp_path / "none.jsonl", "--seconds", 0.2, *options, check=False)

    assert record().returncode == 1
    assert "no region is named" in record("--region", "r99").stderr
    assert "no vehicle is enrolled with the make" in record("--make", "acne").stderr
