"""One absent node never needs an operator, whatever else restarts."""

import subprocess

import convoy
import pytest
import stalls
from platoons import Platoons
from liars import assert_no_weight_for
from promises import is_fresh
from releases import each_release_that_left, thawed
from rig import PROGRAM, Cluster, eventually
from trial import Trial, copy_disk, end, flagged_vehicles, forget_rows, swap_disk

SERVED_WITHIN_S = 5


def start(cluster, *nodes):
    return [
        subprocess.Popen([PROGRAM, "node", "--dir", cluster.dir, "--name", node], stderr=subprocess.DEVNULL)
        for node in nodes
    ]


def assert_trusted(trial, since, until):
    last = trial.record.stalls.after(trial.start + since, until - since) - trial.start
    due = trial.between(trial.record.deliveries, since, last)
    assert {one["vehicle"] for one in due if is_fresh(one)} == {one["vehicle"] for one in due} != set()
    assert trial.fresh_share(since, until) > 0.9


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
            # The dead leader is replaced after 30 s, and a node that takes its seat is recovering again.
            trial.at(traffic.seconds)
            state = stalls.between_stalls(lambda: cluster.node(follower)["state"])
        trial.assert_safe()
        assert_trusted(trial, began + SERVED_WITHIN_S - 1, began + SERVED_WITHIN_S)
        assert state == "up"
        eventually(lambda: cluster.node(follower)["state"] == "up", timeout=SERVED_WITHIN_S)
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
            restarted = start(cluster, *(node for node in cluster.names if node != absent))
            began = trial.drive.elapsed()
            stalls.sleep(SERVED_WITHIN_S - 2)
            assert all(segment["leader"] for segment in cluster.status()["segments"])
        trial.assert_safe()
        assert_trusted(trial, began + SERVED_WITHIN_S - 1, began + SERVED_WITHIN_S)
        assert "hider0" in flagged_vehicles(cluster)
    for process in restarted:
        process.wait()


@each_release_that_left("two_liars")
def test_regions_of_three_members_grow_by_themselves_and_then_spare_a_node(tmp_path, version):
    with thawed(version, "two_liars", tmp_path) as cluster:
        cluster.run("up")
        eventually(lambda: {region["working"] for region in cluster.status()["regions"]} == {5}, timeout=10)
        end(cluster, *cluster.names)
        restarted = start(cluster, *cluster.names[1:])
        eventually(lambda: all(one["leader"] for one in cluster.status()["segments"]), SERVED_WITHIN_S)
        convoy.assert_liars_remembered(cluster)
    for process in restarted:
        process.wait()


def test_old_disks_that_outvote_an_absent_node_get_its_flags_when_it_returns(tmp_path, city):
    with Cluster(tmp_path, city, nodes=4) as cluster:
        absent, *restored = cluster.segment("road-0")["replicas"]
        copies = {node: copy_disk(cluster, node) for node in restored}
        convoy.catch_liars(cluster)
        end(cluster, *cluster.names)
        forget_rows(cluster)
        for node, copy in copies.items():
            swap_disk(cluster, node, copy)
        restarted = start(cluster, *restored)
        eventually(lambda: all(one["leader"] for one in cluster.status()["segments"]))
        restarted += start(cluster, absent)
        cluster.settle()
        assert_no_weight_for(cluster)
    for process in restarted:
        process.wait()
