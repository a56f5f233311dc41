"""The real library and real nodes: cropped scenes, a lower rate, a lossy radio, and the last release."""

import math
import threading
import time

import convoy
import pytest
from client_kit import enrol, kit, next_scene
from machines import is_served_with_library_of
from releases import released
from rig import Cluster, eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("radio")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=3) as running:
        yield running


@pytest.fixture
def key(cluster, tmp_path):
    return enrol(cluster, tmp_path, tmp_path.name)


def test_a_crop_leaves_out_what_is_far_until_it_is_lifted(key):
    def shown(client):
        objects = [kit.Detection(east, 5, kit.Kind.CAR) for east in (20, 70)]
        client.submit(kit.Report(time.time(), *convoy.lat_lon(200, 0), 90, 0, objects))
        time.sleep(0.1)
        scene = client.read()
        return scene and [any(convoy.distance(vars(one), (east, 5)) < 3 for one in scene.objects)
                          for east in (220, 270)]

    with kit.Client(key) as client:
        for radius, expected in ((0, [True, True]), (40, [True, False]), (0, [True, True])):
            client.crop(radius)
            eventually(lambda: shown(client) == expected)


def test_scenes_come_no_more_often_than_asked(key):
    with kit.Client(key) as client:
        client.limit_rate(1 / 60)
        eventually(lambda: not ((scene := next_scene(client)).stale or scene.degraded))
        time.sleep(1.1)
        client.read()
        assert next_scene(client, tries=5) is None
        client.limit_rate(0)
        assert next_scene(client)


def test_a_bad_crop_or_rate_is_refused(key):
    with kit.Client(key) as client:
        for call, values in ((client.crop, (-1, 1e5, math.nan)), (client.limit_rate, (-1, 0.01, math.nan))):
            for value in values:
                with pytest.raises(kit.Error, match="crop|rate"):
                    call(value)


def test_each_scene_goes_to_one_of_several_waiting_readers(key):
    frames, done = [], threading.Event()

    def read(client):
        while not done.is_set():
            if scene := client.read(timeout=0.3):
                frames.append(scene.frame)

    with kit.Client(key) as client:
        readers = [threading.Thread(target=read, args=(client,)) for _ in range(3)]
        for reader in readers:
            reader.start()
        try:
            eventually(lambda: client.submit(kit.Report(time.time(), *convoy.lat_lon(700, 0))) or frames[9:])
        finally:
            done.set()
            for reader in readers:
                reader.join()
    assert len(set(frames)) == len(frames)


def test_a_loss_costs_no_scene_where_no_resend_could_come(cluster, tmp_path):
    """At this round trip the library resends nothing, so without spares a tenth would go unanswered."""
    reports = convoy.write_reports(tmp_path / "reports", (0, 8))
    radio = ("--radio-loss", "0.05", "--radio-round-trip-ms", "120")
    drive = cluster.drive(reports, tmp_path / "log", *radio)
    deliveries = sorted(drive.finish()["delivery"], key=lambda one: one["t"])
    settled = deliveries[len(deliveries) // 4:]
    answered = drive.stalls(convoy.START).verdicts(settled, lambda one: one["latency_ms"] is not None)
    assert answered.count(False) < 0.03 * len(answered)


def test_the_library_of_the_last_release_is_served(key):
    assert is_served_with_library_of(released(), key)
