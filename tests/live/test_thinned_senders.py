"""Fresh, unmarked scenes keep what only a slow or thinned sender sees. `trigger=False` is the control."""

import math
import time
from contextlib import ExitStack, nullcontext

import pytest
from client_kit import enrol, kit
from network import WiredCluster
from sketch import Log, Sketch, Thing, Vehicle
from test_crowd import OneCoreCluster
from test_slow_senders import once_a_second, play, silently_lacking
from trial import pause
from weight import without_weight


def thinned(cars, *motion, **fields):
    """It reports ten times a second, and lists each of ten parked cars once a second."""

    def tells(second, seen):
        return [car for tick, car in enumerate(cars) if once_a_second(tick)(second)]

    return Vehicle("thinned", *motion, fields={"thinned": True, **fields}, tells=tells)


def test_what_a_thinned_list_leaves_out_stays_in_a_crowd(tmp_path, trigger=True):
    """The node stalls for 50 ms at a time, as on a busy machine. The control has the stalls and no crowd."""
    cars = [Thing("car", (-245 + 10 * tick, 12)) for tick in range(10)]
    places = [(9 * (seat % 20), 8 * (seat // 20) - 40) for seat in range(260 if trigger else 3)]
    crowd = [Vehicle(f"v{seat}", place, fields={"range": 25}) for seat, place in enumerate(places)]
    sketch = Sketch([*crowd, thinned(cars, (-200, 0))], cars, seconds=9, stagger_s=0.0001,
                    roads={"main": [(-250, 0), (250, 0)]})
    sketch.write_with_a_region_for_each_road(tmp_path)
    with OneCoreCluster(tmp_path, tmp_path / "city.geojson", nodes=1) as cluster:
        drive = cluster.drive(tmp_path / "sent.jsonl", tmp_path / "log.jsonl")
        for turn in range(40):
            drive.wait_until(2 + 0.13 * turn)
            pause(cluster, "n0", seconds=0.05)
        log = Log(drive.finish()["scene"], sketch.ground)
    assert not silently_lacking(log, cars, "main", 2, 8.5)


def test_what_a_thinned_list_leaves_out_stays_when_it_crosses_a_boundary(tmp_path, trigger=True):
    """The boundary is at 250 m. The control starts 50 m further back, and never reaches it."""
    start = 200 if trigger else 150
    cars = [Thing("car", (start - 80 + 6 * tick, 12)) for tick in range(10)]
    vehicles = [thinned(cars, (start, 0), (8, 0), range=200), Vehicle("watcher", (-100, 0))]
    assert not silently_lacking(play(tmp_path, Sketch(vehicles, cars, seconds=12)), cars, "main", 3, 11)


@pytest.mark.parametrize("rank", [0, 1], ids=["leader", "follower"])
def test_what_slow_senders_see_stays_when_a_cut_heals(tmp_path, rank, trigger=True):
    """Ten senders take turns beside a member, which is twice cut off for 4 s with them."""
    sketch = Sketch([], roads={"main": [(-250, 0), (250, 0)]})
    sketch.write_with_a_region_for_each_road(tmp_path)
    easts = [-220 + 35 * turn for turn in range(10)]
    answered_at = [math.inf] * len(easts)

    def send(client, east, objects):
        at = sketch.ground.under(east, 0)
        client.submit(kit.Report(time.time(), at.lat, at.lon, 90, 0, objects, range=15))

    def scenes_for(seconds):
        for turn in [*range(10)] * seconds:
            time.sleep(0.1 - time.time() % 0.1)
            slow[turn].read(timeout=0)
            send(slow[turn], easts[turn], [kit.Detection(0, 8, kit.Kind.PEDESTRIAN)])
            send(watcher, 200, [])
            scene = watcher.read(timeout=0.06)
            answered_at[turn] = time.time() if slow[turn].read(timeout=0.02) else math.inf
            if scene and not (scene.stale or scene.degraded or scene.truncated):
                # It owes the walker of each sender whose last report any node answered 100 ms before.
                # A report stands for 1.3 s, which is outrun only if this test is held up.
                owed = sum(0.1 <= scene.time - when < 1.2 for when in answered_at)
                yield sum(one.kind == kit.Kind.PEDESTRIAN for one in scene.objects), owed

    with WiredCluster(tmp_path, tmp_path / "city.geojson", nodes=3) as cluster, ExitStack() as closer:
        keys = [enrol(cluster, tmp_path, f"v{index}") for index in range(11)]
        lone = cluster.segment("main")["replicas"][rank]
        watcher = closer.enter_context(kit.Client(keys.pop()))
        with cluster.beside(lone):
            slow = [closer.enter_context(kit.Client(key)) for key in keys]
            list(scenes_for(4))
            walkers = []
            for _ in range(2):
                with cluster.split([lone], cluster.others(lone)) if trigger else nullcontext():
                    walkers += scenes_for(4 if trigger else 0)
                healed = list(scenes_for(4 if trigger else 2))
                assert any(shown >= len(slow) for shown, _ in healed), "the senders were not served again"
                walkers += healed
    assert all(shown >= owed for shown, owed in walkers)


@without_weight("slow", "overdue")
def test_what_a_sender_of_changing_rate_sees_stays_in_the_scene(tmp_path, trigger=True):
    """It reports once a second. The trigger is one more report, 0.2 s after every second one of those."""
    walker = Thing("pedestrian", (10, 8))
    ticks = (0, 10, 12) if trigger else (0, 10)
    slow = Vehicle("slow", (0, 0), sends=lambda second: int(second * 10 + 1e-3) % 20 in ticks)
    log = Sketch([slow, Vehicle("watcher", (200, 0))], [walker], seconds=12).replay(tmp_path)
    assert not silently_lacking(log, [walker], "main", 3, 11)


def test_what_a_sender_sees_outlasts_its_first_slowdown(tmp_path):
    walker = Thing("pedestrian", (10, 8))

    def sends(second):
        return second < 3 or (second < 6.5 and int(second * 10 + 1e-3) % 10 == 9)

    vehicles = [Vehicle("slow", (0, 0), sends=sends), Vehicle("watcher", (200, 0))]
    log = Sketch(vehicles, [walker], seconds=9).replay(tmp_path)
    assert not silently_lacking(log, [walker], "main", 1, 6)
    assert log.verdicts(walker, 7.5) == {None}


def test_a_thinned_sender_of_more_objects_than_a_view_holds(tmp_path):
    parked = [Thing("car", (-150 + 6 * (index % 50), -22.5 + 5 * (index // 50))) for index in range(500)]

    def tells(second, seen):
        return parked[int(second * 10 + 1e-3) % 10::10]

    log = Sketch([Vehicle("mast", (0, 0), fields={"thinned": True}, tells=tells)], seconds=4).replay(tmp_path)
    assert {len(scene["objects"]) for scene in log.between(1.5)} == {len(parked) + 1}
