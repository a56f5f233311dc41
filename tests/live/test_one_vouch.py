"""One vouch is enough, and frees no liar whose row any node or administrator has."""

import json
import subprocess
import time

import convoy
import pytest
from liars import assert_no_weight_for, assert_nobody_on_probation, catch, states
from machines import Machines
from rig import eventually, harborline
from test_after_operators import await_parked, dossier, is_alarmed
from test_alarms import assert_its_records_are_back, confirm_the_hider
from test_old_disks import grow_after_an_image, start_only
from test_open_unheard_holders import six_nodes, vouch
from test_open_vouched_forks import REGIONS
from trial import forget_rows

PARKED_AFTER_S = 12


@pytest.fixture
def unheard(tmp_path, city):
    """Two of three nodes have caught the liars, and no directory has heard of that."""
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.run("operators add", "maria", "--out", tmp_path / "maria")
        convoy.drive_honestly(cluster, 1).finish()
        time.sleep(3)  # Every disk has their clean dossiers.
        cluster.stop("n0")
        convoy.catch_liars(cluster)
        forget_rows(cluster)
        yield cluster


def vouch_for_n0_alone(cluster):
    cluster.stop(*cluster.names)
    cluster.start("n0")
    vouch(cluster, "--all-stuck")


@pytest.mark.parametrize("look", ["status", "flags list", "audit", "backup"])
def test_a_flag_that_any_command_has_seen_outlasts_a_vouch(unheard, tmp_path, look):
    unheard.run(look, *["--out", tmp_path / "backup"] * (look == "backup"))
    vouch_for_n0_alone(unheard)
    assert_no_weight_for(unheard)
    listed = json.loads(unheard.run("flags list", "--json").stdout)["flags"]
    assert sorted((flag["id"], flag["open"]) for flag in listed) == [("hider-1", True), ("inventor-1", True)]


def test_so_does_one_that_only_its_dossier_showed(unheard):
    await_parked(unheard, "hider", PARKED_AFTER_S)
    forget_rows(unheard)
    shown = dossier(unheard, "hider")
    assert (shown["holder"], shown["open_flags"]) == ("r1", ["hider-1"])
    vouch_for_n0_alone(unheard)
    assert_no_weight_for(unheard)


def test_so_does_a_confirmation_by_its_id(unheard):
    unheard.run("flags confirm", "hider-1", "--reason", "on camera")
    vouch_for_n0_alone(unheard)
    assert_no_weight_for(unheard)
    assert states(unheard)["hider-1"] == "confirmed"


def test_so_does_one_that_a_reader_still_shows(unheard):
    show = [unheard.program, "flags", "show", "hider-1", "--json", "--dir", unheard.dir]
    with subprocess.Popen(show, stdout=subprocess.PIPE, pipesize=4096, bufsize=0) as pager:
        assert pager.stdout.read(1) == b"{"
        vouch_for_n0_alone(unheard)
        assert_no_weight_for(unheard)
        pager.communicate()


def test_a_new_administrator_brings_a_flag_back_after_the_vouch(unheard, tmp_path):
    harborline("flags", "confirm", "hider-1", "--reason", "on camera", "--dir", tmp_path / "maria")
    vouch_for_n0_alone(unheard)
    assert states(unheard) == {}
    harborline("status", "--dir", tmp_path / "maria")
    assert_no_weight_for(unheard)
    assert states(unheard)["hider-1"] == "confirmed"


def test_a_liar_whose_row_is_lost_is_on_probation_until_a_node_brings_that_back(unheard):
    shown = confirm_the_hider(unheard)
    forget_rows(unheard)
    vouch_for_n0_alone(unheard)
    assert dossier(unheard, "hider")["on_probation"] and dossier(unheard, "hider")["down_weighted"]
    forget_rows(unheard)
    unheard.start("n1")
    eventually(lambda: dossier(unheard, "hider")["flags"] == 1)
    assert_no_weight_for(unheard)
    assert_its_records_are_back(unheard, shown)


def test_a_vouch_merges_the_rows_of_a_node_that_has_no_copy_of_the_region(tmp_path, city):
    with Machines(tmp_path, city, nodes=7) as cluster:
        old, *burnt = cluster.segment("road-0")["replicas"]
        cluster.stop(old)
        convoy.catch_liars(cluster)
        time.sleep(1)  # The rows spread.
        cluster.stop(*burnt)
        forget_rows(cluster)
        cluster.start(old)
        vouch(cluster, "--all-stuck")
        assert_no_weight_for(cluster)


def test_a_flag_from_between_two_vouches_outlasts_the_second(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.stop("n0", "n1")
        vouch(cluster, "--all-stuck")
        assert_no_weight_for(cluster, [])
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        vouch_for_n0_alone(cluster)
        assert_no_weight_for(cluster)
        assert states(cluster)["hider-1"] == "confirmed"


def test_a_flag_from_after_the_vouch_can_be_cleared_while_another_region_is_stuck(tmp_path):
    with six_nodes(tmp_path) as (cluster, cast):
        cluster.stop(*cast.old, *cast.burnt)
        cluster.start(*cast.old)
        served = {f"r{number}" for number in range(REGIONS)} - {cast.passed}
        vouch(cluster, "--region", *served, check=False)
        catch(cluster, [cast.name], lambda truck, second: [truck] * (second < 8), 13, cast.east[cast.twin])
        assert dossier(cluster, cast.name)["holder"] == cast.twin
        cluster.run("flags clear", f"{cast.name}-1", "--reason", "a dirty lens")
        assert dossier(cluster, cast.name)["flags"] == 0


@pytest.mark.parametrize("trigger", [False, True])
def test_one_old_disk_and_a_second_administrator_cost_nobody_weight(tmp_path, city, trigger):
    maria = tmp_path / "maria"
    with Machines(tmp_path, city, nodes=1) as cluster:
        cluster.run("operators add", "maria", "--out", maria)
        image = grow_after_an_image(cluster)
        cluster.settle()
        convoy.catch_liars(cluster)
        start_only(cluster, image)
        eventually(lambda: (cluster.machine("n0") / "log").read_text().count("leads, in epoch") >= 12)
        if trigger:
            harborline("status", "--dir", maria, "--wait", 10)
        cluster.start("n1", "n2")
        cluster.settle()
        harborline("status", "--dir", maria)
        assert_nobody_on_probation(cluster)
        assert not is_alarmed(cluster)
