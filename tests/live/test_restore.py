"""A node is restored from a backup that is older than all its fellow members."""

import json
import time

import convoy
import pytest
from rig import Cluster
from trial import copy_disk, end, flagged_vehicles, swap_disk


def restart(cluster):
    cluster.run("up")
    cluster.settle()


@pytest.fixture
def grown(tmp_path, city):
    """Six nodes that began as three, and n0's backup from then. n0 has no part in road-0's region now."""
    roads = json.loads(city.read_text())
    roads["features"] = roads["features"][2:] + roads["features"][:2]
    for region, road in enumerate(roads["features"]):
        road["properties"]["harborline_region"] = region
    city.write_text(json.dumps(roads))
    with Cluster(tmp_path, city, nodes=3) as cluster:
        end(cluster, "n0")
        cluster.backup = copy_disk(cluster, "n0")
        restart(cluster)
        for verb, node in [("add", "n3"), ("add", "n4"), ("replace", "n1"), ("replace", "n2"), ("add", "n5")]:
            cluster.run(f"nodes {verb}", node)
            restart(cluster)
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        yield cluster


def restore(cluster, copy):
    end(cluster, "n0")
    swap_disk(cluster, "n0", copy)
    restart(cluster)
    time.sleep(8)


def test_a_restored_node_recovers_by_itself(grown, from_backup=True):
    restore(grown, from_backup and grown.backup)
    assert grown.node("n0")["state"] == "up"


def test_a_vouch_does_not_put_a_served_region_back_to_a_backup(grown, from_backup=True):
    restore(grown, from_backup and grown.backup)
    grown.run("vouch", "--region", grown.segment("road-0")["region"], "--reason", "as advised", check=False)
    time.sleep(6)
    assert flagged_vehicles(grown) == {"hider", "inventor"}, grown.run("status").stdout
