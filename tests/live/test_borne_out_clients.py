"""Clients in Python, C and C++ read from a running cluster which fields of an object are borne out."""

import subprocess
import time
from contextlib import ExitStack, contextmanager

import convoy
import pytest
from background import in_background
from client_kit import enrol, kit
from machines import is_served_with_library_of
from releases import released
from rig import PROGRAM, ROOT, Cluster, eventually

WITNESSES = [(1235, 8), (1250, -14), (1266, 9)]
TRUCK = (1250, 0)
READER = (1150, 0)  # Too far off to have a say.
MEASURED = kit.Field.CLASS | kit.Field.HEADING | kit.Field.VELOCITY

C_READER = r"""
#include <harborline/client.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(int argc, char** argv) {
  struct hl_client* client = OPEN;
  struct hl_report report = hl_default_report();
  struct timespec now;
  timespec_get(&now, TIME_UTC);
  report.time = now.tv_sec + now.tv_nsec * 1e-9;
  report.lat = atof(argv[2]);
  report.lon = atof(argv[3]);
  hl_submit(client, &report);
  const struct hl_scene* scene = hl_read(client, 1);
  for (size_t index = 0; scene != NULL && index < scene->object_count; ++index)
    if (scene->objects[index].kind == HL_TRUCK) printf("%u", hl_borne_out(scene, index));
  hl_close(client);
}
"""
CXX_READER = r"""
#include <iostream>
#include "client/client.h"
using namespace harborline;
int main(int, char** argv) {
  client::Client client(argv[1]);
  const auto now = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
  client.submit({.measured = WallTime{now.time_since_epoch()}, .position = {atof(argv[2]), atof(argv[3])}});
  if (const auto scene = client.read(std::chrono::seconds{1}))
    for (const auto& object : scene->objects)
      if (object.kind == ObjectClass::kTruck) std::cout << int{object.borne_out.bits()};
}
"""


def report_of(place):
    """All give the truck's class, heading and velocity. Only the first gives its size, and that too small."""
    others = [(kit.Kind.CAR, other, {}) for other in WITNESSES if other != place]
    truck = (kit.Kind.TRUCK, TRUCK, {"length": 6} if place == WITNESSES[0] else {})
    objects = [
        kit.Detection(east - place[0], north - place[1], kind, v_east=0, v_north=0, heading=90, **size)
        for kind, (east, north), size in [truck, *others]
    ]
    return kit.Report(time.time(), *convoy.lat_lon(*place), heading=90, speed=0, objects=objects)


@contextmanager
def watched(folder, program=PROGRAM):
    """A cluster on whose road three witnesses stand round a truck."""
    city = convoy.write_city(folder / "city.geojson")
    with Cluster(folder, city, nodes=3, program=program) as cluster, ExitStack() as stack:
        clients = [stack.enter_context(kit.Client(enrol(cluster, folder, f"w{index}"))) for index in range(3)]

        def witness(done):
            while not done.wait(0.1):
                for client, place in zip(clients, WITNESSES):
                    client.submit(report_of(place))

        with in_background(witness):
            yield cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with watched(tmp_path_factory.mktemp("fields")) as running:
        yield running


def verified_truck(client):
    client.submit(kit.Report(time.time(), *convoy.lat_lon(*READER), range=10))
    scene = client.read(timeout=0.15)
    trucks = [one for one in scene.objects if one.kind is kit.Kind.TRUCK] if scene else []
    return next((one for one in trucks if one.status is kit.Status.VERIFIED), None)


@pytest.mark.parametrize("uncertainty", [False, True])
def test_python_reads_them_unless_it_declines(cluster, tmp_path, uncertainty):
    key = enrol(cluster, tmp_path, tmp_path.name)
    with kit.Client(key, uncertainty=uncertainty) as client:
        truck = eventually(lambda: (one := verified_truck(client)) and one.borne_out >= MEASURED and one)
    assert (truck.borne_out, truck.length, truck.sigma is not None) == (MEASURED, 10, uncertainty)
    with kit.Client(key, uncertainty=uncertainty, borne_out=False) as client:
        assert not eventually(lambda: verified_truck(client)).borne_out


def compiled(tmp_path, compiler, name, source):
    (tmp_path / name).write_text(source)
    headers = [f"-I{ROOT / 'src' / folder}" for folder in ("common", "vehicle", "vehicle/bindings")]
    library = [f"-L{ROOT / 'build'}", f"-Wl,-rpath,{ROOT / 'build'}", "-lharborline-client"]
    subprocess.run([*compiler, *headers, tmp_path / name, *library, "-o", tmp_path / "reader"], check=True)
    return tmp_path / "reader"


@pytest.mark.parametrize("compiler, name, source", [
    (["cc", "-std=c11", "-DOPEN=hl_open(argv[1])"], "reader.c", C_READER),
    (["cc", "-std=c11", "-DOPEN=hl_open_asking(argv[1], NULL, HL_ASK_BORNE_OUT)"], "reader.c", C_READER),
    (["c++", "-std=c++20"], "reader.cpp", CXX_READER),
], ids=["c", "c-asking", "c++"])
def test_a_compiled_program_reads_them(cluster, tmp_path, compiler, name, source):
    compiled(tmp_path, compiler, name, source)
    key = enrol(cluster, tmp_path, tmp_path.name)
    command = [tmp_path / "reader", key, *map(str, convoy.lat_lon(*READER))]
    eventually(lambda: subprocess.check_output(command, text=True) == str(MEASURED.value))


SHORT_REPORTER = r"""
#include <sys/mman.h>
#include <cstring>
#include "client/client.h"
int main(int, char** argv) {
  const harborline::Report report;
  const auto bytes = (const char*)&report.ground - (const char*)&report;
  char* end = (char*)mmap(0, 1 << 17, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (1 << 16);
  mprotect(end, 1 << 16, PROT_NONE);
  harborline::client::Client(argv[1]).submit(*(harborline::Report*)memcpy(end - bytes, &report, bytes));
}
"""


def test_the_library_reads_no_more_of_a_report_than_0_6_0_had(cluster, tmp_path):
    program = compiled(tmp_path, ["c++", "-std=c++20"], "short.cpp", SHORT_REPORTER)
    assert subprocess.run([program, enrol(cluster, tmp_path, "short")]).returncode == 0


def test_python_refuses_half_a_velocity(cluster, tmp_path):
    report = kit.Report(time.time(), *convoy.lat_lon(*READER), objects=[kit.Detection(5, 0, v_east=14)])
    with kit.Client(enrol(cluster, tmp_path, "half")) as client, pytest.raises(kit.Error, match="v_north"):
        client.submit(report)


def test_the_library_of_the_last_release_is_served_beside_them(cluster, tmp_path):
    assert is_served_with_library_of(released(), enrol(cluster, tmp_path, "old"))
