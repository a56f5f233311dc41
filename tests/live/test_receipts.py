"""Disks that all go back together look sound. An operator's directory remembers how far they had come."""

import shutil

import convoy
import pytest
from liars import states
from rig import Cluster, eventually
from test_after_operators import dossier, is_alarmed
from test_lost_dossiers import members_of, stand
from trial import copy_disk, end, swap_disk


def copy_disks(cluster, nodes):
    end(cluster, *nodes)
    copies = {node: copy_disk(cluster, node) for node in nodes}
    cluster.run("up")
    cluster.settle()
    return copies


def put_back(cluster, copies):
    end(cluster, *copies)
    for node, copy in copies.items():
        swap_disk(cluster, node, copy)
    cluster.run("up", "--timeout", 3, check=False)


def accept_the_loss(cluster):
    cluster.run("vouch", "--all-stuck", "--reason", "old disks were put back")


def lacks_commits(cluster):
    return "knew of commits" in cluster.run("status", check=False).stdout


def test_a_liar_whose_flag_went_with_every_disk_has_no_weight_until_the_loss_is_accepted(trio):
    copies = copy_disks(trio, trio.names)
    convoy.catch_liars(trio)
    trio.run("flags list")
    put_back(trio, copies)
    eventually(lambda: lacks_commits(trio))
    assert stand(trio, 200, seconds=2) == set()
    accept_the_loss(trio)
    trio.run("down")
    trio.run("up")
    assert not lacks_commits(trio)


def test_a_decision_has_a_receipt_as_soon_as_it_is_confirmed(trio):
    convoy.catch_liars(trio)
    trio.run("status")
    before = shutil.copy(trio.dir / "receipts", trio.dir.parent)
    copies = copy_disks(trio, trio.names)
    shutil.copy(before, trio.dir)
    trio.run("flags confirm", "hider-1", "--reason", "on camera")
    put_back(trio, copies)
    eventually(lambda: lacks_commits(trio))


def test_restarts_and_one_old_disk_raise_no_alarm(trio):
    copies = copy_disks(trio, ["n0"])
    convoy.catch_liars(trio)
    trio.run("flags list")
    end(trio, "n1", "n2")
    put_back(trio, copies)
    trio.settle()
    assert (is_alarmed(trio), set(states(trio))) == (False, {"hider-1", "inventor-1"})


@pytest.mark.parametrize("erases", [False, True])
def test_accepting_a_homes_loss_gives_its_liar_the_flag_back(tmp_path, city, erases):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        copies = copy_disks(cluster, members_of(cluster, "r1"))
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        stand(cluster, 750, seconds=2)
        assert dossier(cluster, "hider")["holder"] == cluster.segment("road-1")["region"] == "r1"
        cluster.run("status")
        put_back(cluster, copies)
        eventually(lambda: lacks_commits(cluster))
        if erases:
            cluster.run("erase", "hider", "--timeout", 3, check=False)
        accept_the_loss(cluster)
        if erases:
            cluster.run("erase", "hider")
            cluster.run("rekey", "hider", "--out", tmp_path)
        assert dossier(cluster, "hider")["open_flags"] == ["hider-1"]
