"""A client that asks for ground, while nodes of the last release give way to this one's."""

from client_kit import enrol, kit
from releases import released
from rig import PROGRAM
from test_borne_out_clients import watched
from test_ground_clients import CROSSING, clear_scene, scene_with_the_truck


def test_it_has_scenes_throughout_and_ground_in_the_end(tmp_path):
    with watched(tmp_path, released()) as cluster:
        with kit.Client(enrol(cluster, tmp_path, "asker"), ground=True) as client:
            assert not scene_with_the_truck(client).is_clear(CROSSING)
            cluster.program = PROGRAM
            for node in cluster.names:
                cluster.kill(node)
                cluster.run("up")
                cluster.settle()
                scene_with_the_truck(client)
            clear_scene(client)
