"""A vehicle's frames go on rising across restarts of its client."""

import importlib
import json
import shutil
import time

import convoy
import pytest
from client_kit import output_of, start_python
from open_bug import with_control
from restarts import epochs
from rig import ROOT, Cluster, eventually
from trial import copy_disk, swap_disk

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


@pytest.fixture
def single(tmp_path, city):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        yield cluster


def epochs_up_and_down(cluster):
    """The second turn has the node back on an old disk, so that its frames are below the first turn's."""
    cluster.run("down")
    old = copy_disk(cluster, "n0")
    for turn, starts in enumerate([3, 1, 3]):
        if turn == 1:
            swap_disk(cluster, "n0", old)
        for _ in range(starts - 1):
            cluster.run("up")
            cluster.run("down")
        cluster.run("up")
        yield turn
        cluster.run("down")


@pytest.mark.parametrize("between_runs", ["nothing", "rekey"])
def test_a_client_that_restarts_is_given_no_lower_frame(single, tmp_path, frames, between_runs):
    single.run("enrol", "car", "--out", tmp_path)
    remembering, forgetful = frames(), []
    for turn in epochs_up_and_down(single):
        if between_runs == "rekey":
            single.run("rekey", "car", "--out", tmp_path)
        remembering += frames()
        forgetful += frames(frame_file=tmp_path / f"forgetful-{turn}")
    assert forgetful != sorted(forgetful), "no node offered a lower frame"
    assert len(remembering) > 50 and remembering == sorted(set(remembering))


@pytest.fixture
def frames_of(single, tmp_path):
    """Drives a vehicle for a while, and gives the frames that it got."""

    def run(vehicle):
        reports = tmp_path / "reports.jsonl"
        report = {"vehicle": vehicle, "lat": PLACE[0], "lon": PLACE[1], "heading": 90, "speed": 0}
        reports.write_text("".join(json.dumps(report | {"t": 100 + tick / 10}) + "\n" for tick in range(20)))
        log = single.drive(reports, tmp_path / "log.jsonl").finish()
        return [each["frame"] for each in log["delivery"] if each["latency_ms"]]

    return run


def test_nor_is_a_vehicle_of_a_second_drive(single, frames_of):
    returning, strangers = frames_of("car"), []
    for turn in epochs_up_and_down(single):
        returning += frames_of("car")
        strangers += frames_of(f"stranger-{turn}")
    assert strangers != sorted(strangers), "no node offered a lower frame"
    assert len(returning) > 40 and returning == sorted(returning)


def twice_in_one_epoch(cluster, first_run, second_run):
    """Gives each run's frames. Between them the node goes back to its old disk."""
    cluster.run("down")
    old = copy_disk(cluster, "n0")
    cluster.run("up")
    before, lost_epochs = eventually(first_run), epochs(cluster)
    cluster.run("down")
    swap_disk(cluster, "n0", old)
    cluster.run("up")
    assert epochs(cluster) == lost_epochs
    return before, eventually(second_run)


def test_an_old_disk_that_reaches_the_same_epoch_gives_no_frame_twice(single, tmp_path, frames):
    single.run("enrol", "car", "--out", tmp_path)
    before, after = twice_in_one_epoch(single, frames, frames)
    assert min(after) > max(before)


def test_nor_does_it_to_a_second_drive(single, frames_of):
    before, after = twice_in_one_epoch(single, *[lambda: frames_of("car")] * 2)
    # The log also has an answer that repeats the vehicle's last frame, though no scene is delivered for it.
    assert min(after) >= max(before)


SOME_SCENES = """
import os, sys
from client_kit import kit, next_scene

with kit.Client(sys.argv[1]) as client:
    print(*(next_scene(client).frame for _ in range(40)), flush=True)
    if sys.argv[2] == "True":
        os._exit(0)
"""


@with_control("FK5: a client that is never closed has kept only the first frame of each epoch")
def test_nor_does_it_to_a_program_that_crashed(single, tmp_path, frames, trigger):
    def first_run():
        return list(map(int, output_of(start_python(SOME_SCENES, tmp_path / "car.key", trigger))))

    single.run("enrol", "car", "--out", tmp_path)
    before, after = twice_in_one_epoch(single, first_run, frames)
    assert min(after) > max(before)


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
