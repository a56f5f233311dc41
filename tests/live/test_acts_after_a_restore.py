"""No restore, old cluster file or earlier release undoes an operator's act, or makes it do more."""

import json
import subprocess
import time

import convoy
import pytest
from open_bug import require
from releases import released
from rig import PROGRAM, harborline
from standard_fleet import bind, town
from test_backup import back_up, flags_of
from test_binding import add, bind as bind_rows
from test_erasure import files_that_name
from test_exports_and_samples import for_the_convoy, with_clock
from test_later_acts import SMALL, first_vehicle, set_expiry, start_upgraded_nodes, weighed
from test_open_operators_tools import restore_afresh


def add_viewer(cluster):
    """Gives her `status`, which passes the newest cluster file either way."""
    home = cluster.dir.parent / "maria"
    cluster.run("operators add", "maria", "--role", "viewer", "--out", home)
    return lambda: harborline("status", "--dir", home, "--wait", 30)


def statuses_around_the_convoy(cluster):
    scenes = convoy.drive_honestly(cluster, 3).finish()["scene"]
    return {one["status"] for scene in scenes for one in scene["objects"]}


@pytest.mark.parametrize("trigger", [False, True])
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


@pytest.mark.parametrize("trigger", [False, True])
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


@pytest.mark.parametrize("trigger", [False, True])
def test_a_rekeying_resets_no_field_of_an_erased_vehicle_in_silence(trio, tmp_path, trigger):
    def issue(command, *options):
        said = trio.run(command, "pole", "--out", tmp_path, "--json", *options, check=False).stdout
        return said and json.loads(said)["vehicles"]

    terms = ("--station", "roadside", "--thinned", "--min-range-m", 400)
    enrolled = issue("enrol", *terms)
    require(enrolled, "it was not enrolled")
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "pole")
    assert (issue("rekey") or issue("rekey", "--group", "", "--make", "", *terms)) == enrolled


@pytest.mark.parametrize("trigger", [False, True])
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


@pytest.mark.parametrize("trigger", [False, True])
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


@pytest.mark.parametrize("trigger", [False, True])
def test_no_list_revives_a_pseudonym_that_was_withdrawn_after_going_back(tmp_path, trigger):
    old = released()
    with town(tmp_path, *SMALL, program=old) as (cluster, send):
        start_upgraded_nodes(cluster)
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


@pytest.mark.parametrize("trigger", [False, True])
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


@pytest.mark.parametrize("trigger", [False, True])
def test_a_viewers_old_file_brings_no_erased_name_back(trio, tmp_path, trigger):
    viewers_status = add_viewer(trio)
    for name in ("the-mayors-car", "stolen"):
        trio.run("enrol", name, "--out", tmp_path)
    before, _ = back_up(trio, "before")
    trio.run("revoke", "--vehicle", "stolen")
    after, _ = back_up(trio, "after")
    viewers_status()
    restore_afresh(trio, before if trigger else after, "--revoke-vehicle", "stolen")
    trio.run("erase", "the-mayors-car")
    require(not files_that_name("the-mayors-car", trio.dir / "nodes"), "the erasure left the name")
    viewers_status()
    time.sleep(2)
    assert files_that_name("the-mayors-car", trio.dir / "nodes") == []


@pytest.mark.parametrize("trigger", [False, True])
def test_a_refused_restore_leaves_the_ledger_of_pseudonyms(trio, trigger):
    add(trio, "depot", "a,sdsm\nb,sdsm\n")
    bind_rows(trio, "".join(f"a,{number:016x},2200-01-01\n" for number in (1, 2, 3)))
    backup, _ = back_up(trio)
    (trio.dir / "pseudonyms.db").unlink()
    bind_rows(trio, "a,00000000000000ff,2200-01-01\n", "--force")
    if trigger:
        said = trio.run("restore", "--from", backup, check=False).stderr
        require("the cluster is running" in said, said)
    assert "a pseudonym binds once" in str(bind_rows(trio, "b,00000000000000ff,2200-01-01\n", check=False))
