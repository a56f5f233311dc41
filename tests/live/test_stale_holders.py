"""The runbook's steps for records that were lost."""

import time

import convoy
import pytest
from rig import Cluster, eventually
from test_after_a_loss import PARKED_AFTER_S
from test_after_operators import dossier
from test_lost_dossiers import lose_every_disk_of, members_of, stand
from trial import copy_disk, end, swap_disk


def with_weight(cluster):
    cluster.dir.joinpath("vehicles.frames").unlink(missing_ok=True)
    reports = convoy.write_reports(cluster.dir.parent / "reports", (0, 2))
    scenes = cluster.drive(reports, cluster.dir.parent / "log").finish()["scene"]
    return {entry["vehicle"] for scene in scenes for entry in scene["vehicles"] if entry["trust"]}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_the_runbook_mends_a_region_that_forgot_that_its_vehicles_left(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        members = members_of(cluster, "r0")
        with_weight(cluster)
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

        cluster.run("vouch", "--all-stuck", "--reason", "old disks were put back")
        time.sleep(PARKED_AFTER_S if trigger else 0)
        for name in convoy.CONNECTED:
            cluster.run("dossier", name, "--restore", "checked", check=False)
        assert with_weight(cluster) >= set(convoy.CONNECTED)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_restart_does_not_undo_the_restoring_of_a_vehicle_that_was_once_cleared(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        convoy.catch_liars(cluster)
        time.sleep(PARKED_AFTER_S if trigger else 0)
        cluster.run("flags clear", "hider-1", "--reason", "a false flag")
        stand(cluster, 2750, 2)
        lose_every_disk_of(cluster, "r5")
        cluster.settle()
        eventually(lambda: dossier(cluster, "hider")["behind"])
        cluster.run("dossier", "hider", "--restore", "checked")

        cluster.run("down")
        cluster.run("up")
        cluster.settle()
        time.sleep(3)
        assert not dossier(cluster, "hider")["behind"]
