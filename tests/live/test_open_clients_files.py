"""Edges of the file formats and the importer, each beside a plain case."""

import json
import math

import pytest
from rig import ROOT, harborline
from sketch import Ground, Sketch, Thing, ring


@pytest.mark.parametrize("districts", [1, 4])
def test_check_reads_the_truth_that_simulate_wrote(tmp_path, districts):
    city, reports, truth, log = (tmp_path / name for name in ("city", "reports", "truth", "log"))
    scenario = ["--scenario", ROOT / "scenarios" / "metropolis.toml", "--duration", 0.2]
    # As many objects as in the scenario's districts, and few that report, to keep the files small.
    for setting in (f"city.districts={districts}", "liars=[]", "traffic.connected=20",
                    "traffic.unconnected=5600", "hot_spot.connected=5"):
        scenario += ["--set", setting]
    harborline("simulate", *scenario, "--city", city, "--reports", reports, "--truth", truth)
    harborline("replay", "--city", city, "--reports", reports, "--out", log)
    checked = harborline("check", "--city", city, "--log", log, "--truth", truth, check=False)
    assert checked.returncode != 2, checked.stderr


@pytest.mark.parametrize("length", [1, None])
def test_a_box_keeps_the_width_and_height_that_every_witness_gives(tmp_path, length):
    load = Thing("unknown", (0, 0), fields={"length": length, "width": 4, "height": 2.5, "heading": 90})
    log = Sketch(ring(3), [load]).replay(tmp_path)
    [shown] = log.find(log.between(1.5)[0], load)
    assert shown["status"] == "verified"
    assert (shown["width"], shown["height"]) == pytest.approx((4, 2.5), abs=0.1)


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
