"""An erased vehicle's name and places leave every node, and its flags stay."""

import json
import shutil
import time
from contextlib import suppress
from pathlib import Path

import convoy
from client_kit import enrol
from liars import assert_no_weight_for
from machines import is_served
from rig import Cluster, eventually, harborline
from test_backup import back_up, flags_of, keep_only_the_authority
from trial import end

PAGE = 4096


def witnesses_against_the_inventor(cluster):
    flag = json.loads(cluster.run("flags show", "inventor-1", "--json").stdout)
    testified = {one["vehicle"] for moment in flag["evidence"] for one in moment["witnesses"]}
    return testified | set(flag["witnessed_by"])


def files_that_name(name, folder):
    while True:
        with suppress(FileNotFoundError):  # A draft has just taken its file's place, so both are read again.
            files = filter(Path.is_file, folder.rglob("*"))
            return [path for path in files if name.encode() in path.read_bytes()]


def pages_of_logs(cluster):
    logs = [path.read_bytes() for path in cluster.dir.glob("nodes/*/data/log.?")]
    return {log[start:start + PAGE] for log in logs for start in range(0, len(log), PAGE)} - {bytes(PAGE)}


def assert_only_its_flag_is_left(cluster, witnesses):
    assert files_that_name("hider", cluster.dir / "nodes") == []
    assert "hider" not in cluster.run("audit").stdout
    listed = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
    assert {flag["vehicle"] for flag in listed} == {"inventor"}
    assert witnesses_against_the_inventor(cluster) == witnesses
    dossier = json.loads(cluster.run("dossier", "hider", "--json").stdout)
    assert (dossier["pairs"], dossier["held"], dossier["revoked"]) == ([], True, True)


def test_an_erased_liar_is_in_no_file_nor_any_restore_and_comes_back_flagged(tmp_path, city):
    with Cluster(tmp_path, city, nodes=5) as cluster:
        key = enrol(cluster, tmp_path, "hider")
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "hider is on camera")
        cluster.run("backup", "--out", tmp_path / "backup")
        witnesses = witnesses_against_the_inventor(cluster) - {"hider"}
        erased = ("hider", witnesses.pop())
        old_pages = pages_of_logs(cluster)
        assert files_that_name("hider", cluster.dir / "nodes")

        end(cluster, "n4")
        partly = cluster.run("erase", *erased, "--json", check=False)
        assert (partly.returncode, json.loads(partly.stdout)["left"]) == (1, ["n4: it is silent"])
        cluster.run("up")
        cluster.run("erase", *erased)
        assert not old_pages & pages_of_logs(cluster)
        assert files_that_name("hider", cluster.dir) == []
        assert cluster.run("audit").stdout.count("vehicle_erased") == 2
        assert not is_served(key, reports=10)
        cluster.run("down")
        cluster.run("up")
        assert_only_its_flag_is_left(cluster, witnesses)

        cluster.run("restore", "--from", tmp_path / "backup", "--force")
        cluster.run("up")
        assert_only_its_flag_is_left(cluster, witnesses)
        assert "is revoked" in cluster.run("enrol", "hider", "--out", tmp_path, check=False).stderr
        for name in erased:
            cluster.run("rekey", name, "--out", tmp_path)
        assert_no_weight_for(cluster)
        assert "no vehicle named" in cluster.run("erase", "hidre", check=False).stderr
        cluster.run("restore", "--from", tmp_path / "backup", "--force")
        cluster.run("up")
        assert witnesses_against_the_inventor(cluster) == witnesses


def test_an_erasure_holds_through_a_restore_that_has_only_an_older_cluster_file(trio, tmp_path):
    def restore(*options):
        trio.run("down")
        keep_only_the_authority(trio)
        trio.run("restore", "--from", backup, *options)
        (tmp_path / "backup.restored").unlink()
        trio.run("up")

    convoy.catch_liars(trio)
    backup, _ = back_up(trio)
    witnesses = witnesses_against_the_inventor(trio) - {"hider"}
    erased = ("hider", witnesses.pop())
    trio.run("erase", *erased)
    operator = shutil.copytree(trio.dir, tmp_path / "operator", ignore=shutil.ignore_patterns("nodes"))

    restore("--erase-vehicle", *erased)
    assert_only_its_flag_is_left(trio, witnesses)

    restore()
    assert "hider-1" in flags_of(trio)
    eventually(lambda: harborline("status", "--dir", operator) and set(flags_of(trio)) == {"inventor-1"})
    eventually(lambda: witnesses_against_the_inventor(trio) == witnesses)
    assert trio.run("flags show", "hider-1", check=False).returncode == 2
    trio.run("erase", *erased)
    assert_only_its_flag_is_left(trio, witnesses)


def test_an_erasure_that_comes_after_a_restore_leaves_the_disks_with_no_command(trio, tmp_path):
    convoy.catch_liars(trio)
    backup, _ = back_up(trio)
    witnesses = witnesses_against_the_inventor(trio) - {"hider"}
    erased = ("hider", witnesses.pop())
    trio.run("erase", *erased)
    operator = shutil.copytree(trio.dir, tmp_path / "operator", ignore=shutil.ignore_patterns("nodes"))
    trio.run("down")
    keep_only_the_authority(trio)
    trio.run("restore", "--from", backup)
    restored_pages = pages_of_logs(trio)
    trio.run("up")
    assert "hider-1" in flags_of(trio) and restored_pages & pages_of_logs(trio)

    eventually(lambda: harborline("status", "--dir", operator) and set(flags_of(trio)) == {"inventor-1"})
    eventually(lambda: not restored_pages & pages_of_logs(trio))
    time.sleep(3)  # The first region to finish sets that off, and the others may be a step or two behind.
    # Nothing is hidden once they are admitted again, so whatever is left would show.
    for name in erased:
        trio.run("rekey", name, "--out", tmp_path)
    listed = json.loads(trio.run("flags list", "--json").stdout)["flags"]
    assert {flag["id"]: flag["t"] is not None for flag in listed} == {"inventor-1": True, "hider-1": False}
    assert witnesses_against_the_inventor(trio) == witnesses
    assert json.loads(trio.run("dossier", "hider", "--json").stdout)["pairs"] == []
