"""What the tests of the vehicle's library share."""

import importlib.util
import os
import subprocess
import sys
import time

import convoy
from rig import ROOT

PACKAGE = ROOT / "build" / "python"
# Under a name of its own, so that `import harborline` is left to the tests of the installed package.
_spec = importlib.util.spec_from_file_location("built_harborline", PACKAGE / "harborline" / "__init__.py")
kit = sys.modules[_spec.name] = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(kit)


def enrol(cluster, folder, name="car"):
    cluster.run("enrol", name, "--out", folder)
    return folder / f"{name}.key"


def next_scene(client, east=1250, tries=100):
    """Reports ten times a second until a scene comes."""
    for _ in range(tries):
        client.submit(kit.Report(time.time(), *convoy.lat_lon(east, 0), heading=90, speed=0))
        if scene := client.read(timeout=0.1):
            return scene
    return None


def start_python(program, *arguments, **environment):
    """The program may import this module."""
    path = f"{PACKAGE}:{ROOT / 'tests' / 'live'}"
    return subprocess.Popen([sys.executable, "-c", program, *map(str, arguments)], text=True,
                            stdout=subprocess.PIPE, env=os.environ | {"PYTHONPATH": path} | environment)


def output_of(process):
    with process:
        try:
            said = process.communicate(timeout=60)[0]
        finally:
            process.kill()
    assert process.returncode == 0
    return said.split()
