"""What a simulated crowd still gets wrong. Each control is an easier crowd."""

import itertools
import json
import math
import re
import shutil
from collections import Counter

import pytest
from open_bug import require, with_control
from rig import PROGRAM, ROOT, harborline
from sketch import Ground

YARD = [
    "traffic.connected = 0",
    "yard = {connected = 140, length_m = 80, width_m = 62}",
    'liars = [{lie = "hidden", cast = "hot_spot", room_m = 0.7, count = 30, start_s = 5, spread_s = 5}]',
]
# No two vehicles have room within this.
ONE_VEHICLE_M = 2.2


def simulate(folder, scenario, settings, *options):
    changes = [word for line in settings for word in ("--set", line)]
    outputs = ["--city", folder / "city", "--reports", folder / "reports"]
    harborline("simulate", "--scenario", ROOT / "scenarios" / scenario, *changes, *outputs, *options)


def twins_in(scene, least_existence=0):
    """The ids of each two vehicles on one spot that have three witnesses apiece."""
    vehicles = [one for one in scene["objects"] if one["class"] in ("car", "truck", "bus")
                and one["status"] != "refuted" and one["witnesses"] >= 3
                and one["existence"] >= least_existence]
    for one, other in itertools.combinations(vehicles, 2):
        if abs(one["lat"] - other["lat"]) < 3e-5:
            if math.hypot(*Ground(one["lat"], one["lon"]).place(other)) < ONE_VEHICLE_M:
                yield one["id"], other["id"]


def tenths_of_twins(log, least_existence):
    with log.open() as lines:
        scenes = (record for record in map(json.loads, lines) if record["type"] == "scene")
        shown = {(pair, int(10 * one["t"])) for one in scenes for pair in twins_in(one, least_existence)}
    return Counter(pair for pair, _ in shown)


@pytest.fixture(scope="module")
def yards():
    return {}


@pytest.fixture
def yard(yards, tmp_path, trigger):
    """Four makes among 150 people, or for a control lidars alone. It gives `check`'s scores, and the number
    of tenths of a second for which each pair of twins was shown, and was believed."""
    if trigger not in yards:
        city, log, truth = (tmp_path / name for name in ("city", "log", "truth"))
        scenario, people = ("mixed-fleet.toml", 150) if trigger else ("crossroads.toml", 0)
        simulate(tmp_path, scenario, [*YARD, f"yard.pedestrians = {people}"],
                 "--seed", 9101, "--duration", 16, "--truth", truth, "--light")
        harborline("replay", "--city", city, "--reports", tmp_path / "reports", "--out", log, timeout=300)
        scores = harborline("check", "--city", city, "--log", log, "--truth", truth, "--json", check=False)
        yards[trigger] = json.loads(scores.stdout), tenths_of_twins(log, 0), tenths_of_twins(log, 0.65)
        shutil.rmtree(tmp_path)
    return yards[trigger]


@with_control("a truck that people stand in front of is in no plain view: journal/the-yards-liars.md")
def test_nine_in_ten_hiders_in_a_packed_yard_are_caught_in_time(yard, trigger):
    caught = yard[0]["detection"]["lies"]["hidden-truck"]["caught_in_3_s"]
    require(caught["of"] >= 10 and caught["share"] >= 0.35, caught)
    assert caught["share"] >= 0.9


@with_control("FA15: a box that one sensor puts on another vehicle is shown, with its deniers as witnesses")
def test_no_vehicle_in_a_packed_yard_has_two_tracks_for_most_of_a_second(yard, trigger):
    tenths = max(yard[1].values(), default=0)
    require(tenths < 30, tenths)
    assert tenths < 8


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_no_vehicle_in_a_packed_yard_has_two_believed_tracks_for_half_a_second(yard, trigger):
    assert max(yard[2].values(), default=0) < 5


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_changes_of_leader_in_a_crowd_lose_at_most_one_firm_belief(tmp_path, trigger):
    vehicles, people = (120, 1000) if trigger else (60, 100)
    settings = ["liars = []", f"traffic.connected = {vehicles}", f"traffic.pedestrians_per_km = {people}"]
    simulate(tmp_path, "intersection.toml", settings, "--seed", 77, "--duration", 10)
    tool = PROGRAM.with_name("takeover_beliefs")
    runs = [harborline(tmp_path / "city", tmp_path / "reports", seed, program=tool) for seed in (1, 2, 3)]
    firm, *lost = map(sum, zip(*(map(int, re.findall(r"\d+", run.stdout)) for run in runs)))
    require(firm > 1000 and sum(lost) < firm / 300, (firm, lost))
    assert sum(lost) <= 1
