"""Flags from after a backup, which a restore brings back from the directory's rows alone."""

import json
import subprocess

import liars
import pytest
from open_bug import open_bug
from rig import PROGRAM, Cluster, eventually


@pytest.fixture
def restored(tmp_path, city):
    with Cluster(tmp_path, city, nodes=1) as cluster:
        cluster.run("backup", "--out", tmp_path / "backup")
        liars.catch(cluster, ["bus", "van"])
        assert set(liars.states(cluster)) == {"bus-1", "van-1"}
        cluster.run("down")
        cluster.run("restore", "--from", tmp_path / "backup")
        cluster.run("up")
        cluster.settle()
        yield cluster


@open_bug("UP4: events come from the list of flags, which drops one with no record once it is cleared")
def test_the_clearing_of_a_flag_that_has_only_a_row_is_an_event(restored, tmp_path):
    events = tmp_path / "events.jsonl"

    def told(field):
        return [json.loads(line).get(field) for line in events.read_text().split("\n")[:-1]]

    command = [PROGRAM, "flags", "list", "--follow", "--json", "--dir", restored.dir]
    with open(events, "w") as out, subprocess.Popen(command, stdout=out) as follower:
        try:
            eventually(lambda: told("type").count("flag") == 2)
            restored.run("flags clear", "bus-1", "--reason", "a loose camera")
            # Whatever tells of the first of these has seen the clearing, and is over before the second.
            for verb, decision in (("hold", "held"), ("confirm", "confirmed")):
                restored.run(f"flags {verb}", "van-1", "--reason", "on camera")
                eventually(lambda: decision in told("decision"))
        finally:
            follower.kill()
    assert "cleared" in told("decision")


@open_bug("UP5: a restore holds only the backup's flags, and the others wait for their vehicles to drive")
def test_a_flag_from_after_the_backup_is_listed_as_held(restored):
    states = liars.states(restored)
    assert states == {"bus-1": "held", "van-1": "held"}
