"""Open bugs of old disks, and of regions that have lost every copy."""

import shutil
import subprocess
import time

import convoy
from open_bug import with_control
from rig import Cluster, eventually
from trial import copy_disk, end, swap_disk


def restart(cluster):
    cluster.run("up")
    cluster.settle()


def grow(cluster, count):
    for index in range(len(cluster.names), count):
        cluster.names.append(f"n{index}")
        cluster.run("nodes add", f"n{index}")
    restart(cluster)


def members(cluster):
    return {node for region in cluster.status()["regions"] for node in region["replicas"]}


def alarmed(cluster):
    return [region["region"] for region in cluster.status()["regions"] if region["alarms"]]


@with_control("RS1: a former member names nodes that are revoked, so the region can't begin again")
def test_a_region_whose_machines_were_all_replaced_begins_again(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=6) as cluster:
        cluster.settle()

        def holders():
            return set(cluster.status()["regions"][0]["replicas"])

        lost = holders()
        if trigger:  # The spare stands in for a while.
            cluster.run("nodes drain", max(lost))
            eventually(lambda: max(lost) not in holders())
            cluster.run("nodes restore", max(lost))
            eventually(lambda: holders() == lost)
            cluster.settle()
        end(cluster, *lost)
        for node in sorted(lost):
            cluster.run("nodes replace", node, "--force")
        cluster.run("up", "--timeout", 3, check=False)
        for _ in range(2):
            cluster.run("vouch", "--all-stuck", "--reason", "five cabinets burnt out", check=False)
        assert cluster.status()["regions"][0]["leader"], cluster.run("status", check=False).stdout


@with_control("RS2: an old disk and a former member's blank one elect a second leader")
def test_a_backup_from_a_cluster_of_two_needs_no_operator(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=2) as cluster:
        end(cluster, "n0")
        backup = copy_disk(cluster, "n0")
        grow(cluster, 5)
        for node in ("n0", "n1"):
            cluster.run("nodes drain", node)
        eventually(lambda: members(cluster) == {"n2", "n3", "n4"})
        cluster.settle()
        if trigger:
            end(cluster, "n1")
            swap_disk(cluster, "n1")
            restart(cluster)
        end(cluster, "n0")
        swap_disk(cluster, "n0", backup)
        cluster.run("up")
        time.sleep(4)
        assert alarmed(cluster) == []


@with_control("RS3: a node restored with its cluster file, from when it was alone, leads by itself")
def test_a_whole_backup_of_the_first_node_gives_no_liar_its_weight(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        convoy.drive_honestly(cluster, seconds=1).finish()
        end(cluster, "n0")
        backup = shutil.copytree(cluster.dir, tmp_path / "backup")
        grow(cluster, 3)
        eventually(lambda: {region["working"] for region in cluster.status()["regions"]} == {3})
        convoy.catch_liars(cluster)
        if not trigger:
            shutil.copy(cluster.dir / "cluster", backup / "cluster")
        drive = convoy.drive_honestly(cluster, seconds=9)
        drive.wait_until(1)
        end(cluster, *cluster.names)
        nodes = []
        try:
            for node, folder, second in (("n0", backup, 1), ("n1", cluster.dir, 4), ("n2", cluster.dir, 4)):
                drive.wait_until(second)
                nodes.append(subprocess.Popen([cluster.program, "node", "--dir", folder, "--name", node]))
            scenes = drive.finish()["scene"]
            stamps = [one for scene in scenes for one in scene["vehicles"] if one["vehicle"] == "hider"]
            assert (max(one["trust"] or 0 for one in stamps) < 0.5, alarmed(cluster)) == (True, [])
        finally:
            for process in nodes:
                process.kill()
                process.wait()
