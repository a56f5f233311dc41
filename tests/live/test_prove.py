"""One command takes a make from its trial to its admission, and an alarm names an often flagged one."""

import json
import os
import re
import subprocess
from contextlib import contextmanager

import pytest
from open_bug import require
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


def is_late_and_no_worse(findings):
    """Whether a make has passed, or failed only for the trucks and phantoms of G10."""
    late = "(a hidden truck|a phantom pedestrian) is too seldom caught in time"
    verdict = f"Promise 5 (holds for this make|FAILS for this make: {late}(; {late})?)"
    return bool(re.search(rf"^{verdict}\.\n\Z", findings, re.MULTILINE))


@pytest.mark.parametrize(
    ("verdict", "is_known"),
    [
        ("FAILS for this make: a hidden truck is too seldom caught in time", True),
        ("FAILS for this make: too many of its vehicles are accused", False),
        ("FAILS for this make: a hidden truck is too seldom caught in time; "
         "a moved car is too seldom caught in time", False),
        ("is not yet shown for this make: it needs about 3 more hours of driving", False),
    ],
)
def test_no_other_finding_passes_for_the_known_one(verdict, is_known):
    assert is_late_and_no_worse(f"Promise 5 {verdict}.\n") == is_known


@pytest.mark.skipif("HARBORLINE_SLOW" not in os.environ, reason="set HARBORLINE_SLOW: it samples 25 hours")
def test_a_sound_make_is_admitted_with_a_model_of_its_own(tmp_path):
    larger = ("traffic.connected=480", "city.rows=3", "traffic.unconnected=200")
    with town(tmp_path, "liars=[]", *larger) as cluster:
        proof = json.loads(cluster.run("prove", "--make", "Acme", "--json", check=False, timeout=2400).stdout)
        make = acme(cluster)
    require(is_late_and_no_worse(proof["findings"]), proof["findings"])
    shares = [float(each) for each in re.findall(r"([\d.]+)% caught in time", proof["findings"])]
    require(len(shares) == 3 and min(shares) >= 90, proof["findings"])
    standing = (False, "Acme") if proof["passed"] else (True, "default")
    require((make["on_trial"], make["model"]) == standing, make)
    assert proof["passed"], proof["findings"]
