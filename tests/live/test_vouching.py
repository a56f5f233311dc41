"""`vouch` goes on from the newest copy that the operator can reach, or refuses."""

import resource
import shutil
import subprocess
import time

import convoy
from liars import assert_no_weight_for, catch, states
from network import WiredCluster
from restarts import epochs, led_by_old_disks, outrun_old_disks, restart, started, whichever_is_ahead
from rig import PROGRAM, Cluster, eventually
from test_open_vouched_forks import standing
from trial import copy_disk, end, flagged_vehicles, forget_rows, swap_disk


def test_a_vouch_takes_the_newest_copy_from_a_full_disk(tmp_path, city):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        cluster.settle()
        road = cluster.segment("road-0")
        leader, follower, full, *standbys = road["replicas"]
        end(cluster, *standbys)
        convoy.catch_liars(cluster)
        resource.prlimit(cluster.pid(full), resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
        cluster.run("flags confirm", "hider-1", "--reason", "on camera", check=False)
        eventually(lambda: cluster.node(full)["state"] == "out")
        end(cluster, leader, follower)
        with started(cluster, standbys):
            cluster.run("vouch", "--all-stuck", "--reason", "two cabinets burnt out")
            assert flagged_vehicles(cluster) == {"hider", "inventor"}


def test_a_node_that_is_cut_off_gets_no_vouch_for_a_served_region(tmp_path, city):
    with WiredCluster(tmp_path, city, nodes=4) as cluster:
        with cluster.split(["n3"], cluster.others("n3")):
            eventually(lambda: "n3: hears no leader" in cluster.run("status", check=False).stdout)
            eventually(lambda: all(one["leader"] not in (None, "n3") for one in cluster.status()["regions"]))
            for region in cluster.status()["regions"]:
                refused = cluster.run("vouch", "--region", region["region"], "--reason", "told", check=False)
                assert refused.returncode == 1 and "being served" in refused.stdout


def test_a_region_with_no_copy_left_begins_again_with_one_vouch_and_its_liars_flags(trio):
    convoy.catch_liars(trio)
    trio.run("flags confirm", "hider-1", "--reason", "on camera")
    trio.run("down")
    for node in trio.names:
        shutil.rmtree(trio.folder(node) / "data")
    assert trio.run("up", "--timeout", 2, check=False).returncode == 2

    trio.run("vouch", "--all-stuck", "--reason", "every disk is lost")
    trio.settle()
    assert states(trio)["hider-1"] == "confirmed"
    assert_no_weight_for(trio)
    catch(trio, ["newcomer"], lie=lambda truck, second: [] if second > 8 else [truck], seconds=13, east=1250)


@whichever_is_ahead
def test_a_vouch_waits_for_a_node_that_is_starting_with_the_only_copy_of_a_flag(tmp_path, city, ahead):
    with Cluster(tmp_path, city, nodes=4) as cluster:
        late, *restored = cluster.segment("road-0")["replicas"]
        end(cluster, *cluster.names)
        copies = {node: copy_disk(cluster, node) for node in restored}
        cluster.run("up") if ahead == "unforced" else restart(cluster)
        if ahead == "member":
            outrun_old_disks(cluster)
        convoy.catch_liars(cluster)
        members_epochs = epochs(cluster)
        end(cluster, *cluster.names)
        forget_rows(cluster)
        for node in restored:
            swap_disk(cluster, node, copies[node])
        with led_by_old_disks(cluster, restored, ahead, members_epochs):
            command = [PROGRAM, "vouch", "--dir", cluster.dir, "--all-stuck", "--reason", "only copies"]
            vouch = subprocess.Popen(command)
            time.sleep(0.5)
            with started(cluster, [late]):
                vouch.wait()
                cluster.run("status", "--wait", 10, check=False)
                assert_no_weight_for(cluster)
                # Either history may win, and the other is kept aside.
                assert list(cluster.dir.glob("nodes/*/data/superseded-*"))


def test_one_vouch_is_enough_though_other_regions_stay_stuck(trio):
    convoy.catch_liars(trio)
    trio.kill("n1", "n2")
    vouch = trio.run("vouch", "--region", "r0", "--reason", "two cabinets burnt out")
    assert "r0: served again" in vouch.stdout and "on probation" in vouch.stdout
    assert "r0" not in trio.run("vouch", "--all-stuck", "--reason", "two cabinets burnt out").stdout
    assert_no_weight_for(trio)


def test_a_vehicle_that_is_enrolled_after_a_vouch_is_spared_the_probation(trio, tmp_path):
    def first_trust(name):
        scenes = standing(trio, name, 250, 2).finish()["scene"]
        return [one["trust"] for scene in scenes for one in scene["vehicles"] if one["vehicle"] == name][-1]

    def enrol(name):
        trio.run("enrol", name, "--out", tmp_path / "keys")

    trio.kill("n0")
    eventually(lambda: all(one["leader"] for one in trio.status()["regions"]))
    enrol("before")
    trio.kill("n1")
    trio.run("vouch", "--all-stuck", "--reason", "two cabinets burnt out")
    trio.run("up")
    enrol("after")
    assert (first_trust("before"), first_trust("after")) == (None, 0.9)
