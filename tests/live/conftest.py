import shutil

import bulk
import convoy
import lateness
import open_bug
import postmortem
import precedence
import pytest
import schedule
import stalls
import weight
from rig import Cluster


def pytest_configure(config):
    config.pluginmanager.register(lateness.Limit())
    config.pluginmanager.register(open_bug.OnlyVerdicts())
    config.pluginmanager.register(postmortem.Postmortem())
    config.pluginmanager.register(precedence.Precedence())
    config.pluginmanager.register(schedule.Schedule())
    config.pluginmanager.register(stalls.Watch())
    config.pluginmanager.register(weight.bound)


@pytest.fixture
def tmp_path(tmp_path, request):
    """It is kept only if the test fails, since the whole suite writes tens of gigabytes."""
    failed_before = request.session.testsfailed
    yield tmp_path
    has_failed = request.session.testsfailed > failed_before
    bulk.release(tmp_path, keep=has_failed)
    if not has_failed:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture(scope="session", autouse=True)
def bulk_of_wider_fixtures(tmp_path_factory, request):
    yield
    bulk.release(tmp_path_factory.getbasetemp(), keep=request.session.testsfailed > 0)


@pytest.fixture
def city(tmp_path):
    return convoy.write_city(tmp_path / "city.geojson")


@pytest.fixture
def trio(tmp_path, city):
    """Three nodes, so that each has a replica of every region."""
    with Cluster(tmp_path, city, nodes=3) as cluster:
        yield cluster
