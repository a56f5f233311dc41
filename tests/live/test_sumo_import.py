"""SUMO's roads, buildings and traffic land where their files say."""

import json
import math

import pytest
from recordings import read, write
from rig import harborline
from sketch import Ground, Sketch, Thing, Vehicle, lying


def location(east=565_000, north=5_933_000):
    projection = "+proj=utm +zone=32 +ellps=WGS84 +datum=WGS84 +units=m +no_defs"
    return f'<location netOffset="{-east},{-north}" projParameter="{projection}"/>'


def edge(name, shape, tags=""):
    return f'<edge id="{name}" from="{name}0" to="{name}1" shape="{shape}"><lane id="{name}_0"/>{tags}</edge>'


def imported(folder, network, *options):
    (folder / "a.net.xml").write_text(f"<net>{network}</net>")
    harborline("city", "import", folder / "a.net.xml", *options, "--out", folder / "city.geojson")
    return json.loads((folder / "city.geojson").read_text())


def offset(start, end):
    return Ground(start[1], start[0]).place({"lon": end[0], "lat": end[1]})


@pytest.mark.parametrize("shift", [0, 100])
def test_polygons_are_placed_by_their_own_location(tmp_path, shift):
    shape = " ".join(f"{x},{y + shift}" for x, y in [(0, 0), (20, 0), (20, 20), (0, 20), (0, 0)])
    shed = f'<poly id="shed" type="building" shape="{shape}"/>'
    polygons = tmp_path / "a.poly.xml"
    polygons.write_text(f"<additional>{location(north=5_933_000 - shift)}{shed}</additional>")
    city = imported(tmp_path, location() + edge("quay", "0,110 250,110"), "--polygons", polygons)
    road, [outline] = (one["geometry"]["coordinates"] for one in city["features"])
    assert math.hypot(*offset(min(road), outline[0])) == pytest.approx(110, abs=1)


BRIDGE = '<param key="bridge" value="yes"/>'


@pytest.mark.parametrize("tags", [BRIDGE, ""])
def test_a_road_that_crosses_high_over_another_is_off_the_ground(tmp_path, tags):
    roads = edge("quay", "0,100,0 200,100,0") + edge("flyover", "100,0,8 100,200,8", tags)
    ways = imported(tmp_path, location() + roads).get("harborline_ways", [])
    assert sorted(int(way["properties"].get("layer", 0)) for way in ways) == [0, 1]


def test_roads_that_meet_on_a_hill_are_on_the_ground(tmp_path):
    roads = edge("up", "0,100,0 100,100,20 200,100,40") + edge("along", "100,0,12 100,200,28")
    assert "harborline_ways" not in imported(tmp_path, location() + roads)


@pytest.mark.parametrize("trigger", [False, True], ids=["control", "trigger"])
def test_a_hider_is_caught_at_a_junction_far_from_a_road_tunnel(tmp_path, trigger):
    ends = {"west": "-600,0", "east": "200,0", "north": "0,200", "south": "0,-200"}
    roads = "".join(edge(name, f"{end},30 0,0,30") for name, end in ends.items())
    imported(tmp_path, roads + edge("tunnel", "-500,-100,20 -500,100,20") * trigger, "--origin", "53.54,9.97")
    truck = Thing("truck", (18, 0))
    hider = lying(Vehicle("hider", (-20, 0)), hides=truck, when=lambda second: second >= 4)
    places = [(22, 14), (22, -14), (0, 20), (0, -20), (45, 5)]
    witnesses = [Vehicle(f"v{index}", place) for index, place in enumerate(places)]
    reports = write(tmp_path / "reports", Sketch([hider, *witnesses], [truck], seconds=7).reports())
    log = tmp_path / "log"
    harborline("replay", "--city", tmp_path / "city.geojson", "--reports", reports, "--out", log)
    assert {one["vehicle"] for one in read(log) if one["type"] == "flag"} == {"hider"}


HANOVER, BERLIN = (550_000, 5_803_000), (798_000, 5_828_000)  # In zone 32, though Berlin lies in 33.


@pytest.mark.parametrize("place", [HANOVER, BERLIN])
def test_a_floating_car_heads_the_way_that_it_moves(tmp_path, place):
    road = imported(tmp_path, location(*place) + edge("up", "0,0 0,250"))["features"][0]["geometry"]
    (lon, lat), (end_lon, end_lat) = sorted(road["coordinates"], key=lambda point: point[1])
    steps = "".join(  # To grid north, which SUMO calls angle 0.
        f'<timestep time="{step / 10:.2f}">\n<vehicle id="car" x="{lon + (end_lon - lon) * step / 250:.7f}" '
        f'y="{lat + (end_lat - lat) * step / 250:.7f}" angle="0" speed="10"/>\n</timestep>\n'
        for step in range(200)
    )
    (tmp_path / "fcd.xml").write_text(f"<fcd-export>\n{steps}</fcd-export>\n")
    trace = 'city = "city.geojson"\nfloating_cars = "fcd.xml"\nconnected_share = 1\n'
    (tmp_path / "a.toml").write_text(f"duration_s = 19\n[trace]\n{trace}")
    files = ["--reports", tmp_path / "reports", "--truth", tmp_path / "truth"]
    harborline("simulate", "--scenario", tmp_path / "a.toml", *files)
    first, *_, last = (step["objects"][0] for step in read(tmp_path / "truth"))
    course = math.degrees(math.atan2(*Ground(first["lat"], first["lon"]).place(last)))
    assert (last["heading"] - course + 180) % 360 - 180 == pytest.approx(0, abs=0.5)


# One junction, at 53.54 N and 9.97 E in WGS84, in UTM zone 32 of two datums.
WGS84 = ("+ellps=WGS84 +datum=WGS84", 564281, 5932781)
ED50 = ("+ellps=intl +towgs84=-87,-98,-121,0,0,0,0", 564365, 5932986)


@pytest.mark.parametrize("datum", [WGS84, ED50])
def test_a_sumo_network_lands_in_its_place_or_is_refused(tmp_path, datum):
    words, easting, northing = datum
    network = tmp_path / "district.net.xml"
    network.write_text(f"""<net>
      <location netOffset="{-easting},{-northing}" projParameter="+proj=utm +zone=32 {words} +units=m"/>
      <edge id="quay" from="a" to="b" shape="0,0 200,0"><lane id="quay_0"/></edge></net>""")
    imported = harborline("city", "import", network, check=False)
    if imported.returncode != 0 and datum != WGS84:
        return
    lon, lat = json.loads(imported.stdout)["features"][0]["geometry"]["coordinates"][0]
    assert math.hypot(*Ground(53.54, 9.97).place({"lat": lat, "lon": lon})) < 10
