"""The kept directories' dossiers and flags as 0.5.0 read them, so that no converter is its own judge.

`kept_records.py PROGRAM` writes kept-records.json afresh. Give it that release.
"""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import convoy
import pytest
from rig import PROGRAM, Cluster

HERE = Path(__file__).parent
PORT = 10900  # It is part of the signed cluster file.
KEPT = ["format-1", "format-2", "format-3", "format-4"]
EXPECTED = HERE / "kept-records.json"
# These are now stored in coarser steps.
STEPS = {"lat": 3e-6, "lon": 3e-6, "aligned_by_m": 0.021, "aligned_by_deg": 0.021, "aligned_by_s": 0.0011}


def records_of(kept, folder, program=PROGRAM):
    shutil.copytree(HERE / kept, folder / "cluster")
    lines = (HERE / kept / "vehicles.jsonl").read_text().splitlines()
    names = {json.loads(line)["name"] for line in lines if line}
    city = convoy.write_city(folder / "city.geojson")
    with Cluster(folder, city, nodes=1, base_port=PORT, program=program) as cluster:
        flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
        dossiers = {name: json.loads(cluster.run("dossier", name, "--json").stdout) for name in sorted(names)}
    return dossiers | {flag["id"]: flag for flag in flags}


def stored_by(cluster, vehicles):
    """What every release shows alike."""
    flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
    dossiers = {name: json.loads(cluster.run("dossier", name, "--json").stdout) for name in vehicles}
    return {
        "regions": {entry["segment"]: entry["region"] for entry in cluster.status()["segments"]},
        "flags": sorted([flag["id"], flag["vehicle"], flag["kind"], flag["t"]] for flag in flags),
        "dossiers": {name: [one["version"], one["trust"], one["flags"]] for name, one in dossiers.items()},
    }


def assert_keeps(got, expected, path, steps=STEPS):
    """Later releases may add fields."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert_keeps(got[key], value, [*path, key], steps)
    elif isinstance(expected, list):
        assert len(got) == len(expected), path
        for index, value in enumerate(expected):
            assert_keeps(got[index], value, [*path, index], steps)
    elif path[-1] in steps:
        assert got == pytest.approx(expected, rel=0, abs=steps[path[-1]]), path
    else:
        assert got == expected, path


def assert_migrated_whole(kept, folder):
    got, expected = records_of(kept, folder), json.loads(EXPECTED.read_text())[kept]
    assert got.keys() == expected.keys()
    assert_keeps(got, expected, [kept])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        records = {kept: records_of(kept, Path(scratch) / kept, sys.argv[1]) for kept in KEPT}
    EXPECTED.write_text(json.dumps(records).replace('}, "', '},\n"') + "\n")
