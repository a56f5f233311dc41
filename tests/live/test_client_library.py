"""The vehicle's library, in the hands of unusual programs."""

import re
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import islice

import convoy
import pytest
from client_kit import enrol, kit, start_python
from forked_pair import forked
from network import WiredCluster
from rig import ROOT

PLACE = convoy.lat_lon(1250, 0)


@pytest.fixture
def key(trio, tmp_path):
    return enrol(trio, tmp_path)


def scenes_of(client, reports, objects=()):
    scenes = []
    for _ in range(reports):
        client.submit(kit.Report(time.time(), *PLACE, heading=90, speed=0, objects=objects))
        time.sleep(0.1)
        scenes += [scene] if (scene := client.read()) else []
    return scenes


@pytest.mark.parametrize("slots", [False, True])
def test_a_subclass_of_detection_is_sent_as_it_is(key, slots):
    @dataclass(frozen=True, slots=slots)
    class Track(kit.Detection):
        sensor: str = "lidar"

    with kit.Client(key) as client:
        scene = scenes_of(client, 15, [Track(east=20, north=5, kind=kit.Kind.PEDESTRIAN)])[-1]
    assert [one for one in scene.objects if convoy.distance(vars(one), (1270, 5)) < 3.6]


@pytest.mark.parametrize("second_program", [False, True])
def test_a_second_program_does_not_lower_the_frame_file(tmp_path, city, second_program):
    def first_frame(client, tries):
        scenes = (scene for _ in range(tries) for scene in scenes_of(client, 1))
        return [scene.frame for scene in islice(scenes, 1)]

    def run(tries=15):
        with kit.Client(key) as client:
            return first_frame(client, tries)

    with WiredCluster(tmp_path, city, nodes=2) as pair, ExitStack() as closer:
        key = enrol(pair, tmp_path)
        frames = run(tries=50)
        others = [None] + [closer.enter_context(kit.Client(key)) for _ in range(2)]
        lower, higher = closer.enter_context(forked(pair, "road-2"))
        for node in (lower, higher):
            pair.signal(node, signal.SIGSTOP)
        for node, other in zip([lower, higher, lower], others):
            pair.signal(node, signal.SIGCONT)
            frames += run()
            if other and second_program:
                first_frame(other, 15)
            frames += run()
            pair.signal(node, signal.SIGSTOP)
    assert len({frame >> 28 for frame in frames}) > 1, "both nodes were heard"
    assert len(frames) >= 3 and frames == sorted(set(frames))


LAST_LOOK = """
import atexit, sys, time
from harborline import Client, Report

def next_scene():
    while True:
        client.submit(Report(time.time(), float(sys.argv[2]), float(sys.argv[3]), heading=90, speed=0))
        if (scene := client.read(timeout=0.1)) and not scene.stale:
            return scene

def last_look():
    later = [next_scene() for _ in range(3)]
    print(min(scene.age for scene in kept))

if sys.argv[4] == "at_exit":
    atexit.register(last_look)
client = Client(sys.argv[1])
kept = [next_scene() for _ in range(3)]
time.sleep(1)
if sys.argv[4] == "before_exit":
    last_look()
"""


@pytest.mark.parametrize("when", ["before_exit", "at_exit"])
def test_a_kept_scene_stays_old_while_the_program_ends(key, when):
    with start_python(LAST_LOOK, key, *PLACE, when) as program:
        age = program.communicate(timeout=30)[0]
    assert program.returncode == 0 and float(age) >= 1


WAITING = """
import signal, sys
from harborline import Client

signal.signal(signal.SIGINT, signal.default_int_handler)
with Client(sys.argv[1]) as client:
    print("waiting", flush=True)
    while True:
        client.read(timeout=float(sys.argv[2]))
"""


@pytest.mark.parametrize("timeout", [0.1, 60])
def test_ctrl_c_ends_a_read(key, timeout):
    with start_python(WAITING, key, timeout) as program:
        program.stdout.readline()
        time.sleep(0.5)
        program.send_signal(signal.SIGINT)
        time.sleep(3)
        ended = program.poll() is not None
        program.kill()
    assert ended


def test_the_installed_cxx_headers_declare_what_the_client_throws(tmp_path):
    install = ["cmake", "--install", ROOT / "build", "--prefix", tmp_path, "--component", "client"]
    subprocess.run(install, check=True, capture_output=True)
    header = (tmp_path / "include/harborline/cxx/client/client.h").read_text()
    [caught] = set(re.findall(r"Throws ([\w:]+\w)", header))
    source = f"""#include <client/client.h>
        int main() try {{ harborline::client::Client client("car.key"); }} catch (const {caught}&) {{}}"""
    command = ["c++", "-std=c++20", "-fsyntax-only", f"-I{tmp_path}/include/harborline/cxx", "-xc++", "-"]
    compiled = subprocess.run(command, input=source, text=True, capture_output=True)
    assert compiled.returncode == 0, compiled.stderr
