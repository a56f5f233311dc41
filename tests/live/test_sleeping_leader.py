"""A leader that wakes calls no scene whole while a follower answers alone."""

import time
from contextlib import ExitStack, nullcontext

from client_kit import enrol, kit
from network import WiredCluster
from sketch import Sketch


def test_a_waking_leader_marks_its_scenes_while_a_follower_answers_alone(tmp_path, trigger=True):
    sketch = Sketch([], roads={"main": [(-250, 0), (250, 0)]})
    sketch.write_with_a_region_for_each_road(tmp_path)

    def ask(client, east, *objects):
        at = sketch.ground.under(east, 0)
        client.submit(kit.Report(time.time(), at.lat, at.lon, 90, 0, list(objects)))
        return client.read(timeout=0.05)

    def see():
        time.sleep(0.05)
        return ask(seer, -150, kit.Detection(0, 8, kit.Kind.PEDESTRIAN))

    with WiredCluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster, ExitStack() as closer:
        keys = [enrol(cluster, tmp_path, name) for name in ("watcher", "seer")]
        follower = cluster.others(cluster.segment("main")["leader"])[0]
        watcher = closer.enter_context(kit.Client(keys[0]))
        with cluster.beside(follower):
            seer = closer.enter_context(kit.Client(keys[1]))
            for _ in range(20):
                see()
                ask(watcher, 150)
        # Both park, and the region sleeps. Its leader then calls its followers on the clock's whole seconds.
        time.sleep(14)
        time.sleep(1.02 - time.clock_gettime(time.CLOCK_BOOTTIME) % 1)
        with cluster.split([follower], cluster.others(follower)) if trigger else nullcontext():
            assert any(see() for _ in range(60))
            time.sleep(0.1)
            scenes = [(ask(watcher, 150), see())[0] for _ in range(8)]
            assert any(scenes), "the leader never woke"
            whole = [one for one in scenes if one and not (one.degraded or one.truncated)]
            assert all(kit.Kind.PEDESTRIAN in [thing.kind for thing in one.objects] for one in whole)
