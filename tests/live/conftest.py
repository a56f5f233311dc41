import convoy
import pytest
from rig import Cluster


@pytest.fixture
def city(tmp_path):
    return convoy.write_city(tmp_path / "city.geojson")


@pytest.fixture
def trio(tmp_path, city):
    """Three nodes, so that each has a replica of every region."""
    with Cluster(tmp_path, city, nodes=3) as cluster:
        yield cluster
