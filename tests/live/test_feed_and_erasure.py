"""Today's archive and `erase` work with the last release's nodes, as with their own."""

import json
import signal
import subprocess
import time

import convoy
import pytest
from carried_street import PORT, play, write_senders
from exchange import Exchange, page
from open_bug import require
from releases import released
from rig import PROGRAM, Cluster, harborline
from square import PERSON
from street import Car, Street
from test_archive import archiving
from test_backup import back_up
from test_exports_and_samples import with_clock
from test_whole_erasures import has_outcomes


@pytest.fixture(params=["present", "last"])
def program(request):
    return released() if request.param == "last" else PROGRAM


def test_an_archive_whose_clock_is_ahead_does_not_claim_the_time_after_it_stopped(tmp_path, city, program):
    path = tmp_path / "archive"
    with Cluster(tmp_path, city, nodes=1, program=program) as cluster:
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


def test_an_archive_has_the_reports_of_an_unbound_sender(tmp_path, program):
    street = Street([Car("stranger", (-20, 0)), Car("enrolled", (20, 9))], [PERSON], seconds=3)
    path, city = tmp_path / "archive", tmp_path / "city.geojson"
    city.write_text(json.dumps(street.city()))
    with (Cluster(tmp_path, city, nodes=1, program=program) as cluster,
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


def test_an_erasure_leaves_a_record_of_an_open_flag(tmp_path, city, program):
    with Cluster(tmp_path, city, nodes=1, program=program) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        cluster.program = PROGRAM
        cluster.run("erase", "hider")
        backup, _ = back_up(cluster)
    assert has_outcomes(backup, "hider")
