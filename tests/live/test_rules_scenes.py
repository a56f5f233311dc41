"""What a scene says of each object, on recordings small enough to work out on paper."""

import math
from dataclasses import replace

import pytest
from sketch import START, Ground, Sketch, Thing, Vehicle, lying, ring

PEDESTRIAN = Thing("pedestrian", (0, 0))
SETTLED_S = 1


@pytest.mark.parametrize("stagger_s", [0, 0.011])
@pytest.mark.parametrize("count", [1, 2, 3, 4])
def test_witnesses_are_all_who_cover_an_object_less_one_reporter(tmp_path, count, stagger_s):
    vehicles, status = ring(count), "verified" if count > 2 else "unverified"
    log = Sketch(vehicles, [PEDESTRIAN], stagger_s=stagger_s).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, SETTLED_S) == {(status, count - 1)}
    assert log.verdicts(vehicles[0].body(), SETTLED_S) == {(status, count - 1)}


@pytest.mark.parametrize("groups", ["aaaa", "aaab", "aabb", "aabc"])
def test_a_group_is_one_witness(tmp_path, groups):
    vehicles = [replace(vehicle, fields={"group": group}) for vehicle, group in zip(ring(4), groups)]
    log = Sketch(vehicles, [PEDESTRIAN]).replay(tmp_path)
    assert {witnesses for _, witnesses in log.verdicts(PEDESTRIAN, SETTLED_S)} == {len(set(groups)) - 1}


@pytest.mark.parametrize("reporter", [0, 1])
def test_a_vehicle_is_no_witness_against_its_own_group(tmp_path, reporter):
    *mates, other = ring(3)
    mates[reporter] = lying(mates[reporter], adds=PEDESTRIAN)
    log = Sketch([*(replace(mate, fields={"group": "a"}) for mate in mates), other]).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, SETTLED_S) == {("unverified", 1)}


def test_identities_on_one_spot_are_one_witness(tmp_path):
    vehicles = [Vehicle(f"v{index}", (15 + 0.3 * index, 0)) for index in range(4)]
    log = Sketch(vehicles, [PEDESTRIAN]).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, 0) == {("unverified", 0)}


@pytest.mark.parametrize("apart_m", [0, 0.3, 0.5])
def test_identities_on_one_spot_gain_nothing_by_listing_each_other(tmp_path, apart_m):
    clones = [Vehicle(f"v{index}", (15, apart_m * index)) for index in range(3)]

    def listing_the_others(clone):
        others = [other.body() for other in clones if other is not clone]
        return replace(clone, tells=lambda second, seen: [PEDESTRIAN, *others])

    log = Sketch([listing_the_others(clone) for clone in clones]).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, 0) == {("unverified", 0)}


@pytest.mark.parametrize("limit", [{"range": 10}, {"fov": 60}])
def test_a_vehicle_whose_sensors_do_not_reach_is_no_witness_and_is_not_blamed(tmp_path, limit):
    first, second, third = ring(3)
    facing_away = replace(third, fields=limit, facing=third.place)
    log = Sketch([first, second, facing_away], [PEDESTRIAN], seconds=8).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, SETTLED_S) == {("unverified", 1)} and not log.caught()


def test_a_vehicle_behind_a_building_is_no_witness_and_is_not_blamed(tmp_path):
    truck, behind = Thing("truck", (0, 0)), Vehicle("behind", (-15, 0), tells=lambda second, seen: [])
    in_front = [Vehicle(f"v{north}", (15, north), tells=lambda second, seen: seen[:2]) for north in (-12, 12)]
    building = [(-11, -30), (-8, -30), (-8, 30), (-11, 30)]
    log = Sketch([*in_front, behind], [truck], seconds=8, buildings=[building]).replay(tmp_path)
    assert log.verdicts(truck, SETTLED_S) == {("unverified", 1)} and not log.caught()


def test_a_verified_object_turns_unverified_when_its_witnesses_fall_silent(tmp_path):
    vehicles = ring(4)
    vehicles[2:] = [replace(vehicle, sends=lambda second: second < 2) for vehicle in vehicles[2:]]
    log = Sketch(vehicles, [PEDESTRIAN], seconds=4).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, SETTLED_S, 2) == {("verified", 3)}
    assert log.verdicts(PEDESTRIAN, 2.3) == {("unverified", 1)}


def test_a_vehicle_that_stops_listing_an_object_does_not_witness_against_itself(tmp_path):
    first, second = ring(2)
    log = Sketch([lying(first, adds=PEDESTRIAN, when=lambda second: second == 1), second]).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, 1) <= {("unverified", 0), ("unverified", 1), None}


def test_a_down_weighted_vehicle_is_no_witness_but_its_objects_still_show(tmp_path):
    phantom, unseen = Thing("pedestrian", (0, 6)), Thing("cyclist", (75, 40))
    liar, *honest = ring(4)
    liar = replace(liar, tells=lambda second, seen: [*seen, phantom if second < 3 else unseen])
    log = Sketch([liar, *honest], [PEDESTRIAN], seconds=4).replay(tmp_path)
    assert log.verdicts(PEDESTRIAN, 3.1) == {("verified", 2)}
    assert log.verdicts(unseen, 3.1) == {("unverified", 0)}


ODD_OBJECTS = {
    "far from any road": Thing("car", (200, 75)),
    "at 200 m": Thing("car", (0, 5)),
    "of no class or velocity": Thing(None, (230, 5), fields={"v_east": None, "v_north": None}),
    "fast": Thing("car", (120, 5), (60, 0)),
    "18 m long": Thing("truck", (230, 5), fields={"length": 18, "width": 2.6, "height": 4}),
    "barely believed": Thing("car", (230, 5), fields={"confidence": 0, "sigma": 50}),
    "beside another": Thing("pedestrian", (220.5, 5)),
    "inside its reporter": Thing("pedestrian", (200.5, 0)),
    "just before a boundary": Thing("car", (249.9, 5)),
    "just past a boundary": Thing("car", (250.1, 5)),
    "far past a boundary": Thing("car", (600, 5)),
}


@pytest.mark.parametrize("thing", ODD_OBJECTS.values(), ids=ODD_OBJECTS)
def test_an_object_reported_once_shows_in_its_own_segment(tmp_path, thing):
    vehicle = lying(Vehicle("v0", (200, 0)), adds=thing, when=lambda second: second == 1)
    log = Sketch([vehicle], [Thing("pedestrian", (220, 5))]).replay(tmp_path)
    scenes = log.between(1, 1.1, segment="main" if thing.place[0] < 250 else "next")
    assert [entry["status"] for entry in log.find(scenes[-1], thing, within=0.2)] == ["unverified"]


def test_a_report_may_list_255_objects_and_one_with_more_is_refused_and_counted(tmp_path):
    crowd = [Thing("pedestrian", (-40 + 5 * (index % 16), -42 + 5 * (index // 16))) for index in range(256)]
    vehicle = Vehicle("v0", (2, 0), tells=lambda second, seen: seen if second == 0.5 else seen[:255])
    log = Sketch([vehicle], crowd, seconds=1).replay(tmp_path)
    assert {len(scene["objects"]) for scene in log.scenes} == {255 + 1} and log.refused == 1


@pytest.mark.parametrize("lat, lon", [(53.5, 10), (-34.6, -58.4), (78.2, 15.6), (-16.8, 179.865)])
def test_places_and_motion_are_true_at_the_edge_of_a_30_km_city(tmp_path, lat, lon):
    ground, car = Ground(lat, lon), Thing("car", (15030, -20), (-6, 8))
    roads = {"main": [(14800, 0), (15200, 0)], "far": [(-15200, 0), (-14800, 0)]}
    vehicles = ring(3, centre=(15000, 0), velocity=(0, 5), facing=(0, 1))
    log = Sketch(vehicles, [car], roads=roads, ground=ground).replay(tmp_path)
    [entry] = log.find(log.between(SETTLED_S)[0], car, within=0.15)
    velocity = ground.turned(car.velocity, Ground(entry["lat"], entry["lon"]))
    assert [entry["v_east"], entry["v_north"]] == pytest.approx(velocity, abs=0.03)
    assert entry["heading"] == pytest.approx(math.degrees(math.atan2(*velocity)) % 360, abs=1)


def test_delayed_reports_are_carried_forward_to_the_scenes_instant_and_show_their_age(tmp_path):
    car = Thing("car", (-20, 0), (20, 0))
    sketch = Sketch(ring(3, radius=25), [car])
    log = sketch.replay(tmp_path, [report | {"arrives": report["t"] + 0.12} for report in sketch.reports()])
    ages = [log.find(scene, car, within=0.1)[0]["age"] for scene in log.between(SETTLED_S, 2)]
    assert 0.12 <= min(ages) and max(ages) <= 0.22


@pytest.mark.parametrize("second", [1, 1.1, 1.2])
def test_an_object_of_a_late_report_shows_though_the_next_report_is_close_behind(tmp_path, second):
    liar = lying(Vehicle("v0", (20, 0)), adds=PEDESTRIAN, when=lambda now: abs(now - second) < 0.05)
    sketch = Sketch([liar])
    held = START + second + 0.35
    reports = [
        report | {"arrives": max(held, report["t"])} if report["t"] > START + second - 0.05 else report
        for report in sketch.reports()
    ]
    assert ("unverified", 0) in sketch.replay(tmp_path, reports).verdicts(PEDESTRIAN, second)


def test_repeated_overtaken_and_late_reports_are_counted_and_change_no_scene(tmp_path):
    sketch = Sketch(ring(3), [PEDESTRIAN])
    reports = sketch.reports()
    extra = [reports[index] | {"arrives": reports[30]["t"]} for index in (30, 24, 0)]
    log = sketch.replay(tmp_path, reports[:31] + extra + reports[31:])
    assert log.refused == 3 and log.scenes == sketch.replay(tmp_path).scenes


def test_a_segment_with_an_object_and_no_vehicle_has_a_rising_frame_every_100_ms(tmp_path):
    log = Sketch([Vehicle("v0", (200, 0))], [Thing("car", (270, 0))]).replay(tmp_path)
    scenes = log.between(0, segment="next")
    assert scenes[0]["t"] <= START + 0.1 and scenes[-1]["t"] >= START + 1.9
    for earlier, later in zip(scenes, scenes[1:]):
        assert earlier["frame"] < later["frame"] < 2**53 and later["t"] - earlier["t"] <= 0.1


def test_an_empty_recording_gives_an_empty_log(tmp_path):
    assert Sketch([]).replay(tmp_path).records == []


@pytest.mark.parametrize("length", [1, None])
def test_a_box_keeps_the_width_and_height_that_every_witness_gives(tmp_path, length):
    load = Thing("unknown", (0, 0), fields={"length": length, "width": 4, "height": 2.5, "heading": 90})
    log = Sketch(ring(3), [load]).replay(tmp_path)
    [shown] = log.find(log.between(1.5)[0], load)
    assert shown["status"] == "verified"
    assert (shown["width"], shown["height"]) == pytest.approx((4, 2.5), abs=0.1)
