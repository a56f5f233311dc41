"""A vehicle's frames go on rising across restarts of its client."""

import importlib
import json
import shutil
import signal
import time

import convoy
import pytest
from rig import ROOT, Cluster

PLACE = convoy.lat_lon(1250, 0)


@pytest.fixture
def frames(tmp_path, monkeypatch):
    """Runs a client for a while, and gives the frames that it read."""
    monkeypatch.syspath_prepend(ROOT / "build" / "python")
    kit = importlib.import_module("harborline")

    def run(**options):
        got = []
        with kit.Client(tmp_path / "car.key", **options) as client:
            for _ in range(25):
                client.submit(kit.Report(time.time(), *PLACE, heading=90, speed=0))
                time.sleep(0.1)
                got += [scene.frame] if (scene := client.read()) else []
        return got

    return run


def lone_followers(trio):
    """Leaves one follower running after another. Each numbers its scenes from a block of its own."""
    leader, *followers = trio.segment("road-2")["replicas"]
    for node in followers:
        trio.signal(node, signal.SIGSTOP)
    trio.kill(leader)
    for turn, node in enumerate([*followers, followers[0]]):
        trio.signal(node, signal.SIGCONT)
        yield turn
        trio.signal(node, signal.SIGSTOP)


@pytest.mark.parametrize("between_runs", ["nothing", "rekey"])
def test_a_client_that_restarts_in_an_outage_is_given_no_lower_frame(trio, tmp_path, frames, between_runs):
    trio.run("enrol", "car", "--out", tmp_path)
    remembering, forgetful = frames(), []
    for turn in lone_followers(trio):
        if between_runs == "rekey":
            trio.run("rekey", "car", "--out", tmp_path)
        remembering += frames()
        forgetful += frames(frame_file=tmp_path / f"forgetful-{turn}")
    assert forgetful != sorted(forgetful), "no node offered a lower frame"
    assert len(remembering) > 25 and remembering == sorted(set(remembering))


def test_nor_is_a_vehicle_of_a_second_drive(trio, tmp_path):
    def frames_of(vehicle):
        reports = tmp_path / "reports.jsonl"
        report = {"vehicle": vehicle, "lat": PLACE[0], "lon": PLACE[1], "heading": 90, "speed": 0}
        reports.write_text("".join(json.dumps(report | {"t": 100 + tick / 10}) + "\n" for tick in range(20)))
        log = trio.drive(reports, tmp_path / "log.jsonl").finish()
        return [each["frame"] for each in log["delivery"] if each["latency_ms"]]

    returning, strangers = frames_of("car"), []
    for turn in lone_followers(trio):
        returning += frames_of("car")
        strangers += frames_of(f"stranger-{turn}")
    assert strangers != sorted(strangers), "no node offered a lower frame"
    assert len(returning) > 20 and returning == sorted(returning)


def test_frames_of_another_city_hold_back_no_scene(tmp_path, city, frames):
    def first_frame(restarts):
        with Cluster(tmp_path, city, nodes=1) as cluster:
            for _ in range(restarts):
                cluster.run("down")
                cluster.run("up")
            cluster.run("enrol", "car", "--out", tmp_path)
            got = frames()
        shutil.rmtree(cluster.dir)
        return got[0]

    assert first_frame(restarts=2) > first_frame(restarts=0)
