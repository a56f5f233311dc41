"""A member that is left alone answers no vehicle without a lease, and keeps none from the others."""

import math
import time

import pytest
import stalls
from network import VEHICLES, WiredCluster
from platoons import Platoons
from promises import is_fresh
from rig import Cluster
from trial import Trial, end

# A follower that was slow to come back is steady once it has kept up for this long.
STEADY_S = 2.3


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    return Platoons(tmp_path_factory.mktemp("platoons"), seconds=16)


@pytest.fixture
def cluster(tmp_path, traffic):
    with WiredCluster(tmp_path, traffic.city, nodes=3) as running:
        yield running


def loners(trial, since, until):
    return [one for one in trial.between(trial.record.deliveries, since, until) if one["vehicle"] == "loner0"]


def assert_unanswered(trial, since, until):
    assert {one["latency_ms"] for one in loners(trial, since, until)} == {None}


def assert_trusted_again(trial, since, until, next_fault=math.inf):
    assert trial.share(loners(trial, since, max(until, next_fault)), is_fresh, since, until) > 0.8


def test_vehicles_that_reached_only_a_cut_off_follower_take_the_leaders_frames_again(cluster, traffic):
    cuts = []
    with Trial(cluster, traffic) as trial:
        for second, rank in ((2.3, 1), (8, 2)):
            stalls.sleep(3 if cuts else 0)
            trial.at(second)
            follower = trial.replicas("loner0")[rank]
            with cluster.split([follower, VEHICLES], cluster.others(follower)):
                began = trial.drive.elapsed()
                time.sleep(2.5)
                healing = trial.drive.elapsed()
            cuts.append((began, healing, trial.drive.elapsed()))
    trial.assert_promises_kept()
    for (began, healing, healed), next_cut in zip(cuts, (cuts[1][0], math.inf)):
        assert_unanswered(trial, began + 1, min(healed - 0.3, healing - stalls.IN_FLIGHT_S))
        assert_trusted_again(trial, healed + 1, healed + 3, next_cut)


def test_three_members_that_are_each_alone_never_share_a_number(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        trial.at(2.3)
        members = trial.replicas("loner0")
        for heard in members:
            others = cluster.others(heard)
            apart = {node: cluster.others(node) for node in members}
            with cluster.deafened(apart | {node: [*apart[node], VEHICLES] for node in others}):
                time.sleep(2)
        healed = trial.drive.elapsed()
    trial.assert_promises_kept()
    assert any(one["degraded"] for one in loners(trial, 2.3, healed) if one["latency_ms"])
    assert_trusted_again(trial, healed + 2, healed + 5)


def test_a_follower_that_restarts_alone_still_answers_nothing(cluster, traffic):
    with Trial(cluster, traffic) as trial:
        trial.at(2.3)
        *others, follower = trial.replicas("loner0")
        with cluster.split([follower, VEHICLES], others):
            began = trial.drive.elapsed()
            trial.at(began + 2.5)
            end(cluster, follower)
            killed = trial.drive.elapsed()
            cluster.start_missing()
            trial.at(killed + 2)
    trial.assert_promises_kept()
    assert_unanswered(trial, began + 1, began + 2.2)
    assert_unanswered(trial, killed, killed + 1.7)


def test_a_follower_that_keeps_restarting_stops_no_service_and_never_answers_alone(tmp_path):
    traffic = Platoons(tmp_path, seconds=71, count=2)
    with Cluster(tmp_path, traffic.city, nodes=3) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1)
            leader, other, follower = trial.replicas("loner0")
            while trial.drive.elapsed() < 60:
                end(cluster, follower)
                cluster.run("up")
                time.sleep(STEADY_S)
            end(cluster, leader, other)
            began = trial.drive.elapsed()
            trial.at(began + 2.5)
            cluster.run("up")
        trial.assert_promises_kept()
    assert_trusted_again(trial, 1, 60, began)
    assert_unanswered(trial, began + 1, began + 2.2)
