"""A cluster's directory, as format 1 wrote it, must open in every later version with its flags intact.

Running this file writes the directory afresh. That is only right for a format that was never released.
"""

import shutil
import tempfile
from pathlib import Path

import convoy
from rig import Cluster

KEPT = Path(__file__).parent / "format-1"
PORT = 10900  # It is part of the signed cluster file.


def test_a_directory_of_format_1_still_serves_and_remembers_its_liars(tmp_path, city):
    shutil.copytree(KEPT, tmp_path / "cluster")
    with Cluster(tmp_path, city, nodes=1, base_port=PORT) as cluster:
        convoy.assert_liars_remembered(cluster)
        assert cluster.run("flags show", "hider-1").stdout


def write_kept_directory():
    with tempfile.TemporaryDirectory() as folder:
        city = convoy.write_city(Path(folder) / "city.geojson")
        with Cluster(folder, city, nodes=1, base_port=PORT) as cluster:
            convoy.catch_liars(cluster)
        shutil.rmtree(KEPT, ignore_errors=True)
        shutil.copytree(cluster.dir, KEPT, ignore=shutil.ignore_patterns("log", "lock"))


if __name__ == "__main__":
    write_kept_directory()
