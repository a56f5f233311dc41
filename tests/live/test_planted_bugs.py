"""Each bug that bench/faults/plant_bugs.py plants still has its one place in the source."""

import runpy
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FAULTS = ROOT / "bench" / "faults"


def test_every_planted_bug_changes_its_file_in_one_place():
    planted = runpy.run_path(str(FAULTS / "plant_bugs.py"))["planted"]
    bugs = tomllib.loads((FAULTS / "planted-bugs.toml").read_text())
    assert bugs
    for name, bug in bugs.items():
        source = (ROOT / bug["file"]).read_text()
        assert planted(source, bug["right"], bug["wrong"]) != source, name
