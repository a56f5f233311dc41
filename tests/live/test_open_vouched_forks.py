"""Vouches for old copies, one region after another."""

import itertools
import signal
import subprocess
import time

import convoy
import pytest
from liars import assert_no_weight_for, catch, states
from machines import Machines
from recordings import write
from rig import eventually, read_log
from test_after_operators import dossier, home_among

REGIONS = 12


def home_of(name):
    return home_among(REGIONS, name)


def standing(cluster, name, east, seconds):
    lat, lon = convoy.lat_lon(east, 0)
    report = {"vehicle": name, "lat": lat, "lon": lon, "heading": 90, "speed": 0}
    path = cluster.dir.parent / "stand.jsonl"
    write(path, [report | {"t": 100 + tick / 10} for tick in range(10 * seconds)])
    return cluster.drive(path, path.with_suffix(".log"))


@pytest.mark.parametrize("trigger", [False, True])
def test_a_confirmed_liar_has_no_weight_once_every_region_is_vouched_for(tmp_path, trigger):
    with Machines(tmp_path, convoy.write_city(tmp_path / "city.geojson", REGIONS), nodes=6) as cluster:
        status = cluster.status()
        members = {one["region"]: set(one["replicas"]) for one in status["regions"]}
        east = {one["region"]: 500 * int(one["segment"][5:]) + 250 for one in status["segments"]}
        # Only `later` has a copy on the node that is up throughout.
        home, earlier, later = next(
            (home, earlier, later)
            for home, earlier, later in itertools.permutations(members, 3)
            if members[home] == members[earlier] != members[later] and abs(east[earlier] - east[later]) > 500
        )
        name = next(f"bus{number}" for number in itertools.count() if home_of(f"bus{number}") == home)
        old = sorted(members[home] & members[later])[:2]
        standing(cluster, name, east[earlier], 5).finish()
        cluster.stop(*old)
        catch(cluster, [name], east=east[later])
        cluster.run("flags confirm", f"{name}-1", "--reason", "on camera")
        cluster.stop(*(members[home] - set(old)))
        cluster.start(*old)

        drive = standing(cluster, name, east[earlier], 120)
        try:
            first = [home, earlier] if trigger else [home, later]
            forced = ["--force", "--reason", "three cabinets burnt out"]
            cluster.run("vouch", "--region", *first, *forced, check=False)
            cluster.run("vouch", "--all-stuck", *forced)
            time.sleep(4)
        finally:
            drive.process.send_signal(signal.SIGTERM)
            drive.process.communicate()
        scenes = read_log(drive.log)["scene"]
        trusts = {one["trust"] for scene in scenes for one in scene["vehicles"]}
        assert states(cluster)[f"{name}-1"] == "confirmed" and trusts
        eventually(lambda: dossier(cluster, name)["flags"] == 1)
        assert all(trust < 0.5 for trust in trusts - {None})


@pytest.mark.parametrize("trigger", [False, True])
def test_a_reader_that_ends_late_undoes_no_row(tmp_path, city, trigger):
    with Machines(tmp_path, city, nodes=3) as cluster:
        leader = cluster.segment("road-0")["leader"]
        old = next(node for node in cluster.names if node != leader)
        convoy.catch_liars(cluster)
        time.sleep(3)  # Every disk has the flags.
        cluster.stop(old)
        show = [cluster.program, "flags", "show", "hider-1", "--json", "--dir", cluster.dir]
        with subprocess.Popen(show, stdout=subprocess.PIPE, pipesize=4096, bufsize=0) as pager:
            pager.stdout.read(1)
            if not trigger:
                pager.communicate()
            cluster.run("flags confirm", "hider-1", "--reason", "on camera")
            if trigger:
                pager.communicate()
        cluster.stop(*cluster.names)
        cluster.start(old)
        cluster.run("vouch", "--all-stuck", "--reason", "two cabinets burnt out")
        assert states(cluster)["hider-1"] == "confirmed"
        assert_no_weight_for(cluster)
