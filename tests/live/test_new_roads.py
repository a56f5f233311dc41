"""New roads are served only once every region knows whose reports it may lack."""

import json
import os
import subprocess

import convoy
from client_kit import enrol, kit, next_scene
from rig import Cluster, eventually
from trial import paused

ROADS = {"west": (-3000, -2600), "east": (2000, 2400), "far": (6000, 6400)}


def map_of(roads):
    features = [
        {"type": "Feature", "properties": {"id": name, "harborline_region": index % len(ROADS)},
         "geometry": {"type": "LineString", "coordinates": [convoy.lat_lon(end, 0)[::-1] for end in ends]}}
        for index, (name, ends) in enumerate(roads.items())
    ]
    return json.dumps({"type": "FeatureCollection", "features": features})


def test_a_region_that_falls_silent_as_roads_are_published_keeps_them_from_being_served(tmp_path):
    (tmp_path / "old.geojson").write_text(map_of(ROADS))
    linked = map_of(ROADS | {"link": (-2600, 1970)})
    with Cluster(tmp_path, tmp_path / "old.geojson", nodes=11) as cluster:
        key = enrol(cluster, tmp_path)
        cluster.settle()
        west, east = (set(cluster.segment(name)["replicas"]) for name in ("west", "east"))
        assert len(west - east) >= 3

        def segments():
            status = json.loads(cluster.run("status", "--json", check=False).stdout)
            return {one["segment"] for one in status["segments"]}

        def is_east_marked_without_the_west():
            with kit.Client(key) as client:
                eventually(lambda: not next_scene(client, east=2200).truncated)
                with paused(cluster, *west - east):
                    scenes = [next_scene(client, east=2200) for _ in range(25)]
            cluster.settle()
            return all(scene.truncated for scene in scenes[-5:])

        # The command has found every region served by the time that it reads the map.
        os.mkfifo(tmp_path / "pipe")
        command = [cluster.program, "publish", "--dir", cluster.dir, "--city", tmp_path / "pipe"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as publish:
            with open(tmp_path / "pipe", "w") as pipe, paused(cluster, *east - west):
                pipe.write(linked)
                pipe.close()
                said = publish.communicate(timeout=90)[1]
                assert "link" not in segments()
        assert publish.returncode == 2 and "the old ones stay in use" in said
        cluster.settle()
        assert is_east_marked_without_the_west(), "its vehicles may be on the announced road"

        cluster.run("publish", "--city", tmp_path / "old.geojson")
        assert not is_east_marked_without_the_west()
        (tmp_path / "new.geojson").write_text(linked)
        cluster.run("publish", "--city", tmp_path / "new.geojson")
        assert "link" in segments()
