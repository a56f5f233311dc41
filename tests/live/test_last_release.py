"""The last release and this one take turns. releases.py says where its program comes from."""

import shutil

import convoy
import promises
import pytest
from convoy import START
from platoons import Platoons
from releases import released, start_upgraded
from rig import PROGRAM, Cluster, eventually, harborline
from supervised import Supervised
from test_archive import archiving
from test_upgrade import assert_still_flagged_in
from test_upgrade_rolling import give_zones
from trial import Trial, end, flagged_vehicles


def test_a_cluster_under_load_goes_forward_back_and_forward_again(tmp_path):
    old, traffic = released(), Platoons(tmp_path, seconds=38, count=3, speed=4)
    with Supervised(tmp_path, traffic.city, nodes=6, program=old) as cluster:
        give_zones(cluster, 3)
        with Trial(cluster, traffic) as trial:
            for program in (PROGRAM, old, PROGRAM):
                cluster.program = program
                cluster.install(program)
                cluster.run("nodes restart")
                version = harborline("--version", program=program).stdout.strip()
                assert {node["software"] for node in cluster.status()["nodes"]} == {version}
        trial.assert_promises_kept()
        trial.assert_every_liar_caught()
        assert trial.fresh_share() >= 0.999
        assert trial.record.longest_gap() <= 0.5

        cluster.kill(*cluster.names)
        cluster.settle()
        assert flagged_vehicles(cluster) == {lie.vehicle for lie in traffic.lies}
        assert not list(tmp_path.glob("*/nodes/*/data/damaged-*"))


@pytest.mark.parametrize("stop", ["down", "power cut"])
def test_an_upgrade_that_stops_the_cluster_keeps_every_flag_and_serves_its_vehicles(tmp_path, stop):
    traffic = Platoons(tmp_path, seconds=20, count=8, spare_s=0)
    with Cluster(tmp_path, traffic.city, nodes=4, program=released()) as cluster:
        drive = cluster.drive(traffic.reports, tmp_path / "old.jsonl")
        eventually(lambda: flagged_vehicles(cluster) >= {"hider0", "inventor0"})
        drive.wait_until(9)
        flagged = flagged_vehicles(cluster)
        cluster.run("down") if stop == "down" else end(cluster, *cluster.names)
        start_upgraded(cluster)
        healed = START + drive.elapsed() + 2
        assert flagged_vehicles(cluster) >= flagged
        drive.process.communicate()
        across = promises.Record(traffic.city, traffic.reports, drive.log)
        assert not promises.breaches(across)
        later = [one for one in across.deliveries if one["t"] > healed]
        fresh = drive.stalls(START).verdicts(later, promises.is_fresh)
        assert 3 * len(fresh) > len(later) and sum(fresh) >= 0.99 * len(fresh)
        assert_still_flagged_in(traffic, cluster, flagged)


def test_copies_from_before_an_upgrade_undo_it(tmp_path, city):
    with Cluster(tmp_path, city, nodes=3, program=released()) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("down")
        copies = shutil.copytree(cluster.dir, tmp_path / "copies")
        start_upgraded(cluster)
        cluster.run("publish")
        cluster.run("down")
        shutil.rmtree(cluster.dir)
        shutil.copytree(copies, cluster.dir)
        cluster.program = released()
        cluster.run("up")
        assert flagged_vehicles(cluster) == {"hider", "inventor"}
        convoy.assert_liars_remembered(cluster)


def test_it_reads_an_archive_that_has_enrolled_profiles(trio, tmp_path):
    trio.run("enrol", "w1", "--min-range-m", 30, "--out", tmp_path)
    with archiving(trio, tmp_path / "archive"):
        convoy.drive_honestly(trio).finish()
    show = ("archive", "show", tmp_path / "archive", "--segment", "road-0", "--reports", "-")
    new, old = (harborline(*show, program=each, check=False).stdout for each in (PROGRAM, released()))
    assert "enrolled_profile" in new and old.count("\n") == new.count("\n")
