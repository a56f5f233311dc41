"""`archive export` gives analysts each object once, in files that GDAL opens."""

import csv
import json
import subprocess

import liars
from rig import Cluster, eventually, harborline
from test_archive import archiving


def through_gdal(path):
    command = ["ogr2ogr", "-f", "CSV", "-lco", "GEOMETRY=AS_XY", "/vsistdout/", path]
    rows = csv.DictReader(subprocess.check_output(command, text=True).splitlines())
    return [(row["id"], row["class"], row["segment"], float(row["X"]), float(row["Y"])) for row in rows]


def test_gdal_reads_the_same_objects_from_both_formats(tmp_path, city):
    archive, geojson, table = (tmp_path / name for name in ("archive", "objects.geojson", "OBJECTS.CSV"))

    def export(out, *options):
        return harborline("archive", "export", archive, "--out", out, *options, check=False)

    with Cluster(tmp_path, city, nodes=1) as cluster, liars.street_with_a_liar(cluster):
        with archiving(cluster, archive):
            eventually(lambda: "truck" in export("-", "--format", "csv").stdout, 60)
    for out in (geojson, table):
        said = export(out)
        assert said.returncode == ("A hole" in said.stderr), said.stderr
    objects = [feature["properties"] for feature in json.loads(geojson.read_text())["features"]]
    assert len({(one["moment"], one["id"]) for one in objects}) == len(objects)
    expected = [(one["id"], one["class"], one["segment"], one["lon"], one["lat"]) for one in objects]
    assert through_gdal(geojson) == through_gdal(table) == expected
    assert ("truck", "road-0") in {one[1:3] for one in expected}

    before = geojson.read_text()
    for mistake in (["--segment", "road-99"], ["--since", "2020-01-01", "--until", "2020-01-02"]):
        assert export(geojson, *mistake).returncode == 2
    assert export(archive, "--format", "csv").returncode == export(tmp_path / "objects.shp").returncode == 2
    assert geojson.read_text() == before and export(table).returncode < 2
