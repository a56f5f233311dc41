"""Scenes that lack a reported object, and are not marked."""

import json
import math
import time
from contextlib import ExitStack, nullcontext

import pytest
from client_kit import kit
from lateness import give_up
from network import WiredCluster
from open_bug import require
from rig import Cluster
from sketch import Log, Sketch, Thing, Vehicle

COLUMNS = 7


@pytest.mark.parametrize("trigger", [False, True])
def test_a_train_that_is_reported_beyond_a_cut_link_is_shown_marked_or_refused(tmp_path, trigger):
    """Its centre is 280 m from its lister, and its nose lies across a street 600 m off."""
    train = Thing("truck", (280, 0), fields={"heading": 90, "length": 740, "width": 3, "height": 4})
    mast = Vehicle("mast", (0, 20), tells=lambda second, seen: [train] * (second >= 4))
    roads = {f"street-{index}": [(200 * index, -150), (200 * index, 150)] for index in range(5)}
    sketch = Sketch([mast, Vehicle("car", (600, 20))], seconds=8, roads=roads)
    sketch.write_with_a_region_for_each_road(tmp_path)
    with WiredCluster(tmp_path, tmp_path / "city.geojson", nodes=5) as cluster:
        near, far = (cluster.segment(name)["leader"] for name in ("street-0", "street-3"))
        if near == far:
            give_up("one node leads both streets")
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        drive.wait_until(1)
        with cluster.split([near], [far]) if trigger else nullcontext():
            if drive.elapsed() > 3.5:
                give_up("a busy machine made the fault late")
            log = Log(sum(drive.finish().values(), []), sketch.ground)

    def has_train(scene):
        return any(one["length"] > 100 for one in scene["objects"])

    require(any(map(has_train, log.between(5, 7.5, "street-0"))), "its lister's own scenes lack the train")
    whole = [scene for scene in log.between(5, 7.5, "street-3") if not scene.get("truncated")]
    require(trigger or whole, "every scene is marked with no fault")
    # Nothing crosses the cut, so the far region can't know of the train. No answer may say that it does.
    assert all(map(has_train, whole)) or (trigger and log.refused >= 35)


def lacking_in_turn(cluster, folder, sketch, period_s, turn):
    """Lone senders list each parked car that often, and send each report again 57 ms later."""
    lanes = range(len(sketch.roads) // COLUMNS)
    names = [f"van{turn}-{lane}" for lane in lanes]
    for name in names:
        cluster.run("enrol", name, "--thinned", "--out", folder)
    listed, lacking, whole = [{} for _ in lanes], [], 0

    def report_of(lane, now):
        east = 5 + lane + 15 * (now - began)
        spots = [spot for spot in range(0, 30 * COLUMNS, 7) if abs(spot - east) < 40]
        due = [spot for spot in spots if now - listed[lane].get(spot, 0) > period_s]
        listed[lane] |= dict.fromkeys(due, now)
        objects = [kit.Detection(spot - east, 10, kit.Kind.CAR, v_east=0, v_north=0) for spot in due]
        ground = sketch.ground.under(east, 130 * lane)
        return kit.Report(now, ground.lat, ground.lon, heading=90, speed=15, objects=objects, range=48)

    def lacks(lane, scene):
        shown = [sketch.ground.place({"lat": one.lat, "lon": one.lon}) for one in scene.objects]
        east = 5 + lane + 15 * (scene.time - began)
        owed = [spot for spot, at in answered[lane].items()
                if scene.time - at < 0.95 and abs(spot - east) < 25]
        return [spot for spot in owed if all(math.dist(one, (spot, 130 * lane + 10)) > 3.6 for one in shown)]

    with ExitStack() as closer:
        clients = [closer.enter_context(kit.Client(folder / f"{name}.key")) for name in names]
        began, answered = time.time(), [{} for _ in lanes]
        while (now := time.time()) < began + 2 * COLUMNS - 2:
            reports = [report_of(lane, now) for lane in lanes]
            for due in (now + 0.057, now + 0.067):
                for client, report in zip(clients, reports):
                    client.submit(report)
                time.sleep(max(due - time.time(), 0))
                for lane, client in enumerate(clients):
                    scene = client.read(timeout=0)
                    if not scene or scene.time < now or scene.stale or scene.truncated or scene.degraded:
                        continue
                    answered[lane] |= {spot: at for spot, at in listed[lane].items() if at == now}
                    whole += 1
                    lacking += [(lane, spot) for spot in lacks(lane, scene)]
    if whole < 40 * len(lanes):
        give_up("a busy machine left few scenes whole")
    return lacking


@pytest.mark.parametrize("trigger", [False, True])
def test_a_report_that_is_sent_again_in_a_handoff_drops_no_object(tmp_path, trigger):
    """A turn meets it about four times. In the control each list is whole."""
    roads = {f"road-{lane}-{column}": [(30 * column, 130 * lane), (30 * column + 30, 130 * lane)]
             for lane in range(12) for column in range(COLUMNS)}
    sketch = Sketch([], roads=roads)
    city = sketch.city()
    for index, road in enumerate(city["features"]):
        road["properties"]["harborline_region"] = index % COLUMNS
    (tmp_path / "city.geojson").write_text(json.dumps(city))
    with Cluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster:
        cluster.settle()
        turns = range(6 if trigger else 1)
        lacks_one = any(lacking_in_turn(cluster, tmp_path, sketch, 0.97 * trigger, turn) for turn in turns)
    assert not lacks_one
