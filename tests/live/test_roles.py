"""What each operator may do, and what the audit says that they have read."""

import json
import subprocess
import time

import convoy
import pytest
from rig import PROGRAM, Cluster, eventually, harborline


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("roles")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=3) as cluster:
        convoy.catch_liars(cluster)
        for name, role in (("vera", "viewer"), ("rita", "reviewer")):
            cluster.run("operators add", name, "--role", role, "--out", folder / name)
        yield cluster


def run_as(name, cluster, command, *arguments):
    return harborline(*command.split(), "--dir", cluster.dir.parent / name, *arguments, check=False)


def audit(cluster, *options):
    return json.loads(cluster.run("audit", "--json", *options).stdout)["events"]


def state_of(flag, cluster):
    return json.loads(run_as("vera", cluster, "flags show", flag, "--json").stdout)["state"]


def test_nodes_refuse_a_viewers_decisions(cluster):
    before = state_of("hider-1", cluster)
    for verb in ("clear", "hold", "confirm"):
        refused = run_as("vera", cluster, f"flags {verb}", "hider-1", "--reason", "a favour")
        assert refused.returncode == 2 and "takes the role of reviewer" in refused.stderr
    assert state_of("hider-1", cluster) == before
    for command in ("status", "flags list", "dossier hider", "audit"):
        assert run_as("vera", cluster, command).returncode == 0


def test_a_reviewer_decides_and_records_but_takes_no_backup(cluster, tmp_path):
    assert run_as("rita", cluster, "flags confirm", "inventor-1", "--reason", "on camera").returncode == 0
    assert state_of("inventor-1", cluster) == "confirmed"
    recording = ("record", "--region", "r1", "r2", "--seconds", 0.2, "--out", tmp_path / "reports")
    assert "takes the role of reviewer" in run_as("vera", cluster, *recording).stderr
    assert "role" not in run_as("rita", cluster, *recording).stderr
    assert "role of administrator" in run_as("rita", cluster, "backup", "--out", tmp_path / "backup").stderr
    cluster.run("backup", "--out", tmp_path / "backup")
    run_as("rita", cluster, "audit")
    wanted = {("rita", "recording"), ("admin", "backup"), ("rita", "audit_exported"),
              ("vera", "evidence_read")}
    eventually(lambda: wanted <= {(row.get("by"), row["type"]) for row in audit(cluster)})
    recordings = [row for row in audit(cluster) if row["type"] == "recording"]
    assert {(row["by"], region) for row in recordings for region in row["detail"].split()} == {
        ("rita", "r1"), ("rita", "r2")}


def test_a_recording_ends_with_its_operators_role(cluster, tmp_path):
    home, reports = cluster.dir.parent / "otto", tmp_path / "reports"
    cluster.run("operators add", "otto", "--out", home)
    assert json.loads(cluster.run("operators list", "--json").stdout)["roles"] == {
        "admin": "administrator", "vera": "viewer", "rita": "reviewer", "otto": "administrator"}
    command = [PROGRAM, "record", "--dir", home, "--out", reports, "--seconds", "60"]
    with subprocess.Popen(command) as recorder:
        eventually(lambda: ("otto", "recording") in {(row.get("by"), row["type"]) for row in audit(cluster)})
        convoy.drive_honestly(cluster, seconds=1).finish()
        cluster.run("operators role", "otto", "viewer")
        demoted = time.time()
        convoy.drive_honestly(cluster, seconds=1).finish()
        recorder.terminate()
    assert max(json.loads(line)["t"] for line in reports.read_text().splitlines()) < demoted


def test_flags_and_the_audit_are_chosen_by_time(cluster):
    def flags(*options):
        return json.loads(cluster.run("flags list", "--json", *options).stdout)["flags"]

    first, last = sorted(flag["t"] for flag in flags())
    assert len(flags("--since", first - 0.001, "--until", last + 0.001)) == 2
    assert flags("--since", last + 0.001) == flags("--until", first - 0.001) == []
    assert flags("--since", "2020-01-01") == flags()
    later = [row["type"] for row in audit(cluster, "--since", last + 0.001)]
    assert "operator_added" in later and "flag" not in later
    for options in (("--since", "Tuesday"), ("--since", "2027-03-02", "--until", "2027-03-01T12:00:00Z")):
        refused = cluster.run("audit", *options, check=False)
        assert refused.returncode == 2 and "--since" in refused.stderr


def test_a_flag_is_exported_as_one_file(cluster, tmp_path):
    cluster.run("flags hold", "hider-1", "--reason", "disputed")
    cluster.run("flags export", "hider-1", "--out", tmp_path / "bundle")
    bundle = json.loads((tmp_path / "bundle").read_text())
    assert bundle["flag"]["evidence"] and bundle["dossier"]["open_flags"] == ["hider-1"]
    assert {row.get("vehicle", row.get("subject")) for row in bundle["events"]} == {"hider"}
    assert "disputed" in [row.get("reason") for row in bundle["events"]]
    assert bundle["exported_by"] == "admin" and bundle["sensor_model"]
