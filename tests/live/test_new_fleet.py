"""The runbook's path for a new fleet: enrol on trial, record, diagnose, calibrate, publish, admit."""

import csv
import importlib
import json
import time

import convoy
from rig import ROOT, eventually, harborline
from sketch import Sketch, Thing, ring
from test_record import Recorder

LIARS = {"hider", "inventor"}


def statuses(log):
    return {item["status"] for scene in log["scene"] for item in scene["objects"]}


def test_a_fleet_on_trial_is_judged_and_has_weight_only_once_admitted(trio, city, tmp_path):
    sheet = tmp_path / "fleet.csv"
    sheet.write_text("name,make\n" + "".join(f"{name},Acme\n" for name in convoy.CONNECTED))
    trio.run("trial", "--make", "acme")
    trio.run("enrol", "--csv", sheet, "--out", tmp_path / "keys")

    recorder = Recorder(trio, tmp_path / "day.jsonl", "--make", "acme")
    log = trio.drive(convoy.write_reports(tmp_path / "sent.jsonl", (0, 20)), tmp_path / "log.jsonl").finish()
    recorded = recorder.stop()
    assert {report["vehicle"] for report in recorded} == set(convoy.CONNECTED)
    assert {each["vehicle"] for each in log["delivery"] if each["latency_ms"]} >= set(convoy.CONNECTED)
    assert {flag["vehicle"] for flag in log["flag"]} == LIARS
    assert statuses(log) == {"unverified"}

    harborline("diagnose", "--reports", recorder.path)
    model = tmp_path / "model.json"
    # A fit needs ten minutes of driving, so the recording is played several times over.
    longer = tmp_path / "longer.jsonl"
    longer.write_text("".join(json.dumps(report | {"t": report["t"] + 30 * lap, "arrives": None}) + "\n"
                              for lap in range(6) for report in recorded))
    harborline("calibrate", "--city", city, "--reports", longer, "--out", model)
    trio.run("publish", "--sensor-model", model)
    refused = trio.run("admit", "--make", "ACME", check=False)
    assert refused.returncode == 2 and "no published model that passed" in refused.stderr
    assert json.loads(trio.run("admit", "--force", "--make", "ACME", "--json").stdout)["makes"] == []
    trio.settle()
    [acme] = [make for make in trio.status()["makes"] if make["make"] == "acme"]
    assert (acme["model"], acme["vehicles"]) == ("acme", 6)

    log = convoy.drive_honestly(trio, seconds=3).finish()
    assert "verified" in statuses(log)
    assert convoy.flagged_in(log) == LIARS
    acts = [row["type"] for row in csv.DictReader(trio.run("audit").stdout.splitlines())]
    assert acts.count("recording") == 1
    signed = [act for act in acts if act not in ("flag", "hold", "recording")]
    assert signed == ["trial", *["enrol"] * 7, "publish", "admit"]
    events = json.loads(trio.run("audit", "--json").stdout)["events"]
    assert "forced" in json.dumps([one for one in events if one["type"] == "admit"])
    # `drive` enrolled the last of them.
    assert {one["subject"] for one in events if one["type"] == "enrol"} == {*convoy.CONNECTED, "loner"}


def test_only_the_make_whose_own_model_has_passed_is_admitted_unforced(trio, tmp_path):
    model = {"format": 2, "makes": [{"make": "Acme", "passed": True}, {"passed": True}]}
    (tmp_path / "model.json").write_text(json.dumps(model))
    trio.run("trial", "--make", "acme", "other")
    trio.run("publish", "--sensor-model", tmp_path / "model.json")
    assert trio.run("admit", "--make", "other", check=False).returncode == 2
    assert json.loads(trio.run("admit", "--make", "acme", "--json").stdout)["makes"] == ["other"]
    assert "forced" not in trio.run("audit").stdout


def test_status_has_one_row_for_a_make_however_it_is_spelt(trio, tmp_path):
    trio.run("enrol", "car", "--out", tmp_path)
    trio.run("trial", "--make", "Default")
    [make] = trio.status()["makes"]
    assert (make["make"], make["vehicles"], make["on_trial"]) == ("default", 1, True)


def test_a_group_on_trial_loses_its_weight_while_it_drives(trio, tmp_path):
    for name in convoy.CONNECTED:
        trio.run("enrol", name, "--group", f"depot-{name}", "--out", tmp_path)
    drive = convoy.drive_honestly(trio, seconds=10)
    drive.wait_until(3)
    trio.run("trial", "--group", *(f"DEPOT-{name}" for name in convoy.CONNECTED))
    since = convoy.START + 10 + drive.elapsed() + 2
    scenes = drive.finish()["scene"]
    assert "verified" in statuses({"scene": [scene for scene in scenes if scene["t"] < convoy.START + 13]})
    assert statuses({"scene": [scene for scene in scenes if scene["t"] > since]}) == {"unverified"}


def test_a_vehicle_is_told_of_its_own_held_flag_and_of_nothing_less(trio, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "build" / "python")
    kit = importlib.import_module("harborline")

    def told(name):
        trio.run("enrol", name, "--out", tmp_path)
        with kit.Client(tmp_path / f"{name}.key") as client:
            for _ in range(15):
                client.submit(kit.Report(time.time(), *convoy.lat_lon(490, 0), heading=90, speed=0))
                time.sleep(0.1)
            assert client.read()
            return client.held

    def held_flags():
        return json.loads(trio.run("flags list", "--held", "--json").stdout)["flags"]

    # The drive outlasts the lies, since an episode that is cut short is held.
    log = trio.drive(convoy.write_reports(tmp_path / "sent.jsonl", (1, 12)), tmp_path / "log.jsonl").finish()
    assert {flag["vehicle"] for flag in log["flag"]} == LIARS
    assert held_flags() == [] and not told("hider")
    trio.run("flags hold", "--vehicle", "hider", "--reason", "seen on camera")
    [flag] = eventually(held_flags)
    assert told("hider") and not told("inventor")
    trio.run("flags clear", flag["id"], "--reason", "mended")
    assert not told("hider")


def test_the_setting_holds_every_flag(trio):
    trio.run("publish", "--hold-all-flags")
    trio.settle()
    convoy.catch_liars(trio)
    flags = json.loads(trio.run("flags list", "--held", "--json").stdout)["flags"]
    assert {flag["vehicle"] for flag in flags} == LIARS


def test_calibrate_does_not_pass_a_fleet_with_no_independent_witness(tmp_path):
    things = [Thing("truck", (0, 0)), Thing("car", (-40, 20))]
    sketch = Sketch(ring(6, fields={"group": "transit"}), things, seconds=700)
    (tmp_path / "city").write_text(json.dumps(sketch.city()))
    (tmp_path / "day").write_text("".join(json.dumps(report) + "\n" for report in sketch.reports()))
    files = ["--city", tmp_path / "city", "--reports", tmp_path / "day", "--out", tmp_path / "model"]
    done = harborline("calibrate", *files, check=False)
    assert done.returncode != 0 and "witnesses" in done.stderr
    assert not (tmp_path / "model").exists()
