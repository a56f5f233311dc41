"""New roads for a cluster that is stopped, or only seems so."""

import json
import shutil

import convoy
import pytest
from rig import Cluster
from trial import end, paused


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_stopped_cluster_takes_new_roads_without_a_drained_nodes_folder(tmp_path, trigger):
    city = convoy.write_city(tmp_path / "city.geojson")
    with Cluster(tmp_path, city, nodes=4) as cluster:
        cluster.run("nodes drain", "n3")
        cluster.settle()
        cluster.run("down")
        if trigger:
            shutil.rmtree(cluster.folder("n3"))
        streets = json.loads(city.read_text())
        streets["features"][5]["geometry"]["coordinates"][-1][1] += 0.001
        city.write_text(json.dumps(streets))
        published = cluster.run("publish", "--city", city, check=False)
    assert published.returncode == 0, published.stderr


def test_a_drained_node_that_runs_on_without_its_folder_is_not_stopped(tmp_path, city):
    with Cluster(tmp_path, city, nodes=4) as cluster:
        cluster.run("nodes drain", "n3")
        streets = json.loads(city.read_text())
        streets["features"][5]["geometry"]["coordinates"][-1][1] += 0.001
        city.write_text(json.dumps(streets))
        end(cluster, "n0", "n1", "n2")
        with paused(cluster, "n3"):
            moved = cluster.folder("n3").rename(tmp_path / "moved")
            refused = cluster.run("publish", "--city", city, check=False)
            moved.rename(cluster.folder("n3"))
    assert refused.returncode == 2 and "regions are served within reach" in refused.stderr
