"""Open bugs of the commands that change the cluster's directory. Each has a page in journal/."""

import json

import pytest


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("TO9: a vehicle's credentials are written over the authority's key")
def test_enrolling_leaves_the_authoritys_key_alone(trio, name="authority"):
    secret = (trio.dir / "authority.key").read_bytes()
    trio.run("enrol", name, "--out", trio.dir, check=False)
    survived = (trio.dir / "authority.key").read_bytes() == secret
    assert survived


@open_bug("TO10: a directory whose key the nodes refuse publishes to nobody, and exits with 0")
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


@open_bug("TO11: a model's make matches an enrolled one only in the case of ASCII letters")
def test_a_model_applies_to_its_make_however_that_is_spelled(trio, tmp_path, spelling="\u00d6ko Drive"):
    trio.run("enrol", "car", "--make", "\u00f6ko drive", "--out", tmp_path)
    model = tmp_path / "model.json"
    fitted = {"make": spelling, "limits_s": {"hidden": {"car": 9}}}
    model.write_text(json.dumps({"format": 2, "makes": [fitted]}))
    trio.run("publish", "--sensor-model", model)
    [enrolled] = [make for make in trio.status()["makes"] if make["vehicles"]]
    assert enrolled["version"] != "built-in"
