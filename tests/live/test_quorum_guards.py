"""The commands that say whether a node may go count a region's real quorum."""

import json
import signal
import time

from network import WiredCluster
from rig import Cluster, eventually


def test_a_third_node_of_five_is_neither_revoked_nor_replaced_while_two_are_dead(tmp_path, city):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        cluster.settle()
        cluster.kill("n3", "n4")
        eventually(lambda: all(region["working"] == 3 for region in cluster.status()["regions"]))
        for command in (["revoke", "--node", "n0"], ["nodes replace", "n0"]):
            refusal = cluster.run(*command, check=False)
            assert refusal.returncode == 2 and "of the 5 replicas" in refusal.stderr
        cluster.run("nodes replace", "n4")


def test_the_wait_after_a_drain_ends_only_once_the_node_has_no_replica(tmp_path, city):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        cluster.settle()
        cluster.run("nodes drain", "n0")
        assert "draining" not in cluster.run("status", "--wait", 60).stdout
        assert cluster.node("n0")["state"] == "drained"


def test_the_wait_does_not_end_while_a_node_that_answers_is_cut_off_from_its_peers(tmp_path, city):
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        def has_given_up():
            regions = cluster.status()["regions"]
            return all(region["troubles"] and region["leader"] in ("n0", "n1") for region in regions)

        with cluster.split(["n2"], ["n0", "n1"]):
            eventually(has_given_up)
            assert cluster.run("status", "--wait", 2, check=False).returncode == 1
        cluster.settle()


def unserved(cluster):
    return [region["region"] for region in cluster.status()["regions"] if not region["leader"]]


def test_a_node_that_will_be_one_of_two_is_not_revoked_while_a_drained_one_leaves(tmp_path, city):
    with Cluster(tmp_path, city, nodes=4) as cluster:
        cluster.settle()
        cluster.run("nodes drain", "n0")
        cluster.run("revoke", "--node", "n3")
        deadline = time.monotonic() + 60
        while not cluster.status()["settled"]:
            assert time.monotonic() < deadline
            assert cluster.run("revoke", "--node", "n1", check=False).returncode == 2
        assert not unserved(cluster)


def test_the_leader_may_go_only_while_its_followers_reach_each_other(tmp_path, city):
    roads = json.loads(city.read_text())
    city.write_text(json.dumps(roads | {"features": roads["features"][:1]}))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        time.sleep(3)  # For the region to reach the leader that it prefers.
        leader = cluster.segment("road-0")["leader"]
        one, other = cluster.others(leader)
        with cluster.split([one], [other]):
            time.sleep(1)  # What was heard just before the cut still counts.
            wait = cluster.run("status", "--wait", 3, check=False)
            assert wait.returncode == 1 and f"{one}: has no link with {other}" in wait.stdout
            refusal = cluster.run("revoke", "--node", leader, check=False)
            assert refusal.returncode == 2 and "reach each other" in refusal.stderr
        cluster.settle()
        cluster.signal(leader, signal.SIGTERM)
        eventually(lambda: cluster.segment("road-0")["leader"] in (one, other))
