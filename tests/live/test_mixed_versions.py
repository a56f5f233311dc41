"""Nodes and vehicles of a release meet this program's, at a crowded junction and under random faults."""

import random
from pathlib import Path

import network
import pytest
from continuity import WithTracers, assert_continuous
from rig import PROGRAM, Cluster
from test_campaign import COUNT, FIRST, Nemesis
from test_crowd import OneCoreCluster, busiest_receivers
from test_upgrade import OLDER_STORES, RELEASED, assert_all_run, crash
from trial import Trial, simulated

pytestmark = pytest.mark.parametrize("version", sorted(RELEASED.keys() - OLDER_STORES))


def test_a_crowd_of_old_vehicles_gains_fronts_as_its_nodes_are_upgraded(tmp_path: Path, version: str) -> None:
    junction = simulated(tmp_path, "intersection", seconds=40, seed=3, connected=280)
    with OneCoreCluster(tmp_path, junction.city, nodes=6, program=RELEASED[version]) as cluster:
        cluster.settle()
        leader, *followers = cluster.status()["regions"][0]["replicas"]
        spares = [node for node in cluster.names if node not in (leader, *followers)]
        with Trial(cluster, junction) as trial:
            for turn, node in enumerate([leader, *spares, *followers]):
                trial.at(2 + 4 * turn)
                cluster.program = PROGRAM
                cluster.run("nodes restart", node)
                if node == spares[-1]:
                    # Its heir is of the release, and knows nothing of fronts.
                    crash(cluster, leader)
            assert len(busiest_receivers(cluster)) == 2
        assert_all_run(cluster, PROGRAM)
    trial.assert_safe()
    trial.assert_healed()
    deliveries = trial.record.deliveries
    assert sum(delivery["latency_ms"] is None for delivery in deliveries) <= len(deliveries) // 100


def test_marks_beliefs_and_evidence_carry_over_a_rolling_upgrade(tmp_path: Path, version: str) -> None:
    traffic = WithTracers(tmp_path, 26, count=8, region_m=60)
    with Cluster(tmp_path, traffic.city, nodes=4, program=RELEASED[version]) as cluster:
        with Trial(cluster, traffic) as trial:
            cluster.program = PROGRAM
            for turn, node in enumerate(cluster.names):
                trial.at(3 + 4.3 * turn)
                cluster.run("nodes restart", node)
        trial.assert_promises_kept()
    trial.assert_every_liar_caught()
    assert assert_continuous(trial.record, traffic.lies)["verified beliefs"] > 100


@pytest.mark.parametrize("seed", range(FIRST, FIRST + max(1, COUNT // 3)))
def test_nodes_come_back_from_random_faults_as_either_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, version: str, seed: int
) -> None:
    """The release's detector is its own, so only what holds of any traffic is checked."""
    traffic, draw = WithTracers(tmp_path, 35, count=8, region_m=60), random.Random(seed)
    with network.WiredCluster(tmp_path, traffic.city, nodes=4) as cluster:
        with Trial(cluster, traffic) as trial:
            nemesis = Nemesis(cluster, seed)
            while trial.drive.elapsed() < 28:
                monkeypatch.setattr(network, "PROGRAM", draw.choice([PROGRAM, RELEASED[version]]))
                nemesis.strike()
            nemesis.heal()
        assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))
    trial.assert_safe()
    trial.assert_healed()
    assert trial.record.down_weighted() <= {lie.vehicle for lie in traffic.lies}
