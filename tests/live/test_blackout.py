"""Every node loses its power, and some stay off."""

import json
import shutil
import time

import convoy
import pytest
from liars import assert_no_weight_for, states
from machines import Machines
from rig import PROGRAM, Cluster, Drive, eventually
from test_absent_node import start
from trial import end


@pytest.mark.parametrize("standbys_off", [1, 2])
def test_a_region_restarts_without_its_standbys(tmp_path, city, standbys_off):
    with Cluster(tmp_path, city, nodes=6) as cluster:
        off = cluster.segment("road-0")["replicas"][3:][:standbys_off]
        end(cluster, *cluster.names)
        restarted = start(cluster, *(node for node in cluster.names if node not in off))
        try:
            eventually(lambda: cluster.segment("road-0")["leader"], timeout=4)
        finally:
            for process in restarted:
                process.kill()
                process.wait()


def regions(cluster):
    return json.loads(cluster.run("status", "--json", check=False).stdout)["regions"]


def frames_in(log):
    return [scene["frame"] for scene in log["scene"] if scene["segment"] == "road-1"]


def test_three_members_go_on_without_their_leader_and_keep_its_flags_and_the_order_of_frames(tmp_path, city):
    with Machines(tmp_path, city, nodes=6) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        convoy.let_the_street_empty()
        before = frames_in(convoy.drive_honestly(cluster).finish())
        off = cluster.segment("road-1")["replicas"][:2]
        cluster.stop(*cluster.names)
        cluster.start(*(node for node in cluster.names if node not in off))
        eventually(lambda: all(region["leader"] for region in regions(cluster)), timeout=10)
        first = convoy.drive_honestly(cluster).finish()
        assert min(frames_in(first)) > max(before)
        assert "probation" in {one.get("cause") for scene in first["scene"] for one in scene["vehicles"]}
        assert_no_weight_for(cluster)
        cluster.start(*off)
        cluster.settle()
        assert states(cluster) == {"hider-1": "confirmed", "inventor-1": "held"}
        assert [region["alarms"] for region in regions(cluster) if region["alarms"]] == []


@pytest.fixture
def twelve(tmp_path):
    """They have one region, so only its five members and a spare have cause to speak to each other."""
    with Machines(tmp_path, convoy.write_city(tmp_path / "road.geojson", 1), nodes=12) as cluster:
        assert len(regions(cluster)) == 1
        yield cluster


def trusts(cluster, folder):
    """Of the convoy, while it tells the truth."""
    reports = convoy.write_reports(cluster.dir.parent / "early.jsonl", (0, 2))
    scenes = Drive(PROGRAM, folder, reports, reports.with_suffix(".log")).finish()["scene"]
    return {one["trust"] for scene in scenes for one in scene["vehicles"]}


def test_restarted_members_answer_with_no_weight_until_the_panel_is_back(twelve):
    assert trusts(twelve, twelve.dir) - {None}
    members = regions(twelve)[0]["replicas"]
    twelve.stop(*twelve.names)
    twelve.start(*members)
    eventually(lambda: "until most of the panel has answered" in twelve.run("status", check=False).stdout)
    assert trusts(twelve, twelve.dir) == {None}
    twelve.start(*(node for node in twelve.names if node not in members))
    eventually(lambda: "panel" not in twelve.run("status", check=False).stdout)
    assert min(trusts(twelve, twelve.dir) - {None}) >= 0.5


def test_members_that_a_vouch_gave_up_give_no_weight_though_no_other_runs(twelve, tmp_path):
    assert trusts(twelve, twelve.dir) - {None}
    time.sleep(4)  # The standbys catch up.
    unaware = shutil.copytree(twelve.dir, tmp_path / "unaware")
    vouched, *lost = regions(twelve)[0]["replicas"]
    twelve.stop(*lost)
    rest = [node for node in twelve.names if node not in lost]
    twelve.run("vouch", "--all-stuck", "--reason", "flooded")
    epoch = regions(twelve)[0]["epoch"]
    twelve.stop(*rest)
    twelve.start(*lost)
    time.sleep(4)
    assert trusts(twelve, unaware) == {None}
    twelve.start(*rest)
    twelve.settle()
    assert regions(twelve)[0]["epoch"] >= epoch


def test_a_vouch_needs_most_of_the_panel_or_force(twelve):
    survivor = regions(twelve)[0]["leader"]
    twelve.stop(*(node for node in twelve.names if node != survivor))
    refused = twelve.run("vouch", "--all-stuck", "--reason", "flooded", check=False)
    assert refused.returncode != 0 and "it takes 6" in refused.stderr and "--force" in refused.stderr
    assert regions(twelve)[0]["leader"] is None
    twelve.run("vouch", "--all-stuck", "--reason", "flooded", "--force")
    assert regions(twelve)[0]["leader"] == survivor
