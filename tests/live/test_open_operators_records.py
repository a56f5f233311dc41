"""Open bugs of the archive, recordings, filters and revocations of earlier releases."""

import json
import shutil
import signal

import convoy
import pytest
from exchange import Exchange
from liars import states
from releases import thawed, upgrade
from rig import BASE_PORT, ROOT, Cluster, harborline, read_log
from test_archive import archiving
from test_open_operators_tools import start_recording

PORT = BASE_PORT + 50


def rewrite(reports, edit):
    """`edit` gives the reports that take each one's place."""
    edited = [each for line in reports.read_text().splitlines() for each in edit(json.loads(line))]
    reports.write_text("".join(json.dumps(each) + "\n" for each in edited))
    return reports


@pytest.mark.parametrize("trigger", [False, True])
def test_the_archive_has_the_reports_on_a_road_that_was_just_lengthened(trio, tmp_path, city, trigger):
    plan = json.loads(city.read_text())
    plan["features"][-1]["geometry"]["coordinates"].append(convoy.lat_lon(5000, 0)[::-1])
    (tmp_path / "longer").write_text(json.dumps(plan))
    far_east = {"lon": convoy.lat_lon(4800, 0)[1]}
    reports = rewrite(convoy.write_reports(tmp_path / "reports", (10, 16)),
                      lambda report: [report | far_east] * (report["vehicle"] == "loner"))
    if not trigger:
        trio.run("publish", "--city", tmp_path / "longer")
    archive, kept = tmp_path / "archive", tmp_path / "kept"
    with archiving(trio, archive):
        trio.run("publish", "--city", tmp_path / "longer")
        deliveries = trio.drive(reports, tmp_path / "log").finish()["delivery"]
    shown = harborline("archive", "show", archive, "--segment", "road-5", "--reports", kept, check=False)
    answered = sum(each["latency_ms"] is not None for each in deliveries)
    assert shown.returncode == 1 or len(kept.read_text().splitlines()) >= answered > 0


@pytest.mark.parametrize("trigger", [False, True])
def test_clearing_one_segments_flags_spares_anothers(tmp_path, city, trigger):
    city.write_text(city.read_text().replace("road-5", "ROAD-0" if trigger else "ROAD-5"))
    with Cluster(tmp_path, city, nodes=3) as cluster:
        convoy.catch_liars(cluster)
        cluster.run("flags clear", "--segment", "ROAD-0" if trigger else "ROAD-5", "--reason", "road works")
        assert "cleared" not in states(cluster).values()


@pytest.mark.parametrize("trigger", [False, True])
def test_no_gateway_speaks_for_a_vehicle_that_was_revoked_before_the_upgrade(tmp_path, trigger):
    kit, town = tmp_path / "kit", tmp_path / "town.geojson"
    scenario = ("--scenario", ROOT / "scenarios" / "town.toml", "--duration", 2, "--kit", kit,
                "--set", "liars=[]", "--set", "traffic.connected=4")
    harborline("simulate", *scenario, "--formats", "cpm-cdd241", "--city", town)
    with thawed("0.3.0", "revoked_in_town", tmp_path) as cluster, Exchange(cluster) as exchange:
        if not trigger:
            shutil.rmtree(cluster.dir)
            shutil.move(tmp_path / "earlier", cluster.dir)
            upgrade(cluster)
            cluster.run("revoke", "--vehicle", "v0")
        upgrade(cluster)
        cluster.run("publish", "--city", town)
        added = cluster.run("gateways add", "city", "--senders", kit / "senders.csv", "--independent",
                            "--out", tmp_path, check=False)
        if "is revoked" in added.stderr:
            return
        cluster.run("bind", "--csv", kit / "pseudonyms.csv", "--out", tmp_path)
        exchange.gateway("city", PORT, 'roots = ["kit/root.cert"]\nauthorities = ["kit/authority.cert"]')
        cluster.run("fleet", *scenario, "--udp", f"127.0.0.1:{PORT}", "--out", tmp_path / "log", check=False)
        assert json.loads(cluster.run("dossier", "v0", "--json").stdout)["revoked"]
    entries = [entry for scene in read_log(tmp_path / "log")["scene"] for entry in scene["vehicles"]]
    assert {entry["vehicle"] for entry in entries if entry["trust"]} == {"v1", "v2", "v3"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_recording_accuses_whom_the_cluster_accused(trio, tmp_path, city, trigger):
    def shorten(report):
        sees_nothing = {"range": 5 if trigger else 60, "objects": []}
        return [report | sees_nothing if report["vehicle"] == "w1" else report]

    def accused_in(log):
        entries = [entry for scene in log["scene"] for entry in scene["vehicles"]]
        return {entry["vehicle"] for entry in entries if entry["trust"] is not None and entry["trust"] < 0.5}

    trio.run("enrol", "w1", "--min-range-m", 60, "--out", tmp_path)
    reports = rewrite(convoy.write_reports(tmp_path / "reports", (12, 21)), shorten)
    with start_recording(trio.dir, tmp_path / "recorded", 60) as recorder:
        try:
            live = trio.drive(reports, tmp_path / "log").finish()
        finally:
            recorder.send_signal(signal.SIGINT)
            recorder.communicate()
    harborline("replay", "--city", city, "--reports", tmp_path / "recorded", "--out", tmp_path / "replayed")
    assert accused_in(read_log(tmp_path / "replayed")) == accused_in(live) == {"w1"}


@pytest.mark.parametrize("trigger", [False, True])
def test_an_erasure_reaches_what_a_failed_restore_left(trio, tmp_path, trigger):
    convoy.catch_liars(trio)
    trio.run("backup", "--out", tmp_path / "backup")
    if trigger:
        trio.run("restore", "--from", tmp_path / "backup", "--force", "--revoke-gateway", "none", check=False)
    logs = {path: path.read_bytes() for path in trio.dir.glob("*/*/data/log.?")}
    erased = trio.run("erase", "hider", check=False)
    left = [path for path, old in logs.items() if any(old) and path.exists() and path.read_bytes() == old]
    assert erased.returncode == 1 or left == []


@pytest.mark.parametrize("trigger", [False, True])
def test_a_change_of_ones_own_role_is_said_to_be_in_force(trio, tmp_path, trigger):
    trio.run("operators add", "maria", "--out", tmp_path / "maria")
    changed = trio.run("operators role", "admin" if trigger else "maria", "reviewer", check=False)
    assert changed.returncode == 0, changed.stdout + changed.stderr
