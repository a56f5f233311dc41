"""What a sender says that it is reaches a running cluster, from each library and from `drive`."""

import json
import subprocess
import time

import convoy
import pytest
from client_kit import enrol, kit
from releases import released
from rig import BASE_PORT, Cluster, eventually
from test_borne_out_clients import C_READER, CXX_READER, compiled
from test_record import Recorder


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("classes")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=1) as running:
        yield running


def shown_as(client, east, kind, length):
    """The classes of the objects at its place."""
    lat, lon = convoy.lat_lon(east, 0)
    client.submit(kit.Report(time.time(), lat, lon, heading=90, speed=0, length=length, range=0, kind=kind))
    scene = client.read(timeout=0.15)
    return [one.kind for one in scene.objects if abs(one.lon - lon) < 1e-4] if scene else []


@pytest.mark.parametrize("east, kind, length", [(100, kit.Kind.CYCLIST, 1.8), (200, kit.Kind.BUS, 12)])
def test_python_says_it(cluster, tmp_path, east, kind, length):
    with kit.Client(enrol(cluster, tmp_path, kind.name)) as client:
        assert eventually(lambda: shown_as(client, east, kind, length)) == [kind]
        with pytest.raises(kit.Error, match="no class"):
            shown_as(client, east, 256, length)


@pytest.mark.parametrize("east, compiler, name, source", [
    (1200, ["cc", "-std=c11", "-DOPEN=hl_open(argv[1])"], "truck.c",
     C_READER.replace("hl_submit(client, &report)", "hl_submit_as(client, &report, HL_TRUCK)")),
    (1700, ["c++", "-std=c++20"], "truck.cpp", CXX_READER.replace("}});", "}}, ObjectClass::kTruck);")),
], ids=["c", "c++"])
def test_a_compiled_program_says_it(cluster, tmp_path, east, compiler, name, source):
    """It prints something for each truck in its scene, and gives no size."""
    command = [compiled(tmp_path, compiler, name, source), enrol(cluster, tmp_path, f"truck{east}")]
    eventually(lambda: subprocess.check_output([*command, *map(str, convoy.lat_lon(east, 0))]))


def test_drive_says_it_and_a_recording_keeps_it(cluster, tmp_path):
    lat, lon = convoy.lat_lon(2700, 0)
    rider = {"vehicle": "rider", "lat": lat, "lon": lon, "heading": 0, "speed": 0, "class": "cyclist"}
    lines = (json.dumps(rider | {"t": convoy.START + tick / 10}) for tick in range(30))
    (tmp_path / "sent").write_text("\n".join(lines))
    recorder = Recorder(cluster, tmp_path / "recorded")
    scenes = cluster.drive(tmp_path / "sent", tmp_path / "log").finish()["scene"]
    shown = [one for scene in scenes for one in scene["objects"] if convoy.distance(one, (2700, 0)) < 3]
    assert {one["class"] for one in shown} == {"cyclist"}
    assert {one.get("class") for one in recorder.stop()} == {"cyclist"}


def test_a_node_of_the_last_release_serves_such_a_sender_by_its_size(tmp_path):
    city = convoy.write_city(tmp_path / "city.geojson")
    with Cluster(tmp_path, city, nodes=1, base_port=BASE_PORT + 50, program=released()) as old:
        with kit.Client(enrol(old, tmp_path)) as client:
            assert eventually(lambda: shown_as(client, 100, kit.Kind.BUS, 12)) == [kit.Kind.TRUCK]
