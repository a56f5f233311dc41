"""Open bugs of the quorum guards."""

import json
import signal
import time
from contextlib import nullcontext

from network import WiredCluster
from open_bug import with_control
from rig import Cluster


def unserved(cluster):
    return [region["region"] for region in cluster.status()["regions"] if not region["leader"]]


@with_control("RD1: a revocation that the guard lets through stops regions for good")
def test_a_revocation_without_force_stops_no_region(tmp_path, city, trigger):
    """It takes a revocation between two moves that are half a second apart, so it is tried a few times."""
    began = time.monotonic()
    for attempt in range(4 if trigger else 1):
        with Cluster(tmp_path / str(attempt), city, nodes=4) as cluster:
            cluster.settle()
            cluster.run("nodes drain", "n0")
            cluster.run("revoke", "--node", "n3")
            if not trigger:
                cluster.settle()
            deadline = time.monotonic() + 8
            while cluster.run("revoke", "--node", "n1", check=False).returncode == 2:
                if time.monotonic() > deadline:
                    break
            time.sleep(2)
            if unserved(cluster):
                time.sleep(5)
            assert not unserved(cluster)
        if time.monotonic() - began > 40:
            break


@with_control("RD2: the wait returns 0 while two followers can't reach each other")
def test_a_node_may_go_once_the_wait_has_returned_0(tmp_path, city, trigger):
    roads = json.loads(city.read_text())
    city.write_text(json.dumps(roads | {"features": roads["features"][:1]}))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        time.sleep(3)  # For the region to reach the leader that it prefers.
        leader = cluster.segment("road-0")["leader"]
        one, other = cluster.others(leader)
        with cluster.split([one], [other]) if trigger else nullcontext():
            time.sleep(5)
            if cluster.run("status", "--wait", 3, check=False).returncode == 0:
                cluster.signal(leader, signal.SIGTERM)
                time.sleep(5)
                assert not unserved(cluster)
