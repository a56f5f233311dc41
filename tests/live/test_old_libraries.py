"""Vehicles with the library or the key of an earlier release. See test_upgrade.py for HARBORLINE_RELEASED."""

from pathlib import Path

import convoy
import pytest
from client_kit import enrol, output_of, start_python
from rig import PROGRAM, Cluster
from test_upgrade_steps import released, upgrade

COUNT_SCENES = """
import sys, time, harborline
with harborline.Client(sys.argv[1]) as client:
    scenes = 0
    for _ in range(20):
        client.submit(harborline.Report(time.time(), *map(float, sys.argv[2:]), heading=90, speed=0))
        scenes += bool(client.read(timeout=0.1))
        time.sleep(0.05)
print(scenes)
"""


def is_served(key, program):
    package = str(Path(program).parent / "python")
    return output_of(start_python(COUNT_SCENES, key, *convoy.lat_lon(1250, 0), PYTHONPATH=package)) != ["0"]


@pytest.mark.parametrize("trigger", [False, True])
def test_an_old_library_is_served_after_a_node_is_replaced(tmp_path, city, trigger):
    old = released("0.3.0")
    with Cluster(tmp_path, city, nodes=3) as cluster:
        if trigger:
            cluster.settle()
            cluster.run("nodes replace", "n2")
            cluster.run("up")
        assert is_served(enrol(cluster, tmp_path), old)


@pytest.mark.parametrize("trigger", [False, True])
def test_an_old_library_is_served_after_the_upgrade_of_a_cluster_that_once_replaced_a_node(
    tmp_path, city, trigger
):
    old = released("0.3.0")
    with Cluster(tmp_path, city, nodes=3, program=released("0.4.0")) as cluster:
        if trigger:
            cluster.settle()
            cluster.run("nodes replace", "n2")
            cluster.run("up")
            cluster.settle()
        key = enrol(cluster, tmp_path)
        upgrade(cluster)
        assert is_served(key, old)


@pytest.mark.parametrize("trigger", [False, True])
def test_the_upgrade_revokes_no_key_that_worked(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=3, program=released("0.3.0")) as cluster:
        key = enrol(cluster, tmp_path)
        backup = (cluster.dir / "vehicles.jsonl").read_bytes()
        cluster.run("rekey", "car", "--out", tmp_path)
        if trigger:
            (cluster.dir / "vehicles.jsonl").write_bytes(backup)
        upgrade(cluster)
        assert is_served(key, PROGRAM)
