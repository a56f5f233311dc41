"""A cluster's directory, as each released format wrote it, must open in every later version, flags intact.

`test_format.py FORMAT PROGRAM` writes one afresh. Give it the release that first wrote that format.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import convoy
import liars
import pytest
from kept_records import KEPT, PORT, assert_migrated_whole
from liars import states
from rig import Cluster

HERE = Path(__file__).parent
DECIDED = {"hider-1": "cleared", "hider-2": "held", "inventor-1": "confirmed", "newcomer-1": "open"}


@pytest.mark.parametrize("kept", ["format-1", "format-2", "format-3", "format-4"])
def test_a_kept_directory_still_serves_and_remembers_its_liars(tmp_path, city, kept):
    shutil.copytree(HERE / kept, tmp_path / "cluster")
    with Cluster(tmp_path, city, nodes=1, base_port=PORT) as cluster:
        convoy.assert_liars_remembered(cluster)
        assert cluster.run("flags show", "hider-1").stdout


@pytest.mark.parametrize("kept", KEPT)
def test_every_dossier_and_flag_is_migrated_whole(tmp_path, kept):
    assert_migrated_whole(kept, tmp_path)


@pytest.mark.parametrize("kept", ["format-1", "format-2"])
def test_a_new_map_does_not_rename_the_segment_of_a_kept_flag(tmp_path, city, kept):
    shutil.copytree(HERE / kept, tmp_path / "cluster")
    with Cluster(tmp_path, city, nodes=1, base_port=PORT) as cluster:
        city.write_text(city.read_text().replace("road-0", "new-quay"))
        cluster.run("publish", "--city", city)
        cluster.run("down")
        cluster.run("up")
        flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
        assert {(flag["segment"], flag["hold"]) for flag in flags} == {("road-0", "upgrade")}


@pytest.mark.parametrize("kept", ["format-3", "format-4"])
def test_a_kept_directory_has_its_operators_decisions_at_every_start(tmp_path, city, kept):
    shutil.copytree(HERE / kept, tmp_path / "cluster")
    for _ in range(2):
        with Cluster(tmp_path, city, nodes=1, base_port=PORT) as cluster:
            assert states(cluster) == DECIDED
            assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))


def test_a_confirmation_that_was_kept_as_an_event_still_stops_a_clear(tmp_path, city):
    shutil.copytree(HERE / "format-3", tmp_path / "cluster")
    with Cluster(tmp_path, city, nodes=1, base_port=PORT) as cluster:
        liars.catch(cluster, ["inventor"])
        later = cluster.run("flags clear", "inventor-2", "--reason", "mud", check=False)
        assert later.returncode == 2 and "inventor-1 was not chosen though it is confirmed" in later.stderr
        again = cluster.run("flags clear", "hider-1", "--reason", "more mud", check=False)
        assert again.returncode == 2 and "already cleared" in again.stderr
        assert cluster.run("flags clear", "--open", "--reason", "fog", check=False).returncode == 1
        left = {flag: state for flag, state in states(cluster).items() if state != "cleared"}
        assert left.keys() == {"inventor-1", "inventor-2"} and left["inventor-1"] == "confirmed"
        cluster.run("flags clear", *left, "--reason", "a new sensor")
        assert set(states(cluster).values()) == {"cleared"}


def decide(cluster):
    """Leaves a flag in each state."""
    cluster.run("flags clear", "hider-1", "--reason", "mud on the lidar")
    cluster.run("flags confirm", "inventor-1", "--reason", "on camera")
    convoy.LIES, convoy.PHANTOM = (24.0, 30.0), (640.0, -13.0)
    again = convoy.write_reports(cluster.dir.parent / "again.jsonl", (18, 30))
    again.write_text(again.read_text().replace('"inventor"', '"newcomer"'))
    cluster.drive(again, again.with_suffix(".log")).finish()
    cluster.run("flags hold", "hider-2", "--reason", "twice in a day")
    assert states(cluster) == DECIDED, states(cluster)


def write_kept_directory(kept, program):
    with tempfile.TemporaryDirectory() as folder:
        city = convoy.write_city(Path(folder) / "city.geojson")
        with Cluster(folder, city, nodes=1, base_port=PORT, program=program) as cluster:
            convoy.catch_liars(cluster)
            if kept.name not in ("format-1", "format-2"):
                decide(cluster)
        shutil.rmtree(kept, ignore_errors=True)
        shutil.copytree(cluster.dir, kept, ignore=shutil.ignore_patterns("log", "lock", "pid"))


if __name__ == "__main__":
    write_kept_directory(HERE / f"format-{int(sys.argv[1])}", sys.argv[2])
