"""Changing a running cluster's nodes, map and operators."""

import json
import signal

import convoy
import pytest
from rig import PROGRAM, Cluster, harborline
from trial import paused


def holders(cluster):
    return {node for entry in cluster.status()["segments"] for node in entry["replicas"]}


def frames(log, segment):
    return [scene["frame"] for scene in log["scene"] if scene["segment"] == segment]


def test_every_node_can_be_changed_under_load_and_the_flags_stay(trio):
    convoy.catch_liars(trio)
    drive = convoy.drive_honestly(trio, seconds=25)

    trio.run("nodes add", "n3")
    trio.run("up")
    trio.run("nodes drain", "n0")
    trio.settle()
    assert holders(trio) == {"n1", "n2", "n3"}

    old_key = (trio.folder("n1") / "key").read_text()
    trio.run("nodes replace", "n1")
    trio.run("up")
    trio.settle()
    assert (trio.folder("n1") / "key").read_text() != old_key

    trio.run("nodes restore", "n0")
    trio.run("revoke", "--node", "n2")
    trio.settle()
    assert holders(trio) == {"n0", "n1", "n3"}

    assert convoy.flagged_in(drive.finish()) == {"hider", "inventor"}
    convoy.assert_liars_remembered(trio)


def test_a_rolling_restart_keeps_every_vehicle_served(trio):
    before = {trio.pid(node) for node in trio.names}
    drive = convoy.drive_honestly(trio, seconds=8)
    drive.wait_until(1)
    trio.run("nodes restart")
    deliveries = drive.finish()["delivery"]
    assert not before & {trio.pid(node) for node in trio.names}
    answered = drive.stalls(convoy.START + 10).verdicts(deliveries, lambda one: one["latency_ms"] is not None)
    assert answered.count(False) <= len(answered) // 100


def test_a_cluster_is_not_settled_while_nodes_are_stopping(trio):
    for node in trio.names:
        trio.signal(node, signal.SIGTERM)
    status = trio.run("status", "--wait", 0.3, check=False)
    assert status.returncode == 1 and "will then stop" in status.stdout


def test_one_node_grows_into_a_protected_cluster(tmp_path, city):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("nodes add", "n1", "--backups-destroyed")
        cluster.run("nodes add", "n2", "--backups-destroyed")
        cluster.run("up")
        cluster.settle()
        cluster.kill("n0")
        convoy.assert_liars_remembered(cluster)


def test_changes_that_would_stop_a_region_are_refused(trio):
    assert "add one first" in trio.run("nodes drain", "n0", check=False).stderr
    trio.kill("n1")
    assert "--force" in trio.run("revoke", "--node", "n0", check=False).stderr
    assert "--force" in trio.run("nodes replace", "n0", check=False).stderr
    assert "left running" in trio.run("nodes restart", "n0", "--timeout", 1, check=False).stderr
    assert trio.status()["cluster_version"] == 1


@pytest.mark.parametrize("change", ["revoke --node n1", "nodes replace n1"])
def test_a_change_that_cannot_be_stored_leaves_the_node_as_it_was(trio, change):
    before = trio.pid("n1"), (trio.folder("n1") / "key").read_text()
    room = (trio.dir / "cluster").stat().st_size // 2
    failed = harborline(f"--fsize={room}", PROGRAM, *change.split(), "--dir", trio.dir, program="prlimit",
                        check=False)
    assert "cluster: can't be written" in failed.stderr
    assert (trio.pid("n1"), (trio.folder("n1") / "key").read_text()) == before
    trio.settle()

    trio.run(change)
    trio.run("up")
    trio.settle()
    [archived] = (trio.dir / "revoked").iterdir()
    assert (archived / "key").read_text() == before[1]


def test_a_new_map_is_served_with_rising_frames_and_the_same_flags(trio, city):
    convoy.catch_liars(trio)
    before = convoy.drive_honestly(trio).finish()

    streets = json.loads(city.read_text())
    streets["features"][5]["properties"]["id"] = "new-road"
    city.write_text(json.dumps(streets))
    trio.run("publish", "--city", city)
    trio.settle()

    segments = {entry["segment"] for entry in trio.status()["segments"]}
    assert segments == {f"road-{index}" for index in range(5)} | {"new-road"}
    after = convoy.drive_honestly(trio).finish()
    assert convoy.flagged_in(after) == {"hider", "inventor"}
    assert min(frames(after, "road-1")) > max(frames(before, "road-1"))


def test_new_roads_are_refused_while_a_region_is_out_of_reach(tmp_path, city):
    with Cluster(tmp_path, city, nodes=7) as cluster:
        cluster.settle()
        streets = json.loads(city.read_text())
        streets["features"][5]["geometry"]["coordinates"][-1][1] += 0.001
        city.write_text(json.dumps(streets))
        with paused(cluster, *cluster.status()["regions"][0]["replicas"]):
            refused = cluster.run("publish", "--city", city, check=False)
        assert refused.returncode != 0 and "regions are served within reach" in refused.stderr
        cluster.settle()
        cluster.run("publish", "--city", city)


def test_new_roads_are_refused_while_no_node_answers_unless_all_are_stopped(trio, city):
    streets = json.loads(city.read_text())
    streets["features"][5]["geometry"]["coordinates"][-1][1] += 0.001
    city.write_text(json.dumps(streets))
    before = (trio.dir / "cluster").read_bytes()
    with paused(trio, *trio.names):
        refused = trio.run("publish", "--city", city, check=False)
    assert refused.returncode == 2 and "regions are served within reach" in refused.stderr
    assert (trio.dir / "cluster").read_bytes() == before
    trio.run("down")
    trio.run("publish", "--city", city)


def test_a_drive_logs_a_segment_that_a_new_map_adds_while_it_plays(trio, city):
    drive = convoy.drive_honestly(trio, seconds=8)
    drive.wait_until(2)
    city.write_text(city.read_text().replace("road-1", "new-road"))
    trio.run("publish", "--city", city)
    log = drive.finish()
    for kind in ("scene", "delivery"):
        assert {"road-1", "new-road"} <= {record.get("segment") for record in log[kind]}


def test_a_directory_restored_from_backup_builds_on_the_newest_cluster_file(trio):
    backup = (trio.dir / "cluster").read_bytes()
    trio.run("nodes add", "n3")
    (trio.dir / "cluster").write_bytes(backup)
    assert json.loads(trio.run("publish", "--json").stdout)["cluster_version"] == 3
    assert trio.node("n3")


def test_an_operator_has_no_authority_and_is_shut_out_once_revoked(trio, tmp_path):
    desk = tmp_path / "desk"
    trio.run("operators add", "maria", "--out", desk)
    harborline("status", "--dir", desk, "--wait", 10)
    assert "authority.key" in harborline("publish", "--dir", desk, check=False).stderr

    trio.run("revoke", "--operator", "maria")
    refused = harborline("status", "--dir", desk, check=False)
    assert refused.returncode == 2 and "refuse this operator's key" in refused.stderr
    assert "own operator" in trio.run("revoke", "--operator", "admin", check=False).stderr
