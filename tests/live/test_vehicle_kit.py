"""The installed client library, from C and from Python, against real nodes."""

import importlib
import os
import random
import shutil
import socket
import subprocess
import sys
import time

import convoy
import pytest
import stalls
from rig import BASE_PORT, ROOT, Cluster, eventually

PLACE = convoy.lat_lon(1250, 0)


def run(*command, **environment):
    result = subprocess.run(
        list(map(str, command)), capture_output=True, text=True, env=os.environ | environment
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    folder = tmp_path_factory.mktemp("prefix")
    run("cmake", "--install", ROOT / "build", "--prefix", folder, "--component", "client")
    return folder


@pytest.fixture(scope="module")
def kit(prefix):
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(prefix / "lib/python3/dist-packages")
        yield importlib.import_module("harborline")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("kit")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=3) as running:
        yield running


@pytest.fixture
def credentials(cluster, tmp_path):
    cluster.run("enrol", tmp_path.name, "--out", tmp_path)
    return tmp_path / f"{tmp_path.name}.key"


def scene_for(kit, client, place=PLACE, objects=()):
    """Reports until a fresh scene comes, since a busy machine may be late with any one."""
    for _ in range(30):
        client.submit(kit.Report(time.time(), *place, heading=90, speed=0, objects=objects))
        scene = client.read(timeout=0.15)
        if scene and not scene.stale:
            return scene
    return None


def test_the_c_example_builds_against_the_cmake_package_and_runs(prefix, credentials, tmp_path):
    run("cmake", "-S", ROOT / "examples", "-B", tmp_path, "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", tmp_path)
    assert run(tmp_path / "vehicle", credentials, *convoy.lat_lon(250, 0)).startswith("road-0: 2 objects")


def test_the_cxx_headers_are_complete(prefix, credentials, tmp_path):
    source = tmp_path / "main.cpp"
    source.write_text('#include "client/client.h"\n'
                      "int main(int, char** argv) { harborline::client::Client client(argv[1]); }\n")
    library = next(prefix.rglob("libharborline-client.so"))
    run("c++", "-std=c++20", f"-I{prefix}/include/harborline/cxx", source, library, "-o", tmp_path / "main")
    run(tmp_path / "main", credentials, LD_LIBRARY_PATH=str(library.parent))


def test_the_python_example_runs(prefix, credentials):
    said = run(sys.executable, ROOT / "examples/vehicle.py", credentials, *convoy.lat_lon(750, 0),
               PYTHONPATH=str(prefix / "lib/python3/dist-packages"))
    assert said.count("road-1 frame") >= 10


def test_an_object_comes_back_where_and_as_it_was_reported(kit, credentials):
    truck = kit.Detection(20, -6, kit.Kind.TRUCK, id=7, v_east=0.5, v_north=0, heading=120, length=14)
    with kit.Client(credentials) as client:
        scene = scene_for(kit, client, convoy.lat_lon(2750, 0), [truck])
    [seen] = [item for item in scene.objects if item.kind is kit.Kind.TRUCK]
    assert scene.segment == "road-5"
    assert convoy.distance(vars(seen), (2770, -6)) < 0.5
    assert (seen.v_east, seen.heading, seen.length) == pytest.approx((0.5, 120, 14), rel=0.2)
    assert (seen.status, seen.witnesses) == (kit.Status.UNVERIFIED, 0)


def test_uncertainty_comes_only_to_a_client_that_asks_and_follows_the_sensors(kit, credentials):
    objects = [kit.Detection(20, 9, kit.Kind.TRUCK, sigma=1), kit.Detection(-20, 9, kit.Kind.BUS, sigma=0.1)]
    sigmas = []
    for asks in (True, False):
        with kit.Client(credentials, uncertainty=asks) as client:
            scene = scene_for(kit, client, convoy.lat_lon(1750, 0), objects)
        sigmas.append({item.kind: item.sigma for item in scene.objects})
    assert 0 < sigmas[0][kit.Kind.BUS] < sigmas[0][kit.Kind.TRUCK] < 2
    assert set(sigmas[1].values()) == {None}


def test_track_numbers_of_any_size_stay_apart_and_a_negative_one_is_none(kit):
    sent = [kit._struct_of(kit.Detection(1, 2, id=given)) for given in (7, 2**32 + 7, 2**70 + 7, -1, None)]
    assert [item.has_id for item in sent] == [True, True, True, False, False]
    assert sent[0].id == 7 and len({item.id for item in sent[:3]}) == 3


def test_a_scene_that_is_held_goes_stale(kit, credentials):
    with kit.Client(credentials) as client:
        scene = scene_for(kit, client)
    time.sleep(0.15)
    assert scene.stale and scene.age > 0.15


def test_faults_and_refusals_are_named(kit, credentials, tmp_path):
    with pytest.raises(kit.Error, match="missing.key: No such file"):
        kit.Client(tmp_path / "missing.key")
    with kit.Client(credentials) as client:
        with pytest.raises(kit.Error, match="heading is not a number"):
            client.submit(kit.Report(time.time(), *PLACE, heading=float("nan"), speed=0))
        client.submit(kit.Report(time.time(), 0, 0, heading=0, speed=0))
        assert client.read(timeout=1) is None
        assert client.refusal == "off_map"
    with pytest.raises(kit.Error, match="closed"):
        client.read()


def test_a_restarted_client_is_served_and_a_revoked_one_is_not(kit, cluster, credentials):
    for _ in range(2):
        with kit.Client(credentials) as client:
            assert scene_for(kit, client)
    with kit.Client(credentials) as client:
        assert scene_for(kit, client)
        cluster.run("revoke", "--vehicle", credentials.stem)
        stalls.sleep(0.5)
        assert scene_for(kit, client) is None


def test_a_vehicle_that_knows_neither_its_heading_nor_its_speed_is_served(kit, credentials):
    def report():
        now = time.time()
        north = 3 - 4 * (now - began)
        cyclist = kit.Detection(12, north, kit.Kind.CYCLIST, v_east=0, v_north=-4, heading=3601)
        client.submit(kit.Report(now, *convoy.lat_lon(2250, 0), objects=[cyclist]))
        time.sleep(0.1)
        return client.read(timeout=0.05)

    with kit.Client(credentials) as client:
        began = time.time()
        scenes = [{item.kind: item for item in eventually(report).objects} for _ in range(3)]
    assert [one[kit.Kind.CYCLIST].heading for one in scenes] == pytest.approx([180] * 3, abs=5)
    assert all(abs(one[kit.Kind.CAR].v_east) + abs(one[kit.Kind.CAR].v_north) < 1 for one in scenes)


@pytest.mark.parametrize("restore", ["a backup", "nothing"])
def test_revoking_shuts_out_every_key_whatever_the_directory_remembers(kit, cluster, tmp_path, restore):
    def issue(command):
        folder = tmp_path / f"keys-{len(keys)}"
        cluster.run(command, name, "--out", folder)
        keys.append(folder / f"{name}.key")

    def forget():
        shutil.copytree(tmp_path / "backup", cluster.dir, dirs_exist_ok=True)
        if restore == "nothing":
            (cluster.dir / "vehicles.jsonl").unlink()

    def served(key):
        with kit.Client(key) as client:
            return scene_for(kit, client) is not None

    name, keys = restore.replace(" ", "-"), []
    issue("enrol")
    shutil.copytree(cluster.dir, tmp_path / "backup", ignore=shutil.ignore_patterns("nodes"))
    issue("rekey")
    forget()
    issue("enrol")
    assert keys[2].read_text() == keys[1].read_text() and served(keys[1])
    forget()
    cluster.run("revoke", "--vehicle", name)
    assert not served(keys[1])
    forget()
    issue("rekey")
    assert [served(keys[index]) for index in (0, 1, 3)] == [False, False, True]


def test_unauthenticated_datagrams_draw_no_answer_and_stop_nobody(kit, cluster, credentials):
    noise = random.Random(1)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as stranger, kit.Client(credentials) as client:
        stranger.connect(("127.0.0.1", BASE_PORT))
        for count in range(2000):
            stranger.send(bytes([0x10 + count % 3]) + noise.randbytes(count % 1300))
        assert scene_for(kit, client)
        stranger.settimeout(0.3)
        with pytest.raises(TimeoutError):
            stranger.recv(2000)
