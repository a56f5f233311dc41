"""Bridges, tunnels and car parks free no liar where nothing can be stacked, and wrong nobody where it can."""

import json
from dataclasses import replace

import pytest
from open_bug import with_control
from rig import harborline
from street import Box, Car, Street, accused, cars, statuses
from weight import without_weight

SINCE = 2
NORTH = {"facing": (0, 1)}
BRIDGE, TUNNEL = {"bridge": "yes", "layer": "1"}, {"tunnel": "yes", "layer": "-1"}
ALONG = {"west": [(-400, 0), (-200, 0)], "main": [(-200, 0), (200, 0)], "east": [(200, 0), (400, 0)]}
ACROSS = {"main": [(-200, 0), (200, 0)], "other": [(10, -200), (10, 200)]}
STACKED = {"main": [(-200, 0), (200, 0)], "other": [(-200, 1), (200, 1)]}
ENDING = {"west": [(-200, 0), (0, 0)], "main": [(0, 0), (200, 0)]}


def play(folder, roads, tags, *decks, seconds=SINCE + 4):
    """Each deck is its vehicles and things, and sees no other."""
    streets = [Street(vehicles, things, seconds, roads) for vehicles, things in decks]
    city = streets[0].city()
    for road in city["features"]:
        road["properties"] |= {"lanes": "4", **tags.get(road["properties"]["id"], {})}
    return play_in(folder, city, streets)


def play_in(folder, city, streets):
    streets[0].city = lambda: city
    reports = [report for street in streets for report in street.reports()]
    return streets[0].replay(folder, sorted(reports, key=lambda report: report["t"]))


def liar(place, adds=(), hides=(), **more):
    def tells(second, seen):
        return [box for box in seen if box not in hides] + list(adds) if second > SINCE else seen

    return Car("liar", place, tells=tells, **more)


def assert_caught(log):
    assert accused(log) == {"liar"}
    assert log.caught()["liar"] <= SINCE + 3


@pytest.mark.parametrize("fields", [{}, {"heading": 45}, {"heading": 0}], ids=["true", "slanted", "crossing"])
@pytest.mark.parametrize(
    ("roads", "tags"),
    [
        pytest.param(ALONG, {"main": BRIDGE}, id="on-a-bridge"),
        pytest.param(ALONG, {"main": TUNNEL}, id="in-a-tunnel"),
        pytest.param(ACROSS, {"other": TUNNEL}, id="over-a-tunnel"),
        pytest.param(STACKED, {"other": TUNNEL}, id="along-a-tunnel"),
        pytest.param(STACKED, {"other": BRIDGE}, id="along-a-viaduct"),
        pytest.param(ENDING, {"main": BRIDGE}, id="from-a-bridges-ramp"),
        pytest.param(ENDING, {"west": TUNNEL}, id="from-a-tunnels-mouth"),
    ],
)
def test_a_phantom_pedestrian_is_caught(tmp_path, roads, tags, fields):
    phantom = Box("pedestrian", (10, 1))
    vehicles = [liar((-14, -2), adds=[phantom], fields=fields), *cars((-8, 5), (-22, -5), (-4, -5))]
    log = play(tmp_path, roads, tags, (vehicles, [Box("car", (40, 3))]))
    assert_caught(log)
    assert log.denies(phantom, SINCE + 1)
    # Witnesses that are seen to detect people refute her.
    log = play(tmp_path, roads, tags, (vehicles, [Box("car", (40, 3)), Box("pedestrian", (14, -4))]))
    assert_caught(log)
    assert statuses(log, phantom, SINCE + 1) == {"refuted"}


@pytest.mark.parametrize("tags", [BRIDGE, TUNNEL], ids=["bridge", "tunnel"])
@pytest.mark.parametrize("way", ["west", "main"])
@pytest.mark.parametrize("east", [-18, -3])
def test_a_hider_is_caught_where_the_level_changes(tmp_path, tags, way, east):
    truck = Box("truck", (east + 24, -2))
    vehicles = [liar((east, -2), hides=[truck]), *cars((east + 8, 5), (east + 36, 5), (east + 44, -2))]
    parked = [Box("car", (east - 45, -2)), Box("car", (east - 30, 5))]
    assert_caught(play(tmp_path, ENDING, {way: tags}, (vehicles, [truck, *parked])))


@pytest.mark.parametrize("witnesses", [1, 3])
@pytest.mark.parametrize("tags", [BRIDGE, TUNNEL], ids=["bridge", "tunnel"])
@pytest.mark.parametrize("her_road", ["main", "other"])
def test_a_person_on_one_of_two_roads_is_not_denied_from_the_other(tmp_path, tags, her_road, witnesses):
    person = Box("pedestrian", (11, 1))
    fleets = {
        "main": cars((-4, -2), (24, 4), (-12, 5), (30, -4), prefix="m"),
        "other": cars((8, -14), (14, 16), (15, -22), (6, 24), prefix="o", **NORTH),
    }
    hers = fleets.pop(her_road)[:witnesses], [person]
    log = play(tmp_path, ACROSS, {"other": tags}, hers, (*fleets.values(), []))
    assert not accused(log)
    assert statuses(log, person, 1) == {"verified" if witnesses > 1 else "unverified"}


@without_weight("v0", "lost_position")
@pytest.mark.parametrize("tags", [BRIDGE, TUNNEL], ids=["bridge", "tunnel"])
@pytest.mark.parametrize("spacing, shift", [(7.5, 0), (7.5, 3), (16, 5)])
def test_like_traffic_on_two_levels_does_not_join_them(tmp_path, tags, spacing, shift):
    person = Box("pedestrian", (3, 5))
    places = [(spacing * step, -2 + 3.5 * (step % 2) * (spacing > 9)) for step in range(-2, 3)]
    hers = cars(places[2]), [person, *(Box("car", place) for place in places[:2] + places[3:])]
    others = cars(*((east + shift, north) for east, north in places if east), prefix="o")
    log = play(tmp_path, STACKED, {"other": tags}, hers, (others, [Box("car", (shift, -2))]))
    assert not accused(log)
    assert statuses(log, person, 1) == {"unverified"}


@pytest.mark.parametrize("tags", [BRIDGE, TUNNEL], ids=["viaduct", "tunnel"])
def test_a_yard_that_no_map_has_is_not_on_the_way_that_passes_it(tmp_path, tags):
    worker = Box("pedestrian", (10, 2))
    traffic = cars((-8, 5), (-22, -5), (-4, -5), (24, -3), prefix="o")
    log = play(tmp_path, ALONG, {"main": tags}, (cars((-14, 2)), [worker]), (traffic, []))
    assert not accused(log)
    assert statuses(log, worker, 1) == {"unverified"}


def test_a_hider_on_a_bridge_is_caught_by_witnesses_abreast_of_it_that_look_ahead(tmp_path):
    truck, ahead = Box("truck", (22, 0)), {"fields": {"fov": 120}}
    vehicles = [liar((0, -1.8), hides=[truck], **ahead), *cars((0, 5.2), (0, -5.2), (0, 1.8), **ahead)]
    parked = [Box("car", (30, 12)), Box("car", (30, -12))]
    assert_caught(play(tmp_path, ALONG, {"main": BRIDGE}, (vehicles, [truck, *parked])))


def test_a_person_on_a_footbridge_may_show_to_one_car_below_and_no_other(tmp_path):
    person = Box("pedestrian", (10, 1))
    vehicles = [liar((-20, 1), adds=[person]), *cars((-8, 5), (-22, -5), (-4, -5))]
    log = play(tmp_path, ACROSS, {"other": BRIDGE | {"width": "3"}}, (vehicles, []))
    assert not accused(log)
    assert statuses(log, person, SINCE + 1) == {"unverified"}


def test_a_person_beyond_a_bridges_mapped_width_is_not_denied_from_below(tmp_path):
    person = Box("pedestrian", (22, 1))
    above, below = cars((14, -12), prefix="b", **NORTH), cars((34, -2), (40, 5), (-4, 4))
    log = play(tmp_path, ACROSS, {"other": BRIDGE}, (above, [person]), (below, []))
    assert not accused(log)
    assert statuses(log, person, 1) == {"unverified"}


def test_a_road_that_runs_on_under_a_bridge_keeps_its_people(tmp_path):
    roads = {"main": [(-200, 0), (200, 0)], "over": [(0, 0), (200, 0)]}
    person = Box("pedestrian", (14, 1))
    above, below = cars((6, 4), (26, -4), (30, 4), (-6, -4), prefix="b"), cars((-12, 1))
    log = play(tmp_path, roads, {"over": BRIDGE}, (below, [person]), (above, []))
    assert not accused(log)
    assert statuses(log, person, 1) == {"unverified"}


@pytest.mark.parametrize("mapped", ["aisles", "storeys", "building"])
@pytest.mark.parametrize("facing", [(1, 0), (0, 1)], ids=["driving", "in-bays"])
def test_the_decks_of_a_car_park_do_not_judge_each_other(tmp_path, mapped, facing):
    aisles = {"low": [(-18, 40), (18, 40)], "up": [(-18, 40.5), (18, 40.5)]}
    outline = [(-30, 22), (30, 22), (30, 55), (-30, 55)]
    roads = {"main": [(-200, 0), (200, 0)]} | ({} if mapped == "building" else aisles)
    plan = Street([], [], SINCE + 4, roads, [outline])
    export = plan.city()
    aisle = {"highway": "service", "service": "parking_aisle", "width": "16"}
    upstairs = {"level": "1"} if mapped == "storeys" else {"layer": "1"}
    for one in export["features"]:
        by_name = {"main": {"highway": "primary"}, "low": aisle, "up": aisle | upstairs}
        building = {"building": "yes" if facing == (1, 0) and mapped != "building" else "parking"}
        one["properties"] |= by_name.get(one["properties"].get("id"), building)
    city = json.loads(harborline("city", "import", "-", stdin=json.dumps(export)).stdout)

    def parked(deck):
        bays = [bay for bay in range(7) if (bay + deck) % 3]
        return [Box("car", (-16 + 5.2 * bay + 2.6 * deck, 47), heading=0) for bay in bays]

    person = Box("pedestrian", (-6, 36))
    below = cars((-15, 40), (0, 41), (14, 40), (5, 31), facing=facing)
    above = cars((-12, 40), (3, 41), prefix="u", facing=facing)
    decks = [(below, parked(0)), (above, [person, *parked(1)])]
    log = play_in(tmp_path, city, [replace(plan, vehicles=fleet, things=things) for fleet, things in decks])
    assert not accused(log)
    shown = {entry["status"] for scene in log.scenes for entry in log.find(scene, person)}
    assert shown and "refuted" not in shown
    entries = [entry for scene in log.scenes if scene["second"] > 1 for entry in scene["vehicles"]]
    assert {entry["vehicle"] for entry in entries if entry["trust"] is None} == set()
    assert len({entry["vehicle"] for entry in entries}) == 6


@with_control("Q13: one queue looks like another, so nothing shows who is on which level")
def test_a_phantom_in_a_queue_along_a_tunnel_is_caught(tmp_path, trigger):
    vehicles = [liar((-14, -2), adds=[Box("pedestrian", (10, 1))]), *cars((-8, 5), (-21, -2), (-4, -5))]
    behind = [Box("car", (-15, 5)), Box("car", (-11, -5))]
    assert_caught(play(tmp_path, STACKED, {"other": TUNNEL} if trigger else {}, (vehicles, behind)))


def test_so_is_one_from_a_queue_beside_which_traffic_is_free(tmp_path):
    vehicles = [liar((-14, -2), adds=[Box("pedestrian", (10, 1))]), *cars((-8, 5), (-21, -2), (-4, -5))]
    assert_caught(play(tmp_path, STACKED, {"other": TUNNEL}, (vehicles, [])))
