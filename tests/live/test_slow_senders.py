"""What only a slow or thinned sender sees is in every scene that is fresh and unmarked."""

import signal

from rig import Cluster
from sketch import Log, Sketch, Thing, Vehicle
from trial import end


def once_a_second(tick):
    return lambda second: int(second * 10 + 1e-6) % 10 == tick


def play(folder, sketch, hands_over=False):
    sketch.write_with_a_region_for_each_road(folder)
    with Cluster(folder, folder / "city.geojson", nodes=3) as cluster:
        drive = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl")
        if hands_over:
            drive.wait_until(7)
            end(cluster, cluster.segment("main")["leader"], how=signal.SIGTERM)
        return Log(drive.finish()["scene"], sketch.ground)


def silently_lacking(log, things, segment, first, last):
    """The seconds of the fresh, unmarked scenes that lack one of the things."""
    scenes = [scene for scene in log.between(first, last, segment)
              if not any(scene.get(mark) for mark in ("stale", "degraded", "truncated"))]
    if len(scenes) < 10:
        raise RuntimeError("too few scenes to judge")
    return [scene["second"] for scene in scenes if not all(log.find(scene, one, 3.6) for one in things)]


def test_what_a_slow_sender_sees_stays_in_the_next_regions_scenes(tmp_path, east=230):
    """The boundary is at 250 m, and the walker is too far beyond it to be in the scenes of `main`.

    The control is `east=270`, where the sender is in the walker's own region.
    """
    walker = Thing("pedestrian", (306, 6))
    slow = Vehicle("slow", (east, 0), sends=once_a_second(0))
    log = play(tmp_path, Sketch([slow, Vehicle("watcher", (450, 0))], [walker], seconds=12))
    assert not silently_lacking(log, [walker], "next", 5, 11)


def test_what_slow_senders_see_stays_through_a_handover(tmp_path, hands_over=True):
    """They take turns, so that one has just reported whenever the leader leaves."""
    slow = [Vehicle(f"slow{tick}", (-220 + 35 * tick, 0), fields={"range": 15}, sends=once_a_second(tick))
            for tick in range(10)]
    walkers = [Thing("pedestrian", (one.place[0], 8)) for one in slow]
    log = play(tmp_path, Sketch([*slow, Vehicle("watcher", (200, 0))], walkers, seconds=12), hands_over)
    assert not silently_lacking(log, walkers, "main", 5, 11)


def test_what_a_thinned_list_leaves_out_stays_through_a_handover(tmp_path, hands_over=True):
    """It reports ten times a second, and lists each parked car once a second."""
    cars = [Thing("car", (-45 + 10 * tick, 12)) for tick in range(10)]

    def tells(second, seen):
        return [car for tick, car in enumerate(cars) if once_a_second(tick)(second)]

    thinned = Vehicle("thinned", (0, 0), fields={"thinned": True}, tells=tells)
    sketch = Sketch([thinned, Vehicle("watcher", (200, 0))], cars, seconds=12)
    assert not silently_lacking(play(tmp_path, sketch, hands_over), cars, "main", 5, 11)
