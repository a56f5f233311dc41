"""Open bugs of an operator who is on a link of 10 Mbit/s. Each has a page in journal/."""

import json
import time

import convoy
import pytest
from network import WiredCluster, shell
from sketch import Sketch, Thing, ring


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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


@open_bug("TO4: a command ends while it is still sending the cluster file, so no node ever gets it")
def test_a_revocation_reaches_the_nodes_over_a_slow_uplink(tmp_path, city, rate="10mbit"):
    add_buildings(city, 90000)  # A cluster file of 3.4 MB, which takes 3 s to send once.
    with WiredCluster(tmp_path, city, nodes=5) as cluster:
        cluster.run("enrol", "car", "--out", tmp_path)
        limit("switch", rate)
        cluster.run("revoke", "--vehicle", "car", check=False)
        time.sleep(5)
        status = cluster.status()
    assert {node["cluster_version"] for node in status["nodes"]} == {status["cluster_version"]}


@open_bug("TO7: `operators add` overwrites the directory's key with one that no node has heard of")
def test_changing_the_directorys_own_key_does_not_lock_it_out(tmp_path, city, rate="10mbit"):
    add_buildings(city, 90000)
    with WiredCluster(tmp_path, city, nodes=5) as cluster:
        limit("switch", rate)
        cluster.run("operators add", "maria", "--out", cluster.dir, check=False)
        time.sleep(5)
        shell("tc qdisc delete dev switch root")
        status = cluster.run("status", "--wait", 5, check=False)
    assert status.returncode == 0, status.stderr


def street_of_liars():
    """At each of nine places, one of five vehicles invents pedestrians."""
    vehicles = []
    for east in range(-400, 401, 100):
        party = ring(5, (east, 0), fields={"range": 45})
        phantoms = [Thing("pedestrian", (east + right, up)) for right in (-5, 5) for up in (-4, 4)]
        party[0].tells = lambda second, seen, phantoms=phantoms: seen + phantoms
        for vehicle in party:
            vehicle.name += f"at{east}"
        vehicles += party
    return Sketch(vehicles, seconds=5, roads={"main": [(-450, 0), (450, 0)]})


@open_bug("TO5: an answer that takes over 1.5 s to arrive is thrown away, whatever --timeout says")
def test_the_audit_is_exported_over_a_slow_link(tmp_path, city, rate="10mbit"):
    street, reports = street_of_liars(), tmp_path / "reports.jsonl"
    city.write_text(json.dumps(street.city()))
    reports.write_text("".join(json.dumps(report) + "\n" for report in street.reports()))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        flags = len(cluster.drive(reports, tmp_path / "log.jsonl").finish()["flag"])
        for _ in range(1500 // flags):  # Long reasons stand for a long history: 3 MB, or 2.5 s of the link.
            cluster.run("flags hold", "--open", "--reason", "x" * 2000)
        for node in cluster.names:
            with cluster._spaces[node].entered():
                limit("cable", rate)
        audit = cluster.run("audit", "--timeout", 12, "--out", tmp_path / "audit.csv", check=False)
    assert audit.returncode == 0, audit.stderr
