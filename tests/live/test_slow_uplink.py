"""Publishing a large cluster file over an operator's uplink of 10 Mbit/s."""

import json
import time

import convoy
from network import WiredCluster, shell


def limit(device, rate):
    shell(f"tc qdisc add dev {device} root tbf rate {rate} burst 32kb latency 50ms")


def add_buildings(city, count):
    def building(index):
        east, north = index % 300 * 10, 60 + index // 300 * 10
        corners = [(0, 0), (6, 0), (6, 6), (0, 6), (0, 0)]
        outline = [convoy.lat_lon(east + right, north + up)[::-1] for right, up in corners]
        return {"type": "Feature", "geometry": {"type": "Polygon", "coordinates": [outline]}}

    plan = json.loads(city.read_text())
    plan["features"] += map(building, range(count))
    city.write_text(json.dumps(plan))


def test_a_revocation_reaches_the_nodes_over_a_slow_uplink(tmp_path, city, rate="10mbit"):
    add_buildings(city, 90000)  # A cluster file of 3.4 MB, which takes 3 s to send once.
    with WiredCluster(tmp_path, city, nodes=5) as cluster:
        cluster.run("enrol", "car", "--out", tmp_path)
        limit("switch", rate)
        cluster.run("revoke", "--vehicle", "car", check=False)
        time.sleep(5)
        status = cluster.status()
    assert {node["cluster_version"] for node in status["nodes"]} == {status["cluster_version"]}


def test_a_large_new_map_reaches_the_nodes_over_a_slow_uplink(tmp_path, city, rate="10mbit"):
    with WiredCluster(tmp_path, city, nodes=5) as cluster:
        add_buildings(city, 90000)
        limit("switch", rate)
        cluster.run("publish", "--city", city, check=False)
        time.sleep(5)
        status = cluster.status()
    assert {node["cluster_version"] for node in status["nodes"]} == {status["cluster_version"]} == {2}


def test_a_revocation_travels_as_a_change_over_an_uplink_that_the_file_would_fill_for_minutes(tmp_path, city):
    add_buildings(city, 90000)
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        cluster.run("enrol", "car", "--out", tmp_path)
        limit("switch", "200kbit")
        assert "in use on 3 of 3 nodes" in cluster.run("revoke", "--vehicle", "car").stdout


def test_changing_the_directorys_own_key_does_not_lock_it_out(tmp_path, city, rate="10mbit"):
    add_buildings(city, 90000)
    with WiredCluster(tmp_path, city, nodes=5) as cluster:
        limit("switch", rate)
        cluster.run("operators add", "maria", "--out", cluster.dir, check=False)
        time.sleep(5)
        shell("tc qdisc delete dev switch root")
        status = cluster.run("status", "--wait", 5, check=False)
    assert status.returncode == 0, status.stderr
