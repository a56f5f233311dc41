"""Whatever happens to one disk, the flags survive. Past that, the cluster stops and asks for an operator."""

import resource
import shutil

import convoy
import pytest
from liars import assert_no_weight_for
from rig import Cluster, eventually


def data(cluster, node):
    return cluster.folder(node) / "data"


def delete(folder, _):
    shutil.rmtree(folder)


def roll_back(folder, older):
    shutil.rmtree(folder)
    shutil.copytree(older, folder)


def scramble(folder, _):
    for file in folder.iterdir():
        file.write_bytes(bytes(byte ^ 0x5A for byte in file.read_bytes()))


@pytest.mark.parametrize("harm", [delete, roll_back, scramble])
def test_a_node_that_returns_with_a_bad_disk_catches_up(trio, tmp_path, harm):
    leader = trio.segment("road-0")["leader"]
    older = shutil.copytree(data(trio, leader), tmp_path / "older")
    convoy.catch_liars(trio)
    trio.run("down")
    harm(data(trio, leader), older)
    trio.run("up")
    trio.kill(next(node for node in trio.names if node != leader))
    convoy.assert_liars_remembered(trio)
    assert ("can't be used" in (trio.folder(leader) / "log").read_text()) == (harm is scramble)


def test_a_full_disk_takes_its_replicas_out_and_they_return_once_it_has_room(trio):
    leader = trio.segment("road-0")["leader"]
    resource.prlimit(trio.pid(leader), resource.RLIMIT_FSIZE, (8192, resource.RLIM_INFINITY))
    convoy.catch_liars(trio)
    assert trio.node(leader)["state"] == "out"
    assert all(entry["leader"] not in (None, leader) for entry in trio.status()["segments"])
    assert "its disk has failed" in trio.run("status").stdout

    resource.prlimit(trio.pid(leader), resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    trio.settle()
    convoy.assert_liars_remembered(trio)


def test_a_full_disk_still_shows_once_its_regions_have_gone_on_without_it(tmp_path, city):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        resource.prlimit(cluster.pid("n0"), resource.RLIMIT_FSIZE, (8192, resource.RLIM_INFINITY))
        convoy.catch_liars(cluster)
        eventually(lambda: all("n0" not in one["replicas"] for one in cluster.status()["segments"]))
        assert cluster.node("n0")["state"] == "out"

        resource.prlimit(cluster.pid("n0"), resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        eventually(lambda: all("n0" in one["replicas"] for one in cluster.status()["segments"]))


def test_two_blank_disks_stop_for_an_operator_who_vouches(trio):
    convoy.catch_liars(trio)
    trio.run("down")
    for node in ("n0", "n1"):
        shutil.rmtree(data(trio, node))
    result = trio.run("up", check=False)
    assert result.returncode == 2 and "blank disks" in result.stderr and "vouch" in result.stderr

    trio.run("vouch", "--all-stuck", "--reason", "both cabinets were flooded")
    trio.settle()
    assert_no_weight_for(trio)


def test_a_served_region_can_not_be_vouched_for(trio):
    result = trio.run("vouch", "--region", "r0", "--reason", "just in case", check=False)
    assert result.returncode == 1 and "being served" in result.stdout


def test_a_blank_disk_is_never_a_first_start(tmp_path, city):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        cluster.run("down")
        shutil.rmtree(data(cluster, "n0"))
        assert cluster.run("up", "--timeout", 2, check=False).returncode == 2
        eventually(lambda: cluster.node("n0")["state"] == "recovering")
        assert {entry["leader"] for entry in cluster.status()["segments"]} == {None}
