"""`status` tells a region that is changing hands from one that is not served."""

import time

from machines import Machines
from test_client_clock import preloadable

SLOW_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { return usleep(15000), syscall(SYS_fdatasync, file); }
"""


def test_every_region_has_a_leader_while_a_restarted_node_takes_its_own_back(tmp_path, city, monkeypatch):
    def leaders():
        return [region["leader"] for region in cluster.status()["regions"]]

    monkeypatch.setenv("LD_PRELOAD", str(preloadable(tmp_path, SLOW_SYNCS)))
    with Machines(tmp_path, city, nodes=3) as cluster:
        seen = []
        for node in cluster.names:
            cluster.processes[node].terminate()
            while cluster.processes[node].poll() is None:
                seen.append(leaders())
            cluster.start(node)
            deadline = time.monotonic() + 4
            while not seen or (node not in seen[-1] and time.monotonic() < deadline):
                seen.append(leaders())
            cluster.settle()
        assert [one for one in seen if None in one] == []
