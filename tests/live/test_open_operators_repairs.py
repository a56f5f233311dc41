"""Receipts across vouches, gateways' groups, and the last copy of a ledger."""

import convoy
import pytest
from liars import states
from machines import Machines
from test_after_operators import is_alarmed
from test_binding import add, bind
from test_lost_dossiers import stand


def confirm_a_liar_and_vouch_for_n0(cluster):
    convoy.catch_liars(cluster)
    cluster.run("flags confirm", "hider-1", "--reason", "on camera")
    assert states(cluster)["hider-1"] == "confirmed"
    cluster.stop(*cluster.names)
    cluster.start("n0")
    vouch = cluster.run("vouch", "--all-stuck", "--reason", "the other cabinets burnt out", check=False)
    assert all(one["leader"] for one in cluster.status()["regions"]), vouch.stdout
    return vouch


@pytest.mark.parametrize("trigger", [False, True])
def test_a_confirmed_liar_has_no_weight_while_the_alarm_for_its_flag_stands(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        if trigger:
            cluster.stop("n0")
        confirm_a_liar_and_vouch_for_n0(cluster)
        assert "hider-1" in states(cluster) or is_alarmed(cluster)
        stamps = stand(cluster, 200, seconds=2)
        assert all(trust < 0.5 for trust, _ in stamps)


@pytest.mark.parametrize("trigger", [False, True])
def test_a_second_vouch_that_loses_a_listed_flag_raises_the_alarm(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.stop("n0")
        if trigger:
            cluster.stop("n1")
            cluster.run("vouch", "--all-stuck", "--reason", "two cabinets are flooded")
        vouch = confirm_a_liar_and_vouch_for_n0(cluster)
        assert "hider-1" in states(cluster) or is_alarmed(cluster) or vouch.returncode != 0


@pytest.mark.parametrize("trigger", [False, True])
def test_a_rekeyed_group_verifies_nothing_once_its_gateway_is_independent(trio, tmp_path, trigger):
    fleet = "name,group\n" + "".join(f"{name},transit\n" for name in convoy.CONNECTED)
    senders = "".join(f"{name},sdsm\n" for name in convoy.CONNECTED)
    if not trigger:
        trio.run("enrol", "--csv", "-", "--out", tmp_path / "own", stdin=fleet)
    add(trio, "transit", senders)
    trio.run("rekey", "--csv", "-", "--out", tmp_path / "own", stdin=fleet)
    add(trio, "transit", senders, "--independent")
    scenes = convoy.drive_honestly(trio, 3).finish()["scene"]
    statuses = {one["status"] for scene in scenes for one in scene["objects"]}
    assert statuses == {"unverified"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_backup_spares_the_last_copy_of_a_ledger_that_was_begun_again(trio, tmp_path, trigger):
    add(trio, "city", "v0,cpm-cdd241\nv1,cpm-cdd241\n")
    bind(trio, "v0,0123456789abcdef,2200-01-01\n")
    trio.run("backup", "--out", tmp_path / "nightly")
    if trigger:
        (trio.dir / "pseudonyms.db").unlink()
    bind(trio, "v1,1111111111111111,2200-01-01\n", "--force")
    trio.run("backup", "--out", tmp_path / "nightly")

    trio.run("down")
    for backup in sorted(tmp_path.glob("nightly*")):
        trio.run("restore", "--from", backup)
    trio.run("up")
    trio.settle()
    stolen = bind(trio, "v1,0123456789abcdef,2200-01-01\n", check=False)
    assert 'is bound to "v0"' in str(stolen)
