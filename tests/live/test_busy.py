"""Nodes fail while they are at their busiest: at a crowded junction, and when short of processor."""

import time

from network import VEHICLES, WiredCluster
from platoons import Platoons
from rig import Cluster
from trial import CALM_S, Trial, cpu_s, end, pause, simulated, starve


def test_a_crowded_junctions_packed_scenes_survive_loss_stalls_and_takeovers(tmp_path):
    junction = simulated(tmp_path, "intersection", seconds=16, seed=1, connected=260)
    with WiredCluster(tmp_path, junction.city, nodes=3) as cluster:

        def leader():
            cluster.settle()
            return cluster.status()["regions"][0]["leader"]

        with Trial(cluster, junction) as trial:
            trial.at(2)
            with cluster.deafened({VEHICLES: cluster.names}, loss_percent=10):
                first = leader()
                time.sleep(1)
                end(cluster, first)
                time.sleep(1)
                cluster.start_missing()
                time.sleep(1)
            for turn in range(6):
                pause(cluster, cluster.names[turn % 3], seconds=0.16)
                time.sleep(0.4)
            end(cluster, *cluster.names[:2])
            time.sleep(1.5)
            cluster.start_missing()
        trial.assert_safe()
        trial.assert_healed()


def test_leaders_die_while_every_node_has_half_the_processor_that_it_needs(tmp_path):
    traffic = Platoons(tmp_path, seconds=24, count=12)
    with Cluster(tmp_path, traffic.city, nodes=3) as cluster:

        def pids():
            return [cluster.pid(node) for node in cluster.names]

        with Trial(cluster, traffic) as trial:
            trial.at(1)
            used = sum(map(cpu_s, pids()))
            trial.at(3)
            share = (sum(map(cpu_s, pids())) - used) / 2 / len(cluster.names) / 2
            for victim in cluster.names:
                starve(pids(), share, seconds=1)
                survivors = [pid for pid in pids() if pid != cluster.pid(victim)]
                end(cluster, victim)
                starve(survivors, share, seconds=1.2)
                cluster.run("up")
        trial.assert_promises_kept()
    trial.assert_healed_within(CALM_S)
    assert any(one["stale"] or one["latency_ms"] is None for one in trial.record.deliveries)
