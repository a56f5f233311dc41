"""A home has lost its dossiers, and no operator does anything about that."""

import shutil
import time

import convoy
import pytest
from liars import assert_no_weight_for, states
from rig import Cluster
from test_after_operators import dossier
from test_lost_dossiers import assert_flagged_at, members_of
from trial import copy_disk, end, forget_rows, swap_disk

HIDERS_HOME = "r1"
PARKED_AFTER_S = 14

either_way = pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])


@pytest.fixture(scope="module")
def staged(tmp_path_factory):
    """The hider's home has lost its dossier, and another region has its confirmed flag on record."""
    folder = tmp_path_factory.mktemp("loss")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=10) as cluster:
        cluster.settle()
        members = members_of(cluster, HIDERS_HOME)
        end(cluster, *members)
        copies = {node: copy_disk(cluster, node) for node in members}
        cluster.run("up")
        cluster.settle()
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        time.sleep(PARKED_AFTER_S)
        end(cluster, *cluster.names)
        forget_rows(cluster)
        for node, copy in copies.items():
            swap_disk(cluster, node, copy)
            shutil.rmtree(copy)
    yield cluster, cluster.dir.rename(folder / "staged")
    shutil.rmtree(folder)


@pytest.fixture
def lost(staged):
    cluster, disks = staged
    shutil.copytree(disks, cluster.dir)
    try:
        cluster.run("up")
        cluster.settle()
        yield cluster
    finally:
        cluster.run("down")
        shutil.rmtree(cluster.dir)


def test_a_liar_that_is_erased_comes_back_flagged(lost, tmp_path):
    lost.run("erase", "hider")
    lost.run("rekey", "hider", "--out", tmp_path)
    assert dossier(lost, "hider")["open_flags"] == ["hider-1"]
    assert_no_weight_for(lost)


def test_so_does_one_whose_erasure_could_not_reach_its_dossier_at_first(lost, tmp_path):
    end(lost, *members_of(lost, HIDERS_HOME))
    assert lost.run("erase", "hider", "--timeout", 1, check=False).returncode == 1
    lost.run("up")
    lost.run("erase", "hider")
    lost.run("backup", "--out", tmp_path / "backup")
    lost.run("rekey", "hider", "--out", tmp_path)
    assert dossier(lost, "hider")["open_flags"] == ["hider-1"]
    assert states(lost)["hider-1"] == "confirmed"
    assert_no_weight_for(lost)


@either_way
def test_a_backup_has_the_flag_that_a_revoked_or_erased_vehicles_dossier_lacks(lost, tmp_path, trigger):
    lost.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "hider")
    lost.run("backup", "--out", tmp_path / "backup")
    lost.run("down")
    forget_rows(lost)
    lost.run("restore", "--from", tmp_path / "backup")
    lost.run("up")
    lost.run("rekey", "hider", "--out", tmp_path)
    assert_no_weight_for(lost)


@either_way
def test_a_liar_that_is_parked_again_has_its_flag_when_it_drives(lost, trigger):
    assert dossier(lost, "hider")["open_flags"] == ["hider-1"]
    time.sleep(PARKED_AFTER_S if trigger else 0)
    assert states(lost)["hider-1"] == "confirmed"
    assert_flagged_at(lost, 200)
