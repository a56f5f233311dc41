"""An export or a backup never destroys the last copy of what the cluster has lost."""

import json
import shutil

import convoy
import pytest
from rig import Cluster, harborline
from test_binding import add, bind
from trial import end

OUTPUTS = ("audit.csv", "audit.json", "evidence", "backup")


@pytest.fixture
def out(tmp_path):
    (tmp_path / "out").mkdir()
    return tmp_path / "out"


def export(cluster, out, *period):
    cluster.run("audit", "--out", out / "audit.csv", "--evidence", out / "evidence", *period)
    cluster.run("audit", "--out", out / "audit.json", "--json", *period)
    cluster.run("backup", "--out", out / "backup")
    return contents(out)


def contents(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def test_what_a_restore_has_lost_is_kept_aside_once(trio, tmp_path, out):
    trio.run("backup", "--out", tmp_path / "early")
    convoy.catch_liars(trio)
    before = export(trio, out)
    trio.run("restore", "--from", tmp_path / "early", "--force")
    trio.run("up")
    trio.settle()
    for _ in range(2):
        after = export(trio, out)
        assert {name: after.get(f"{name}.before-loss-1") for name in OUTPUTS} == before
        assert len(after) == 2 * len(OUTPUTS) and b"road-0" not in after["audit.csv"]


def test_a_lost_decision_or_revocation_is_kept_and_no_copy_replaces_another(tmp_path, city, out):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("backup", "--out", tmp_path / "early")
        cluster.run("flags confirm", "hider-1", "--reason", 'on "camera",\nfor sure')
        confirmed = export(cluster, out)
        cluster.run("restore", "--from", tmp_path / "early", "--force")
        cluster.run("up")
        cluster.run("revoke", "--vehicle", "inventor")
        revoked = export(cluster, out)
        end(cluster, "n0")
        key = (cluster.dir / "authority.key").read_bytes()
        shutil.rmtree(cluster.dir)
        cluster.dir.mkdir()
        (cluster.dir / "authority.key").write_bytes(key)
        (tmp_path / "early.restored").unlink()
        cluster.run("restore", "--from", tmp_path / "early")
        cluster.run("up")
        after = export(cluster, out)
    for name in ("audit.csv", "audit.json", "backup"):
        kept = [after.get(f"{name}.before-loss-{number}") for number in (1, 2)]
        assert kept == [confirmed[name], revoked[name]]
    harborline("backup", "--check", out / "backup.before-loss-1")
    assert "evidence.before-loss-1" not in after


def test_nothing_is_kept_aside_for_an_erasure_a_period_or_another_kind_of_file(trio, tmp_path, out):
    for name in OUTPUTS:
        (out / name).write_text('{"notes": "of mine"\n')
    convoy.catch_liars(trio)
    trio.run("flags confirm", "hider-1", "--reason", "on camera")
    export(trio, out)
    export(trio, out, "--until", "2002-01-01")
    export(trio, out)
    trio.run("erase", "hider", "inventor")
    trio.run("rekey", "inventor", "--out", tmp_path)
    assert sorted(export(trio, out)) == sorted(OUTPUTS)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_backup_spares_the_last_copy_of_a_ledger_that_is_lost(trio, tmp_path, trigger):
    add(trio, "city", "v0,cpm-cdd241\n")
    bind(trio, "v0,0123456789abcdef,2200-01-01\n")
    trio.run("backup", "--out", tmp_path / "nightly")
    if trigger:
        (trio.dir / "pseudonyms.db").unlink()
    trio.run("backup", "--out", tmp_path / "nightly", check=False)
    checks = [harborline("backup", "--check", file, "--json").stdout for file in tmp_path.glob("nightly*")]
    assert max(json.loads(check)["ledger_entries"] for check in checks) == 1
