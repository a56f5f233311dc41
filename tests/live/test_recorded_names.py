"""Every reader of a recording takes its names and groups as `enrol` does."""

import json
from dataclasses import replace

import convoy
import pytest
from recordings import Desk, read, write
from rig import harborline
from sketch import START, Sketch, Thing, lying, ring

PERSON = Thing("pedestrian", (0, 0))


def statuses(log):
    return {verdict[0] for verdict in log.verdicts(PERSON, 1)}


@pytest.mark.parametrize(
    "groups, status",
    [
        (["Acme Vans", "Acme Vans ", " Acme  Vans"], "unverified"),
        (["\u00d6lbus", "\u00f6lbus", "O\u0308LBUS"], "unverified"),
        (["Acme", "Acme Vans", "AcmeVans"], "verified"),
        ([" ", " ", " "], "verified"),
    ],
)
def test_replay_takes_spellings_of_a_group_for_one_group(tmp_path, groups, status):
    vans = [replace(van, fields={"group": group}) for van, group in zip(ring(3), groups)]
    assert statuses(Sketch(vans, [PERSON]).replay(tmp_path)) == {status}


def test_check_knows_a_group_by_any_spelling(tmp_path):
    sketch = Sketch(ring(3), [PERSON])
    log = sketch.replay(tmp_path)
    (tmp_path / "log").write_text("".join(json.dumps(record) + "\n" for record in log.records))
    groups = {"v0": "Acme Vans", "v1": "acme vans ", "v2": "Acme  Vans"}
    lines = (json.dumps(report | {"group": groups[report["vehicle"]]}) + "\n" for report in sketch.reports())
    (tmp_path / "reports").write_text("".join(lines))
    files = ["--city", tmp_path / "city.geojson", "--log", tmp_path / "log"]
    files += ["--reports", tmp_path / "reports"]
    assert statuses(log) == {"verified"} and harborline("check", *files, check=False).returncode == 1


def model_of(folder, *makes):
    """They may all miss a truck for 10 s."""
    patient = [{"make": make, "limits_s": {"hidden": {"large": 10}}} for make in makes]
    return write(folder / "model", [{"format": 2, "makes": patient}])


@pytest.mark.parametrize("make, limit_s", [("\u00d6ko  Drive ", 10), ("Oko Drive", 2)])
def test_replay_finds_a_makes_model_by_any_spelling(tmp_path, make, limit_s):
    desk, truck = Desk(tmp_path), Thing("truck", (0, 0))
    first, *others = ring(5, fields={"make": make})
    hider = lying(first, hides=truck, when=lambda second: second >= 2)
    write(desk.reports, desk.sketch(Sketch([hider, *others], [truck], seconds=14)))
    files = ["--city", desk.city, "--reports", desk.reports, "--out", desk.log]
    harborline("replay", *files, "--sensor-model", model_of(tmp_path, "\u00f6ko drive"))
    [flag] = (one for one in read(desk.log) if one["type"] == "flag")
    assert flag["t"] - START - 2 == pytest.approx(limit_s, abs=1)


def test_calibrate_replaces_a_kept_model_of_another_spelling(tmp_path):
    desk, model = Desk(tmp_path), model_of(tmp_path, "\u00f6ko drive", "other")
    fleet = ring(7, fields={"make": "\u00d6ko Drive"})
    write(desk.reports, desk.sketch(Sketch(fleet, [PERSON], seconds=100)))
    files = ["--city", desk.city, "--reports", desk.reports]
    harborline("calibrate", "--force", *files, "--keep", model, "--out", model)
    assert {make["make"] for make in json.loads(model.read_text())["makes"]} == {"\u00d6ko Drive", "other"}


def test_enrol_takes_a_group_or_make_of_spaces_for_none(trio, tmp_path):
    trio.run("enrol", "bus", "--group", " ", "--make", " ", "--out", tmp_path)
    enrolled = json.loads((trio.dir / "vehicles.jsonl").read_text())
    assert (enrolled.get("group", ""), enrolled.get("make", "")) == ("", "")


def test_drive_enrols_only_what_enrol_would(trio, tmp_path):
    names = ["x" * 81, "two\nlines", "caf\u00e9", "cafe\u0301"]
    lat, lon = convoy.lat_lon(100, 0)
    pose = {"lat": lat, "lon": lon, "heading": 90, "speed": 0}
    reports = ({"t": 1e9 + n, "vehicle": name, **pose} for n, name in enumerate(names))
    (tmp_path / "in").write_text("".join(json.dumps(report) + "\n" for report in reports))
    driven = trio.run("drive", "--reports", tmp_path / "in", "--out", tmp_path / "log", check=False)
    said = driven.stderr
    assert driven.returncode == 1
    assert "in:1: the name is over 80 bytes" in said and "in:2: the name has a line break" in said
    assert trio.status()["makes"][0]["vehicles"] == 1


def test_huge_names_in_the_directory_block_no_revocation(trio, tmp_path):
    trio.run("enrol", "stolen", "--out", tmp_path / "keys")
    registry = trio.dir / "vehicles.jsonl"
    entry = json.loads(registry.read_text().split()[0])
    with registry.open("a") as file:
        file.writelines(json.dumps(entry | {"name": letter * 14_000_000}) + "\n" for letter in "vwxyz")
    assert trio.run("revoke", "--vehicle", "stolen", check=False).returncode == 0
