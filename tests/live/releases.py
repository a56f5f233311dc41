"""Earlier releases: the program of the last one, and what each of them left on disk.

HARBORLINE_RELEASED is the path of the last release's program, which `scripts/build-release` builds. The files
in frozen/ were made by the releases' own programs, and `scripts/freeze-releases` makes them again.
"""

import fcntl
import json
import os
import tarfile
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from rig import PROGRAM, Cluster

FROZEN = Path(__file__).parent / "frozen"
LAST = "0.7.0"


def released():
    """The last release's program, beside which is its Python package."""
    return os.environ.get("HARBORLINE_RELEASED") or pytest.skip(f"it needs {LAST} in HARBORLINE_RELEASED")


def each_release_that_left(name):
    versions = sorted(file.parent.name for file in FROZEN.glob(f"*/{name}.tar.xz"))
    assert versions, f"no release left {name}"
    return pytest.mark.parametrize("version", versions)


@contextmanager
def thawed(version, name, folder, kind=Cluster):
    """Unpacks what the function `name` of freezing.py left. Its cluster is stopped, and has `facts`."""
    with open(FROZEN / version / f"{name}.tar.xz", "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # Its ports are in the signed cluster file, so tests take turns.
        with tarfile.open(fileobj=file) as archive:
            archive.extractall(folder)
        facts = SimpleNamespace(**json.loads((folder / "facts.json").read_text()))
        cluster = kind(folder, folder / "city.geojson", facts.nodes, base_port=facts.base_port)
        cluster.facts = facts
        try:
            yield cluster
        except BaseException:
            cluster.__exit__()
            raise
        cluster.__exit__(None)


def start_upgraded(cluster):
    """Starts a stopped cluster with this program, which must set no store aside."""
    cluster.program = PROGRAM
    cluster.run("up")
    assert not list(cluster.dir.glob("nodes/*/data/damaged-*"))


def upgrade(cluster):
    """The steps of docs/upgrading.md that stop the whole cluster."""
    cluster.run("down")
    start_upgraded(cluster)
    cluster.settle()
    cluster.run("publish")
