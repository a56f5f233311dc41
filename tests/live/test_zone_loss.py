"""A whole zone fails under load, and the record of what the vehicles sent and got is checked."""

import time

import promises
import pytest
import stalls
from network import WiredCluster
from platoons import Platoons
from trial import Trial, end, pause
from zones import ZonedCluster, most_in_a_zone

LONGEST_GAP_S = 0.5
CAUGHT_WITHIN_S = promises.CATCH_S + 1
FAULT_S = 5


@pytest.fixture(scope="module")
def traffic(tmp_path_factory):
    """Its lies begin before, with and during the fault."""
    return Platoons(tmp_path_factory.mktemp("platoons"), seconds=12)


def zone_that_leads(trial, vehicle):
    leader = trial.replicas(vehicle)[0]
    return next(zone["nodes"] for zone in trial.cluster.status()["zones"] if leader in zone["nodes"])


def assert_no_worse_than_one_fault(trial):
    trial.assert_promises_kept()
    assert trial.record.longest_gap() < LONGEST_GAP_S
    stamps = trial.record.stamps()
    for lie in trial.traffic.lies:
        caught = [stamp["t"] for stamp in stamps[lie.vehicle] if stamp["trust"] < promises.DOWN_WEIGHTED]
        assert caught and caught[0] < trial.record.stalls.after(lie.begins, CAUGHT_WITHIN_S), lie.vehicle


def test_a_zone_of_ten_is_paused(tmp_path, traffic):
    with ZonedCluster(tmp_path, traffic.city, nodes=30, zones=10) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(2)
            zone = zone_that_leads(trial, "hider1")
            trial.at(3)
            pause(cluster, *zone, seconds=FAULT_S)
        assert_no_worse_than_one_fault(trial)


def test_a_zone_is_cut_off_from_the_others(tmp_path, traffic):
    with WiredCluster(tmp_path, traffic.city, nodes=6) as cluster:
        cluster.run("nodes zone", *(f"{node}=z{index // 2}" for index, node in enumerate(cluster.names)))
        cluster.settle()
        with Trial(cluster, traffic) as trial:
            trial.at(2)
            zone = zone_that_leads(trial, "hider1")
            trial.at(3)
            with cluster.split(zone, cluster.others(*zone)):
                time.sleep(FAULT_S)
        assert_no_worse_than_one_fault(trial)


def test_a_killed_zones_replicas_are_rebuilt_and_move_back_when_it_returns(tmp_path):
    traffic = Platoons(tmp_path, seconds=42, count=2, speed=4)
    with ZonedCluster(tmp_path, traffic.city, nodes=9, zones=3) as cluster:
        with Trial(cluster, traffic) as trial:
            trial.at(1)
            zone = zone_that_leads(trial, "hider1")
            end(cluster, *zone)
            stalls.sleep(38 - trial.drive.elapsed())
            status = stalls.between_stalls(cluster.status)
        assert {(len(region["replicas"]), region["working"]) for region in status["regions"]} == {(5, 5)}
        assert most_in_a_zone(status) == 3
        assert_no_worse_than_one_fault(trial)
        assert trial.fresh_share() >= 0.999
        cluster.run("up")
        cluster.settle()
        assert most_in_a_zone(cluster.status()) == 2
