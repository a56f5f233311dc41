"""Release 0.6.0 and this one take turns with no break. HARBORLINE_RELEASED is as in test_upgrade.py."""

import convoy
import promises
from liars import states
from platoons import Platoons
from rig import PROGRAM, Cluster, harborline
from supervised import Supervised
from test_archive import archiving
from test_upgrade_rolling import give_zones
from test_upgrade_steps import released
from trial import Trial, flagged_vehicles


def test_a_cluster_under_load_goes_forward_back_and_forward_again(tmp_path):
    old, traffic = released("0.6.0"), Platoons(tmp_path, seconds=38, count=3, speed=4)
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
        deliveries = trial.record.deliveries
        assert sum(map(promises.is_fresh, deliveries)) >= 0.999 * len(deliveries)
        assert trial.record.longest_gap() <= 0.5

        cluster.kill(*cluster.names)
        cluster.settle()
        assert flagged_vehicles(cluster) == {lie.vehicle for lie in traffic.lies}
        assert not list(tmp_path.glob("*/nodes/*/data/damaged-*"))


def test_its_backup_and_its_archive_open_whole(tmp_path, city):
    old, archive, backup = released("0.6.0"), tmp_path / "archive", tmp_path / "backup"
    with Cluster(tmp_path, city, nodes=3, program=old) as cluster:
        with archiving(cluster, archive, program=old):
            convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        cluster.run("backup", "--out", backup)
        cluster.run("down")
        cluster.program = PROGRAM
        cluster.run("restore", "--from", backup)
        cluster.run("up")
        assert states(cluster) == {"hider-1": "confirmed", "inventor-1": "held"}

    for output in ("--out", "--reports"):
        show = ("archive", "show", archive, "--segment", "road-0", output, "-")
        as_it_was = harborline(*show, program=old, check=False).stdout
        assert as_it_was and harborline(*show, check=False).stdout == as_it_was


def test_it_reads_an_archive_that_has_enrolled_profiles(trio, tmp_path):
    trio.run("enrol", "w1", "--min-range-m", 30, "--out", tmp_path)
    with archiving(trio, tmp_path / "archive"):
        convoy.drive_honestly(trio).finish()
    show = ("archive", "show", tmp_path / "archive", "--segment", "road-0", "--reports", "-")
    new, old = (harborline(*show, program=each, check=False).stdout for each in (PROGRAM, released("0.6.0")))
    assert "enrolled_profile" in new and old.count("\n") == new.count("\n")
