"""A cluster as on many machines: each node has a directory of its own, and none is in the operator's."""

import importlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import convoy
from precedence import start_urgently
from rig import ROOT, Cluster

# Every sync waits for as long as the file that HANG names exists.
HANGING_SYNCS = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
extern "C" int fsync(int file) {
  while (access(getenv("HANG"), F_OK) == 0) usleep(10000);
  return syscall(SYS_fsync, file);
}
extern "C" int fdatasync(int file) { return fsync(file); }
"""


class Machines(Cluster):
    def __init__(self, folder, city, nodes, **options):
        super().__init__(folder, city, nodes, **options)
        self.city = city
        self.processes = {}

    def __enter__(self):
        try:
            self.run("init", *self._first_start)
            for name in self.names:
                self.deploy(name)
            self.start(*self.names)
            self.settle()
            self.await_preferred_leaders()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop(*self.processes)

    def machine(self, node):
        return self.dir.parent / node

    def folder(self, node):
        return self.machine(node) / "nodes" / node

    def deploy(self, node):
        self.folder(node).parent.mkdir(parents=True)
        shutil.copy(self.dir / "cluster", self.machine(node))
        shutil.move(self.dir / "nodes" / node, self.folder(node))

    def start(self, *nodes, environment=None):
        for node in nodes:
            with open(self.machine(node) / "log", "a") as log:
                command = [self.program, "node", "--dir", self.machine(node)]
                self.processes[node] = start_urgently(command, stderr=log, env=environment)

    def stop(self, *nodes, how=signal.SIGKILL):
        for node in nodes:
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes[node].wait()

    def replace(self, node, *options):
        self.stop(node)
        shutil.rmtree(self.machine(node))
        self.run("nodes replace", node, *options)
        self.deploy(node)
        self.start(node)
        self.settle()

    def restart_with_a_disk_that_can_hang(self, node):
        """Gives the file whose presence makes it hang."""
        library, switch = self.machine(node) / "syncs.so", self.machine(node) / "hang"
        command = ["c++", "-shared", "-fPIC", "-x", "c++", "-o", library, "-"]
        subprocess.run(command, input=HANGING_SYNCS, text=True, check=True)
        self.stop(node)
        self.start(node, environment=os.environ | {"LD_PRELOAD": str(library), "HANG": str(switch)})
        self.settle()
        return switch


def is_served_with_library_of(program, key, reports=20):
    """In a process of its own, since one can load only one release's."""
    package = Path(program).parent / "python"
    check = f"import harborline, machines; print(machines.is_served({str(key)!r}, {reports}))"
    said = subprocess.run([sys.executable, "-B", "-c", check], check=True, stdout=subprocess.PIPE, text=True,
                          env=os.environ | {"PYTHONPATH": f"{package}:{ROOT / 'tests' / 'live'}"})
    return said.stdout.strip() == "True"


def is_served(key, reports=20):
    """Whether a vehicle with these credentials gets a scene from any node."""
    if (kit := str(ROOT / "build" / "python")) not in sys.path:
        sys.path.insert(0, kit)
    kit = importlib.import_module("harborline")
    with kit.Client(key) as client:
        for _ in range(reports):
            client.submit(kit.Report(time.time(), *convoy.lat_lon(200, 0), heading=90, speed=0))
            if client.read(timeout=0.1):
                return True
    return False
