"""Faults of earlier releases that today's tools can't mend. HARBORLINE_RELEASED is as in test_upgrade.py."""

import json
import shutil
import signal
import subprocess
import time

import convoy
from carried_street import PORT, play, write_senders
from exchange import Exchange, page
from machines import is_served_with_library_of
from open_bug import require, with_control
from rig import PROGRAM, Cluster, eventually, harborline
from square import PERSON
from street import Car, Street
from test_archive import archiving
from test_backup import back_up
from test_exports_and_samples import with_clock
from test_from_0_4_0 import put_back
from test_upgrade_steps import released, upgrade
from test_whole_erasures import has_outcomes


def nodes_program(is_old):
    return released("0.6.0") if is_old else PROGRAM


@with_control("OC7: nodes of 0.6.0 tell no time, so an archive dates its watches by its keeper's clock")
def test_an_archive_whose_clock_is_ahead_does_not_claim_the_time_after_it_stopped(tmp_path, city, trigger):
    path = tmp_path / "archive"
    with Cluster(tmp_path, city, nodes=1, program=nodes_program(trigger)) as cluster:
        command = [PROGRAM, "archive", "keep", path, "--dir", cluster.dir]
        with subprocess.Popen(command, env=with_clock(tmp_path, 3600), stderr=subprocess.PIPE) as keeper:
            try:
                keeper.stderr.readline()
                began = time.time()
                convoy.drive_honestly(cluster, 4).finish()
            finally:
                keeper.send_signal(signal.SIGINT)
    period = ("--since", began + 3602, "--until", began + 3603, "--out", tmp_path / "shown")
    shown = harborline("archive", "show", path, "--segment", "road-1", *period, check=False)
    require(shown.returncode == 0 or "the archive runs only from" in shown.stderr, shown.stderr)
    assert shown.returncode != 0


@with_control("nodes of 0.6.0 pass no unbound sender's reports to their feed")
def test_an_archive_has_the_reports_of_an_unbound_sender(tmp_path, trigger):
    street = Street([Car("stranger", (-20, 0)), Car("enrolled", (20, 9))], [PERSON], seconds=3)
    path, city = tmp_path / "archive", tmp_path / "city.geojson"
    city.write_text(json.dumps(street.city()))
    with (Cluster(tmp_path, city, nodes=1, program=nodes_program(trigger)) as cluster,
          Exchange(cluster) as exchange):
        exchange.add_key("city", "--senders", write_senders(tmp_path / "bound.csv", street, ["stranger"]))
        exchange.brokers = [exchange.broker()]
        with archiving(cluster, path):
            play(exchange, street)
            require(page(PORT)["unbound_senders"] == 1, "the stranger was not carried")
    shown = harborline("archive", "show", path, "--segment", "main", "--reports", "-", check=False)
    reports = [json.loads(line) for line in shown.stdout.splitlines()]
    require(any(one["vehicle"] == "enrolled" for one in reports), "the archive has no reports")
    assert any(one.get("unbound") for one in reports)


@with_control("OC9: a leader of 0.6.0 keeps no outcomes of an erased flag, by which a lost one is put back")
def test_an_erasure_leaves_a_record_of_an_open_flag(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=1, program=nodes_program(trigger)) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        cluster.program = PROGRAM
        cluster.run("erase", "hider")
        backup, _ = back_up(cluster)
    assert has_outcomes(backup, "hider")


@with_control("NT1: 0.3.0 finds a vehicle's keys by counting, and a later `rekey` draws a key's number")
def test_a_key_that_was_written_since_the_upgrade_is_shut_out_after_going_back(tmp_path, city, trigger):
    old = released("0.3.0" if trigger else "0.4.0")
    with Cluster(tmp_path, city, nodes=1, program=old) as cluster:
        cluster.run("enrol", "car", "--out", tmp_path / "first")
        cluster.run("down")
        copies = shutil.copytree(cluster.dir, tmp_path / "copies")
        upgrade(cluster)
        for folder in ("stolen", "second"):
            cluster.run("rekey", "car", "--out", tmp_path / folder)
        cluster.run("down")
        put_back(copies, cluster.dir)
        cluster.program = old
        cluster.run("up")
        for folder in ("repeated", "latest"):
            cluster.run("rekey", "car", "--out", tmp_path / folder)
        eventually(lambda: is_served_with_library_of(old, tmp_path / "latest" / "car.key"))
        require(not is_served_with_library_of(old, tmp_path / "first" / "car.key", 5), "its first key works")
        assert not is_served_with_library_of(old, tmp_path / "stolen" / "car.key")
