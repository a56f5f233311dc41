"""Regions that have one member, or had two."""

import json
import os
import shutil
import subprocess
import time

import pytest
from client_kit import enrol, kit, next_scene
from machines import Machines
from rig import eventually
from test_client_clock import SHIFTED_CLOCK, preloadable


def is_all_served(cluster):
    regions = json.loads(cluster.run("status", "--json", check=False).stdout)["regions"]
    return all(region["leader"] for region in regions)


def vouch(cluster):
    eventually(lambda: cluster.run("vouch", "--all-stuck", "--reason", "burnt", check=False).returncode == 0)
    eventually(lambda: is_all_served(cluster))


def stop_and_enrol(cluster, folder, enrols_during_the_outage):
    if not enrols_during_the_outage:
        enrol(cluster, folder)
    cluster.stop(*cluster.names)
    if enrols_during_the_outage:
        enrol(cluster, folder)


@pytest.mark.parametrize("trigger", [False, True])
def test_an_enrolment_during_an_outage_does_not_undo_a_vouch(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        stop_and_enrol(cluster, tmp_path, trigger)
        cluster.start("n0")
        vouch(cluster)
        cluster.run("nodes replace", "n1")
        time.sleep(2)
        assert is_all_served(cluster)


@pytest.mark.parametrize("trigger", [False, True])
def test_an_enrolment_during_an_outage_does_not_stop_a_node_that_is_given_a_second(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=1) as cluster:
        stop_and_enrol(cluster, tmp_path, trigger)
        cluster.start("n0")
        cluster.settle()
        cluster.run("nodes add", "n1", "--backups-destroyed")
        time.sleep(2)
        assert is_all_served(cluster)


@pytest.mark.parametrize("trigger", [False, True])
def test_scenes_are_whole_once_the_node_that_a_vouch_passed_over_is_running(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=2) as cluster:
        key = enrol(cluster, tmp_path)
        cluster.stop("n1")
        vouch(cluster)
        for node in ("n2", "n3"):
            cluster.run("nodes add", node, "--backups-destroyed")
            cluster.deploy(node)
            cluster.start(node)
        eventually(lambda: {region["working"] for region in cluster.status()["regions"]} == {3})
        cluster.run("nodes drain", "n1")
        shutil.copy(cluster.dir / "cluster", cluster.machine("n1"))
        if trigger:
            shutil.rmtree(cluster.folder("n1") / "data")
        cluster.start("n1")
        cluster.settle()
        with kit.Client(key) as client:
            eventually(lambda: not next_scene(client).truncated, timeout=10)


def add_node(cluster, name, clock_shift_s):
    library = preloadable(cluster.dir.parent, SHIFTED_CLOCK)
    clock = {"LD_PRELOAD": str(library), "SHIFT": str(clock_shift_s)}
    command = [cluster.program, "nodes", "add", name, "--backups-destroyed", "--dir", cluster.dir]
    subprocess.run(command, env=os.environ | clock, check=True)


def test_an_operators_slow_clock_does_not_stop_a_node_that_is_given_a_second(tmp_path, city):
    with Machines(tmp_path, city, nodes=1) as cluster:
        add_node(cluster, "n1", clock_shift_s=-3600)
        time.sleep(2)
        assert is_all_served(cluster)


def test_an_operators_fast_clock_does_not_let_a_restored_node_lead_on(tmp_path, city):
    with Machines(tmp_path, city, nodes=1) as cluster:
        cluster.stop("n0")
        image = shutil.copytree(cluster.machine("n0"), tmp_path / "image")
        cluster.start("n0")
        cluster.settle()
        add_node(cluster, "n1", clock_shift_s=3600)
        cluster.stop("n0")
        shutil.rmtree(cluster.machine("n0"))
        image.rename(cluster.machine("n0"))
        cluster.start("n0")
        eventually(lambda: "until it hears from n1" in cluster.run("status", check=False).stdout, timeout=10)
