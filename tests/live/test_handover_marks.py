"""A planned handover marks no scene for nothing."""

import signal
import time

from client_kit import enrol, kit, next_scene
from rig import Cluster
from test_slow_clocks import keep_two_regions


def test_a_handover_marks_no_neighbour_while_a_member_is_stopped_in_good_order(tmp_path, city):
    keep_two_regions(city)
    with Cluster(tmp_path, city, nodes=5) as cluster, kit.Client(enrol(cluster, tmp_path)) as client:
        leaders = [cluster.segment(name)["leader"] for name in ("road-0", "road-1")]
        cluster.signal(next(node for node in cluster.names if node not in leaders), signal.SIGTERM)
        time.sleep(2)
        cluster.run("nodes drain", leaders[0], check=False)
        marked = 0
        for _ in range(100):
            marked += next_scene(client, east=750).truncated
            time.sleep(0.1)
    assert marked < 30
