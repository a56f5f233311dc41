"""Enrolling, revoking and rekeying vehicles."""

import json
import stat

import convoy
import pytest
from rig import harborline


def answered(log):
    return {delivery["vehicle"] for delivery in log["delivery"] if delivery["latency_ms"] is not None}


def test_a_spreadsheets_vehicles_each_get_a_private_file(trio, tmp_path):
    sheet = tmp_path / "fleet.csv"
    rows = ["Name;Group;Depot;Min range (m)", "bus-1;Transit;East;62,5", '"../tram;2";;West;']
    sheet.write_text("\r\n".join(rows), encoding="utf-8-sig")
    result = trio.run("enrol", "--csv", sheet, "--out", tmp_path / "keys", "--json")
    vehicles = json.loads(result.stdout)["vehicles"]
    assert [(v["vehicle"], v["group"], v["min_range_m"]) for v in vehicles] == [
        ("bus-1", "Transit", 62.5),
        ("../tram;2", "", 0),
    ]
    assert "Depot" in result.stderr
    files = sorted((tmp_path / "keys").iterdir())
    assert [file.name for file in files] == ["%2E.%2Ftram%3B2.key", "bus-1.key"]
    assert {stat.S_IMODE(file.stat().st_mode) for file in files} == {0o600}


def test_one_bad_row_enrols_nobody(trio, tmp_path):
    sheet = tmp_path / "fleet.csv"
    sheet.write_text("name,min_fov_deg\nbus-1,120\nbus-2,400\n")
    result = trio.run("enrol", "--csv", sheet, "--out", tmp_path / "keys", check=False)
    assert result.returncode == 2 and "fleet.csv:3: min_fov_deg" in result.stderr
    assert "no vehicle named" in trio.run("revoke", "--vehicle", "bus-1", check=False).stderr


def test_a_group_changes_only_with_the_key(trio, tmp_path):
    def issue(command, group):
        result = trio.run(command, "bus-1", "--group", group, "--out", tmp_path, check=False)
        return (tmp_path / "bus-1.key").read_text() if result.returncode == 0 else result.stderr

    first = issue("enrol", "east")
    assert issue("enrol", "east") == first
    assert "use `rekey`" in issue("enrol", "west")
    assert issue("rekey", "west") == issue("enrol", "west") != first


def test_a_name_is_one_vehicle_in_either_unicode_form(trio, tmp_path):
    def issue(command, name, group):
        result = trio.run(command, name, "--group", group, "--out", tmp_path / "keys", "--json")
        [vehicle] = json.loads(result.stdout)["vehicles"]
        return vehicle["vehicle"], vehicle["group"]

    first = issue("enrol", "bu\u0308s", "Su\u0308d")
    assert issue("enrol", "b\u00fcs", "S\u00fcd") == issue("rekey", "b\u00fcs", "S\u00fcd") == first
    assert issue("enrol", "tram", "S\u00fcd")[1] == first[1]
    trio.run("revoke", "--vehicle", "b\u00fcs")
    assert "is revoked" in trio.run("enrol", "bu\u0308s", "--out", tmp_path, check=False).stderr


def test_a_group_is_one_group_in_any_letter_case(trio, tmp_path):
    def groups(*arguments):
        result = trio.run("enrol", *arguments, "--out", tmp_path, "--json")
        return [vehicle["group"] for vehicle in json.loads(result.stdout)["vehicles"]]

    assert groups("bus-1", "--group", "Transit") == groups("bus-2", "--group", "transit") == ["Transit"]
    (trio.dir / "vehicles.jsonl").unlink()
    sheet = tmp_path / "fleet.csv"
    sheet.write_text("name,group\nbus-3,TRANSIT\ncab-1,S\u00fcd\ncab-2,SU\u0308D\n", encoding="utf-8")
    assert groups("--csv", sheet) == ["Transit", "S\u00fcd", "S\u00fcd"]


def test_a_stale_directory_undoes_no_revocation_while_the_nodes_are_down(trio, tmp_path):
    for name in ("hider", "w1", "w2"):
        trio.run("enrol", name, "--out", tmp_path)
    backup = (trio.dir / "cluster").read_bytes()
    trio.run("revoke", "--vehicle", "hider")
    trio.run("revoke", "--vehicle", "w1")
    trio.run("down")
    (trio.dir / "cluster").write_bytes(backup)

    (trio.dir / "nodes").rename(tmp_path / "elsewhere")
    assert "may be out of date" in trio.run("revoke", "--vehicle", "w2", check=False).stderr
    (tmp_path / "elsewhere").rename(trio.dir / "nodes")
    trio.run("revoke", "--vehicle", "w2")
    trio.run("up")
    assert answered(convoy.drive_honestly(trio).finish()) == {"inventor", "w3", "w4", "loner"}


def test_a_revoked_liar_is_shut_out_and_rekeying_keeps_its_flag(trio, tmp_path):
    convoy.catch_liars(trio)
    trio.run("revoke", "--vehicle", "hider")
    assert answered(convoy.drive_honestly(trio).finish()) == {*convoy.CONNECTED, "loner"} - {"hider"}
    assert "is revoked" in trio.run("enrol", "hider", "--out", tmp_path, check=False).stderr

    trio.run("rekey", "hider", "--out", tmp_path)
    convoy.assert_liars_remembered(trio)


def test_another_operator_has_the_names_of_vehicles_that_only_drive_enrolled(trio, tmp_path):
    desk = tmp_path / "maria"
    trio.run("operators add", "maria", "--out", desk)
    convoy.catch_liars(trio)
    flags = json.loads(harborline("flags", "list", "--dir", desk, "--json").stdout)["flags"]
    assert {flag["vehicle"] for flag in flags} == {"hider", "inventor"}


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-be"])
def test_any_file_in_utf_16_is_refused_with_the_cause(trio, city, tmp_path, encoding):
    wide = tmp_path / "wide"
    wide.write_text("name\n", encoding=encoding)
    for command in (
        ["enrol", "--dir", trio.dir, "--out", tmp_path, "--csv"],
        ["publish", "--dir", trio.dir, "--sensor-model"],
        ["publish", "--dir", trio.dir, "--city"],
        ["init", "--dir", tmp_path / "other", "--city", city, "--nodes-file"],
        ["simulate", "--city", "-", "--scenario"],
    ):
        refusal = harborline(*command, wide, check=False)
        assert refusal.returncode == 2 and "it is UTF-16" in refusal.stderr, command


def test_the_audit_has_each_vehicle_that_drive_enrolled_once(trio, tmp_path):
    trio.run("enrol", "w1", "--out", tmp_path)
    for _ in range(2):
        vehicles = answered(convoy.drive_honestly(trio, seconds=1).finish())
        trio.run("publish")
    events = json.loads(trio.run("audit", "--json").stdout)["events"]
    assert len(vehicles) > 1
    assert sorted(one["subject"] for one in events if one["type"] == "enrol") == sorted(vehicles | {"w1"})
