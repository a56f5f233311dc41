"""A member that is cut off while its region sleeps answers nobody once the others call their scenes whole."""

import time
from contextlib import ExitStack

import pytest
from client_kit import enrol, kit
from network import VEHICLES, WiredCluster
from sketch import Sketch


@pytest.mark.parametrize("rank, wakes_first", [(0, False), (0, True), (1, True)])
def test_a_member_that_wakes_alone_answers_nothing_that_whole_scenes_lack(tmp_path, rank, wakes_first):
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
        lone = cluster.segment("main")["replicas"][rank]
        watcher = closer.enter_context(kit.Client(keys[0]))
        with cluster.beside(lone):
            seer = closer.enter_context(kit.Client(keys[1]))
            for _ in range(20):
                see()
                ask(watcher, 150)
        # Both park, and the region sleeps. Its leader then calls its followers on the clock's whole seconds.
        time.sleep(14)
        for client in (watcher, seer):
            client.read(timeout=0)  # A slow answer leaves a scene from before the cut unread.
        time.sleep(1.02 - time.clock_gettime(time.CLOCK_BOOTTIME) % 1)
        with cluster.split([lone], [*cluster.others(lone), VEHICLES]):
            answered = []
            while not (scene := ask(watcher, 150)) or scene.degraded or scene.truncated:
                assert len(answered) < 60, "nobody woke"
                answered.append(see() if wakes_first else time.sleep(0.05))
            assert not any(answered[-2:]) or kit.Kind.PEDESTRIAN in [one.kind for one in scene.objects]
            assert not any(see() for _ in range(20))
