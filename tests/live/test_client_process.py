"""The vehicle's library holds up to what happens in its own process: copies, forks, clocks and disks."""

import copy
import ctypes
import fcntl
import os
import re
import subprocess
import threading
import time

import convoy
import pytest
from client_kit import enrol, kit, next_scene, output_of, start_python
from rig import BASE_PORT, ROOT, Cluster

BUILD = ROOT / "build"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("process")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=3) as running:
        yield running


@pytest.fixture
def key(cluster, tmp_path):
    return enrol(cluster, tmp_path, tmp_path.name)


def compiled(folder, name, source, *options):
    (folder / name).write_text(source)
    compiler = "cc" if name.endswith(".c") else "c++"
    subprocess.run([compiler, folder / name, "-o", folder / "out", *options], check=True)
    return folder / "out"


@pytest.mark.parametrize("duplicate", [copy.copy, copy.deepcopy])
def test_a_copy_of_a_scene_outlives_the_original(key, duplicate):
    with kit.Client(key) as client:
        kept = duplicate(next_scene(client))
        time.sleep(1)
        newer = [next_scene(client) for _ in range(3)]
        assert all(newer) and kept.stale and 1 < kept.age < 60


FORKED_WORKERS = """
import os, select, socket, sys, time
from client_kit import kit

with socket.socket(type=socket.SOCK_DGRAM) as node:
    node.bind(("127.0.0.1", int(sys.argv[2])))
    kit.Client(sys.argv[1]).close()
    for _ in range(2):
        if os.fork() == 0:
            with kit.Client(sys.argv[1]) as client:
                client.submit(kit.Report(time.time(), 53.54, 9.97))
            os._exit(0)
        os.wait()
        first = node.recv(2000)
        print(first[3:11].hex(), first[143:155].hex(), flush=True)
        # A worker that was slow to end has sent its report again.
        while select.select([node], [], [], 0)[0]:
            node.recv(2000)
"""


def test_forked_workers_share_no_run_and_no_nonce(tmp_path, city):
    unstarted, port = Cluster(tmp_path, city, nodes=1), BASE_PORT + 50
    unstarted.run("init", "--city", city, "--nodes", 1, "--base-port", port)
    assert len(set(output_of(start_python(FORKED_WORKERS, enrol(unstarted, tmp_path), port)))) == 4


FORKED_CHILD = """
import os, signal, sys
from client_kit import kit, next_scene

with kit.Client(sys.argv[1]) as client:
    assert next_scene(client)
    if os.fork() == 0:
        signal.alarm(20)
        for call in (lambda: next_scene(client, tries=1), lambda: client.read(timeout=60)):
            try:
                call()
            except kit.Error as error:
                print("fork" in str(error))
        sys.exit(0)
    print(os.wait()[1], bool(next_scene(client)))
"""


def test_a_forked_child_is_refused_its_parents_client_and_can_close_it(key):
    assert output_of(start_python(FORKED_CHILD, key)) == ["True", "True", "0", "True"]


def test_a_lock_on_the_frame_file_holds_up_nothing(key):
    with kit.Client(key) as client, open(f"{key}.frames") as frames:
        fcntl.flock(frames, fcntl.LOCK_EX)
        release = threading.Timer(20, fcntl.flock, [frames, fcntl.LOCK_UN])
        release.start()
        began = time.monotonic()
        assert next_scene(client)
        release.cancel()
        assert time.monotonic() - began < 15


BAD_DISK = """
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
static long fail(void) { sleep(atoi(getenv("STALL"))); errno = ENOSPC; return -1; }
long failed_write(void) __asm__("pwrite");
long failed_write(void) { return fail(); }
long pwritev2(void) { return fail(); }
"""

LONGEST_CALL = """
import os, sys, time
from client_kit import kit, next_scene

client, longest, scenes = kit.Client(sys.argv[1]), 0, 0
for _ in range(20):
    began = time.monotonic()
    scenes += bool(next_scene(client, tries=1))
    longest = max(longest, time.monotonic() - began)
print(longest, scenes, flush=True)
os._exit(0)
"""


def run_on_a_bad_disk(key, stall):
    disk = compiled(key.parent, "disk.c", BAD_DISK, "-shared", "-fPIC")
    return map(float, output_of(start_python(LONGEST_CALL, key, LD_PRELOAD=disk, STALL=str(stall))))


def test_submit_and_read_do_not_wait_for_a_hung_disk(key):
    longest, _ = run_on_a_bad_disk(key, stall=20)
    assert longest < 10


def test_a_run_on_a_full_disk_is_served_and_leaves_the_next_a_gap(key):
    _, scenes = run_on_a_bad_disk(key, stall=0)
    assert scenes > 0 and (key.parent / f"{key.name}.frames").read_bytes() == bytes(32)


WAIT_FOR_EVER = """
#include <thread>
#include "client/client.h"
using namespace harborline;
int main(int, char** argv) {
  client::Client client(argv[1]);
  std::jthread sender([&](std::stop_token stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(200ms);
      client.submit({.measured = read_clocks().wall, .position = {53.54, 9.971}});
    }
  });
  return client.read(Duration::max()) ? 0 : 1;
}
"""
CXX = ["-std=c++20", f"-I{ROOT}/src/common", f"-L{BUILD}", "-lharborline-client", f"-Wl,-rpath,{BUILD}"]


def test_cxx_read_waits_with_the_largest_timeout(key, tmp_path):
    program = compiled(tmp_path, "wait.cpp", WAIT_FOR_EVER, f"-I{ROOT}/src/vehicle", *CXX)
    assert subprocess.run([program, key], timeout=30).returncode == 0


def test_a_cxx_program_built_for_another_layout_does_not_load(tmp_path):
    header = re.sub(r"layout_\d+", "layout_0", (ROOT / "src/vehicle/client/client.h").read_text())
    source = header.replace("#pragma once", "") + "int main() {}"
    program = compiled(tmp_path, "old.cpp", source, f"-I{ROOT}/src/vehicle", "-O2", "-shared", "-fPIC", *CXX)
    with pytest.raises(OSError, match="undefined symbol"):
        ctypes.CDLL(program, os.RTLD_LAZY)


LAST_WORDS = """
#include <harborline/client.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
static struct hl_client* client;
static void talk(void) {
  struct hl_report report = hl_default_report();
  if (hl_submit(client, &report) || strncmp(hl_error(), "the report is refused", 21)) _Exit(3);
  for (int tries = 0; tries < 100; ++tries) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    report.time = now.tv_sec + now.tv_nsec / 1e9, report.lat = 53.54, report.lon = 9.971;
    if (hl_submit(client, &report) && hl_read(client, 0.1)) return;
  }
  _Exit(4);
}
static void talk_again(void* unused) { talk(); }
static void* work(void* unused) {
  pthread_key_t key;
  talk();
  pthread_key_create(&key, talk_again);
  pthread_setspecific(key, client);
  return NULL;
}
int main(int count, char** words) {
  pthread_t thread;
  client = hl_open(words[1]);
  atexit(talk);
  talk();
  pthread_create(&thread, NULL, work, NULL);
  return pthread_join(thread, NULL);
}
"""


def test_the_library_works_while_a_thread_or_the_program_ends(key, tmp_path):
    program = compiled(tmp_path, "last.c", LAST_WORDS, f"-I{ROOT}/src/vehicle/bindings", *CXX[1:])
    spoil_what_is_freed = {"GLIBC_TUNABLES": "glibc.malloc.tcache_count=0:glibc.malloc.perturb=165"}
    assert subprocess.run([program, key], env=spoil_what_is_freed, timeout=60).returncode == 0
