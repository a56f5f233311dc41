"""What each release left on disk is opened by this program. freezing.py says how each cluster came to be."""

import json
import shutil
import socket
import subprocess
import threading
import time
from contextlib import suppress

import convoy
import pytest
from kept_records import stored_by
from liars import states
from platoons import Platoons
from releases import each_release_that_left, start_upgraded, thawed, upgrade
from rig import PROGRAM, eventually
from trial import Trial, flagged_vehicles


def start_alone(cluster, node):
    command = [PROGRAM, "node", "--dir", cluster.dir, "--name", node]
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


def assert_still_flagged_in(traffic, cluster, flagged):
    with Trial(cluster, traffic) as trial:
        pass
    trial.assert_safe()
    trial.assert_every_liar_caught()
    stamps = trial.record.stamps()
    assert all(stamp["flags"] and stamp["trust"] < 0.5 for liar in flagged for stamp in stamps[liar])


@pytest.mark.parametrize("stop", ["stopped", "cut_off"])
@each_release_that_left("stopped")
def test_an_upgrade_keeps_every_flag(tmp_path, version, stop):
    with thawed(version, stop, tmp_path) as cluster:
        start_upgraded(cluster)
        assert flagged_vehicles(cluster) >= set(cluster.facts.flagged) >= {"hider0", "inventor0"}
        traffic = Platoons(tmp_path, seconds=20, count=8, spare_s=0)
        assert_still_flagged_in(traffic, cluster, cluster.facts.flagged)


@each_release_that_left("town")
def test_power_cuts_during_the_migration_change_no_dossier_flag_or_region(tmp_path, version):
    with thawed(version, "town", tmp_path) as cluster:
        before = cluster.facts.stored
        for node in cluster.names:
            for milliseconds in range(60):
                process = start_alone(cluster, node)
                time.sleep(milliseconds / 1000)
                process.kill()
                process.communicate()
        start_upgraded(cluster)
        after = stored_by(cluster, before["dossiers"])
    assert (after["regions"], after["flags"]) == (before["regions"], before["flags"])
    # Shown trust is rounded down to a step, under a version of its own.
    for name, (number, trust, flags) in after["dossiers"].items():
        was = before["dossiers"][name]
        assert [number, trust, flags] == was or (number > was[0] and was[1] - 0.1 < trust <= was[1]), name
        assert flags == was[2], name


def hang_up_on_everyone(server):
    """As a node before 0.6.0 does on a greeting that it can't read."""
    with suppress(OSError):
        while True:
            with server.accept()[0] as call:
                call.recv(4096)


@each_release_that_left("greeting")
def test_a_mixed_cluster_refuses_to_link_and_says_why(tmp_path, version):
    with thawed(version, "greeting", tmp_path) as cluster:
        ports = [cluster.facts.base_port, cluster.facts.base_port + 1]
        with socket.create_server(("127.0.0.1", ports[1])) as older, start_alone(cluster, "n0") as newer:
            threading.Thread(target=hang_up_on_everyone, args=(older,), daemon=True).start()
            try:
                eventually(lambda: "runs another release" in cluster.run("status", check=False).stdout)
                with socket.socket() as call:
                    eventually(lambda: call.connect_ex(("127.0.0.1", ports[0])) == 0)
                    call.sendall(bytes.fromhex(cluster.facts.greeting))
                    call.settimeout(10)
                    assert call.recv(4096) == b""
            finally:
                newer.terminate()
                older.shutdown(socket.SHUT_RDWR)
            [said] = [line for line in newer.stderr if "refused n1" in line]
        assert "runs another release" in said and "Stop every node" in said
        start_upgraded(cluster)


@pytest.mark.parametrize("emptied", [False, True])
@each_release_that_left("two_liars")
def test_an_upgrade_that_was_undone_can_be_made_again(tmp_path, version, emptied):
    with thawed(version, "two_liars", tmp_path) as cluster:
        later = shutil.move(cluster.dir, tmp_path / "later")
        shutil.copytree(tmp_path / "earlier", cluster.dir)
        start_upgraded(cluster)
        cluster.settle()
        cluster.run("down")
        if emptied:
            shutil.rmtree(cluster.dir)
        shutil.copytree(later, cluster.dir, dirs_exist_ok=True)  # As `tar x` or `cp -a` puts files back.
        start_upgraded(cluster)
        assert flagged_vehicles(cluster) == {"hider", "inventor"}


@each_release_that_left("two_liars")
def test_an_upgrade_holds_only_the_flags_of_releases_that_held_them_all(tmp_path, version):
    with thawed(version, "two_liars", tmp_path) as cluster:
        upgrade(cluster)
        assert set(states(cluster).values()) == {"held" if version <= "0.3.0" else "open"}
        convoy.assert_liars_remembered(cluster)


@each_release_that_left("revoked")
def test_a_vehicle_that_was_revoked_before_the_upgrade_is_shown_revoked(tmp_path, version):
    with thawed(version, "revoked", tmp_path) as cluster:
        upgrade(cluster)
        assert json.loads(cluster.run("dossier", "w1", "--json").stdout)["revoked"]
