"""Recovery where a region's state is large for its network, or a disk is slow."""

import os
import resource
import subprocess
import time

import convoy
from machines import Machines
from network import WiredCluster, shell
from rig import PROGRAM, eventually, harborline

DEPARTED = 20_000  # Their dossiers take over ten seconds to cross one of the lines.
# A disk of 3 MB/s, which takes no time over a small write.
MODEST_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
static void pace(size_t bytes) { if (bytes > 65536) usleep(bytes / 3); }
extern "C" ssize_t write(int file, const void* from, size_t bytes) {
  return pace(bytes), syscall(SYS_write, file, from, bytes);
}
extern "C" ssize_t pwrite(int file, const void* from, size_t bytes, off_t at) {
  return pace(bytes), syscall(SYS_pwrite64, file, from, bytes, at);
}
"""


def test_a_large_region_restarts_over_narrow_lines(tmp_path):
    with WiredCluster(tmp_path, convoy.write_city(tmp_path / "city.geojson", 1), nodes=5) as cluster:
        cluster.run("down")
        for name in cluster.names:
            harborline(cluster.folder(name) / "data", 1, DEPARTED, program=PROGRAM.with_name("park_many"))
        cluster.start_missing()
        cluster.settle()
        for name in cluster.segment("road-0")["replicas"]:
            cluster.kill(name)
            time.sleep(0.5)  # The rest elect another, so the disks differ.
        cluster.run("down")
        for name in cluster.names:
            with cluster.beside(name):
                shell("tc qdisc replace dev cable root tbf rate 5mbit burst 32k latency 100ms")
        cluster.start_missing()
        cluster.run("status", "--wait", 20)


def test_a_modest_disk_rejoins_after_a_failed_write(tmp_path, city):
    library = tmp_path / "disk.so"
    command = ["c++", "-shared", "-fPIC", "-x", "c++", "-o", library, "-"]
    subprocess.run(command, input=MODEST_DISK, text=True, check=True)
    with Machines(tmp_path, city, nodes=3) as cluster:
        cluster.stop("n0")
        cluster.start("n0", environment=os.environ | {"LD_PRELOAD": str(library)})
        cluster.settle()
        resource.prlimit(cluster.pid("n0"), resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        cluster.stop("n1")  # Its regions' next leaders must write.
        cluster.start("n1")
        eventually(lambda: cluster.node("n0")["state"] == "out")
        resource.prlimit(cluster.pid("n0"), resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        cluster.run("status", "--wait", 40)
