"""Gateways' groups, and the last copy of a ledger."""

import convoy
import pytest
from test_binding import add, bind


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
