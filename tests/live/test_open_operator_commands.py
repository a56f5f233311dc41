"""Open bugs of the operator's commands. Each has a page in journal/."""

import importlib
import json
import time
from contextlib import nullcontext

import convoy
import pytest
from network import WiredCluster
from rig import ROOT
from trial import paused


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("TO1: a revocation that no running node of this machine took exits with 0, and is never applied")
def test_a_revocation_that_exits_with_0_shuts_the_key_out(trio, tmp_path, monkeypatch, stalled=True):
    monkeypatch.syspath_prepend(ROOT / "build" / "python")
    kit = importlib.import_module("harborline")
    trio.run("enrol", "car", "--out", tmp_path)
    with paused(trio, *trio.names) if stalled else nullcontext():
        revocation = trio.run("revoke", "--vehicle", "car", check=False)
    time.sleep(5)  # With no other command, which would bring the nodes the file.
    scenes = 0
    with kit.Client(tmp_path / "car.key") as client:
        for _ in range(30):
            client.submit(kit.Report(time.time(), *convoy.lat_lon(1250, 0), heading=90, speed=0))
            time.sleep(0.1)
            scenes += client.read() is not None
    assert revocation.returncode != 0 or scenes == 0, f"{scenes} scenes after: {revocation.stdout}"


@open_bug("TO2: the evidence is asked of a deposed leader, for as long as that one is cut off")
def test_a_served_regions_evidence_is_shown_while_its_old_leader_is_cut_off(tmp_path, city, cut=True):
    roads = json.loads(city.read_text())
    for region, road in enumerate(reversed(roads["features"])):
        road["properties"]["harborline_region"] = region
    roads["features"].reverse()  # So that the last node leads road-0.
    city.write_text(json.dumps(roads))
    with WiredCluster(tmp_path, city, nodes=3) as cluster:
        leader = cluster.segment("road-0")["leader"]
        with cluster.split([leader], cluster.others(leader)) if cut else nullcontext():
            time.sleep(1)
            convoy.catch_liars(cluster)
            cluster.run("flags list")
            shown = cluster.run("flags show", "hider-1", check=False)
    assert shown.returncode == 0, shown.stderr
