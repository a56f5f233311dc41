"""What becomes of flags and regions after an operator's vouch, setting or replacement."""

import hashlib
import json
import shutil
import time

import convoy
import pytest
from liars import assert_no_weight_for, catch, states
from machines import Machines
from network import VEHICLES, WiredCluster
from open_bug import with_control
from rig import Cluster, eventually, harborline
from test_sole_members import is_all_served
from trial import end


@pytest.mark.parametrize("trigger", [False, True])
def test_a_revoked_operator_rolls_no_region_back(tmp_path, city, trigger):
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        maria = tmp_path / "maria"
        cluster.run("operators add", "maria", "--out", maria)
        if not trigger:
            cluster.run("revoke", "--operator", "maria")
        with cluster.split(["n2"], ["n0", "n1", VEHICLES]):
            if trigger:
                cluster.run("revoke", "--operator", "maria")
            convoy.catch_liars(cluster)
            cluster.run("flags confirm", "hider-1", "--reason", "on camera")
            with cluster.beside("n2"):
                harborline("vouch", "--dir", maria, "--all-stuck", "--reason", "looks stuck", check=False)
        cluster.run("status", "--wait", 15, check=False)
        time.sleep(2)
        assert states(cluster) == {"hider-1": "confirmed", "inventor-1": "open"}


def dossier(cluster, vehicle):
    return json.loads(cluster.run("dossier", vehicle, "--json").stdout)


def home_among(regions, vehicle):
    digest = hashlib.blake2b(f"vehicle:{vehicle}".encode(), digest_size=16).digest()
    return f"r{int.from_bytes(digest[:8], 'little') % regions}"


def await_parked(cluster, vehicle, seconds=14):
    """Gives its home. A change of leader begins its 10 s of silence again, so time alone is not enough."""

    def epochs():
        return [region["epoch"] for region in cluster.status()["regions"]]

    before = epochs()
    time.sleep(seconds)
    home = home_among(len(before), vehicle)
    eventually(lambda: dossier(cluster, vehicle)["holder"] == home, timeout=seconds * (epochs() != before))
    return home


@pytest.mark.parametrize("trigger", [False, True])
def test_a_flag_after_a_lost_dossier_has_an_id_of_its_own(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=10) as cluster:
        cluster.settle()
        convoy.catch_liars(cluster)
        cluster.run("flags clear", "hider-1", "--reason", "a false flag")
        home = await_parked(cluster, "hider")
        assert home != cluster.segment("road-0")["region"]
        members = next(one["replicas"] for one in cluster.status()["regions"] if one["region"] == home)
        time.sleep(4)
        end(cluster, *members)
        for node in members if trigger else members[:1]:
            shutil.rmtree(cluster.folder(node) / "data")
        cluster.run("up", "--timeout", 3, check=False)
        cluster.run("vouch", "--all-stuck", "--reason", "the disks are lost")
        assert_no_weight_for(cluster, ["inventor"])
        cluster.drive(convoy.write_reports(tmp_path / "again.jsonl", (1, 8)), tmp_path / "again.log").finish()
        eventually(lambda: dossier(cluster, "hider")["flags"] == 1)
        own = sorted(state == "cleared" for flag, state in states(cluster).items() if "hider" in flag)
        assert own == [False, True], states(cluster)


@pytest.mark.parametrize("trigger", [False, True])
def test_flags_can_be_worked_off_once_they_are_no_longer_all_held(trio, trigger):
    if trigger:
        trio.run("publish", "--hold-all-flags")
    catch(trio, ["bus"])
    trio.run("publish", "--no-hold-all-flags")
    time.sleep(2)
    assert dossier(trio, "bus")["work_off_in_s"] is not None


@pytest.mark.parametrize("trigger", [False, True])
def test_a_restart_just_after_a_replacement_stops_no_region_for_good(trio, trigger):
    convoy.drive_honestly(trio).finish()
    trio.run("nodes replace", "n2")
    trio.run("up")
    time.sleep(4) if trigger else trio.settle()
    end(trio, "n1")
    trio.run("up", "--timeout", 10)


@pytest.mark.parametrize("replaced, restarted", [("n2", "n1"), ("n0", "n2")])
def test_a_restart_before_the_heir_runs_stops_no_region(tmp_path, city, replaced, restarted):
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.run("nodes replace", replaced)
        cluster.stop(restarted)
        cluster.start(restarted)
        eventually(lambda: is_all_served(cluster), timeout=10)


def test_a_running_member_of_three_has_no_seat_by_the_time_that_it_is_revoked(tmp_path, city):
    """So there is no moment at which the restart of another stops a region."""
    with Machines(tmp_path, city, nodes=3) as cluster:
        assert cluster.run("nodes replace", "n2", "nowhere:port", check=False).returncode != 0
        assert cluster.node("n2")["state"] == "up"
        cluster.run("nodes replace", "n2")
        lines = "".join((cluster.machine(node) / "log").read_text() for node in ("n0", "n1")).splitlines()
        moves = [line for line in lines if "moves from" in line]
        assert moves and [line for line in moves if "the revoked" in line] == []


def test_a_sound_vouch_stands_when_the_lost_nodes_return_after_its_operator_has_left(tmp_path, city):
    with Machines(tmp_path, city, nodes=5) as cluster:
        cluster.run("operators add", "maria", "--out", tmp_path / "maria")
        lost = cluster.names[1:]
        cluster.stop(*lost)
        shutil.copy(cluster.dir / "authority.key", tmp_path / "maria")
        harborline("vouch", "--dir", tmp_path / "maria", "--all-stuck", "--reason", "flooded")
        # Meanwhile the lost nodes' leases run out, and the witnesses' probation ends.
        catch(cluster, ["bus"], lambda truck, second: [truck] * (not 9 <= second < 13), seconds=14.5)
        cluster.run("flags confirm", "bus-1", "--reason", "on camera")
        cluster.run("revoke", "--operator", "maria")
        cluster.stop("n0")
        cluster.start(*lost)
        # The command brings them the newest cluster file.
        eventually(lambda: "a vouch has restarted the region" in cluster.run("status", check=False).stdout)
        time.sleep(2)
        assert {region["leader"] for region in cluster.status()["regions"]} == {None}
        cluster.start("n0")
        cluster.run("status", "--wait", 15, check=False)
        assert states(cluster) == {"bus-1": "confirmed"}


def vouch_and_move_on(cluster, heirs):
    """All but n0 are lost, and other nodes take their regions. Gives the lost ones."""
    lost = cluster.names[1:]
    time.sleep(4)  # The standbys catch up.
    cluster.stop(*lost)
    cluster.run("vouch", "--all-stuck", "--reason", "flooded")
    for node in heirs:
        cluster.run("nodes add", node)
        cluster.deploy(node)
        cluster.start(node)
    for node in lost:
        cluster.run("nodes drain", node)
    cluster.settle()
    return lost


def takeovers(cluster, nodes):
    return sum((cluster.machine(node) / "log").read_text().count("leads, in epoch") for node in nodes)


def is_alarmed(cluster):
    regions = json.loads(cluster.run("status", "--json", check=False).stdout)["regions"]
    return any(region["alarms"] for region in regions)


def test_nodes_that_return_after_a_vouch_lead_nothing_if_any_node_can_tell_them(tmp_path, city):
    with Machines(tmp_path, city, nodes=5) as cluster:
        lost = vouch_and_move_on(cluster, ["x", "y", "z"])
        cluster.replace("n0")
        before = takeovers(cluster, lost)
        cluster.start(*lost)
        time.sleep(5)
        assert (takeovers(cluster, lost), is_alarmed(cluster)) == (before, False)


@pytest.mark.parametrize("trigger", [False, True])
def test_nodes_that_return_after_a_vouch_lead_nothing_though_the_vouched_one_is_off(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=5) as cluster:
        lost = vouch_and_move_on(cluster, ["x", "y", "z"])
        if trigger:
            cluster.stop("n0")
        before = takeovers(cluster, lost)
        cluster.start(*lost)
        time.sleep(3)
        assert takeovers(cluster, lost) == before


@with_control("AO5: no running node knows of the vouch, so they can't tell it from a power cut")
def test_nodes_that_return_after_a_vouch_lead_nothing_though_no_other_runs(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=5) as cluster:
        lost = vouch_and_move_on(cluster, ["x", "y", "z"])
        cluster.stop("n0", "x", "y", *["z"] * trigger)
        before = takeovers(cluster, lost)
        cluster.start(*lost)
        # A slow start must not pass for a mended bug.
        deadline = time.monotonic() + (30 if trigger else 4)
        while time.monotonic() < deadline and takeovers(cluster, lost) == before:
            time.sleep(0.1)
        assert takeovers(cluster, lost) == before
