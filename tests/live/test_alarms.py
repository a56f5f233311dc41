"""`status` and the audit must not say that all is well when it is not."""

import csv
import io
import json
import re
import resource

import convoy
from liars import assert_no_weight_for, states
from restarts import epochs, led_by_old_disks, outrun_old_disks, restart, whichever_is_ahead
from rig import DIRECT, Cluster, eventually
from trial import copy_disk, forget_rows, swap_disk


def test_a_node_with_a_full_disk_is_not_up_once_its_replicas_have_moved(tmp_path, city):
    with Cluster(tmp_path, city, nodes=7) as cluster:
        full = cluster.segment("road-0")["leader"]
        resource.prlimit(cluster.pid(full), resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
        convoy.catch_liars(cluster)
        eventually(lambda: all(full not in region["replicas"] for region in cluster.status()["regions"]), 90)
        assert cluster.node(full)["state"] == "out"
        assert f"Disk failed on {full}" in cluster.run("status").stdout


def test_a_region_whose_disks_all_go_back_gets_its_flags_from_the_other_nodes(tmp_path, city):
    with Cluster(tmp_path, city, nodes=12) as cluster:
        members = cluster.segment("road-0")["replicas"]
        cluster.drive(convoy.write_reports(tmp_path / "a.jsonl", (0, 2)), tmp_path / "a.log").finish()
        cluster.run("down")
        copies = {node: copy_disk(cluster, node) for node in members}
        restart(cluster)
        convoy.catch_liars(cluster)
        assert "ALARM" not in cluster.run("status").stdout

        cluster.run("down")
        forget_rows(cluster)
        for node, copy in copies.items():
            swap_disk(cluster, node, copy)
        cluster.run("up")
        assert_no_weight_for(cluster)
        assert set(states(cluster)) == {"hider-1", "inventor-1"}


def confirm_the_hider(cluster):
    cluster.run("flags confirm", "hider-1", "--reason", "on camera")
    return json.loads(cluster.run("flags show", "hider-1", "--json").stdout)


def assert_its_records_are_back(cluster, shown):
    assert states(cluster)["hider-1"] == "confirmed" and "on camera" in cluster.run("audit").stdout
    again = json.loads(cluster.run("flags show", "hider-1", "--json").stdout)
    assert shown["evidence"] and (again["t"], again["evidence"]) == (shown["t"], shown["evidence"])


@whichever_is_ahead
def test_a_member_that_returns_with_later_commits_brings_its_flags_back(tmp_path, city, ahead):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        members = cluster.segment("road-1")["replicas"]
        cluster.run("down")
        copies = {node: copy_disk(cluster, node) for node in members}
        cluster.run("up") if ahead == "unforced" else restart(cluster)
        if ahead == "member":
            outrun_old_disks(cluster)
        convoy.catch_liars(cluster)
        convoy.let_the_street_empty()
        convoy.assert_liars_remembered(cluster)
        shown = confirm_the_hider(cluster)
        # A restart can change the leader, and a standby may not have the decision yet.
        _, *rolled_back = cluster.segment("road-1")["replicas"]
        members_epochs = epochs(cluster)
        cluster.run("down")
        forget_rows(cluster)
        for node in rolled_back:
            swap_disk(cluster, node, copies[node])
        with led_by_old_disks(cluster, rolled_back, ahead, members_epochs):
            assert states(cluster) == {}

            cluster.run("up")
            cluster.settle()
            assert_no_weight_for(cluster)
            assert_its_records_are_back(cluster, shown)
            assert "its disks were found to be old or lost" in cluster.run("status").stdout
            leader = next(region["leader"] for region in cluster.status()["regions"] if region["alarms"])
            page = DIRECT.open(f"http://{cluster.node(leader)['metrics']}/metrics").read().decode()
            assert re.search(r"^harborline_regions_rolled_back [1-9]", page, re.MULTILINE)


def test_a_new_map_does_not_rewrite_where_a_flag_was_raised(trio, city):
    convoy.catch_liars(trio)
    redrawn = json.loads(city.read_text())
    redrawn["features"][0]["properties"]["id"] = "new-quay"
    city.write_text(json.dumps(redrawn))
    trio.run("publish", "--city", city)
    rows = list(csv.DictReader(io.StringIO(trio.run("audit", "--timeout", 30).stdout)))
    places = [(row["type"], row["segment"]) for row in rows]
    assert places[-3:] == [("flag", "road-0")] * 2 + [("publish", "")]
