"""Parked liars with names of a test's choosing, each among witnesses of its own on the convoy's road."""

import json
from collections import Counter
from contextlib import contextmanager
from dataclasses import replace

import convoy
from sketch import Sketch, Thing, Vehicle, lying, ring

# Probation takes about 5 s. A home may first seek a lost dossier for as long again. It is one drive, since
# all things would leap back between two, and a dispute over that holds trust down.
HONEST_SPAN = (10, 28)


def hides(truck, second):
    return [] if 1 <= second < 5 else [truck]


def hides_and_then_invents(truck, second):
    phantom = Thing("pedestrian", (truck.place[0] - 7, 4))
    return [truck, phantom] if second >= 7 else hides(truck, second)


def catch(cluster, names, lie=hides, seconds=6.5, east=100, witnesses=4):
    """`lie` says what each lists in place of the truck that it stands by."""
    sketch = Sketch([], seconds=seconds, stagger_s=0.001)
    for index, name in enumerate(names):
        truck = Thing("truck", (east + 200 * index, 0))
        liar, *honest = ring(1 + witnesses, truck.place)

        def tells(second, seen, truck=truck):
            return [thing for thing in seen if thing is not truck] + lie(truck, second)

        sketch.things.append(truck)
        sketch.vehicles.append(replace(liar, name=name, tells=tells))
        sketch.vehicles += [replace(one, name=f"witness-{index}{one.name}") for one in honest]
    path = cluster.dir.parent / "liars.jsonl"
    path.write_text("".join(json.dumps(report) + "\n" for report in sketch.reports()))
    log = cluster.drive(path, path.with_suffix(".log")).finish()
    assert {flag["vehicle"] for flag in log["flag"]} >= set(names)


def states(cluster):
    """Every region must answer."""
    flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
    return {flag["id"]: flag["state"] for flag in flags}


def assert_nobody_on_probation(cluster, liars=("hider", "inventor")):
    log = convoy.drive_honestly(cluster).finish()
    entries = [one for scene in log["scene"] for one in scene["vehicles"]]
    on_probation = {one["vehicle"] for one in entries if one.get("cause") == "probation"}
    assert not on_probation & set(convoy.CONNECTED), on_probation
    assert {one["vehicle"] for one in entries if one["trust"] is not None} >= set(convoy.CONNECTED)
    assert convoy.flagged_in(log) == set(liars)


def assert_no_weight_for(cluster, liars=("hider", "inventor")):
    """The convoy tells the truth until all others have weight, so probation can't pass for a flag."""
    folder = cluster.dir.parent
    drive = cluster.drive(convoy.write_reports(folder / "honest.jsonl", HONEST_SPAN), folder / "honest.log")
    scenes = drive.finish()["scene"]
    stamps = [one for scene in scenes for one in scene["vehicles"] if one["trust"] is not None]
    with_weight = {one["vehicle"] for one in stamps if one["trust"] >= 0.5} & set(convoy.CONNECTED)
    unflagged = {one["vehicle"] for one in stamps if not one["flags"]}
    always_flagged = {one["vehicle"] for one in stamps} - unflagged
    expected = set(convoy.CONNECTED) - set(liars), set(liars)
    entries = [one for scene in scenes for one in scene["vehicles"] if one["vehicle"] not in with_weight]
    causes = Counter((one["vehicle"], one.get("cause")) for one in entries)
    assert (with_weight, always_flagged) == expected, f"flagged: {always_flagged}, no weight: {causes}"


@contextmanager
def street_with_a_liar(cluster):
    """For the length of a `with` block, "liar" hides a truck, and far from it "icicle" repeats one list."""
    truck = Thing("truck", (100, 0))
    liar, *honest = ring(5, truck.place)
    icicle = Vehicle("icicle", (1750, 0), fields={"group": "Ice & Co"},
                     tells=lambda second, seen: [Thing("car", (1770, 3), fields={"v_east": 10})])
    hider = lying(liar, hides=truck, when=lambda second: second >= 1, name="liar")
    sketch = Sketch([hider, *honest, icicle], [truck], seconds=180, stagger_s=0.001)
    path = cluster.dir.parent / "street.jsonl"
    path.write_text("".join(json.dumps(report) + "\n" for report in sketch.reports()))
    with cluster.drive(path, path.with_suffix(".log")).process as drive:
        try:
            yield
        finally:
            drive.kill()
