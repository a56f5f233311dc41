"""A scene of many datagrams gets through a path that is too narrow for a whole one."""

import random
import time
from contextlib import ExitStack

import convoy
import pytest
from client_kit import enrol, kit
from network import Namespace, shell
from rig import Cluster, eventually


@pytest.mark.parametrize("mtu", [1228, 1200, 576])
def test_a_large_scene_arrives_whatever_the_mtu(tmp_path, city, mtu):
    chance = random.Random(1)

    def scene_of_a_crowd(client):
        # New places each time, so that no scene is a small change to the last.
        places = [(chance.uniform(-70, 70), chance.uniform(-40, 40)) for _ in range(250)]
        crowd = [kit.Detection(*place, kit.Kind.PEDESTRIAN) for place in places]
        client.submit(kit.Report(time.time(), *convoy.lat_lon(200, 0), 90, 0, crowd))
        scene = client.read(timeout=0.1)
        return scene is not None and len(scene.objects) >= 200

    with ExitStack() as closer:
        closer.enter_context(Namespace(closer).entered())
        shell(f"ip link set lo up mtu {mtu}")
        with Cluster(tmp_path, city, nodes=1) as cluster, kit.Client(enrol(cluster, tmp_path)) as client:
            eventually(lambda: scene_of_a_crowd(client), timeout=15)
