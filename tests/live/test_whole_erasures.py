"""An erasure leaves only what a flag that is still open needs, in whatever order a cluster learns of it."""

import hashlib

import convoy
from rig import eventually, harborline
from test_after_a_restore import operators_copy
from test_after_operators import dossier
from test_backup import back_up, flags_of, keep_only_the_authority

OUTCOMES_TABLE = 11


def has_outcomes(backup, name):
    vehicle = hashlib.blake2b(b"vehicle:" + name.encode(), digest_size=16).digest()[:8]
    return bytes([OUTCOMES_TABLE]) + vehicle + bytes(8) in backup.read_bytes()


def restore_from_before_an_erasure_and_a_rekeying(cluster):
    """Returns a directory that knows of both."""
    convoy.catch_liars(cluster)
    backup, _ = back_up(cluster)
    cluster.run("erase", "hider")
    cluster.run("rekey", "hider", "--out", cluster.dir.parent)
    maria = operators_copy(cluster)
    cluster.run("down")
    keep_only_the_authority(cluster)
    cluster.run("restore", "--from", backup)
    cluster.run("up")
    assert dossier(cluster, "hider")["pairs"]
    return maria


def test_a_vehicle_that_was_rekeyed_since_a_late_erasure_loses_its_places(trio):
    maria = restore_from_before_an_erasure_and_a_rekeying(trio)
    eventually(lambda: harborline("status", "--dir", maria, check=False)
               and not dossier(trio, "hider")["pairs"], timeout=15)
    assert dossier(trio, "inventor")["pairs"]
    convoy.assert_liars_remembered(trio)


def test_a_backup_waits_for_the_erasure_of_a_vehicle_that_has_a_key_again(trio, tmp_path):
    maria = restore_from_before_an_erasure_and_a_rekeying(trio)
    harborline("backup", "--dir", maria, "--out", tmp_path / "second")
    trio.run("restore", "--from", tmp_path / "second", "--force")
    trio.run("up")
    flag = flags_of(trio)["hider-1"]
    assert (flag["open"], flag["lat"], dossier(trio, "hider")["pairs"]) == (True, None, [])


def test_no_region_keeps_a_trace_of_an_erased_vehicles_closed_flag(trio, tmp_path):
    convoy.catch_liars(trio)
    trio.run("flags clear", "hider-1", "--reason", "fog")
    trio.run("erase", "hider", "inventor")
    backup, _ = back_up(trio)
    assert [has_outcomes(backup, name) for name in ("hider", "inventor")] == [False, True]
    trio.run("rekey", "hider", "--out", tmp_path)
    assert "hider-1" not in flags_of(trio) and not dossier(trio, "hider")["down_weighted"]
