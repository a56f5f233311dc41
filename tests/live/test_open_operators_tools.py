"""Open bugs of the commands that enrol, revoke, erase, bind and record."""

import csv
import io
import json
import subprocess

import convoy
import pytest
from client_kit import enrol
from exchange import Exchange, page
from machines import is_served
from rig import BASE_PORT, PROGRAM, ROOT, Cluster, harborline
from test_backup import back_up, flags_of, keep_only_the_authority
from test_binding import add, bind

PORT = BASE_PORT + 50


def restore_afresh(cluster, backup, *options):
    cluster.run("down")
    keep_only_the_authority(cluster)
    cluster.run("restore", "--from", backup, *options)
    cluster.run("up")


def start_recording(directory, out, seconds):
    command = [PROGRAM, "record", "--dir", directory, "--out", out, "--seconds", str(seconds)]
    recorder = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    recorder.stderr.readline()
    return recorder


@pytest.mark.parametrize("trigger", [False, True])
def test_one_group_verifies_nothing_once_its_gateway_is_independent(trio, tmp_path, trigger):
    fleet = "name,group\n" + "".join(f"{name},transit\n" for name in convoy.CONNECTED)
    trio.run("enrol", "--csv", "-", "--out", tmp_path / "keys", stdin=fleet)
    senders = "".join(f"{name},sdsm\n" for name in convoy.CONNECTED)
    if trigger:
        add(trio, "city", senders)
    add(trio, "city", senders, "--independent")
    scenes = convoy.drive_honestly(trio, 3).finish()["scene"]
    assert {one["status"] for scene in scenes for one in scene["objects"]} == {"unverified"}


@pytest.mark.parametrize("trigger", [False, True])
def test_an_erasure_that_is_repeated_from_the_audit_holds(trio, tmp_path, trigger):
    key = enrol(trio, tmp_path, "hider")
    convoy.catch_liars(trio)
    backup, _ = back_up(trio)
    trio.run("erase", "hider")
    rows = csv.DictReader(io.StringIO(trio.run("audit").stdout))
    named = next(row["subject"] for row in rows if row["type"] == "vehicle_erased") if trigger else "hider"

    restore_afresh(trio, backup, "--erase-vehicle", named)
    trio.run("dossier", named)
    trio.run("revoke", "--vehicle", named, "--force")
    trio.run("erase", named)
    assert (is_served(key), set(flags_of(trio))) == (False, {"inventor-1"})


@pytest.mark.parametrize("trigger", [False, True])
def test_a_liar_that_is_admitted_again_waits_among_the_held_flags(trio, tmp_path, trigger):
    convoy.catch_liars(trio)
    trio.run("flags hold", "hider-1", "--reason", "to be reviewed")
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "hider")
    trio.run("rekey", "hider", "--out", tmp_path)
    in_force = json.loads(trio.run("dossier", "hider", "--json").stdout)["open_flags"]
    held = json.loads(trio.run("flags list", "--held", "--vehicle", "hider", "--json").stdout)["flags"]
    assert [flag["id"] for flag in held] == in_force == ["hider-1"]


@pytest.mark.parametrize("trigger", [False, True])
def test_one_group_verifies_nothing_once_it_is_admitted_again(trio, tmp_path, trigger):
    fleet = "name,group\n" + "".join(f"{name},transit\n" for name in convoy.CONNECTED)
    trio.run("enrol", "--csv", "-", "--out", tmp_path / "keys", stdin=fleet)
    trio.run(*(["erase"] if trigger else ["revoke", "--vehicle"]), "w1", "w2")
    for name in ("w1", "w2"):
        if trio.run("rekey", name, "--out", tmp_path / "keys", check=False).returncode != 0:
            trio.run("rekey", name, "--out", tmp_path / "keys", "--group", "transit", "--make", "")
    scenes = convoy.drive_honestly(trio, 3).finish()["scene"]
    assert {one["status"] for scene in scenes for one in scene["objects"]} == {"unverified"}


@pytest.mark.parametrize("trigger", [False, True])
def test_a_recording_that_a_change_of_role_cuts_short_says_so(trio, tmp_path, trigger):
    trio.run("operators add", "maria", "--role", "reviewer", "--out", tmp_path / "maria")
    with start_recording(tmp_path / "maria", tmp_path / "recorded", 7) as recorder:
        drive = convoy.drive_honestly(trio, 4)
        drive.wait_until(1)
        trio.run("operators role", "maria", "viewer" if trigger else "reviewer")
        sent = len(drive.finish()["delivery"])
        recorder.communicate()
    assert recorder.returncode != 0 or len((tmp_path / "recorded").read_text().splitlines()) == sent


@pytest.mark.parametrize("trigger", [False, True])
def test_a_withdrawn_pseudonym_stays_out_when_the_next_batch_is_bound(tmp_path, trigger):
    kit, town = tmp_path / "kit", tmp_path / "town.geojson"
    scenario = ("--scenario", ROOT / "scenarios" / "town.toml", "--duration", 1, "--kit", kit,
                "--set", "liars=[]", "--set", "traffic.connected=4")
    harborline("simulate", *scenario, "--formats", "cpm-cdd241", "--city", town)
    listed = list(csv.DictReader(io.StringIO((kit / "pseudonyms.csv").read_text())))

    def rows(expires=None):
        return "".join(f"{row['vehicle']},{row['pseudonym']},{expires or row['expires']}\n" for row in listed)

    with Cluster(tmp_path, town, nodes=3) as cluster, Exchange(cluster) as exchange:
        exchange.add_key("city", "--senders", kit / "senders.csv", "--independent")
        bind(cluster, rows())
        bind(cluster, rows("2020-01-01"))
        next_batch = f"{listed[0]['vehicle']},0123456789abcdef,2200-01-01\n"
        bind(cluster, (rows() if trigger else "") + next_batch, check=False)
        cluster.run("bind", "--out", tmp_path)
        roots = 'roots = ["kit/root.cert"]\nauthorities = ["kit/authority.cert"]\nunbound_senders = 0'
        exchange.gateway("city", PORT, roots)
        cluster.run("fleet", *scenario, "--udp", f"127.0.0.1:{PORT}", check=False)
        fates = page(PORT)["messages"]
        assert fates["reported"] == 0 < fates["unbound"]
