"""Parked liars with names of a test's choosing, each among witnesses of its own on the convoy's road."""

import json
from dataclasses import replace

from sketch import Sketch, Thing, ring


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
    """Every region must answer, though some may be under the alarm."""
    done = cluster.run("flags list", "--json", check=False)
    assert done.returncode != 2, done.stderr
    answer = json.loads(done.stdout)
    assert (answer["silent_regions"], done.returncode) == ([], int("lost_records" in answer)), done.stdout
    return {flag["id"]: flag["state"] for flag in answer["flags"]}
