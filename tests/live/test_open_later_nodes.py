"""A restore that has never heard of a node."""

import time

import pytest
from machines import Machines
from test_backup import back_up, keep_only_the_authority, restore

STOPS_WITHIN_S = 10


@pytest.mark.parametrize("trigger", [False, True])
def test_an_old_node_stops_once_it_reaches_the_restored_cluster(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        backup, _ = back_up(cluster)
        cluster.replace("n2")
        cluster.settle()
        if not trigger:
            backup, _ = back_up(cluster, "later")
        cluster.stop(*cluster.names)
        keep_only_the_authority(cluster)
        restore(cluster, backup, {"a": 0, "b": 1, "c": 10})
        cluster.start("n2")
        old = cluster.processes["n2"]
        deadline = time.monotonic() + STOPS_WITHIN_S
        while old.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
        assert old.poll() is not None
