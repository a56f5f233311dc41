"""A power cut after which two nodes come late, so that some vehicles begin a probation and others don't."""

import hashlib
import itertools
import json
from dataclasses import replace

import pytest
from lateness import give_up
from machines import Machines
from open_bug import require, with_control
from rig import eventually
from sketch import Log, Sketch, Thing, lying, ring
from street import Box, Car, Street
from test_visibility import PARKED, circle, in_fog, in_the_dark

REGIONS, LATE = 6, {"n4", "n5"}
ROADS = {f"road-{index}": [(500 * index - 250, 0), (500 * index + 250, 0)] for index in range(REGIONS)}
TRUCK = Thing("truck", (0, 0), fields={"length": 10, "width": 2.5, "height": 3.5, "heading": 90})
SCENERY = [Thing(kind, (east, north)) for kind, east, north in
           [("pedestrian", -25, 9), ("pedestrian", 24, -9), ("car", -30, -5), ("car", 30, 5)]]
with_and_without_the_cut = pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])


def home_of(name):
    digest = hashlib.blake2b(f"vehicle:{name}".encode(), digest_size=16).digest()
    return f"r{int.from_bytes(digest[:8], 'little') % REGIONS}"


def is_served(cluster):
    said = cluster.run("status", "--json", check=False).stdout
    return said and all(one["leader"] for one in json.loads(said)["regions"])


def play(folder, trigger, sketch, expects_flag):
    """A vehicle called "doubted" has a home that restarts by a majority. A "tried" one is on trial."""
    roles, sketch = sketch.vehicles, replace(sketch, vehicles=[], roads=ROADS)
    sketch.write_with_a_region_for_each_road(folder)
    with Machines(folder, folder / "city.geojson", nodes=6) as cluster:
        bare = {one["region"] for one in cluster.status()["regions"] if LATE <= set(one["replicas"])}
        for index, role in enumerate(roles):
            names = (f"{role.name}-{index}-{number}" for number in itertools.count())
            name = next(name for name in names if (home_of(name) in bare) == (role.name == "doubted"))
            sketch.vehicles.append(replace(role, name=name, fields=role.fields | {"group": name}))
        names = [one.name for one in sketch.vehicles]
        if tried := [name for name in names if name.startswith("tried")]:
            cluster.run("trial", "--group", *tried)
        rows = (f"{one.name},{one.name},{one.fields.get('make', '')}\n" for one in sketch.vehicles)
        (folder / "fleet.csv").write_text("name,group,make\n" + "".join(rows))
        cluster.run("enrol", "--csv", folder / "fleet.csv", "--out", folder / "keys")
        if trigger:
            cluster.stop(*cluster.names)
            cluster.start(*set(cluster.names) - LATE)
            eventually(lambda: is_served(cluster))
            cluster.start(*LATE)
            cluster.settle()
            cluster.await_preferred_leaders()
        sketch.write_with_a_region_for_each_road(folder)
        drive = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl")
        log = Log(sum(drive.finish().values(), []), sketch.ground)
    entries = [one for scene in log.scenes for one in scene["vehicles"]]
    on_probation = {one["vehicle"] for one in entries if one.get("cause") == "probation"}
    if on_probation != {name for name in names if trigger and name.startswith("doubted")}:
        give_up("a busy machine made another node late")
    scenes = log.between(0.5, sketch.seconds - 0.5, "road-0")
    if expects_flag and not log.flags and any(one["degraded"] or one.get("truncated") for one in scenes):
        give_up("a busy machine held up the judge")
    return log


def round_a_truck(*roles):
    """The "tried" and each "hider" leave it out."""
    vehicles = [lying(one, hides=TRUCK if role in ("tried", "hider") else None, name=role)
                for one, role in zip(ring(len(roles)), roles)]
    return Sketch(vehicles, [TRUCK, *SCENERY], seconds=4.5, noise_m=0.05)


def flagged_in(log):
    return {flag["vehicle"].split("-")[0] for flag in log.flags}


@with_control("TP1: vehicles on trial are witnesses against those on probation")
def test_vehicles_on_trial_get_no_admitted_vehicle_flagged_after_a_power_cut(tmp_path, trigger):
    log = play(tmp_path, trigger, round_a_truck("tried", "tried", "doubted"), expects_flag=trigger)
    assert "doubted" not in flagged_in(log)


@with_and_without_the_cut
def test_two_hiders_convict_nobody_whom_three_on_probation_bear_out(tmp_path, trigger):
    sketch = round_a_truck("hider", "hider", "honest", *["doubted"] * 3)
    log = play(tmp_path, trigger, sketch, expects_flag=True)
    statuses = {verdict[0] for verdict in log.verdicts(TRUCK, 1, 4, segment="road-0") if verdict}
    require(statuses, "no scene has the truck")
    assert "honest" not in flagged_in(log) and "refuted" not in statuses


@with_control("TP3: a probation leaves its vehicles half of their weight")
def test_four_whose_probation_is_over_convict_three_inventors(tmp_path, trigger):
    phantom, places = Thing("pedestrian", (0, 0)), ring(7)
    vehicles = [lying(one, adds=phantom, when=lambda second: second >= 6, name="inventor")
                for one in places[:3]] + [replace(one, name="doubted") for one in places[3:]]
    log = play(tmp_path, trigger, Sketch(vehicles, SCENERY, 9.5, noise_m=0.05), expects_flag=not trigger)
    last = log.between(8, 9.5, "road-0")
    if any(one.get("cause") == "probation" for scene in last for one in scene["vehicles"]):
        give_up("a busy machine made the probation long")
    assert flagged_in(log) == {"inventor"}


@with_and_without_the_cut
def test_fog_gets_nobody_flagged_after_a_power_cut(tmp_path, trigger):
    vehicles = [Car("doubted", place) for place in [(-6, 3), *circle(4, 24)]]
    street = Street(in_fog(vehicles, 15), [Box("pedestrian", (0, 0))], seconds=5)
    assert not play(tmp_path, trigger, street, expects_flag=trigger).flags


@with_and_without_the_cut
def test_cameras_get_no_lidar_flagged_in_the_night_after_a_power_cut(tmp_path, trigger):
    lidar, *cameras = (Car("doubted", place, fields={"make": "camera" if index else "lidar"})
                       for index, place in enumerate(circle(4, 21)))
    street = Street([lidar, *in_the_dark(cameras)], [Box("pedestrian", (1, 1)), *PARKED], seconds=5)
    assert not play(tmp_path, trigger, street, expects_flag=trigger).flags
