"""What the next reports can't make again must be committed. A takeover then costs time, and no answer."""

import json
from collections import defaultdict
from dataclasses import replace

import pytest
from open_bug import open_bug
from rig import harborline
from sketch import Log
from street import Box, Car, Street, accused, cars
from test_mixed_fleet import circle, thinned
from test_visibility import PARKED

NEVER, EVERY_ROUND = 1000, 0.1
TRUCK, PHANTOM = Box("truck", (0, 0), heading=0), Box("pedestrian", (0, -8))
THINGS = [TRUCK, Box("car", (-60, 26), (9, 0)), *(Box("car", (-45 + 18 * index, -34)) for index in range(5))]
FIRST, *OTHERS = cars((-20, 2), (-6, 18), (16, 11), (17, -10), (-5, -18))
SINCE = 3
UNSAVED = "a round with the votes would be 30 times as large: journal/a-takeover-after-every-round.md"


def street(tells):
    first = replace(FIRST, tells=lambda second, seen: tells(seen) if second > SINCE else seen)
    return Street([first, *OTHERS], THINGS)


STREETS = {
    "honest": street(lambda seen: seen),
    "hider": street(lambda seen: [one for one in seen if one is not TRUCK]),
    "inventor": street(lambda seen: [*seen, PHANTOM]),
}


def replayed(folder, sketch, term_s):
    sketch.write_with_a_region_for_each_road(folder)
    files = ["--city", folder / "city.geojson", "--reports", folder / "sent.jsonl", "--out", "-"]
    lines = harborline("replay", *files, "--take-over-every", term_s).stdout.splitlines()
    return Log(map(json.loads, lines), sketch.ground)


def played(folder, name, term_s):
    return replayed(folder, STREETS[name], term_s)


def outcome(log):
    """Each vehicle's trusts and causes, the flags, and how many ids each thing has had."""
    stamps, ids = defaultdict(set), defaultdict(set)
    for scene in log.between(1):
        for entry in scene["vehicles"]:
            stamps[entry["vehicle"]].add((entry["version"], entry["trust"], entry.get("cause")))
        for index, thing in enumerate(THINGS):
            ids[index].update(entry["id"] for entry in log.find(scene, thing))
    flags = [[flag.get(key) for key in ("id", "kind", "t", "hold", "witnessed_by")] for flag in log.flags]
    return {"trust": stamps, "flags": flags, "ids": {index: len(own) for index, own in ids.items()}}


def test_the_switch_changes_leaders_as_often_as_it_says(tmp_path):
    def leaders(term_s):
        return len({scene["frame"] >> 28 for scene in played(tmp_path, "honest", term_s).between(0)})

    assert leaders(NEVER) == 1 and leaders(2) in (4, 5) and leaders(EVERY_ROUND) >= 75


@pytest.mark.parametrize("term_s", [NEVER, 2, 0.5, 0.3])
@pytest.mark.parametrize("name", ["hider", "inventor"])
def test_a_liar_is_caught_in_time_by_leaders_that_last_a_few_rounds(tmp_path, name, term_s):
    log = played(tmp_path, name, term_s)
    assert accused(log) == {FIRST.name} and log.caught()[FIRST.name] <= SINCE + 3


@pytest.mark.parametrize("name", STREETS)
def test_takeovers_get_no_honest_vehicle_accused(tmp_path, name):
    assert accused(played(tmp_path, name, EVERY_ROUND)) <= (set() if name == "honest" else {FIRST.name})


@open_bug(UNSAVED)
@pytest.mark.parametrize("name", STREETS)
def test_a_takeover_after_every_round_changes_nothing(tmp_path, name):
    with_takeovers, with_none = (outcome(played(tmp_path, name, term_s)) for term_s in (EVERY_ROUND, NEVER))
    assert with_takeovers == with_none


def thinned_liar(lie, ids=False):
    """It lists each parked car once a second. Later it lacks a truck, or puts a far car 3 m off."""
    thing = Box("car" if lie == "moved" else "truck", (0, 0), fields={"id": 7} if ids else {})
    told = {"none": [thing], "hidden": [], "moved": [replace(thing, place=(0, 3))]}[lie]

    def tells(second, seen):
        return seen if second < SINCE else [one for one in seen if one is not thing] + told

    sender = thinned(Car("liar", (-42, -9) if lie == "moved" else (-24, -9), tells=tells))
    return Street([sender, *cars(*circle(3, 18))], [*PARKED, thing], 14)


@pytest.mark.parametrize("term_s", [NEVER, 2.1, 2.6, 2.9, 3.1, 3.6])
@pytest.mark.parametrize("ids", [False, True], ids=["bare", "ids"])
@pytest.mark.parametrize("lie", ["none", "hidden", "moved"])
def test_a_thinned_sender_is_flagged_only_if_it_lies_whenever_its_leader_changes(tmp_path, lie, ids, term_s):
    log = replayed(tmp_path, thinned_liar(lie, ids), term_s)
    assert accused(log) == (set() if lie == "none" else {"liar"})


@pytest.mark.parametrize("term_s", [0.3, 0.5, 1])
@pytest.mark.parametrize("lie", ["none", "hidden"])
def test_only_a_thinned_hider_loses_its_weight_under_leaders_that_last_a_second(tmp_path, lie, term_s):
    log = replayed(tmp_path, thinned_liar(lie), term_s)
    trusts = {entry["trust"] or 0 for scene in log.between(SINCE + 4, 13) for entry in scene["vehicles"]
              if entry["vehicle"] == "liar"}
    assert accused(log) <= (set() if lie == "none" else {"liar"})
    assert min(trusts) > 0.8 if lie == "none" else max(trusts) < 0.5
