"""The last release keeps no rows. Its flags must all have one by the time that format 6 is in force."""

import json
import shutil
import time

import convoy
from liars import assert_no_weight_for, states
from platoons import Platoons
from releases import released, start_upgraded
from rig import PROGRAM, Cluster, eventually, harborline
from supervised import Supervised
from test_after_a_loss import HIDERS_HOME, PARKED_AFTER_S
from test_backup import back_up, keep_only_the_authority
from test_directory_rows import copy_disks, put_back
from test_lost_dossiers import members_of
from test_upgrade_rolling import give_zones
from trial import Trial, flagged_vehicles, forget_rows


def change_to(cluster, program, *nodes):
    cluster.install(program, *nodes)
    cluster.run("nodes restart", *nodes)


def keep_only_the_rows_of(cluster, survivor):
    """Every replica is lost, and every row but one node's."""
    cluster.run("down")
    forget_rows(cluster)
    for node in cluster.names:
        data = cluster.folder(node) / "data"
        for file in data.iterdir():
            if node != survivor or not file.name.startswith("rows.db"):
                file.unlink()
    cluster.run("up", "--timeout", 2, check=False)
    cluster.run("vouch", "--all-stuck", "--reason", "every replica is lost")


def test_a_cluster_under_load_goes_halfway_back_and_then_to_format_6(tmp_path):
    old, traffic = released(), Platoons(tmp_path, seconds=38, count=3, speed=4)
    liars = {lie.vehicle for lie in traffic.lies}
    with Supervised(tmp_path, traffic.city, nodes=6, program=old) as cluster:
        give_zones(cluster, 3)
        cluster.program = PROGRAM
        with Trial(cluster, traffic) as trial:
            eventually(lambda: flagged_vehicles(cluster) >= {"hider0", "inventor0"})
            change_to(cluster, PROGRAM)
            change_to(cluster, old, *cluster.names[:3])
            refusal = cluster.run("upgrade", check=False)
            assert refusal.returncode == 2 and "n0 (speaks 5)" in refusal.stderr
            change_to(cluster, PROGRAM, *cluster.names[:3])
            cluster.run("upgrade")
            assert cluster.status()["format"] == 6
        trial.assert_promises_kept()
        trial.assert_every_liar_caught()
        assert trial.fresh_share() >= 0.999
        assert trial.record.longest_gap() <= 0.5
        listed = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
        assert {flag["vehicle"] for flag in listed if flag["spread"] and flag["open"]} == liars


def test_the_upgrade_gives_a_parked_dossiers_flags_a_row_and_reopens_none_that_was_cleared(tmp_path, city):
    old = released()
    with Cluster(tmp_path, city, nodes=3, program=old) as cluster:
        convoy.catch_liars(cluster)
        convoy.let_the_street_empty()
        cluster.run("down")
        start_upgraded(cluster)
        convoy.assert_liars_remembered(cluster)  # The nodes and the directory have their rows now.
        cluster.run("down")
        cluster.program = old
        cluster.run("up")
        cluster.run("flags clear", "inventor-1", "--reason", "a new sensor")
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        time.sleep(PARKED_AFTER_S)
        cluster.run("down")
        start_upgraded(cluster)
        cluster.run("upgrade")
        assert states(cluster) == {"hider-1": "confirmed", "inventor-1": "cleared"}

        keep_only_the_rows_of(cluster, "n2")
        assert states(cluster) == {"hider-1": "confirmed"}
        assert_no_weight_for(cluster, ["hider"])


def test_a_stuck_region_stops_the_upgrade_and_needs_the_last_release_for_its_vouch(tmp_path, city):
    with Cluster(tmp_path, city, nodes=3, program=released()) as cluster:
        cluster.run("down")
        for node in ("n0", "n1"):
            shutil.rmtree(cluster.folder(node) / "data")
        cluster.program = PROGRAM
        cluster.run("up", "--timeout", 2, check=False)
        assert "r0 is not served" in cluster.run("upgrade", check=False).stderr
        refused = cluster.run("vouch", "--all-stuck", "--reason", "flooded", check=False)
        assert refused.returncode == 2 and "0.7.0" in refused.stderr
        status = cluster.status()
        assert status["format"] == 5 and not any(one["leader"] for one in status["regions"])


def test_an_alarm_of_the_last_release_stops_the_upgrade_which_then_frees_no_liar(tmp_path, city):
    with Cluster(tmp_path, city, nodes=10, program=released()) as cluster:
        cluster.settle()
        copies = copy_disks(cluster, members_of(cluster, HIDERS_HOME))
        convoy.catch_liars(cluster)
        time.sleep(PARKED_AFTER_S)
        cluster.run("status")
        put_back(cluster, copies)
        eventually(lambda: "have no weight" in cluster.run("status").stdout)
        cluster.run("down")
        start_upgraded(cluster)
        assert "has an alarm" in cluster.run("upgrade", check=False).stderr
        cluster.run("upgrade", "--force")
        assert_no_weight_for(cluster)


def test_each_release_reads_the_others_backups_until_the_upgrade(tmp_path, city):
    old = released()
    with Cluster(tmp_path, city, nodes=3, program=old) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        earlier, contents = back_up(cluster, "earlier")
        cluster.run("down")
        start_upgraded(cluster)
        checked = harborline("backup", "--check", back_up(cluster, "later")[0], "--json", program=old)
        assert json.loads(checked.stdout)["flagged"] == contents["flagged"] == 2

        cluster.run("down")
        keep_only_the_authority(cluster)
        cluster.run("restore", "--from", earlier)
        cluster.run("up")
        assert cluster.status()["format"] == 6
        assert states(cluster) == {"hider-1": "confirmed", "inventor-1": "held"}
        keep_only_the_rows_of(cluster, "n0")
        assert_no_weight_for(cluster)
