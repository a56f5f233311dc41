"""A command that changes the cluster says so only if it did, and harms nothing else."""

import importlib
import json
import time
from contextlib import nullcontext

import convoy
from rig import ROOT
from trial import paused


def test_a_revocation_that_exits_with_0_shuts_the_key_out(trio, tmp_path, monkeypatch, stalled=True):
    monkeypatch.syspath_prepend(ROOT / "build" / "python")
    kit = importlib.import_module("harborline")
    trio.run("enrol", "car", "--out", tmp_path)
    with paused(trio, *trio.names) if stalled else nullcontext():
        revocation = trio.run("revoke", "--vehicle", "car", check=False)
    time.sleep(5)  # With no other command, which would bring the nodes the file.
    scenes = 0
    with kit.Client(tmp_path / "car.key") as client:
        for _ in range(30):
            client.submit(kit.Report(time.time(), *convoy.lat_lon(1250, 0), heading=90, speed=0))
            time.sleep(0.1)
            scenes += client.read() is not None
    assert revocation.returncode != 0 or scenes == 0, f"{scenes} scenes after: {revocation.stdout}"


def test_enrolling_leaves_the_authoritys_key_alone(trio, name="authority"):
    secret = (trio.dir / "authority.key").read_bytes()
    trio.run("enrol", name, "--out", trio.dir, check=False)
    survived = (trio.dir / "authority.key").read_bytes() == secret
    assert survived


def test_a_restored_directory_with_a_revoked_key_does_not_claim_to_revoke(trio, tmp_path, restored=True):
    trio.run("enrol", "car", "--out", tmp_path)
    files = ["authority.key", "operator.key", "cluster", "vehicles.jsonl"]
    backup = {trio.dir / name: (trio.dir / name).read_bytes() for name in files}
    trio.run("operators add", "maria", "--out", trio.dir)
    trio.run("revoke", "--operator", "admin")
    for path, content in backup.items() if restored else []:
        path.write_bytes(content)
    revocation = trio.run("revoke", "--vehicle", "car", "--json", check=False)
    assert revocation.returncode != 0 or not json.loads(revocation.stdout)["not_reached"]


def test_a_model_applies_to_its_make_however_that_is_spelled(trio, tmp_path, spelling="\u00d6ko Drive"):
    trio.run("enrol", "car", "--make", "\u00f6ko drive", "--out", tmp_path)
    model = tmp_path / "model.json"
    fitted = {"make": spelling, "limits_s": {"hidden": {"car": 9}}}
    model.write_text(json.dumps({"format": 2, "makes": [fitted]}))
    trio.run("publish", "--sensor-model", model)
    [enrolled] = [make for make in trio.status()["makes"] if make["vehicles"]]
    assert enrolled["version"] != "built-in"


def test_a_make_that_is_enrolled_after_its_model_takes_the_models_spelling(trio, tmp_path):
    model = tmp_path / "model.json"
    fitted = {"make": "\u00d6ko", "limits_s": {"hidden": {"car": 9}}}
    model.write_text(json.dumps({"format": 2, "makes": [fitted]}))
    trio.run("publish", "--sensor-model", model)
    trio.run("enrol", "car", "--make", "\u00f6ko", "--out", tmp_path)
    [enrolled] = [make for make in trio.status()["makes"] if make["vehicles"]]
    assert enrolled["version"] != "built-in"


def test_a_change_that_no_running_node_took_exits_with_1(trio):
    with paused(trio, *trio.names):
        change = trio.run("trial", "--make", "acme", check=False)
    assert change.returncode == 1 and "No node has taken it" in change.stdout


def test_a_directory_keeps_its_own_key_until_the_nodes_know_the_new_one(trio):
    old_key = (trio.dir / "operator.key").read_text()
    with paused(trio, *trio.names):
        assert trio.run("operators add", "maria", "--out", trio.dir, check=False).returncode == 2
    assert (trio.dir / "operator.key").read_text() == old_key
    trio.run("operators add", "maria", "--out", trio.dir)
    trio.run("revoke", "--operator", "admin")
    trio.settle()
