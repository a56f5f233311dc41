"""Disks that all go back together look sound. An administrator's directory has the flags that they lack."""

import json
import shutil

import convoy
import pytest
from liars import assert_no_weight_for, assert_nobody_on_probation, states
from restarts import outrun_old_disks, restart, up_within
from rig import Cluster, eventually, harborline
from test_after_operators import dossier, is_alarmed
from test_lost_dossiers import members_of, stand
from trial import copy_disk, end, forget_rows, swap_disk


def copy_disks(cluster, nodes):
    end(cluster, *nodes)
    copies = {node: copy_disk(cluster, node) for node in nodes}
    restart(cluster)
    return copies


def put_back(cluster, copies):
    end(cluster, *copies)
    for node, copy in copies.items():
        swap_disk(cluster, node, copy)
    up_within(cluster, 3)


@pytest.mark.parametrize("frames_go_back", [False, True])
def test_a_liar_whose_flag_went_with_every_disk_has_it_back_at_the_next_command(trio, frames_go_back):
    copies = copy_disks(trio, trio.names)
    if frames_go_back:  # The vehicles then take no scene, and are judged all the same.
        outrun_old_disks(trio)
    convoy.catch_liars(trio)
    trio.run("flags list")
    put_back(trio, copies)
    trio.run("down")
    forget_rows(trio)  # The nodes have stored what `up` brought.
    trio.run("up")
    assert_no_weight_for(trio)
    assert trio.run("flags list").stdout.count("no record") == 2
    listed = json.loads(trio.run("flags list", "--json").stdout)["flags"]
    assert {(flag["id"], flag["open"], flag["spread"]) for flag in listed} == {
        ("hider-1", True, True), ("inventor-1", True, True)}


@pytest.mark.parametrize("decision, state, liars", [
    ("confirm", "confirmed", ["hider", "inventor"]), ("clear", "closed", ["inventor"])])
def test_the_directory_has_a_decision_as_soon_as_it_is_confirmed(trio, decision, state, liars):
    convoy.catch_liars(trio)
    copies = copy_disks(trio, trio.names)
    trio.run(f"flags {decision}", "hider-1", "--reason", "on camera")
    put_back(trio, copies)
    assert states(trio)["hider-1"] in (state, "cleared" if decision == "clear" else state)
    assert_no_weight_for(trio, liars)


def test_restarts_and_one_old_disk_put_nobody_on_probation(trio):
    copies = copy_disks(trio, ["n0"])
    convoy.catch_liars(trio)
    trio.run("flags list")
    end(trio, "n1", "n2")
    put_back(trio, copies)
    trio.settle()
    assert set(states(trio)) == {"hider-1", "inventor-1"}
    assert_nobody_on_probation(trio)
    assert not is_alarmed(trio)


@pytest.mark.parametrize("role, flags", [("administrator", 1), ("reviewer", 0), ("viewer", 0)])
def test_only_an_administrator_brings_rows(trio, tmp_path, role, flags):
    maria = tmp_path / "maria"
    trio.run("operators add", "maria", "--role", role, "--out", maria)
    convoy.drive_honestly(trio).finish()
    copies = copy_disks(trio, trio.names)
    convoy.catch_liars(trio)
    harborline("flags", "list", "--dir", maria)
    assert (maria / "rows").exists() == bool(flags)
    trio.run("status")
    shutil.move(trio.dir / "rows", maria / "rows")
    put_back(trio, copies)
    assert dossier(trio, "hider")["flags"] == 0
    harborline("status", "--dir", maria)
    harborline("flags", "list", "--dir", maria)
    assert dossier(trio, "hider")["flags"] == flags


def test_a_damaged_file_of_rows_is_named_and_made_again(trio):
    convoy.catch_liars(trio)
    trio.run("status")
    whole = (trio.dir / "rows").read_bytes()
    (trio.dir / "rows").write_bytes(whole[:-1] + bytes([whole[-1] ^ 1]))
    assert "rows: it is damaged" in trio.run("status").stderr
    assert ((trio.dir / "rows").read_bytes(), trio.run("status").stderr) == (whole, "")


def test_a_flag_that_the_disks_have_not_taken_is_shown_as_not_yet_spread(trio):
    for node in trio.names:
        for file in (trio.folder(node) / "data").glob("rows.db*"):
            file.unlink()
    end(trio, *trio.names)
    blocks = [trio.folder(node) / "data" / "rows.db" / "in the way" for node in ("n1", "n2")]
    for block in blocks:
        block.mkdir(parents=True)
    trio.run("up")
    convoy.catch_liars(trio)
    assert trio.run("flags list").stdout.count("(not yet spread)") == 2
    for block in blocks:
        shutil.rmtree(block.parent)
    eventually(lambda: "not yet spread" not in trio.run("flags list").stdout)


@pytest.mark.parametrize("erases", [False, True])
def test_a_liar_keeps_its_flag_when_its_homes_disks_go_back(tmp_path, city, erases):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        copies = copy_disks(cluster, members_of(cluster, "r1"))
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        stand(cluster, 750, seconds=2)
        assert dossier(cluster, "hider")["holder"] == cluster.segment("road-1")["region"] == "r1"
        cluster.run("status")
        put_back(cluster, copies)
        if erases:
            cluster.run("erase", "hider")
            cluster.run("rekey", "hider", "--out", tmp_path)
        assert dossier(cluster, "hider")["open_flags"] == ["hider-1"]
        assert_no_weight_for(cluster)
