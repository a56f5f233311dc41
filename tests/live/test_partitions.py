"""Cables are cut under load. These need the right to make network namespaces, and are skipped without it."""

import time

import pytest
from network import VEHICLES, WiredCluster
from platoons import Platoons
from trial import Trial

CUT_S = 1.5


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    return Platoons(tmp_path_factory.mktemp("platoons"), seconds=14)


@pytest.fixture
def cluster(tmp_path, traffic):
    with WiredCluster(tmp_path, traffic.city, nodes=4) as running:
        yield running


def test_a_leader_is_cut_off_from_the_nodes_and_then_from_everything(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        for second, liar, also in ((2.3, "hider0", []), (7.3, "hider3", [VEHICLES])):
            trial.at(second)
            leader = trial.replicas(liar)[0]
            with cluster.split([leader], cluster.others(leader) + also):
                time.sleep(2 * CUT_S)
    trial.assert_promises_kept()
    trial.assert_every_liar_caught()
    assert trial.record.longest_gap() < CUT_S


def test_a_leader_can_only_speak_and_then_only_listen_and_then_the_cluster_splits_evenly(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        trial.at(2.3)
        leader = trial.replicas("hider0")[0]
        with cluster.deafened({leader: cluster.others(leader)}):
            time.sleep(CUT_S)
        trial.at(5.5)
        leader = trial.replicas("hider2")[0]
        with cluster.deafened({other: [leader] for other in cluster.others(leader)}):
            time.sleep(CUT_S)
        trial.at(8.5)
        with cluster.split(["n0", "n1"], ["n2", "n3"]):
            time.sleep(CUT_S)
    trial.assert_promises_kept()
