"""What the operators' tools say is true, and following it works."""

import json
import re
import resource
import shutil
import subprocess

import convoy
import pytest
from liars import catch
from machines import Machines
from rig import BASE_PORT, DIRECT, PROGRAM, ROOT, Cluster, eventually, harborline
from trial import end


def test_a_makes_alarm_outlasts_the_nodes_that_raised_its_flags(trio):
    catch(trio, [f"liar{index}" for index in range(7)])
    eventually(lambda: trio.status()["makes"][0]["alarm"])
    end(trio, *trio.names)
    trio.run("up")
    assert "ALARM from the make default: 7 of its 35 vehicles" in trio.run("status").stdout


def test_a_few_flags_raise_no_alarm_after_a_restart(trio):
    catch(trio, ["tanker", "ferry"])
    end(trio, *trio.names)
    trio.run("up")
    [make] = trio.status()["makes"]
    assert (make["flagged_in_ten_minutes"], make["alarm"]) == (2, False)


def test_status_counts_the_vehicles_that_a_running_fleet_has_enrolled(tmp_path):
    scenario = ["--scenario", ROOT / "scenarios" / "streets.toml", "--set", "traffic.connected=20"]
    harborline("simulate", *scenario, "--duration", 1, "--city", tmp_path / "town.geojson")
    with Cluster(tmp_path, tmp_path / "town.geojson", nodes=1) as cluster:
        command = [PROGRAM, "fleet", "--dir", cluster.dir, *scenario, "--duration", "300"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as fleet:
            try:
                eventually(lambda: sum(make["judged_s"] for make in cluster.status()["makes"]) > 0)
                assert sum(make["vehicles"] for make in cluster.status()["makes"]) >= 20
            finally:
                fleet.kill()


# A node whose log has room left in its file looks sound for a while.
@pytest.mark.parametrize("full", [2, 3])
def test_full_disks_are_named_as_the_cause_and_ask_for_no_vouch(trio, full):
    def limit(size):
        for node in trio.names[:full]:
            resource.prlimit(trio.pid(node), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    drive = convoy.drive_honestly(trio, 6)
    limit(1)
    said = []
    while drive.process.poll() is None:
        said.append(trio.run("status").stdout)
    assert "Not served" in said[-1] and "Free some space" in said[-1]
    lines = set("".join(said).splitlines())
    assert [line for line in lines if "vouch" in line or re.search(r"\b(of|for|from) [ .:]", line)] == []
    limit(resource.RLIM_INFINITY)
    trio.settle()


def test_a_flag_is_no_lie_until_an_operator_has_confirmed_it(trio):
    catch(trio, ["tanker"], lie=lambda truck, second: [], seconds=14)
    shown = trio.run("flags show", "tanker-1").stdout
    assert "held: it has disagreed with its witnesses" in shown and "A faulty sensor" in shown
    trio.run("flags confirm", "tanker-1", "--reason", "on camera")
    assert "A faulty sensor" not in trio.run("flags show", "tanker-1").stdout


def test_the_authoritys_key_and_an_old_cluster_file_make_an_operator(tmp_path, city):
    with Machines(tmp_path, city, 3) as cluster:
        (new := tmp_path / "new").mkdir()
        for name in ("authority.key", "cluster"):
            shutil.copy(cluster.dir / name, new)
        cluster.run("enrol", "stolen", "--out", tmp_path / "keys")
        shutil.rmtree(cluster.dir)
        cluster.dir = new
        cluster.run("operators add", "heir", "--out", new)
        cluster.run("revoke", "--vehicle", "stolen", "--operator", "admin")
        events = json.loads(cluster.run("audit", "--json").stdout)["events"]
        acts = [(each["type"], each["by"]) for each in events]
        assert {("enrol", "admin"), ("operator_added", "authority"), ("vehicle_revoked", "heir")} <= set(acts)


def test_another_authoritys_key_opens_no_link(trio, tmp_path, city):
    other = tmp_path / "other"
    harborline("init", "--city", city, "--nodes", 3, "--base-port", BASE_PORT + 50, "--dir", other)
    shutil.copy(trio.dir / "cluster", other)
    (other / "operator.key").unlink()
    assert harborline("status", "--dir", other, check=False).returncode == 2


def test_a_disks_lost_and_found_is_no_node(tmp_path, city):
    with Machines(tmp_path, city, 1) as cluster:
        cluster.stop("n0")
        (cluster.folder("n0").parent / "lost+found").mkdir()
        cluster.start("n0")
        cluster.run("status", "--wait", 20)


def test_retiring_the_last_node_in_a_key_file_names_its_vehicle(trio, tmp_path):
    def stranded_by(*change):
        trio.settle()
        return json.loads(trio.run(*change, "--json").stdout)["stranded_vehicles"]

    trio.run("enrol", "early", "--out", tmp_path / "keys")
    for name in ("n3", "n4", "n5"):
        trio.run("nodes add", name)
    trio.run("up")
    trio.run("enrol", "late", "--out", tmp_path / "keys")
    assert [stranded_by("revoke", "--node", name) for name in ("n0", "n1")] == [[], []]
    assert stranded_by("nodes replace", "n2") == []  # Its heir has its address.
    trio.run("up")
    assert stranded_by("revoke", "--node", "n2") == ["early"]


def test_the_manuals_prometheus_targets_answer(tmp_path, city):
    manual = (ROOT / "docs" / "monitoring.md").read_text()
    options = re.search(r'HARBORLINE_OPTIONS="(.*?)"', manual)[1].split()
    (tmp_path / "nodes.txt").write_text(f"cabinet 127.0.0.2:{BASE_PORT} {BASE_PORT + 1}\n")
    where = ("--dir", tmp_path / "pilot")
    harborline("init", "--city", city, "--nodes-file", tmp_path / "nodes.txt", *where)
    with subprocess.Popen([PROGRAM, "node", *where, *options]) as node:
        try:
            status = harborline("status", *where, "--json", "--wait", 20).stdout
            query = re.search(r"--json \| jq '(\[\{targets.*)'", manual)[1]
            [found] = json.loads(subprocess.check_output(["jq", query], input=status, text=True))
            [target] = found["targets"]
            assert b"harborline_build_info" in DIRECT.open(f"http://{target}/metrics", timeout=10).read()
        finally:
            node.kill()
