"""The runbook's steps for records that were lost."""

import shutil
import time

import convoy
import pytest
from liars import states
from rig import Cluster, eventually
from test_after_operators import dossier
from test_lost_dossiers import members_of, stand
from trial import copy_disk, end, forget_receipts, swap_disk

HIDERS_HOME = "r1"
PARKED_AFTER_S = 14

either_way = pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])


def names_the_hider(cluster):
    return "a later record of each was lost: hider" in cluster.run("status", check=False).stdout


def put_flags_back(cluster):
    cluster.run("vouch", "--all-stuck", "--reason", "old disks were put back")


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
        forget_receipts(cluster)
        for node, copy in copies.items():
            swap_disk(cluster, node, copy)
            shutil.rmtree(copy)
    yield cluster, cluster.dir.rename(folder / "staged")
    shutil.rmtree(folder)


@pytest.fixture
def alarmed(staged):
    cluster, disks = staged
    shutil.copytree(disks, cluster.dir)
    try:
        cluster.run("up")
        eventually(lambda: names_the_hider(cluster))
        cluster.settle()
        yield cluster
    finally:
        cluster.run("down")
        shutil.rmtree(cluster.dir)


@either_way
def test_a_liar_that_is_erased_under_the_alarm_comes_back_flagged(alarmed, tmp_path, trigger):
    if trigger:
        alarmed.run("erase", "hider", "--timeout", 5, check=False)
    put_flags_back(alarmed)
    alarmed.run("erase", "hider")
    alarmed.run("rekey", "hider", "--out", tmp_path)
    assert dossier(alarmed, "hider")["open_flags"] == ["hider-1"]


def test_an_erasure_that_cannot_reach_the_dossier_leaves_its_flag_to_be_put_back(alarmed, tmp_path):
    end(alarmed, *members_of(alarmed, HIDERS_HOME))
    assert alarmed.run("erase", "hider", "--timeout", 1, check=False).returncode == 1
    alarmed.run("up")
    alarmed.run("erase", "hider")
    assert "a later record of each was lost" not in alarmed.run("status", check=False).stdout
    alarmed.run("backup", "--out", tmp_path / "backup")
    alarmed.run("rekey", "hider", "--out", tmp_path)
    assert dossier(alarmed, "hider")["behind"]
    alarmed.run("dossier", "hider", "--restore", "checked")
    assert dossier(alarmed, "hider")["open_flags"] == ["hider-1"]
    assert states(alarmed)["hider-1"] == "confirmed"


@either_way
def test_an_erased_vehicle_stops_no_backup(alarmed, tmp_path, trigger):
    put_flags_back(alarmed)
    alarmed.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "hider")
    alarmed.run("dossier", "hider", "--restore", "checked", check=False)
    assert alarmed.run("backup", "--out", tmp_path / "backup", check=False).returncode == 0


@either_way
def test_status_names_a_parked_vehicle_that_has_no_weight(alarmed, trigger):
    assert dossier(alarmed, "hider")["behind"]
    time.sleep(PARKED_AFTER_S if trigger else 0)
    assert names_the_hider(alarmed)


@either_way
def test_a_vehicle_that_is_restored_while_parked_has_a_trust_when_it_drives(alarmed, trigger):
    put_flags_back(alarmed)
    if not trigger:
        stand(alarmed, 200, seconds=2)
    alarmed.run("dossier", "hider", "--restore", "checked")
    assert stand(alarmed, 200, seconds=3)
