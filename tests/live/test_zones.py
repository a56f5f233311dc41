"""Nodes are given zones, and the cluster says what the loss of each would stop."""

import pytest
from browser import console, open_page
from platoons import Platoons
from rig import BASE_PORT, Cluster, eventually, harborline
from test_monitoring import get
from trial import end
from zones import most_in_a_zone, zones_by_node


@pytest.fixture(scope="module")
def road(tmp_path_factory):
    return Platoons(tmp_path_factory.mktemp("road"), seconds=1, count=3, lies=False).city


def would_stop(cluster):
    return {zone["zone"]: zone["loss_would_stop"] for zone in cluster.status()["zones"]}


def init(folder, road, text, **options):
    (folder / "nodes.csv").write_bytes(text.encode())
    arguments = "--city", road, "--nodes-file", folder / "nodes.csv", "--dir", folder / "cluster"
    return harborline("init", *arguments, **options)


def test_a_nodes_file_gives_zones_however_it_was_saved(tmp_path, road):
    cells = ['"Hall #1"', "Süd", " süd ", '"hall  #1"', "Quay # the new one", "N/A"]
    rows = (f"127.0.0.1;{BASE_PORT + index};n{index};{zone}\r\n" for index, zone in enumerate(cells))
    said = init(tmp_path, road, "\ufeffAddress;Port;Name;Zone\r\n" + "".join(rows)).stderr
    assert "no zone" in said and "n5" in said and "would stop" not in said
    zones = zones_by_node(Cluster(tmp_path, road, 6).status())
    assert list(zones.values()) == ["Hall #1", "Süd", "Süd", "Hall #1", "Quay", None]


@pytest.mark.parametrize("zone, cause", [("Hall #1", "in quotes"), ("z" * 81, "80 bytes")])
def test_a_zone_that_can_not_be_read_is_refused_with_its_line(tmp_path, road, zone, cause):
    refusal = init(tmp_path, road, f"name,address,zone\nn0,10.0.0.1,{zone}\n", check=False)
    assert refusal.returncode != 0 and "nodes.csv:2" in refusal.stderr and cause in refusal.stderr


def test_two_zones_are_said_to_be_too_few(tmp_path, road):
    arguments = "--city", road, "--nodes", 6, "--zones", 2, "--base-port", BASE_PORT, "--dir", tmp_path / "c"
    assert "would stop regions" in harborline("init", *arguments).stderr


def test_a_running_cluster_is_given_zones_and_then_says_which_one_it_could_not_spare(tmp_path, road):
    names = {"a": ["n0", "n1", "n2"], "b": ["n3", "n4", "n5"], '<b>"c"': ["n6", "n7"]}
    with Cluster(tmp_path, road, nodes=8) as cluster:
        assert cluster.status()["zones"] == []
        cluster.run("nodes zone", *(f"{node}={zone}" for zone, nodes in names.items() for node in nodes))
        cluster.run("nodes add", "n8", "--zone", '<B>"C"')
        cluster.run("up")
        cluster.settle()
        assert zones_by_node(cluster.status())["n8"] == '<b>"c"'
        assert most_in_a_zone(cluster.status()) == 2
        assert would_stop(cluster) == dict.fromkeys(names, [])

        end(cluster, *names["a"])
        eventually(lambda: all(region["leader"] for region in cluster.status()["regions"]))
        stops = would_stop(cluster)
        assert stops["a"] == [] and stops["b"] and stops['<b>"c"']
        assert ", ".join(stops["b"]) in cluster.run("status").stdout

        def metric(zone):
            name = f'harborline_regions_needing_zone{{zone="{zone}"}} '
            pages = (get(cluster, f"n{node}", "/metrics")[1] for node in range(3, 9))
            return sum(int(page.split(name)[1].split()[0]) for page in pages)

        eventually(lambda: (metric("a"), metric("b")) == (0, len(stops["b"])), timeout=10)
        assert metric(r"<b>\"c\"") > 0
        with console(cluster.dir) as address, open_page(address) as page:
            page.click('<b>"c"')
            page.shows("panel", "n6, n7, n8")
