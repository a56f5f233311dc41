"""`prove` and `calibrate` hear every make, and change nothing that they don't tell of."""

import json

import convoy
import pytest
from rig import ROOT, eventually, harborline


def test_prove_hears_a_fleet_that_has_no_make(trio, tmp_path):
    drive = trio.drive(convoy.write_reports(tmp_path / "reports", (0, 40)), tmp_path / "log")
    try:
        result = trio.run("prove", "--make", "default", "--seconds", 3, check=False)
    finally:
        drive.process.terminate()
        drive.process.communicate()
    assert result.returncode == 1 and "more hours" in result.stdout, result.stdout + result.stderr


def test_prove_keeps_its_sample_as_a_recording_and_adds_to_it(trio, tmp_path):
    sample = tmp_path / "sample.jsonl"

    def has_heard():
        result = trio.run("prove", "--make", "default", "--seconds", 3, "--sample", sample, check=False)
        assert result.returncode == 1, result.stderr
        return "it adds to the sample" in result.stdout

    drive = trio.drive(convoy.write_reports(tmp_path / "reports", (0, 40)), tmp_path / "log")
    try:
        eventually(has_heard, timeout=40)
    finally:
        drive.process.terminate()
        drive.process.communicate()
    first = sample.read_text()
    assert all("vehicle" in json.loads(line) for line in first.splitlines() if line)
    assert has_heard()  # Nobody drives now, so only the sample shows the make.
    assert sample.read_text().startswith(first)


def test_prove_leaves_alone_a_file_that_is_no_sample(trio, tmp_path):
    notes = tmp_path / "notes.txt"
    notes.write_text("Not a recording.\n")
    result = trio.run("prove", "--make", "default", "--seconds", 1, "--sample", notes, check=False)
    assert result.returncode == 2 and str(notes) in result.stderr
    assert notes.read_text() == "Not a recording.\n"


@pytest.mark.parametrize("out", ["absent/model.json", "."])
def test_prove_refuses_an_output_that_it_could_not_write_before_it_begins(trio, tmp_path, out):
    result = trio.run("prove", "--make", "default", "--seconds", 1, "--out", tmp_path / out, check=False)
    assert result.returncode == 2 and str(tmp_path / out) in result.stderr


def test_a_thin_recording_replaces_a_model_that_passed_only_by_force(tmp_path):
    city, reports, model = (tmp_path / name for name in ("city", "reports", "model"))
    town = ["--scenario", ROOT / "scenarios" / "town.toml", "--set", 'sensors.make="Acme"']
    files = ["--city", city, "--reports", reports]
    harborline("simulate", *town, "--set", "liars=[]", "--duration", 8, *files)
    model.write_text(json.dumps({"format": 2, "makes": [{"make": "acme", "passed": True}]}))

    def calibrated(*options):
        harborline("calibrate", *files, "--keep", model, "--out", model, *options)
        return [(make["make"], make.get("passed", False)) for make in json.loads(model.read_text())["makes"]]

    assert calibrated() == [("acme", True)]
    assert calibrated("--force") == [("Acme", False)]
