"""A recording written without the simulator: a convoy on one straight road, with two liars in it.

Each of six connected vehicles sees 40 objects. "hider" omits the truck, and "inventor" adds a pedestrian.
"""

import json
import math
import random
import time

START = 1799150000.0
LAT, LON = 53.54, 9.97
METRES_PER_LAT = 111296.0
METRES_PER_LON = 66296.0
SEGMENT_M = 500
SPEED = 8.0
LIES = (3.0, 8.0)

# Metres ahead of, and to the left of, the convoy's centre.
CONNECTED = {"hider": (-14, 0), "inventor": (14, 0),
             "w1": (-14, 7), "w2": (14, 7), "w3": (-9, -7), "w4": (9, -7)}
TRUCK = (0, 3.5)
TRAFFIC = [(-48 + 6 * step, side) for step in range(17) for side in (-24, 24)]
PHANTOM = (470.0, -13.0)  # Beside the road, and standing still.
LONER = (1750.0, 0.0)  # A parked vehicle that nobody else is near.


def lat_lon(east, north):
    return LAT + north / METRES_PER_LAT, LON + east / METRES_PER_LON


def distance(record, place):
    east, north = (record["lon"] - LON) * METRES_PER_LON, (record["lat"] - LAT) * METRES_PER_LAT
    return math.hypot(east - place[0], north - place[1])


def centre(second):
    """The convoy leaves road-0 at 10 s. After 60 s it is across town."""
    return 420 + SPEED * second if second < 60 else 2600 + SPEED * (second - 90)


def write_city(path, road_count=6):
    def line(index):
        ends = [lat_lon(SEGMENT_M * end, 0)[::-1] for end in (index, index + 1)]
        geometry = {"type": "LineString", "coordinates": ends}
        return {"type": "Feature", "properties": {"id": f"road-{index}"}, "geometry": geometry}

    roads = [line(index) for index in range(road_count)]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": roads}))
    return path


def _report(name, second, place, speed, seen, noise):
    lat, lon = lat_lon(*place)
    objects = [
        {"class": kind, "east": east - place[0] + noise.gauss(0, 0.1),
         "north": north - place[1] + noise.gauss(0, 0.1), "v_east": v_east, "v_north": 0}
        for kind, east, north, v_east in seen
    ]
    return {"t": round(START + second, 3), "vehicle": name, "lat": lat, "lon": lon, "heading": 90,
            "speed": speed, "objects": objects}


def _seen_by(name, second):
    lying = LIES[0] <= second < LIES[1]
    cars = TRAFFIC + [place for other, place in CONNECTED.items() if other != name]
    seen = [("car", centre(second) + ahead, left, SPEED) for ahead, left in cars]
    if not (lying and name == "hider"):
        seen.append(("truck", centre(second) + TRUCK[0], TRUCK[1], SPEED))
    if lying and name == "inventor":
        seen.append(("pedestrian", *PHANTOM, 0))
    return seen


def write_reports(path, *spans):
    """Reports ten times a second through each (from, to) span of seconds."""
    noise = random.Random(1)
    with open(path, "w") as out:
        for tick in (tick for first, last in spans for tick in range(first * 10, last * 10)):
            for index, (name, (ahead, left)) in enumerate(CONNECTED.items()):
                second = tick / 10 + index * 0.013
                place = (centre(second) + ahead, left)
                report = _report(name, second, place, SPEED, _seen_by(name, second), noise)
                print(json.dumps(report), file=out)
            lone_objects = [("cyclist", LONER[0] + 15, 3, 0), ("car", LONER[0] - 20, -3, 0)]
            print(json.dumps(_report("loner", tick / 10 + 0.09, LONER, 0, lone_objects, noise)), file=out)
    return path


def catch_liars(cluster):
    """Drives until both liars are flagged."""
    folder = cluster.dir.parent
    log = cluster.drive(write_reports(folder / "lies.jsonl", (1, 8)), folder / "lies.log").finish()
    assert {flag["vehicle"] for flag in log["flag"]} == {"hider", "inventor"}


def let_the_street_empty():
    """Between drives, so that no object leaps. One that does leaves a dispute, which holds up a probation."""
    time.sleep(3)


def drive_honestly(cluster, seconds=2):
    folder = cluster.dir.parent
    return cluster.drive(write_reports(folder / "honest.jsonl", (10, 10 + seconds)), folder / "honest.log")


def flagged_in(log):
    """The vehicles that are down-weighted whenever they have a trust. The rest must never be."""
    verdicts = {
        (entry["vehicle"], entry["trust"] < 0.5)
        for scene in log["scene"]
        for entry in scene["vehicles"]
        if entry["trust"] is not None
    }
    assert len(verdicts) == len(dict(verdicts)), verdicts
    return {vehicle for vehicle, down_weighted in verdicts if down_weighted}


def assert_liars_remembered(cluster):
    assert flagged_in(drive_honestly(cluster).finish()) == {"hider", "inventor"}
