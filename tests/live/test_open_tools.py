"""Open bugs in the operator's tools."""

import json
import shutil

import convoy
from open_bug import with_control
from recordings import Desk
from rig import Cluster


@with_control("NT3: a node without a folder does not count as stopped")
def test_a_stopped_cluster_takes_new_roads_without_a_drained_nodes_folder(tmp_path, trigger):
    city = convoy.write_city(tmp_path / "city.geojson")
    with Cluster(tmp_path, city, nodes=4) as cluster:
        cluster.run("nodes drain", "n3")
        cluster.settle()
        cluster.run("down")
        if trigger:
            shutil.rmtree(cluster.folder("n3"))
        streets = json.loads(city.read_text())
        streets["features"][5]["geometry"]["coordinates"][-1][1] += 0.001
        city.write_text(json.dumps(streets))
        published = cluster.run("publish", "--city", city, check=False)
    assert published.returncode == 0, published.stderr


@with_control("NT4: traffic that goes north or south outweighs the rest")
def test_diagnose_names_mirrored_headings_of_objects(tmp_path, trigger):
    desk = Desk(tmp_path)
    reports = desk.town(15, 60, "--seed", 1)
    mirrored = {f"v{number}" for number in range(0, 61, 3)}
    zero_deg = 0 if trigger else 90
    for report in reports:
        for one in report["objects"]:
            if report["vehicle"] in mirrored and "heading" in one:
                one["heading"] = (zero_deg - one["heading"]) % 360
    named = {vehicle for vehicle, check in desk.faults(reports).items() if check == "object headings"}
    # So many were named before KT3's fix.
    assert len(named & mirrored) >= 14
