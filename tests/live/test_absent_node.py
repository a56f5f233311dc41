"""One absent node never needs an operator, whatever else restarts."""

import subprocess
import time

import pytest
from convoy import START
from platoons import Platoons
from promises import is_fresh
from rig import PROGRAM, Cluster
from trial import Trial, copy_disk, end, flagged_vehicles, swap_disk

SERVED_WITHIN_S = 5


def start(cluster, *nodes):
    return [
        subprocess.Popen([PROGRAM, "node", "--dir", cluster.dir, "--name", node], stderr=subprocess.DEVNULL)
        for node in nodes
    ]


def assert_trusted(trial, since, until):
    due = [one for one in trial.record.deliveries if since < one["t"] - START < until]
    assert {one["vehicle"] for one in due if is_fresh(one)} == {one["vehicle"] for one in due} != set()
    assert sum(map(is_fresh, due)) > 0.9 * len(due)


@pytest.mark.parametrize("nodes", [4, 9])
def test_a_leader_is_killed_and_a_follower_restarts_ten_seconds_later(tmp_path, nodes):
    traffic = Platoons(tmp_path, seconds=19, count=3)
    with Cluster(tmp_path, traffic.city, nodes) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1.5)
            leader, _, follower, *_ = trial.replicas("loner0")
            end(cluster, leader)
            trial.at(11.5)
            end(cluster, follower)
            restarted = start(cluster, follower)
            began = trial.drive.elapsed()
        trial.assert_safe()
        assert_trusted(trial, began + SERVED_WITHIN_S - 1, began + SERVED_WITHIN_S)
        assert cluster.node(follower)["state"] == "up"
    restarted[0].wait()


@pytest.mark.parametrize("nodes", [4, 9])
def test_a_power_cut_leaves_one_node_off_and_another_with_an_old_disk(tmp_path, nodes):
    traffic = Platoons(tmp_path, seconds=14, count=3)
    with Cluster(tmp_path, traffic.city, nodes) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1)
            absent, restored, *_ = trial.replicas("hider0")
            copy = copy_disk(cluster, restored)
            trial.at(7)
            end(cluster, *cluster.names)
            swap_disk(cluster, restored, copy)
            for working_state in cluster.dir.glob("nodes/*/data/working-*"):
                working_state.unlink()
            restarted = start(cluster, *(node for node in cluster.names if node != absent))
            began = trial.drive.elapsed()
            time.sleep(SERVED_WITHIN_S - 2)
            assert all(segment["leader"] for segment in cluster.status()["segments"])
        assert_trusted(trial, began + SERVED_WITHIN_S - 1, began + SERVED_WITHIN_S)
        assert "hider0" in flagged_vehicles(cluster)
    for process in restarted:
        process.wait()
