"""One command takes a make from its trial to its admission, and an alarm names an often flagged one."""

import json
import os
import subprocess
from contextlib import contextmanager

import pytest
from open_bug import open_bug
from rig import PROGRAM, ROOT, Cluster, eventually, harborline

TOWN = ("--scenario", ROOT / "scenarios" / "town.toml", "--set", 'sensors.make="Acme"')


@contextmanager
def town(folder, *settings):
    scenario = [*TOWN, *(part for setting in settings for part in ("--set", setting))]
    harborline("simulate", *scenario, "--duration", 1, "--city", folder / "town.geojson")
    with Cluster(folder, folder / "town.geojson", nodes=3) as cluster:
        cluster.run("trial", "--make", "Acme")
        command = [PROGRAM, "fleet", "--dir", cluster.dir, *scenario, "--duration", "3000"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as fleet:
            try:
                eventually(lambda: acme(cluster)["judged_s"] > 0)
                yield cluster
            finally:
                fleet.kill()


def acme(cluster):
    return next(make for make in cluster.status()["makes"] if make["make"] == "Acme")


def test_a_make_that_has_driven_too_little_stays_on_trial(tmp_path):
    with town(tmp_path, "liars=[]") as cluster:
        result = cluster.run("prove", "--make", "acme", "--seconds", 10, check=False, timeout=300)
        assert result.returncode == 1 and "more hours" in result.stdout, result.stdout + result.stderr
        make = acme(cluster)
    assert make["on_trial"] and make["model"] == "default" and not make["alarm"]


def test_a_make_whose_vehicles_are_often_flagged_raises_an_alarm(tmp_path):
    with town(tmp_path, 'liars=[{lie="phantom", count=15}]') as cluster:
        eventually(lambda: acme(cluster)["alarm"], timeout=90)
        assert "ALARM from the make Acme" in cluster.run("status").stdout
        assert not cluster.status()["makes"][0]["alarm"]


@pytest.mark.skipif("HARBORLINE_SLOW" not in os.environ, reason="set HARBORLINE_SLOW: it samples 25 hours")
@open_bug("G10: under 99% of the planted trucks and phantoms are caught in time")
def test_a_sound_make_is_admitted_with_a_model_of_its_own(tmp_path):
    larger = ("traffic.connected=480", "city.rows=3", "traffic.unconnected=200")
    with town(tmp_path, "liars=[]", *larger) as cluster:
        proof = json.loads(cluster.run("prove", "--make", "Acme", "--json", check=False, timeout=2400).stdout)
        make = acme(cluster)
    assert proof["passed"], proof["findings"]
    assert not make["on_trial"] and make["model"] == "Acme"
