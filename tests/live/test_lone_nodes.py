"""Nodes that go on answering vehicles when the cluster has left them behind."""

import shutil
import time
from contextlib import ExitStack

import convoy
import pytest
from client_kit import enrol, kit, next_scene
from forked_pair import forked
from machines import Machines
from network import WiredCluster
from open_bug import with_control
from rig import eventually
from trial import end, paused


@pytest.mark.parametrize("trigger", [False, True])
def test_scenes_are_marked_while_the_other_member_answers_beyond_a_cut(tmp_path, city, trigger):
    def answer(client, east, objects=()):
        client.submit(kit.Report(time.time(), *convoy.lat_lon(east, 0), 90, 0, objects))
        return client.read(timeout=0.1)

    def is_dropped_in_silence():
        answered = answer(beyond, 1250, [kit.Detection(10, 3, kit.Kind.PEDESTRIAN)])
        scene = answer(near, 1270)
        if not answered or not scene or scene.degraded or scene.truncated:
            return False
        return all(one.kind != kit.Kind.PEDESTRIAN for one in scene.objects)

    with WiredCluster(tmp_path, city, nodes=2) as cluster:
        keys = [enrol(cluster, tmp_path, name) for name in ("near", "beyond")]
        leader = cluster.segment("road-2")["leader"]
        with cluster.beside(leader), kit.Client(keys[1]) as beyond, cluster.beside("vehicles"):
            with kit.Client(keys[0]) as near:
                eventually(lambda: answer(beyond, 1250) and answer(near, 1270))
                with cluster.split([leader], [*cluster.others(leader), "vehicles"]):
                    eventually(lambda: (scene := answer(beyond, 1250)) and scene.degraded)
                    eventually(lambda: not answer(near, 1270))
                    if trigger:
                        vouch = ["--all-stuck", "--reason", "the leader is thought to be dead"]
                        eventually(lambda: cluster.run("vouch", *vouch, check=False).returncode == 0)
                        eventually(lambda: answer(near, 1270))
                    # Longer than any lease, so that one would have run out by the end.
                    deadline = time.monotonic() + 15
                    while time.monotonic() < deadline:
                        assert not is_dropped_in_silence()


@pytest.mark.parametrize("trigger", [False, True])
def test_a_vehicle_takes_no_scene_from_a_revoked_seed(tmp_path, city, trigger):
    heirs = ["n1", "n2", "n3"]
    with Machines(tmp_path, city, nodes=1) as cluster:
        cluster.stop("n0")
        stolen = shutil.copytree(cluster.machine("n0"), tmp_path / "stolen")
        cluster.start("n0")
        cluster.settle()
        for node in heirs:
            cluster.run("nodes add", node, "--backups-destroyed")
            cluster.deploy(node)
            cluster.start(node)
        cluster.settle()
        enrolled_before = enrol(cluster, tmp_path, "before")
        cluster.run("nodes drain", "n0")
        eventually(lambda: cluster.node("n0")["state"] == "drained", timeout=60)
        cluster.run("revoke", "--node", "n0")
        cluster.stop("n0")

        key = enrolled_before if trigger else enrol(cluster, tmp_path, "after")
        with kit.Client(key) as client:
            served = eventually(lambda: next_scene(client, east=200))
            cluster.stop(*heirs)
            shutil.rmtree(cluster.machine("n0"))
            stolen.rename(cluster.machine("n0"))
            cluster.start("n0")
            # A last scene of the first place may still be on its way.
            for _ in range(100):
                scene = next_scene(client, east=2250, tries=1)
                assert scene is None or scene.segment == served.segment
        with kit.Client(key) as restarted:
            assert next_scene(restarted, east=2250, tries=10) is None


def test_a_vehicle_that_is_being_served_learns_of_a_revocation_at_once(tmp_path, city):
    with Machines(tmp_path, city, nodes=4) as cluster:
        key = enrol(cluster, tmp_path)
        with kit.Client(key) as client:
            assert next_scene(client)
            kept = tmp_path / f"{key.name}.frames.contacts"
            assert not kept.exists()  # Every node is a seed.
            cluster.run("revoke", "--node", "n3", "--force")
            eventually(lambda: next_scene(client) and kept.exists(), timeout=10)


def test_a_vehicle_with_the_longest_name_keeps_what_it_learns_of_nodes(tmp_path, city):
    with Machines(tmp_path, city, nodes=4) as cluster:
        cluster.run("enrol", "\u00fc" * 40, "--out", tmp_path / "keys")
        [key] = (tmp_path / "keys").iterdir()
        with kit.Client(key) as client:
            assert next_scene(client)
            cluster.run("revoke", "--node", "n3", "--force")
            eventually(lambda: next_scene(client) and list(key.parent.glob("*.contacts")), timeout=10)


def test_frames_do_not_go_back_after_a_run_that_left_no_trace(tmp_path, city):
    def frames(client):
        return [scene.frame for _ in range(20) if (scene := next_scene(client, east=200, tries=1))]

    with WiredCluster(tmp_path, city, nodes=2) as cluster, ExitStack() as cut:
        key = enrol(cluster, tmp_path)
        with kit.Client(key) as client:
            segment = eventually(lambda: next_scene(client, east=200)).segment
        # To the next run, this is a run that could write nothing and was followed by a reboot.
        with kit.Client(key, frame_file=tmp_path / "lost") as client:
            assert frames(client)
            lower, higher = cut.enter_context(forked(cluster, segment))
            with paused(cluster, lower):
                highest = max(eventually(lambda: frames(client)) + eventually(lambda: frames(client)))
        end(cluster, higher)
        with kit.Client(key) as client:
            assert min(frames(client), default=highest) >= highest
            cut.close()
            cluster.start_missing()
            assert min(eventually(lambda: frames(client))) > highest


@with_control("L7: a quorum can't tell a vouch beyond a cut from a dead node")
def test_a_quorum_drops_nothing_that_a_node_beyond_a_cut_is_told(tmp_path, city, trigger):
    def answer(client, east, objects=()):
        client.submit(kit.Report(time.time(), *convoy.lat_lon(east, 0), 90, 0, objects))
        return client.read(timeout=0.1)

    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        keys = [enrol(cluster, tmp_path, name) for name in ("near", "beyond")]
        with cluster.split(["n2"], ["n0", "n1", "vehicles"]), kit.Client(keys[0]) as near:
            with cluster.beside("n2"), kit.Client(keys[1]) as beyond:
                vouch = ["--all-stuck", "--reason", "n0 and n1 are thought to be dead"]
                if trigger:
                    eventually(lambda: cluster.run("vouch", *vouch, check=False).returncode == 0)
                deadline = time.monotonic() + 15
                while time.monotonic() < deadline:
                    answered = answer(beyond, 1250, [kit.Detection(10, 3, kit.Kind.PEDESTRIAN)])
                    scene = answer(near, 1270)
                    if answered and scene and not (scene.degraded or scene.truncated):
                        assert kit.Kind.PEDESTRIAN in [one.kind for one in scene.objects]
