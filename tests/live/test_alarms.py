"""`status` and the audit must not say that all is well when it is not."""

import csv
import io
import json
import resource
import shutil
import subprocess
from contextlib import ExitStack

import convoy
from rig import DIRECT, PROGRAM, Cluster, eventually
from trial import forget_receipts


def test_a_node_with_a_full_disk_is_not_up_once_its_replicas_have_moved(tmp_path, city):
    with Cluster(tmp_path, city, nodes=7) as cluster:
        full = cluster.segment("road-0")["leader"]
        resource.prlimit(cluster.pid(full), resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
        convoy.catch_liars(cluster)
        eventually(lambda: all(full not in region["replicas"] for region in cluster.status()["regions"]), 90)
        assert cluster.node(full)["state"] == "out"
        assert f"Disk failed on {full}" in cluster.run("status").stdout


def test_disks_restored_from_old_copies_raise_an_alarm_until_their_vehicles_are_restored(tmp_path, city):
    with Cluster(tmp_path, city, nodes=12) as cluster:
        members = cluster.segment("road-0")["replicas"]
        cluster.drive(convoy.write_reports(tmp_path / "a.jsonl", (0, 2)), tmp_path / "a.log").finish()
        cluster.run("down")
        for node in members:
            shutil.copytree(cluster.folder(node) / "data", tmp_path / node)
        cluster.run("up")
        convoy.catch_liars(cluster)
        assert "ALARM" not in cluster.run("status").stdout

        cluster.run("down")
        forget_receipts(cluster)
        for node in members:
            shutil.rmtree(cluster.folder(node) / "data")
            shutil.copytree(tmp_path / node, cluster.folder(node) / "data")
        cluster.run("up", check=False)
        cluster.drive(convoy.write_reports(tmp_path / "b.jsonl", (8, 9)), tmp_path / "b.log").finish()
        alarmed = [region for region in cluster.status()["regions"] if region["alarms"]]
        assert alarmed and ": records were lost" in cluster.run("status").stdout
        page = DIRECT.open(f"http://{cluster.node(alarmed[0]['leader'])['metrics']}/metrics").read().decode()
        assert "harborline_regions_rolled_back 0" not in page

        assert json.loads(cluster.run("dossier", "hider", "--json").stdout)["behind"]
        restored = cluster.run("dossier", "hider", "--restore", "its sensor was changed", "--json")
        assert not json.loads(restored.stdout)["behind"]
        assert "its sensor was changed" in cluster.run("audit").stdout


def test_a_member_that_returns_with_later_commits_raises_an_alarm_until_an_operator_vouches(tmp_path, city):
    def alarmed():
        return [region["region"] for region in cluster.status()["regions"] if region["alarms"]]

    def trusts():
        scenes = convoy.drive_honestly(cluster).finish()["scene"]
        entries = [entry for scene in scenes for entry in scene["vehicles"]]
        return {entry["trust"] for entry in entries if entry["vehicle"] in convoy.CONNECTED}

    with Cluster(tmp_path, city, nodes=5) as cluster:
        _, *rolled_back = cluster.segment("road-1")["replicas"]
        cluster.run("down")
        for node in rolled_back:
            shutil.copytree(cluster.folder(node) / "data", tmp_path / node)
        cluster.run("up")
        convoy.catch_liars(cluster)
        convoy.assert_liars_remembered(cluster)
        cluster.run("down")
        forget_receipts(cluster)
        with ExitStack() as running:
            for node in rolled_back:
                shutil.rmtree(cluster.folder(node) / "data")
                shutil.copytree(tmp_path / node, cluster.folder(node) / "data")
            for node in rolled_back:
                command = [PROGRAM, "node", "--dir", cluster.dir, "--name", node]
                running.callback(running.enter_context(subprocess.Popen(command)).kill)
            eventually(lambda: all(entry["leader"] for entry in cluster.status()["segments"]))
            assert alarmed() == []

            cluster.run("up")
            eventually(lambda: cluster.segment("road-1")["region"] in alarmed())
            assert "knew of commits that this region has lost" in cluster.run("status").stdout
            assert trusts() == {None}
            for region in alarmed():
                cluster.run("vouch", "--region", region, "--reason", "the audit was compared")
            eventually(lambda: "knew of commits" not in cluster.run("status").stdout)
            assert trusts() != {None} and "the audit was compared" in cluster.run("audit").stdout


def test_a_new_map_does_not_rewrite_where_a_flag_was_raised(trio, city):
    convoy.catch_liars(trio)
    redrawn = json.loads(city.read_text())
    redrawn["features"][0]["properties"]["id"] = "new-quay"
    city.write_text(json.dumps(redrawn))
    trio.run("publish", "--city", city)
    rows = list(csv.DictReader(io.StringIO(trio.run("audit", "--timeout", 30).stdout)))
    places = [(row["type"], row["segment"]) for row in rows]
    assert places[-3:] == [("flag", "road-0")] * 2 + [("publish", "")]
