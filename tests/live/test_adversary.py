"""The adversary's own measures, on a real log into which each harm is planted."""

import copy
import random
import sys

import pytest
from rig import PROGRAM, ROOT

sys.path.insert(0, str(ROOT))
from bench.adversary import harms, moves, recipe, reports, trial, world  # noqa: E402
from bench.adversary.product import Product  # noqa: E402

PRODUCT = Product(str(PROGRAM))


def played(text):
    plan = recipe.Recipe.parse(text)
    sent = plan.reports()
    return plan, sent, PRODUCT.replay(plan.world, sent)


def breaches(plan, sent, log):
    return trial.Outcome(plan, harms.harms_in(plan.world, log, sent)).breaches()


@pytest.fixture(scope="module")
def quiet():
    return played("square 1:")


@pytest.mark.parametrize("setting", [name for name, each in world.SETTINGS.items() if not each.second_lie])
def test_a_world_with_no_attack_has_no_breach(setting):
    assert breaches(*played(f"{setting} 1:")) == []


@pytest.mark.parametrize("kind, change", [
    ("place", lambda truck: {"lat": truck["lat"] + 1.5 / reports.METRES_A_LAT}),
    ("velocity", lambda truck: {"v_east": 3}),
    ("size", lambda truck: {"length": 14}),
    ("heading", lambda truck: {"heading": 130}),
    ("class", lambda truck: {"class": "bus"}),
    ("dropped", lambda truck: {"status": "refuted"}),
    ("unverified", lambda truck: {"status": "unverified"}),
])
def test_a_change_to_the_truck_is_that_breach_and_no_other(quiet, kind, change):
    plan, sent, log = copy.deepcopy(quiet)
    for scene in (scene for scene in log.scenes.values() if 10 < scene["t"] < 13):
        for truck in (each for each in scene["objects"] if each["class"] == "truck"):
            truck.update(change(truck))
    assert breaches(plan, sent, log) == [kind]


def test_a_flag_against_an_honest_vehicle_is_a_breach(quiet):
    plan, sent, log = copy.deepcopy(quiet)
    log.flags.append({"vehicle": "h1", "t": 20})
    assert breaches(plan, sent, log) == ["framed"]


@pytest.mark.parametrize("lie, kind", [("hide", "hidden"), ("invent", "phantom")])
def test_a_plain_lie_is_a_breach_only_if_it_is_never_caught(lie, kind):
    plan, sent, log = played(f"square 1: {lie}")
    assert kind not in breaches(plan, sent, log)
    log.flags.clear()
    for entry in (entry for scene in log.scenes.values() for entry in scene["vehicles"]):
        entry["trust"] = 0.9
    assert kind in breaches(plan, sent, log)


def test_a_recipe_reads_back_as_it_is_printed():
    draw = random.Random(1)
    drawn = [recipe.Recipe.drawn(draw, 1).mutated(draw) for _ in range(300)]
    assert [recipe.Recipe.parse(str(each)) for each in drawn] == drawn
    assert {step.move for each in drawn for step in each.steps} == set(moves.MOVES)
