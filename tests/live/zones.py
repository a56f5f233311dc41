"""A cluster on this machine whose nodes are divided into zones."""

from collections import Counter

from rig import Cluster


class ZonedCluster(Cluster):
    def __init__(self, folder, city, nodes, zones):
        super().__init__(folder, city, nodes)
        self._first_start += ["--zones", zones]


def zones_by_node(status):
    return {node["node"]: node["zone"] for node in status["nodes"]}


def most_in_a_zone(status):
    zones = zones_by_node(status)
    return max(max(Counter(map(zones.get, region["replicas"])).values()) for region in status["regions"])
