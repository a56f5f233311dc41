"""A backup under load, and a restore while the vehicles keep running, by the runbook's steps."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager

import convoy
import pytest
from background import in_background
from client_kit import enrol, kit, next_scene
from liars import assert_no_weight_for
from machines import Machines, is_served
from promises import is_fresh
from rig import BASE_PORT, PROGRAM, Cluster, eventually, harborline, read_log
from standard_fleet import bind, town
from test_after_operators import dossier
from test_client_clock import SHIFTED_CLOCK, preloadable
from trial import copy_disk, forget_rows, swap_disk

LIARS = {"hider", "inventor"}
YEAR_S = 365 * 86400


def back_up(cluster, name="backup"):
    file = cluster.dir.parent / name
    return file, json.loads(cluster.run("backup", "--out", file, "--json").stdout)


def flags_of(cluster):
    return {flag["id"]: flag for flag in json.loads(cluster.run("flags list", "--json").stdout)["flags"]}


def park_many(cluster, count):
    regions = len(cluster.status()["regions"])
    cluster.run("down")
    commands = ([PROGRAM.with_name("park_many"), cluster.folder(node) / "data", str(regions), str(count)]
                for node in cluster.names)
    assert not any([filler.wait() for filler in list(map(subprocess.Popen, commands))])
    cluster.run("up")
    cluster.settle()


def burn(cluster):
    """Every machine is lost. Gives the folder in which they are as they were."""
    cluster.stop(*cluster.processes)
    ashes = cluster.dir.parent / f"ashes-{time.monotonic_ns()}"
    ashes.mkdir()
    for node in cluster.names:
        cluster.machine(node).rename(ashes / node)
    return ashes


def keep_only_the_authority(cluster):
    key = (cluster.dir / "authority.key").read_bytes()
    shutil.rmtree(cluster.dir)
    cluster.dir.mkdir()
    (cluster.dir / "authority.key").write_bytes(key)


def restore(cluster, backup, ports, *options, environment=None):
    """To a new machine for each name and port."""
    listing = cluster.dir.parent / "nodes.txt"
    listing.write_text("".join(f"{name} 127.0.0.1:{BASE_PORT + port} {BASE_PORT + 70 + port}\n"
                               for name, port in ports.items()))
    command = [cluster.program, "restore", "--dir", cluster.dir, "--from", backup, "--nodes-file", listing]
    command += ["--json", *options]
    said = subprocess.run(command, stdout=subprocess.PIPE, check=True, env=environment).stdout
    cluster.names = list(ports)
    for node in cluster.names:
        cluster.deploy(node)
    cluster.start(*cluster.names)
    cluster.settle()
    return json.loads(said)


@contextmanager
def repeatedly(step):
    def run(done):
        while not done.is_set():
            step()

    with in_background(run):
        yield


@contextmanager
def running_vehicle(key):
    """Yields a function that waits for its next fresh scene. The library drops any whose frame has fallen."""
    frames = []

    def report():
        if (scene := next_scene(client, tries=1)) and not scene.stale:
            frames.append(scene.frame)
            time.sleep(0.1)

    def next_frame():
        had = len(frames)
        return eventually(lambda: frames[had:])[0]

    with kit.Client(key) as client, repeatedly(report):
        yield next_frame
    assert frames == sorted(set(frames))


@contextmanager
def forwarding(rules):
    """Passes datagrams on, and their answers back, as a router would."""
    with ExitStack() as closer:
        routes, ways_out = {}, {}

        def address(text):
            return "127.0.0.1", int(text.split(":")[1])

        def bound(where):
            end = closer.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            end.bind(where)
            return end

        def step():
            for end in select.select([*targets, *routes], [], [], 0.1)[0]:
                datagram, sender = end.recvfrom(2000)
                if end in targets and (end, sender) not in ways_out:
                    routes[ways_out.setdefault((end, sender), bound(("127.0.0.1", 0)))] = end, sender
                way, to = (ways_out[end, sender], targets[end]) if end in targets else routes[end]
                way.sendto(datagram, to)

        targets = {bound(address(rule["from"])): address(rule["to"]) for rule in rules}
        with repeatedly(step):
            yield


def write_shuttles(path, count, seconds):
    """Vehicles that cross the edges of regions back and forth, about twice a second."""
    with open(path, "w") as out:
        for tick in range(10 * seconds):
            for number in range(count):
                east = convoy.SEGMENT_M * (1 + number % 5) + 6 * (abs((tick + number) % 12 - 6) - 3)
                lat, lon = convoy.lat_lon(east, 3 * (number // 5) - 15)
                report = {"t": convoy.START + (tick + number / count) / 10, "vehicle": f"shuttle-{number}"}
                report |= {"group": "all", "lat": lat, "lon": lon, "heading": 90, "speed": 60, "objects": []}
                print(json.dumps(report), file=out)
    return path


def test_a_backup_has_each_dossier_once_though_they_move_and_leaders_fail(tmp_path, city):
    parked, moving = 6000, 50
    with Cluster(tmp_path, city, nodes=5) as cluster:
        park_many(cluster, parked)
        drive = cluster.drive(write_shuttles(tmp_path / "shuttles.jsonl", moving, 120), tmp_path / "log")
        try:
            eventually(lambda: back_up(cluster)[1]["dossiers"] == parked + moving)
            for node, fault in (("n0", signal.SIGKILL), ("n1", signal.SIGSTOP)):
                command = [PROGRAM, "backup", "--dir", cluster.dir, "--out", tmp_path / "backup", "--json"]
                with subprocess.Popen(command, stdout=subprocess.PIPE) as backup:
                    time.sleep(0.5)
                    assert backup.poll() is None
                    cluster.signal(node, fault)
                    assert json.load(backup.stdout)["dossiers"] == parked + moving
        finally:
            drive.process.kill()
            drive.process.communicate()
        cluster.kill("n2")
        before = (tmp_path / "backup").read_bytes()
        failed = cluster.run("backup", "--out", tmp_path / "backup", "--timeout", 1, check=False)
        assert failed.returncode == 2 and "can't be backed up" in failed.stderr
        assert (tmp_path / "backup").read_bytes() == before

        cluster.run("down")
        cluster.run("restore", "--from", tmp_path / "backup", "--nodes", 3)
        cluster.run("up")
        assert back_up(cluster, "again")[1]["dossiers"] == parked + moving
        assert json.loads(cluster.run("dossier", "gone-4321", "--json").stdout)["pairs"]


def test_a_leader_that_has_lost_its_members_gives_no_backup(tmp_path):
    """It goes on answering, though they may have elected another."""
    with Cluster(tmp_path, convoy.write_city(tmp_path / "city.geojson", road_count=1), nodes=3) as cluster:
        park_many(cluster, 20_000)
        command = [PROGRAM, "backup", "--dir", cluster.dir, "--out", tmp_path / "backup", "--timeout", "2"]
        followers = cluster.status()["regions"][0]["replicas"][1:]
        with subprocess.Popen(command) as backup:
            time.sleep(0.5)
            cluster.kill(*followers)
        assert backup.returncode == 2 and not (tmp_path / "backup").exists()


def test_vehicles_run_on_through_three_restores_of_one_backup(tmp_path, city):
    clock = {"LD_PRELOAD": str(preloadable(tmp_path, SHIFTED_CLOCK))}
    with (Machines(tmp_path, city, nodes=3) as cluster,
          running_vehicle(enrol(cluster, tmp_path)) as next_frame):
        convoy.catch_liars(cluster)
        cluster.run("flags confirm", "hider-1", "--reason", "on camera")
        evidence = json.loads(cluster.run("flags show", "hider-1", "--json").stdout)
        backup, contents = back_up(cluster)
        assert (contents["dossiers"], contents["flagged"]) == (8, 2)
        frames = [next_frame()]
        for ports, shift_s in (({"a": 0, "b": 2, "c": 11, "d": 12, "e": 13}, 5 * YEAR_S),
                               ({"f": 1, "g": 2, "h": 0}, -5 * YEAR_S), ({"i": 2, "j": 0, "k": 1}, 0)):
            burn(cluster)
            if shift_s == 0:
                keep_only_the_authority(cluster)
            restore(cluster, backup, ports, environment=os.environ | clock | {"SHIFT": str(shift_s)})
            frames.append(next_frame())
            assert frames[-1] >> 46 == (frames[-2] >> 46) + 1
            assert_no_weight_for(cluster)
            assert json.loads(cluster.run("flags show", "hider-1", "--json").stdout) == evidence
            assert all(flag["held"] for flag in flags_of(cluster).values())
            assert not any(region["alarms"] for region in cluster.status()["regions"])
        assert cluster.run("audit").stdout.count("cluster_restored") == 3


@pytest.mark.parametrize("keeps_directory", [False, True])
def test_a_restore_has_the_flags_since_the_backup_that_its_directory_has_seen(trio, keeps_directory):
    convoy.drive_honestly(trio).finish()
    backup, _ = back_up(trio)
    convoy.catch_liars(trio)
    trio.run("flags confirm", "hider-1", "--reason", "on camera")
    trio.run("down")
    if not keeps_directory:
        keep_only_the_authority(trio)
    trio.run("restore", "--from", backup)
    forget_rows(trio)  # The new nodes have them before any command reaches them.
    trio.run("up")
    assert dossier(trio, "w1")["on_probation"]
    assert_no_weight_for(trio, LIARS if keeps_directory else [])


def test_a_fleet_finds_new_addresses_and_no_version_or_flag_goes_back(tmp_path, city):
    with Machines(tmp_path, city, nodes=4) as cluster:
        drive = cluster.drive(convoy.write_reports(tmp_path / "reports.jsonl", (1, 26)), tmp_path / "log")
        eventually(lambda: {flag["vehicle"] for flag in flags_of(cluster).values()} == LIARS)
        backup, _ = back_up(cluster)
        burn(cluster)
        rules = restore(cluster, backup, {"a": 10, "b": 11, "c": 12})["forward"]
        assert len(rules) == 4
        with forwarding(rules):
            drive.process.communicate()
        log = read_log(drive.log)
        served = {one["vehicle"] for one in log["delivery"] if is_fresh(one) and one["frame"] >> 46 == 1}
        assert served == {*convoy.CONNECTED, "loner"}
        assert_no_weight_for(cluster)
        after = convoy.drive_honestly(cluster).finish()
        assert convoy.flagged_in(after) == LIARS
        old, new = ([one["version"] for scene in run["scene"] for one in scene["vehicles"] if one["trust"]]
                    for run in (log, after))
        assert min(new) > max(old)


def test_keys_revoked_since_are_shut_out_and_so_are_old_nodes_and_disks(tmp_path, city):
    with Machines(tmp_path, city, nodes=3) as cluster:
        keys = {name: enrol(cluster, tmp_path, name) for name in ("honest", "on-record", "remembered")}
        convoy.drive_honestly(cluster, seconds=1).finish()
        backup, _ = back_up(cluster)
        refused = cluster.run("restore", "--from", backup, check=False)
        assert refused.returncode == 2 and "is running" in refused.stderr
        cluster.run("revoke", "--vehicle", "on-record")
        later = shutil.copy(cluster.dir / "cluster", tmp_path / "an-operators-copy")
        cluster.run("revoke", "--vehicle", "remembered")
        ashes = burn(cluster)
        keep_only_the_authority(cluster)
        options = ("--cluster", later, "--revoke-vehicle", "remembered")
        restore(cluster, backup, {"n0": 0, "b": 11, "c": 12}, *options)
        assert {name for name, key in keys.items() if is_served(key)} == {"honest"}

        old = [subprocess.Popen([PROGRAM, "node", "--dir", ashes / node], stderr=subprocess.PIPE, text=True)
               for node in ("n1", "n2")]
        try:
            assert all("key is revoked" in node.communicate(timeout=30)[1] for node in old)
        finally:
            for node in old:
                node.kill()
        cluster.stop("n0")
        swap_disk(cluster, "n0", ashes / "n0" / "nodes" / "n0" / "data")
        cluster.start("n0")
        cluster.settle()
        assert list((cluster.folder("n0") / "data").glob("damaged-*"))
        assert back_up(cluster)[1]["dossiers"] == 8


def test_a_gateway_keeps_its_key_and_a_pseudonym_still_binds_once(tmp_path):
    with town(tmp_path, "--duration", 20, "--set", "traffic.connected=30") as (cluster, send):
        bind(cluster)
        backup, contents = back_up(cluster)
        assert contents["ledger_entries"] > 0
        cluster.run("down")
        keep_only_the_authority(cluster)
        cluster.run("restore", "--from", backup)
        cluster.run("up")
        entries = [entry for scene in send("udp", "mqtt")["scene"] for entry in scene["vehicles"]]
        assert len({entry["vehicle"] for entry in entries if entry.get("cause") == "probation"}) >= 25
        assert len({entry["vehicle"] for entry in entries if (entry["trust"] or 0) >= 0.5}) >= 25
        header, first, *rest = (tmp_path / "kit" / "pseudonyms.csv").read_text().splitlines()
        other = next(row.split(",")[0] for row in rest if row.split(",")[0] != first.split(",")[0])
        (tmp_path / "stolen.csv").write_text(f"{header}\n{other},{first.split(',', 1)[1]}\n")
        refused = cluster.run("bind", "--csv", tmp_path / "stolen.csv", "--out", tmp_path, check=False)
        assert "binds once" in refused.stderr


def test_copies_of_running_disks_are_made_good_by_a_backup_of_them(trio):
    """Put back alone, they serve nobody, since their frames have gone back."""
    drive = trio.drive(convoy.write_reports(trio.dir.parent / "reports", (5, 13)), trio.dir.parent / "log")
    copies = {}
    for second, node in enumerate(trio.names, 5):
        drive.wait_until(second)
        copies[node] = copy_disk(trio, node)
    assert convoy.flagged_in({"scene": drive.finish()["scene"][-50:]}) == LIARS
    for command in ("down", "up") * 2:
        trio.run(command)
    convoy.drive_honestly(trio, seconds=1).finish()
    trio.run("down")
    for node, copy in copies.items():
        swap_disk(trio, node, copy)
    trio.run("up", check=False)
    trio.run("vouch", "--all-stuck", "--reason", "only copies are left")
    trio.run("restore", "--from", back_up(trio)[0], "--force")
    trio.run("up")
    assert_no_weight_for(trio)
    log = convoy.drive_honestly(trio).finish()
    assert convoy.flagged_in(log) == LIARS
    assert {one["vehicle"] for one in log["delivery"] if is_fresh(one)} == {*convoy.CONNECTED, "loner"}


@pytest.mark.parametrize("harm, cause", [
    (lambda file: file[:-1], "cut short"),
    (lambda file: file[:20], "cut short"),
    (lambda file: file + b"\n", "damaged"),
    (lambda file: file[:200] + bytes([file[200] ^ 1]) + file[201:], "damaged"),
    (lambda file: file[:8] + b"\x07" + file[9:], "format 7"),
    (lambda file: b"", "not a backup"),
    (lambda file: file, "another cluster's authority"),
])
def test_a_bad_backup_is_refused_and_changes_nothing(tmp_path, city, another_clusters_backup, harm, cause):
    backup, directory = tmp_path / "backup", tmp_path / "cluster"
    backup.write_bytes(harm(another_clusters_backup))
    harborline("init", "--dir", directory, "--city", city, "--nodes", 1, "--base-port", BASE_PORT)
    before = {path: path.stat().st_mtime_ns for path in tmp_path.rglob("*")}
    refused = harborline("restore", "--dir", directory, "--from", backup, check=False)
    assert refused.returncode == 2 and cause in refused.stderr
    assert {path: path.stat().st_mtime_ns for path in tmp_path.rglob("*")} == before
    is_whole = backup.read_bytes() == another_clusters_backup
    assert harborline("backup", "--check", backup, check=False).returncode == (0 if is_whole else 2)


@pytest.fixture(scope="module")
def another_clusters_backup(tmp_path_factory):
    folder = tmp_path_factory.mktemp("another")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=1) as cluster:
        return back_up(cluster)[0].read_bytes()
