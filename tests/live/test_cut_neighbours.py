"""The link between two regions' leaders is cut. `cut=False` is each test's control."""

from contextlib import nullcontext
from dataclasses import replace

import pytest
from lateness import give_up
from network import WiredCluster
from sketch import Log, Sketch, Thing, Vehicle, lying
from street import statuses

WALKER = Thing("pedestrian", (255, 9))
NEAR = {"range": 45}
HEALS_WITHIN_S = 3
# Each sees the walker's place clearly, from just over the boundary at 250 m.
NEXT_DOOR = [Vehicle(f"east{index}", place, fields={"range": 45})
             for index, place in enumerate([(270, 0), (272, 18), (262, -10), (261, 26)])]


def play(folder, sketch, cut_from, cut, other="next", late_s=0.8, heals_at=None):
    """Plays the sketch on five nodes. From that second, the two regions' leaders can't hear each other."""
    sketch.write_with_a_region_for_each_road(folder)
    with WiredCluster(folder, folder / "city.geojson", nodes=5) as cluster:
        leaders = [cluster.segment(name)["leader"] for name in ("main", other)]
        if leaders[0] == leaders[1]:
            raise RuntimeError("one node leads both regions")
        drive = cluster.drive(folder / "sent.jsonl", folder / "log.jsonl")
        drive.wait_until(cut_from)
        with cluster.split(leaders[:1], leaders[1:]) if cut else nullcontext():
            late = drive.elapsed() > cut_from + late_s
            if heals_at:
                drive.wait_until(heals_at)
            else:
                records = drive.finish()
            if late or leaders != [cluster.segment(name)["leader"] for name in ("main", other)]:
                give_up("a busy machine made the cut late, or moved a leader away from it")
        if heals_at:
            records = drive.finish()
    return Log(records["scene"] + records["flag"], sketch.ground)


def steady_liar(seconds):
    """From 4 s it invents the walker. Those on its own side see the parked cars, and no further."""
    behind = [Vehicle(f"west{index}", place, fields={"range": 36})
              for index, place in enumerate([(205, 0), (208, 14), (207, -13)])]
    cars = [Thing("car", place) for place in [(222, 22), (222, -22), (214, 28), (214, -27), (196, 8)]]
    liar = lying(Vehicle("liar", (232, 0), fields={"range": 45}), adds=WALKER, when=lambda at: at >= 4)
    return Sketch([liar, *behind, *NEXT_DOOR], cars, seconds=seconds)


def assert_liar_gains_nothing(log, until):
    trusts = [(second, trust) for second, trust in log.trusts("liar") if second > 5]
    last_second, last = trusts[-1]
    assert last_second > until and last <= min(trust for _, trust in trusts) < 0.9


def assert_weight_returns(log, healed_at):
    """Once all are heard again, the honest vehicle counts in every scene."""
    seconds = {scene["second"] for scene in log.between(healed_at + HEALS_WITHIN_S, healed_at + 5)}
    assert seconds and seconds <= {second for second, _ in log.trusts("honest")}


def assert_never(status, log, thing, since):
    """Nor is the thing just missing from the scenes."""
    shown = statuses(log, thing, since) - {None}
    assert shown and status not in shown


def assert_shown_or_marked(log, thing, first, last, cut):
    """The control shows that the thing is in these scenes when nothing is cut."""
    scenes = log.between(first, last)
    unmarked = [scene for scene in scenes if not scene.get("truncated")]
    assert scenes if cut else unmarked
    assert not [scene["second"] for scene in unmarked if not log.find(scene, thing, 3.6)]


def test_a_cut_link_does_not_raise_the_trust_of_a_liar_that_goes_on_lying(tmp_path, cut=True):
    assert_liar_gains_nothing(play(tmp_path, steady_liar(seconds=20), cut_from=5.4, cut=cut), until=18)


def test_a_cut_link_does_not_get_an_honest_vehicle_flagged(tmp_path, cut=True):
    """Five honest vehicles see the walker, and from 5 s two others hide her."""
    hiders = [lying(Vehicle(f"hider{index}", place, fields=NEAR), hides=WALKER, when=lambda at: at >= 5)
              for index, place in enumerate([(240, 20), (243, -6)])]
    sketch = Sketch([Vehicle("honest", (234, 6), fields=NEAR), *hiders, *NEXT_DOOR], [WALKER], seconds=38)
    log = play(tmp_path, sketch, cut_from=4, cut=cut, heals_at=32)
    # An inventor before two witnesses sends the same, so it may have null trust meanwhile.
    assert "honest" not in log.caught() and min(trust for _, trust in log.trusts("honest")) >= 0.5
    assert any(30 < second < 32 for second, _ in log.trusts("hider0"))
    assert_weight_returns(log, 32)
    assert set(log.caught()) == {"hider0", "hider1"}


@pytest.mark.parametrize("cut", [False, True])
def test_a_scene_is_marked_when_a_yard_that_sees_into_it_is_cut_off(tmp_path, cut):
    """Two roads lie 300 m apart. The seer is in a yard of `next`, and the walker is nearer to `main`."""
    walker = Thing("pedestrian", (0, 125))
    vehicles = [Vehicle("watcher", (200, 0)), Vehicle("idler", (200, 300)),
                Vehicle("seer", (0, 190), sends=lambda second: second > 6)]
    roads = {"main": [(-250, 0), (250, 0)], "next": [(-250, 300), (250, 300)]}
    log = play(tmp_path, Sketch(vehicles, [walker], seconds=14, roads=roads), cut_from=3, cut=cut)
    assert_shown_or_marked(log, walker, 9, 13, cut)


def test_a_cut_link_does_not_get_a_phantom_verified(tmp_path, cut=True):
    """From 5 s three vehicles invent the walker. Five beyond the boundary see that she is not there."""
    liars = [lying(Vehicle(f"liar{index}", place, fields=NEAR), adds=WALKER, when=lambda at: at >= 5)
             for index, place in enumerate([(240, 20), (243, -6), (234, 6)])]
    sketch = Sketch([*liars, *NEXT_DOOR, Vehicle("east4", (282, 9), fields=NEAR)], seconds=10)
    assert_never("verified", play(tmp_path, sketch, cut_from=3, cut=cut), WALKER, 7)


def test_a_cut_link_does_not_get_a_person_refuted_whom_far_sensors_see(tmp_path, cut=True):
    """She is 100 m from the boundary. Four beyond it see her from 5 s, and from 7 s two others hide her."""
    walker = Thing("pedestrian", (150, 9))
    hiders = [lying(Vehicle(f"hider{index}", place, fields=NEAR), hides=walker, when=lambda at: at >= 7)
              for index, place in enumerate([(135, 20), (138, -6)])]
    far = [replace(one, fields={"range": 150}, sends=lambda at: at > 5) for one in NEXT_DOOR]
    vehicles = [Vehicle("honest", (129, 6), fields=NEAR), *hiders, *far, Vehicle("idler", (500, 0))]
    log = play(tmp_path, Sketch(vehicles, [walker], seconds=15), cut_from=3, cut=cut)
    assert_never("refuted", log, walker, 8)


@pytest.mark.parametrize("cut", [False, True])
def test_a_scene_is_marked_when_a_yard_beyond_the_next_road_is_cut_off(tmp_path, cut):
    """The seer is in a yard of `far`. It sees 250 m, over `between`, to a walker 36 m from `main`."""
    walker = Thing("pedestrian", (0, 36))
    seer = Vehicle("seer", (0, 283), fields={"range": 250}, sends=lambda second: second > 6)
    roads = {name: [(-250, north), (250, north)]
             for name, north in {"main": 0, "between": 80, "far": 480}.items()}
    sketch = Sketch([Vehicle("watcher", (200, 0)), seer], [walker], seconds=16, roads=roads)
    log = play(tmp_path, sketch, cut_from=2, cut=cut, other="far", late_s=3)
    assert_shown_or_marked(log, walker, 8, 15, cut)
