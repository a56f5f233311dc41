"""Where the fifth promise is not kept: too many are accused, and too few are caught in time."""

import json
import subprocess
from dataclasses import replace

import pytest
from open_bug import open_bug, require, with_control
from rig import PROGRAM, ROOT
from sketch import Sketch, Thing, lying, ring

CAR = Thing("car", (0, 0))
PARKED = [Thing("car", place) for place in [(-40, 20), (45, -25), (10, 45), (-20, -40), (50, 30)]]


def evaluated(folder, cell, *options):
    command = [PROGRAM.with_name("evaluate"), "--only", cell, "--cores", 2, "--json", folder / "cell"]
    subprocess.run([*map(str, command), *map(str, options)], check=True, capture_output=True)
    return json.loads((folder / "cell").read_text())


def caught_in_time(cell, lie):
    return cell["lies"]["detection"]["lies"][lie]["caught_in_3_s"]["share"]


@open_bug("G9: honest errors of poor sensors last longer than the judge allows")
def test_under_two_in_a_hundred_honest_vehicles_are_accused(tmp_path):
    drives = ["--drives", 8, "--seconds", 60, "--makes", 8, "--lie-runs", 0]
    cell = evaluated(tmp_path, "raycast/research/default", *drives)
    accused = cell["drives"]["accused_in_ten_minutes"]
    require(accused < 0.16, accused)
    assert accused < 0.02


@open_bug("G10: a miss in a doubtful view is not taken for a lie")
def test_hidden_trucks_are_caught_in_time(tmp_path):
    cell = evaluated(tmp_path, "raycast/production/default", "--drives", 0, "--makes", 4, "--lie-runs", 6)
    caught = caught_in_time(cell, "hidden_truck")
    require(caught >= 0.5, caught)
    assert caught >= 0.95


TOO_MANY = open_bug("Q1: in a mixed fleet, honest errors last longer than the judge allows")


@pytest.mark.parametrize(
    ("condition", "most"),
    [
        ("fine", 4),
        ("low_sun", 8),
        pytest.param("fog_banks", 9, marks=TOO_MANY),
        ("lossy", 6),
    ],
)
def test_under_two_in_a_hundred_of_a_mixed_fleet_are_accused(tmp_path, condition, most):
    # These streets are among the worst, so that one drive shows it.
    drives = ["--seed", 8800004, "--drives", 1, "--seconds", 100, "--makes", 1, "--lie-runs", 0]
    cell = evaluated(tmp_path, f"fleet/raycast/{condition}/default", *drives)
    accused = cell["drives"]["accused_in_ten_minutes"]
    require(cell["drives"]["detection"]["false_flags"]["count"] <= most, accused)
    assert accused < 0.02


@open_bug("G10: a mixed fleet's liars hide among its honest errors")
def test_nine_in_ten_of_a_mixed_fleets_liars_are_caught_in_time(tmp_path):
    cell = evaluated(tmp_path, "fleet/raycast/fine/default", "--drives", 0, "--makes", 4, "--lie-runs", 4)
    caught = cell["lies"]["all_lies"]["caught_in_3_s"]["share"]
    require(caught >= 0.6, caught)
    assert caught >= 0.9


def test_nothing_in_a_jam_is_verified_by_two_vehicles(tmp_path):
    lies = ["--seed", 4600002, "--drives", 0, "--makes", 200, "--lie-runs", 1]
    breaches = evaluated(tmp_path, "fleet/simulator/jam/default", *lies)["lies"]["breaches"]
    assert not breaches


@with_control("G21: the limits start short, and long honest runs teach nothing")
def test_a_make_whose_ghosts_last_for_seconds(tmp_path, trigger):
    lasts_s = 4 if trigger else 1

    def haunted(vehicle, turn):
        ghost = replace(CAR, place=(2 * turn - 5, 0))
        return lying(vehicle, adds=ghost, when=lambda second: 0 < second - 6 * turn - 3 < lasts_s)

    vehicles = [haunted(vehicle, turn) for turn, vehicle in enumerate(ring(6, radius=20))]
    assert not Sketch(vehicles, PARKED, seconds=40).replay(tmp_path).caught()


@open_bug("G11: honest sensors flicker as often")
def test_a_truck_that_is_hidden_once_a_second_by_an_ordinary_sensor(tmp_path):
    def caught(lie):
        lies = ["--drives", 0, "--lie-runs", 1, "--lies", f"^{lie}$"]
        return caught_in_time(evaluated(tmp_path, "simulator/production/default", *lies), lie)

    require(caught("hidden-truck") >= 0.85, "even a steady hider goes free")
    assert caught("hidden-once-a-second") >= 0.95


@open_bug("G11: the adversary's open recipes go free")
def test_the_adversarys_open_recipes():
    command = ["python3", "-m", "bench.adversary", "check", "bench/adversary/open.txt"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    if done.returncode not in (0, 1) or "Traceback" in done.stderr:
        pytest.fail(done.stderr)
    assert done.returncode == 0
