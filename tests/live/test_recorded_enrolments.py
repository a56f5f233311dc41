"""What a recording says of a vehicle's enrolment reaches the cluster, or is refused."""

import json

import convoy
import pytest
from rig import read_log

PROFILE = {"min_range_m": 60, "min_fov_deg": 0, "min_sigma_m": 0.125, "max_sigma_m": 1, "min_confidence": 0.5}
ENROLLED = {"station": "roadside", "thinned": True, "enrolled_profile": PROFILE}
USUAL = {"station": "vehicle", "thinned": False, "enrolled_profile": {}}


def drive(cluster, folder, first):
    """Plays two reports, of which the first has these fields."""
    lat, lon = convoy.lat_lon(100, 0)
    report = {"t": 1799150000, "vehicle": "mast", "lat": lat, "lon": lon, "heading": 90, "speed": 0}
    lines = [report | first, report | {"t": report["t"] + 0.1}]
    (folder / "reports").write_text("".join(json.dumps(line) + "\n" for line in lines))
    return cluster.run("drive", "--reports", folder / "reports", "--out", folder / "log", check=False)


@pytest.mark.parametrize("field, usual", USUAL.items())
def test_drive_refuses_a_default_that_is_stated_against_an_enrolment(trio, tmp_path, field, usual):
    for agreeing in (ENROLLED, ENROLLED, {}):
        assert drive(trio, tmp_path, agreeing).returncode == 0
    refused = drive(trio, tmp_path, {field: usual})
    assert refused.returncode != 0 and refused.stderr.count(f'not with this "{field}"') == 2


def test_drive_names_a_revoked_vehicle(trio, tmp_path):
    assert "revoked" not in drive(trio, tmp_path, {}).stderr
    trio.run("revoke", "--vehicle", "mast")
    assert "mast is revoked" in drive(trio, tmp_path, {}).stderr
    assert len(read_log(tmp_path / "log")["delivery"]) == 2
