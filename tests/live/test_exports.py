"""An export is whole and synced, is of the time asked for, and never takes the place of a better one."""

import json
import subprocess
from datetime import datetime, timezone

import convoy
import pytest
from liars import states
from rig import BASE_PORT, PROGRAM, Cluster, harborline


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("exports")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=3) as cluster:
        convoy.catch_liars(cluster)
        yield cluster


def traced(options, cluster, *arguments):
    command = ["strace", "-f", "-y", *options, PROGRAM, *arguments, "--dir", cluster.dir]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_a_new_export_is_synced_with_its_folder(cluster, tmp_path):
    out, evidence = tmp_path / "audit.csv", tmp_path / "evidence.jsonl"
    done = traced(["-e", "trace=fsync,/rename"], cluster, "audit", "--out", out, "--evidence", evidence)
    assert done.returncode == 0
    for path in (out, evidence):
        before, after = done.stderr.split(f'"{path}"')
        assert f"<{path}.harborline-draft>" in before and f"<{tmp_path}>" in after


@pytest.mark.parametrize("command", ["backup", "audit"])
def test_an_output_is_written_through_a_link(cluster, tmp_path, command):
    link, target = tmp_path / "latest", tmp_path / "other-disk" / "kept"
    target.parent.mkdir()
    link.symlink_to(target)
    for _ in range(2):
        cluster.run(command, "--out", link)
        assert link.is_symlink() and target.read_bytes() != b"old"
        target.write_bytes(b"old")
    assert sorted(tmp_path.rglob("*")) == [link, target.parent, target]


def test_a_linked_key_and_cluster_file_are_written_through(city, tmp_path):
    pilot, keys = ("--dir", tmp_path / "pilot"), tmp_path / "keys"
    harborline("init", *pilot, "--city", city, "--nodes", 1, "--base-port", BASE_PORT + 50)
    harborline("enrol", "tram", *pilot, "--out", keys)
    links = next(keys.glob("tram*")), tmp_path / "pilot" / "cluster"
    before = [link.read_bytes() for link in links]
    for link in links:
        link.symlink_to(link.rename(tmp_path / link.name))
    harborline("rekey", "tram", *pilot, "--out", keys)
    assert all(link.is_symlink() and link.read_bytes() != old for link, old in zip(links, before))


def test_an_export_that_is_killed_as_it_writes_leaves_the_last_one_whole(cluster, tmp_path):
    evidence = tmp_path / "evidence.jsonl"
    cluster.run("audit", "--evidence", evidence)
    whole = evidence.read_text()
    assert whole.count("\n") == 2
    for when in (["-P", evidence, "-e", "inject=write:signal=KILL"], ["-e", "inject=fsync:signal=KILL"]):
        traced(when, cluster, "audit", "--evidence", evidence)
        assert evidence.read_text() == whole


def test_a_time_keeps_its_fraction(cluster):
    flag = json.loads(cluster.run("flags list", "--vehicle", "hider", "--json").stdout)["flags"][0]
    before, after = (datetime.fromtimestamp(flag["t"] + by, timezone.utc).isoformat() for by in (-1e-5, 1e-5))
    cluster.run("flags clear", "--vehicle", "hider", "--since", after, "--reason", "fog")
    assert states(cluster)["hider-1"] != "cleared"
    assert "hider-1" in cluster.run("flags list", "--since", before, "--until", after).stdout


def test_an_export_in_an_outage_goes_beside_the_last_one(cluster, tmp_path):
    files = tmp_path / "audit.csv", tmp_path / "evidence.jsonl"
    export = ("audit", "--out", files[0], "--evidence", files[1])
    cluster.run(*export)
    whole = [file.read_text() for file in files]
    cluster.run("down")
    try:
        done = cluster.run(*export, "--timeout", 0.5, check=False)
    finally:
        cluster.run("up")
    assert done.returncode == 1 and [file.read_text() for file in files] == whole
    assert "audit.csv.incomplete" in done.stderr and (tmp_path / "audit.csv.incomplete").read_text()
