"""Backups, archives, ledgers of pseudonyms and logs that releases from 0.6.0 on left."""

import json
import time

from kept_records import assert_keeps
from liars import states
from recordings import read
from releases import each_release_that_left, thawed
from rig import harborline
from test_archive import archiving
from test_odd_records import last_entry_in


def bind(cluster, *numbers):
    rows = "vehicle,pseudonym,expires\n" + "".join(f"a,{number:016},2200-01-01\n" for number in numbers)
    said = cluster.run("bind", "--csv", "-", "--out", cluster.dir.parent / "keys", "--json", stdin=rows)
    return json.loads(said.stdout)


@each_release_that_left("backed_up")
def test_a_backup_and_an_archive_open_whole(tmp_path, version):
    with thawed(version, "backed_up", tmp_path) as cluster:
        cluster.run("restore", "--from", tmp_path / "backup")
        cluster.run("up")
        assert states(cluster) == {"hider-1": "confirmed", "inventor-1": "held"}

    show = ("archive", "show", tmp_path / "archive", "--segment", "road-0", "--since", cluster.facts.since)
    for output in ("out", "reports"):
        harborline(*show, f"--{output}", tmp_path / output, check=False)
        as_it_was = read(tmp_path / f"shown-{output}")
        assert as_it_was
        assert_keeps(read(tmp_path / output), as_it_was, [output], steps={})


def test_max_days_drops_every_older_report_of_an_archive_that_0_6_0_began(tmp_path):
    with thawed("0.6.0", "long_archive", tmp_path) as cluster:
        path, since = tmp_path / "archive", cluster.facts.ended - 60
        show = ("archive", "show", path, "--segment", "road-1", "--since", since, "--reports", "-")
        assert "hider" in harborline(*show, check=False).stdout
        cluster.run("up")
        # The limit falls just after its last report, and before its watch may have ended.
        days = (time.time() - cluster.facts.ended - 1) / 86400
        with archiving(cluster, path, "--max-days", f"{days:.7f}"):
            time.sleep(3)
    assert harborline(*show, check=False).stdout.count("hider") == 0


def test_a_restore_withdraws_no_pseudonym_that_0_6_0_extended(tmp_path):
    with thawed("0.6.0", "extended", tmp_path) as cluster:
        cluster.run("restore", "--from", tmp_path / "backup")
        cluster.run("up")
        extended, withdrawn = bind(cluster, 1), bind(cluster, 2)
    assert (extended["kept_out"], extended["unbound"], withdrawn["kept_out"]) == (0, [], 1)


def test_withdrawals_by_two_releases_keep_those_pseudonyms_out_and_no_others(tmp_path):
    with thawed("0.6.0", "withdrawn_after_going_back", tmp_path) as cluster:
        cluster.run("up")
        harborline("status", "--dir", tmp_path / "maria", "--wait", 10)
        bound = [bind(cluster, number) for number in (1, 2, 3)]
    assert [(one["kept_out"], one["unbound"]) for one in bound] == [(1, []), (1, []), (0, [])]


def test_damage_from_before_the_way_back_to_0_6_0_is_noticed(tmp_path):
    with thawed("0.6.0", "written_after_going_back", tmp_path) as cluster:
        data = cluster.folder("n0") / "data"
        with open(data / "log.0", "r+b") as log:
            log.seek(last_entry_in(tmp_path / "earlier" / "nodes" / "n0" / "data" / "log.0"))
            log.write(b"rotten")
        cluster.run("up", "--timeout", 3, check=False)
        assert list(data.glob("damaged-*")) or states(cluster) == {"tanker-1": "confirmed"}
