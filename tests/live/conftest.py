import shutil

import convoy
import lateness
import open_bug
import pytest
from rig import Cluster

# The tests of a file go to one worker, since they may share a cluster. These files are too long for that.
SPREAD = {
    f"test_{name}" for name in ("continuity", "faults", "fronts", "lone_members", "partitions", "upgrade")
}


def pytest_configure(config):
    config.pluginmanager.register(lateness.Limit())
    config.pluginmanager.register(open_bug.OnlyVerdicts())


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.stem not in SPREAD:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture
def tmp_path(tmp_path, request):
    """It is kept only if the test fails, since the whole suite writes tens of gigabytes."""
    failed_before = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failed_before:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def city(tmp_path):
    return convoy.write_city(tmp_path / "city.geojson")


@pytest.fixture
def trio(tmp_path, city):
    """Three nodes, so that each has a replica of every region."""
    with Cluster(tmp_path, city, nodes=3) as cluster:
        yield cluster
