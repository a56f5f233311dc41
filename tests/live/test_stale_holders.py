"""Honest vehicles get their weight back after a loss, with no operator."""

import time

import convoy
import pytest
from liars import assert_no_weight_for, assert_nobody_on_probation
from rig import Cluster
from test_after_a_loss import PARKED_AFTER_S
from test_lost_dossiers import lose_every_disk_of, members_of, stand
from trial import copy_disk, end, swap_disk


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_region_that_forgot_that_its_vehicles_left_mends_itself(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        members = members_of(cluster, "r0")
        cluster.drive(convoy.write_reports(tmp_path / "reports", (0, 2)), tmp_path / "log").finish()
        time.sleep(0 if trigger else PARKED_AFTER_S)
        end(cluster, *members)
        copies = {node: copy_disk(cluster, node) for node in members}
        cluster.run("up")
        cluster.settle()
        time.sleep(PARKED_AFTER_S if trigger else 0)
        end(cluster, *cluster.names)
        for node, copy in copies.items():
            swap_disk(cluster, node, copy)
        cluster.run("up")
        cluster.settle()
        time.sleep(PARKED_AFTER_S if trigger else 0)
        assert_no_weight_for(cluster, [])


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_restart_takes_no_weight_again_from_a_vehicle_that_was_once_cleared(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        convoy.catch_liars(cluster)
        time.sleep(PARKED_AFTER_S if trigger else 0)
        cluster.run("flags clear", "hider-1", "--reason", "a false flag")
        stand(cluster, 2750, 2)
        lose_every_disk_of(cluster, "r5")
        cluster.settle()
        assert_no_weight_for(cluster, ["inventor"])

        cluster.run("down")
        cluster.run("up")
        cluster.settle()
        time.sleep(3)
        assert_nobody_on_probation(cluster, ["inventor"])
