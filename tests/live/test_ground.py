"""What `replay --ground` says of the ground that witnesses see and find empty."""

import itertools
import json
import math
from dataclasses import replace

import pytest
from rig import ROOT, harborline
from sketch import Ground, Log, Sketch, Thing, Vehicle, lying, ring

MIDDLE = (0, 0)
TRUCK = {"length": 12, "width": 2.5, "height": 3.8, "heading": 90}
PAIR = [Vehicle("a", (-10, -3)), Vehicle("b", (10, -3))]


def played(tmp_path, vehicles, things=(), seconds=4, **more):
    return Sketch(vehicles, list(things), seconds, **more).replay(tmp_path, options=["--ground"])


def count_at(scene, ground, place):
    grid, spot = scene["ground"], ground.under(*place)
    east, north = Ground(grid["lat"], grid["lon"]).place({"lat": spot.lat, "lon": spot.lon})
    column, row = math.floor(east / grid["cell_m"]), math.floor(north / grid["cell_m"])
    is_inside = 0 <= row < len(grid["rows"]) and 0 <= column < len(grid["rows"][0])
    return int(grid["rows"][row][column]) if is_inside else 0


def counts(log, place, first=2, last=3.9, segment="main"):
    scenes = log.between(first, last, segment)
    assert scenes
    return {count_at(scene, log.ground, place) for scene in scenes}


def most_in(scene):
    return int(max("".join(scene["ground"]["rows"])))


@pytest.mark.parametrize("witnesses", [1, 2, 3, 5])
def test_a_cell_counts_its_witnesses_up_to_three(tmp_path, witnesses):
    log = played(tmp_path, ring(witnesses))
    assert counts(log, MIDDLE) == {min(witnesses, 3)}
    assert counts(log, (120, 0)) == {0}


def test_asking_for_ground_changes_nothing_else(tmp_path):
    sketch = Sketch(ring(4), [Thing("pedestrian", (3, 3), (1, 0))], 3)
    plain, asked = sketch.replay(tmp_path), sketch.replay(tmp_path, options=["--ground"])
    assert all(scene.pop("ground") for scene in asked.scenes)
    assert asked.records == plain.records


def test_one_group_adds_only_one(tmp_path):
    fleet = ring(4, fields={"group": "depot"})
    assert counts(played(tmp_path, fleet), MIDDLE) == {1}
    assert counts(played(tmp_path, [*fleet[1:], replace(fleet[0], fields={})]), MIDDLE) == {2}


def test_senders_of_their_position_alone_see_nothing(tmp_path):
    log = played(tmp_path, ring(4, fields={"range": 0}))
    assert {most_in(scene) for scene in log.scenes} == {0}


def test_no_cell_that_an_object_touches_counts(tmp_path):
    truck, person = Thing("truck", (0, 0), fields=TRUCK), Thing("pedestrian", (-8, 7), (1.4, 0))
    log = played(tmp_path, ring(5, radius=20), [truck, person])
    for scene in log.between(1):
        corners = [*itertools.product((-6, -3, 0, 3, 6), (-1.25, 1.25)), person.at(scene["second"])]
        assert {count_at(scene, log.ground, corner) for corner in corners} == {0}
    assert counts(log, (0, -6)) <= {2, 3}


@pytest.mark.parametrize("listed_by", ["both", "a"])
def test_a_truck_hides_the_ground_behind_it_whoever_lists_it(tmp_path, listed_by):
    truck = Thing("truck", (0, 4), fields=TRUCK)
    pair = [Vehicle("a", (-4, -10)), Vehicle("b", (4, -10))]
    if listed_by == "a":
        pair[1] = lying(pair[1], hides=truck)
    log = played(tmp_path, pair, [truck])
    assert counts(log, (0, 12)) == {0}
    assert counts(log, (0, -18)) == {2}


def test_a_building_hides_the_ground_behind_it(tmp_path):
    log = played(tmp_path, PAIR, buildings=[[(-12, 8), (12, 8), (12, 12), (-12, 12)]])
    assert (counts(log, (0, 4)), counts(log, (0, 16))) == ({2}, {0})


def test_a_witness_counts_only_within_its_range_and_field(tmp_path):
    log = played(tmp_path, [replace(PAIR[0], fields={"fov": 90}), replace(PAIR[1], fields={"range": 25})])
    assert [counts(log, place) for place in ((2, 1), (-6, 9), (16, 16), (-20, 5))] == [{2}, {1}, {2}, {0}]


def test_a_sensor_on_a_pole_sees_over_a_car_and_not_round_its_foot(tmp_path):
    pole = Vehicle("pole", MIDDLE, fields={"station": "roadside", "height": 6})
    log = played(tmp_path, [pole], [Thing("car", (16, 0), fields={"heading": 0})])
    assert [counts(log, (east, 0.5)) for east in (4, 19, 30)] == [{0}, {0}, {1}]


def test_a_refuted_phantom_leaves_the_ground_to_the_others_and_its_liar_adds_nothing(tmp_path):
    phantom = Thing("car", (0, 0))
    *honest, liar = ring(3)
    log = played(tmp_path, [*honest, lying(liar, adds=phantom, when=lambda second: second > 1)], seconds=9)
    assert "v2" in log.caught()
    assert counts(log, MIDDLE, 7, 8.9) == counts(log, (0, 6), 7, 8.9) == {2}


def test_a_liar_and_one_witness_make_no_listed_persons_ground_clear(tmp_path):
    person = Thing("pedestrian", (0, 5))
    assert counts(played(tmp_path, [PAIR[0], lying(PAIR[1], hides=person)], [person]), person.place) == {0}


def test_a_silent_witness_stops_counting(tmp_path):
    log = played(tmp_path, [PAIR[0], replace(PAIR[1], sends=lambda second: second < 2)])
    assert (counts(log, (0, 5), 1.5, 2), counts(log, (0, 5), 2.4)) == ({2}, {1})


def within(vehicle, reach, kinds=("car", "pedestrian"), since=0):
    """It claims its usual range."""

    def tells(second, seen):
        far = [one for one in seen if one.kind in kinds and math.dist(one.place, vehicle.place) > reach]
        return [thing for thing in seen if second < since or thing not in far]

    return replace(vehicle, tells=tells)


def test_ground_shrinks_in_a_fog_that_nobody_declares(tmp_path):
    queue = [Vehicle(f"v{index}", (12 * index - 48, 6 * (index % 2) - 3)) for index in range(9)]
    log = played(tmp_path, [within(vehicle, 16, since=3) for vehicle in queue], seconds=6)
    assert counts(log, (0, 25), 2, 2.9) == {3}
    assert counts(log, (0, 25), 4, 5.9) == {0}
    assert min(counts(log, (0, 4), 4, 5.9)) >= 2


def test_a_make_that_is_blind_to_people_clears_no_ground(tmp_path):
    lidars = [Vehicle(f"l{east}", (east, 12), fields={"make": "lidar"}) for east in (-30, -18)]
    cameras = [Vehicle(f"c{east}", (east, -4), fields={"make": "camera"}) for east in (-10, 20, 130, 145)]
    people = [Thing("pedestrian", place) for place in ((-14, 4), (-4, 8), (2, 2))]
    blind = [within(camera, 0, ["pedestrian"]) for camera in cameras]
    assert counts(played(tmp_path, lidars + cameras, people), (138, 10)) == {2}
    assert counts(played(tmp_path, lidars + blind, people), (138, 10)) == {0}


def test_a_badly_placed_witness_gives_up_the_edges_of_its_ground(tmp_path):
    def cells(sigma):
        log = played(tmp_path, [Vehicle("a", MIDDLE, fields={"sigma": sigma, "range": 20})])
        return "".join(log.between(3, 3.9)[0]["ground"]["rows"]).count("1")

    assert 0 < cells(4) < 0.7 * cells(0.3)


def test_a_witness_of_the_next_region_counts(tmp_path):
    sketch = Sketch([Vehicle("a", (235, 0)), Vehicle("b", (268, 0))], seconds=4)
    sketch.write_with_a_region_for_each_road(tmp_path)
    files = "--city", tmp_path / "city.geojson", "--reports", tmp_path / "sent.jsonl"
    lines = harborline("replay", *files, "--out", "-", "--ground").stdout.splitlines()
    log = Log(map(json.loads, lines), sketch.ground)
    assert counts(log, (245, 8)) == counts(log, (255, 8), segment="next") == {2}


def test_nothing_is_clear_where_a_bridge_passes_over(tmp_path):
    class Bridged(Sketch):
        def city(self):
            city = super().city()
            city["features"][1]["properties"] |= {"bridge": "yes", "layer": 1}
            return city

    roads = {"main": [(-250, 0), (250, 0)], "over": [(0, -100), (0, 100)]}
    pair = [Vehicle("a", (-25, -3)), Vehicle("b", (-30, 3))]
    log = Bridged(pair, seconds=4, roads=roads).replay(tmp_path, options=["--ground"])
    assert (counts(log, (-16, 8)), counts(log, (0, 8))) == ({2}, {0})


def test_rows_run_by_true_north_far_from_the_middle_of_the_map(tmp_path):
    roads = {"main": [(-250, 0), (250, 0)], "far": [(-150_000, 0), (-149_500, 0)]}
    people = [Thing("pedestrian", (east, 9)) for east in range(-100, 101, 20)]
    vehicles = [Vehicle(f"v{east}", (east, east % 20 - 5)) for east in range(-110, 111, 10)]
    log = played(tmp_path, vehicles, people, roads=roads)
    assert {count for person in people for count in counts(log, person.place)} == {0}
    assert min(counts(log, (90, 12))) >= 2


def test_nothing_is_clear_in_a_marked_scene(tmp_path):
    log = Sketch(ring(3), seconds=6).replay(tmp_path, options=["--ground", "--take-over-every", 3])
    marked = [scene for scene in log.scenes if scene["stale"] or scene["degraded"] or scene.get("truncated")]
    assert any(scene["second"] > 2 for scene in marked) and {most_in(scene) for scene in marked} == {0}
    assert counts(log, MIDDLE, 5, 5.9) == {3}


def test_few_real_objects_of_a_town_with_liars_stand_on_clear_ground(tmp_path):
    city, reports, truth, log = (tmp_path / name for name in ("city", "reports", "truth", "log"))
    files = "--city", city, "--reports", reports
    scenario = "--scenario", ROOT / "scenarios/town.toml", "--duration", 10
    harborline("simulate", *scenario, *files, "--truth", truth)
    harborline("replay", *files, "--out", log, "--ground")
    checked = harborline("check", *files, "--log", log, "--truth", truth, "--json", check=False)
    verdict = json.loads(checked.stdout)
    assert verdict["breaches"]["false_ground"]["count"] == 0
    assert 0 <= verdict["accuracy"]["on_clear_ground"]["share"] < 0.001
    assert verdict["accuracy"]["on_clear_ground"]["of"] > 10_000
    assert sum(line.count("333") for line in log.read_text().splitlines() if '"rows"' in line) > 100_000
