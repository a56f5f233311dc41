"""The commands that say whether a node may go count a region's real quorum."""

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
