"""Open bugs in which an operator's act is undone, or does less or more than it says."""

import json
import os
import signal
import subprocess
import time

import convoy
from open_bug import require, with_control
from rig import PROGRAM, Cluster, harborline, read_log
from standard_fleet import bind, town
from test_backup import back_up, flags_of
from test_client_clock import SHIFTED_CLOCK, preloadable
from test_later_acts import SMALL, first_vehicle, set_expiry, weighed
from test_open_operators_tools import restore_afresh
from test_upgrade_steps import released


def add_viewer(cluster):
    """Gives her `status`, which passes the newest cluster file either way."""
    home = cluster.dir.parent / "maria"
    cluster.run("operators add", "maria", "--role", "viewer", "--out", home)
    return lambda: harborline("status", "--dir", home, "--wait", 30)


def for_the_convoy(cluster, command, **columns):
    rows = [["name", *columns]] + [[name, *columns.values()] for name in convoy.CONNECTED]
    cluster.run(command, "--csv", "-", "--out", cluster.dir.parent / "keys",
                stdin="".join(",".join(row) + "\n" for row in rows))


def statuses_around_the_convoy(cluster):
    scenes = convoy.drive_honestly(cluster, 3).finish()["scene"]
    return {one["status"] for scene in scenes for one in scene["objects"]}


def with_clock(folder, shift_s):
    return os.environ | {"LD_PRELOAD": str(preloadable(folder, SHIFTED_CLOCK)), "SHIFT": str(shift_s)}


@with_control("OC1: a lost rekeying brings its whole enrolment back")
def test_a_viewers_old_file_takes_no_fleet_off_its_trial(trio, trigger):
    viewers_status = add_viewer(trio)
    for_the_convoy(trio, "enrol", make="proven")
    backup, _ = back_up(trio)
    for_the_convoy(trio, "rekey")
    viewers_status()
    restore_afresh(trio, backup)
    trio.run("trial", "--make", "untried")
    for_the_convoy(trio, "enrol", make="untried")
    if trigger:
        viewers_status()
    trio.settle()  # `drive` takes the vehicles' keys from the directory's cluster file.
    assert statuses_around_the_convoy(trio) == {"unverified"}


@with_control("OC2: `rekey` asks for a group only if the vehicle was erased")
def test_a_group_that_a_restore_revoked_verifies_nothing_once_it_is_rekeyed(trio, trigger):
    before, _ = back_up(trio, "before")
    for_the_convoy(trio, "enrol", group="transit")
    after, _ = back_up(trio, "after")
    restore_afresh(trio, before if trigger else after, "--revoke-vehicle", *convoy.CONNECTED)
    for name in convoy.CONNECTED:
        rekey = ("rekey", name, "--out", trio.dir.parent / "keys")
        if trio.run(*rekey, check=False).returncode != 0:
            trio.run(*rekey, "--group", "transit", "--make", "")
    assert statuses_around_the_convoy(trio) == {"unverified"}


@with_control("OC2: an erased vehicle passes for a default one, whatever its station, thinning and profile")
def test_a_rekeying_resets_no_field_of_an_erased_vehicle_in_silence(trio, tmp_path, trigger):
    def issue(command, *options):
        said = trio.run(command, "pole", "--out", tmp_path, "--json", *options, check=False).stdout
        return said and json.loads(said)["vehicles"]

    terms = ("--station", "roadside", "--thinned", "--min-range-m", 400)
    enrolled = issue("enrol", *terms)
    require(enrolled, "it was not enrolled")
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "pole")
    assert (issue("rekey") or issue("rekey", "--group", "", "--make", "", *terms)) == enrolled


@with_control("OC3: only a change to a row of the ledger counts as a withdrawal")
def test_nodes_refuse_a_withdrawn_pseudonym_that_was_bound_after_the_backup(tmp_path, trigger):
    with town(tmp_path, *SMALL) as (cluster, send):
        before, _ = back_up(cluster, "before")
        bind(cluster)
        after, _ = back_up(cluster, "after")
        restore_afresh(cluster, before if trigger else after)
        stolen, pseudonyms = first_vehicle(tmp_path / "kit" / "pseudonyms.csv")
        rows = "vehicle,pseudonym,expires\n" + "".join(f"{stolen},{one},2020-01-01\n" for one in pseudonyms)
        cluster.run("bind", "--csv", "-", "--out", tmp_path / "not-yet-deployed", stdin=rows)
        vehicles = weighed(send)
    assert stolen not in vehicles


@with_control("OC4: a withdrawal and its repeat pass for two, of which each file lacks one")
def test_a_withdrawal_that_is_repeated_after_a_restore_leaves_the_other_pseudonyms(tmp_path, trigger):
    with town(tmp_path, *SMALL) as (cluster, send):
        viewers_status = add_viewer(cluster)
        honest, _ = first_vehicle(tmp_path / "kit" / "pseudonyms.csv")
        stolen = ["00000000000000a1"]
        set_expiry(cluster, honest, stolen, "2200-01-01")
        backup, _ = back_up(cluster)
        set_expiry(cluster, honest, stolen, "2020-01-01")
        viewers_status()
        restore_afresh(cluster, backup)
        set_expiry(cluster, honest, stolen, "2020-01-01")
        bind(cluster)
        if trigger:
            viewers_status()
        bind(cluster)
        vehicles = weighed(send)
    assert honest in vehicles


@with_control("OC5: the ledger learns of 0.6.0's withdrawals only at the first upgrade")
def test_no_list_revives_a_pseudonym_that_was_withdrawn_after_going_back(tmp_path, trigger):
    old = released("0.6.0")
    with town(tmp_path, *SMALL) as (cluster, send):
        bind(cluster)
        stolen, pseudonyms = first_vehicle(tmp_path / "kit" / "pseudonyms.csv")
        cluster.program = old if trigger else PROGRAM
        cluster.run("nodes restart")
        set_expiry(cluster, stolen, pseudonyms, "2020-01-01")
        cluster.program = PROGRAM
        cluster.run("nodes restart")
        cluster.run("bind", "--csv", tmp_path / "kit" / "pseudonyms.csv", "--out", tmp_path)
        vehicles = weighed(send)
    assert stolen not in vehicles


@with_control("OC6: restored nodes repeat an old erasure, up to the time that the operator's clock gave it")
def test_a_restore_keeps_the_evidence_from_after_an_erasure(trio, tmp_path, trigger):
    trio.run("enrol", "hider", "--out", tmp_path)
    clock = with_clock(tmp_path, 3600 if trigger else 0)
    subprocess.run([PROGRAM, "erase", "--dir", trio.dir, "hider"], env=clock, check=True)
    trio.run("rekey", "hider", "--out", tmp_path)
    convoy.catch_liars(trio)
    trio.run("flags confirm", "hider-1", "--reason", "on camera")
    witnesses = flags_of(trio)["hider-1"]["witnessed_by"]
    require(witnesses, "the flag has no witness")
    restore_afresh(trio, back_up(trio)[0])
    time.sleep(2)
    assert flags_of(trio)["hider-1"]["witnessed_by"] == witnesses and "on camera" in trio.run("audit").stdout


@with_control("OC7: holes are dated by the keeper's clock, and scenes by the nodes'")
def test_an_archive_with_a_wrong_clock_marks_the_time_that_it_lacks(trio, tmp_path, trigger):
    path, clock = tmp_path / "archive", with_clock(tmp_path, 4 if trigger else 0)
    drive = convoy.drive_honestly(trio, 9)
    with subprocess.Popen([PROGRAM, "archive", "keep", path, "--dir", trio.dir], env=clock,
                          stderr=subprocess.PIPE) as keeper:
        keeper.stderr.readline()
        time.sleep(4.5)
        keeper.send_signal(signal.SIGINT)
    stopped = time.time()
    drive.finish()
    period = ("--since", stopped + 0.5, "--until", stopped + 1.5, "--out", tmp_path / "shown")
    shown = harborline("archive", "show", path, "--segment", "road-1", *period, check=False)
    assert shown.returncode != 0 or read_log(tmp_path / "shown")["scene"]


@with_control("OC8: `prove` passes regions by name, and a segment's name comes first")
def test_prove_hears_its_fleet_whatever_the_roads_are_called(tmp_path, city, trigger):
    if trigger:
        city.write_text(city.read_text().replace('"road-5"', '"r1"'))
    with Cluster(tmp_path, city, nodes=3) as cluster:
        for_the_convoy(cluster, "enrol", make="acme")
        drive = cluster.drive(convoy.write_reports(tmp_path / "sent", (30, 38)), tmp_path / "log")
        said = cluster.run("prove", "--make", "acme", "--seconds", 3, check=False)
        drive.finish()
    require("Nothing was changed" in said.stdout, said.stderr)
    assert "None of its vehicles reported" not in said.stdout
