"""Every node loses its power, and some stay off."""

from open_bug import with_control
from rig import Cluster, eventually
from test_absent_node import start
from trial import end


@with_control("Z14: three disks can't show that none of them is old, so five members can't spare two")
def test_a_region_restarts_without_its_standbys(tmp_path, city, trigger):
    with Cluster(tmp_path, city, nodes=6) as cluster:
        standbys = cluster.segment("road-0")["replicas"][3:]
        off = standbys if trigger else standbys[:1]
        end(cluster, *cluster.names)
        restarted = start(cluster, *(node for node in cluster.names if node not in off))
        try:
            eventually(lambda: cluster.segment("road-0")["leader"], timeout=4)
        finally:
            for process in restarted:
                process.kill()
                process.wait()
