"""Open bugs in how runs and flags end and are held, and in who speaks for a group."""

import json
from dataclasses import replace

import pytest
from rig import Cluster, read_log
from sketch import Log, Sketch, lying, ring
from street import Box, Car, Street, accused, cars, retelling
from trial import pause

PERSON, CAR = Box("pedestrian", (0, 0)), Box("car", (0, 0))
LIAR = Car("liar", (0, -14))
WITNESSES = cars((-8, 12), (10, 11), (18, -4), prefix="w")
SINCE = 3


def enrolled(car, **fields):
    return replace(car, fields=car.fields | fields)


def from_second(first, car):
    return replace(car, sends=lambda at: at >= first)


def play(folder, street, before=lambda cluster: None, after=lambda cluster: None):
    street.write_with_a_region_for_each_road(folder)
    with Cluster(folder, folder / "city.geojson", nodes=3) as cluster:
        before(cluster)
        records = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl").finish()
        after(cluster)
    return Log(records["scene"] + records["flag"], street.ground)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_lie_is_caught_again_once_its_flag_is_worked_off(tmp_path, trigger):
    """While it works the flag off, the liar lists its phantom in one report every 25 s."""
    again = 640

    def lies(at):
        return SINCE <= at < SINCE + 3 or at >= again or (trigger and round(10 * at) % 250 == 249)

    parked = [Box("car", (-21 + 7 * index, 24)) for index in range(3)]
    street = Sketch([lying(LIAR, adds=PERSON, when=lies), *WITNESSES], parked, seconds=again + 10)
    assert max(trust for at, trust in street.replay(tmp_path).trusts("liar") if at > again + 4) < 0.5


@pytest.mark.parametrize("trigger", [False, True])
def test_far_members_of_the_witnesses_fleets_free_no_liar(tmp_path, trigger):
    """The far cars are there first. In the control they are of no fleet."""
    near = [from_second(1, enrolled(car, group=group)) for car, group in zip(WITNESSES, "ab")]
    far = cars((-42, 3), (42, 3), prefix="far")
    if trigger:
        far = [enrolled(car, group=group) for car, group in zip(far, "ab")]
    liar = lying(LIAR, adds=PERSON, when=lambda at: at >= SINCE)
    assert accused(play(tmp_path, Street([liar, *far, *near], seconds=12, stagger_s=0.02))) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True])
def test_two_liars_among_seven_honest_cars_frame_nobody(tmp_path, trigger):
    """Each liar has three honest cars in its fleet. In the control those were there first."""
    liars = [replace(car, tells=retelling(CAR, SINCE, length=14))
             for car in cars((0, -14), (10, -14), prefix="liar")]
    mates = cars((-8, 12), (10, 11), (18, -4), (-18, -3), (0, 20), (-14, -14))
    first, later = (liars, mates) if trigger else (mates, liars)
    fleets = [enrolled(car, group="ab"[index % 2])
              for index, car in enumerate(first + [from_second(1, car) for car in later])]
    assert "lone" not in accused(play(tmp_path, Street([*fleets, Car("lone", (22, 8))], [CAR], seconds=9)))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_thinned_liars_flag_is_held_after_ten_seconds(tmp_path, trigger):
    """It lists everything once a second, and in the control in every report."""
    def tells(at, seen):
        return [] if trigger and round(10 * at) % 10 else seen + [CAR] * (at >= SINCE)

    def is_held(cluster):
        dossier = json.loads(cluster.run("dossier", "liar", "--json").stdout)
        if not dossier["flags"]:
            raise RuntimeError("the liar was not flagged")
        assert dossier["held"]

    liar = enrolled(replace(LIAR, tells=tells), thinned=True)
    play(tmp_path, Street([liar, *WITNESSES], seconds=SINCE + 16), after=is_held)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_stopped_region_far_away_frees_no_liar(tmp_path, trigger):
    """Two honest cars whose home is that region set out after it stopped, or in the control before."""
    late = [from_second(2.5 * trigger, Car(name, place))
            for name, place in (("late0", (-18, -3)), ("late3", (0, 20)))]
    liar = lying(LIAR, adds=PERSON, when=lambda at: at >= 5)
    roads = {"main": [(-250, 0), (250, 0)], "far": [(3000, 0), (3500, 0)]}
    street = Street([liar, *WITNESSES, *late], seconds=20, roads=roads)
    street.write_with_a_region_for_each_road(tmp_path)
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=10) as cluster:
        needed, members = (cluster.segment(name)["replicas"] for name in roads)
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        drive.wait_until(1.5)
        cluster.kill(*sorted(members, key=lambda node: node in needed)[:3])
        drive.process.communicate()
    records = read_log(tmp_path / "log.jsonl")
    assert accused(Log(records["scene"] + records["flag"], street.ground)) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_one_group_convicts_no_vehicle_on_trial(tmp_path, trigger):
    """Both of a fleet's cars hide a person. One of them is of the make on trial, but not in the control."""
    makes = ["old", "new" if trigger else "old"]
    fleet = [enrolled(lying(car, hides=PERSON), group="fleet", make=make)
             for car, make in zip(WITNESSES, makes)]
    street = Street([enrolled(Car("honest", (0, -14)), make="new"), *fleet], [PERSON], seconds=9)
    assert not accused(play(tmp_path, street, before=lambda cluster: cluster.run("trial", "--make", "new")))


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_truck_that_is_turned_across_its_lane_is_caught_in_time(tmp_path, trigger):
    """The control gives it a false length instead."""
    truck = Box("truck", (0, 0))
    liar = replace(LIAR, tells=retelling(truck, SINCE, **{"heading": 0} if trigger else {"length": 4.5}))
    assert accused(play(tmp_path, Street([liar, *WITNESSES], [truck], seconds=SINCE + 4))) == {"liar"}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_two_that_came_first_do_not_stretch_a_car_for_good(tmp_path, trigger):
    """Eight honest cars come after the liars, or in the control before them."""
    everyone = cars(*(one.place for one in ring(10, radius=17)))
    liars = [from_second(0 if trigger else 2, replace(car, tells=retelling(CAR, length=18)))
             for car in everyone[:2]]
    honest = [from_second(2 if trigger else 0, car) for car in everyone[2:]]
    assert accused(play(tmp_path, Street(liars + honest, [CAR], seconds=10))) == {"v0", "v1"}


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_pause_loses_no_run_about_a_phantom_that_stops_behind_a_car(tmp_path, trigger):
    """The nodes are paused from 1.8 s into the lie, for 7 s. In the control the car is out of its way."""
    def tells(at, seen):
        phantom = Box("car", (-34, 3), (4, 0)) if at < 9 else Box("car", (2, 3))
        return seen + [phantom] * (at >= 4.2)

    parked = [Box("car", (18, 3 if trigger else 24))] + [Box("car", (-7 * index, 24)) for index in range(3)]
    street = Street([replace(LIAR, tells=tells), *WITNESSES], parked, seconds=18)
    street.write_with_a_region_for_each_road(tmp_path)
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        drive.wait_until(6)
        pause(cluster, *cluster.names, seconds=7)
        drive.process.communicate()
    trusts = Log(read_log(tmp_path / "log.jsonl")["scene"], street.ground).trusts("liar")
    assert max(trust for at, trust in trusts if at > 14.35) < 0.5
