"""Old disks, and regions that have lost every copy."""

import shutil
import subprocess
import time

import convoy
import pytest
from client_kit import enrol, kit, next_scene
from machines import Machines
from open_bug import with_control
from rig import Cluster, eventually
from trial import copy_disk, end, swap_disk


def restart(cluster):
    cluster.run("up")
    cluster.settle()


def grow(cluster, count):
    for index in range(len(cluster.names), count):
        cluster.names.append(f"n{index}")
        cluster.run("nodes add", f"n{index}", "--backups-destroyed")
    restart(cluster)


def members(cluster):
    return {node for region in cluster.status()["regions"] for node in region["replicas"]}


def alarmed(cluster):
    return [region["region"] for region in cluster.status()["regions"] if region["alarms"]]


@pytest.mark.parametrize("trigger", [False, True])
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
        cluster.run("vouch", "--all-stuck", "--reason", "five cabinets burnt out")
        assert cluster.status()["regions"][0]["leader"], cluster.run("status", check=False).stdout


@pytest.mark.parametrize("trigger", [False, True])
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


@pytest.mark.parametrize("trigger", [False, True])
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


def grow_after_an_image(cluster):
    """Gives a copy of the only node's machine, and then adds two more."""
    cluster.stop("n0")
    image = shutil.copytree(cluster.machine("n0"), cluster.dir.parent / "image")
    cluster.start("n0")
    cluster.settle()
    for node in ("n1", "n2"):
        cluster.run("nodes add", node, "--backups-destroyed")
        cluster.deploy(node)
        cluster.start(node)
    eventually(lambda: {region["working"] for region in cluster.status()["regions"]} == {3})
    return image


def start_only(cluster, image):
    cluster.stop("n0", "n1", "n2")
    shutil.rmtree(cluster.machine("n0"))
    image.rename(cluster.machine("n0"))
    cluster.start("n0")


def test_a_restored_first_machine_serves_no_vehicle_that_has_heard_of_the_others(tmp_path, city):
    with Machines(tmp_path, city, nodes=1) as cluster:
        key = enrol(cluster, tmp_path)
        image = grow_after_an_image(cluster)
        with kit.Client(key) as client:
            assert next_scene(client, east=200)
        start_only(cluster, image)
        with kit.Client(key) as client:
            assert next_scene(client, east=2250, tries=20) is None
            # The command brings the newer cluster file, in which the node is no longer alone.
            eventually(lambda: "until it hears from n1, n2" in cluster.run("status", check=False).stdout)
            assert next_scene(client, east=2250, tries=10) is None
            for node in ("n1", "n2"):
                cluster.start(node)
            assert next_scene(client, east=2250)
        assert alarmed(cluster) == []


def test_a_restored_first_machine_leads_nothing_while_a_node_that_it_never_knew_runs(tmp_path, city):
    with Machines(tmp_path, city, nodes=1) as cluster:
        image = grow_after_an_image(cluster)
        cluster.settle()
        eventually(lambda: time.time() - max(file.stat().st_mtime for file in image.rglob("*")) > 3)
        cluster.stop("n0", "n1")
        shutil.rmtree(cluster.machine("n0"))
        (image / "log").unlink()
        image.rename(cluster.machine("n0"))
        cluster.start("n0")
        log = cluster.machine("n0") / "log"
        eventually(lambda: "now on version" in log.read_text(), timeout=10)
        assert "leads, in epoch" not in log.read_text()
        cluster.start("n1")
        cluster.settle()
        assert alarmed(cluster) == []


@with_control("RS3: nothing that reaches the node shows that the cluster has grown")
def test_a_restored_first_machine_serves_no_vehicle_that_knows_only_of_it(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=1) as cluster:
        key = enrol(cluster, tmp_path)
        image = grow_after_an_image(cluster)
        cluster.settle()
        if not trigger:
            shutil.copy(cluster.dir / "cluster", image)
        start_only(cluster, image)
        with kit.Client(key) as client:
            # A slow start must not pass for a mended bug.
            assert next_scene(client, tries=300 if trigger else 30) is None


@pytest.mark.parametrize("size", [1, 2])
def test_a_cluster_of_one_or_two_stays_that_size(tmp_path, city, size):
    """So no image of its machines is from before there were others."""
    with Cluster(tmp_path, city, nodes=size) as cluster:
        for _ in ("as it was founded", "and with an heir"):
            before = (cluster.dir / "cluster").read_bytes()
            refused = cluster.run("nodes add", "more", check=False)
            assert refused.returncode == 2 and "stays that size" in refused.stderr
            assert (cluster.dir / "cluster").read_bytes() == before and not cluster.folder("more").exists()
            cluster.run("nodes replace", "n0", "--force", check=False)
