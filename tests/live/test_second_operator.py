"""Every operator works from the newest cluster file, whichever their directory began with."""

import json
import signal
import urllib.error
import urllib.request

import pytest
from browser import console
from rig import DIRECT, ROOT, Cluster, eventually, harborline


@pytest.fixture
def maria(trio, tmp_path):
    trio.run("operators add", "maria", "--out", tmp_path / "maria")
    return tmp_path / "maria"


def ask(address, path):
    """The status of the console's answer, and its content."""
    page, secret = address.split("#")
    headers = {"Authorization": "Bearer " + secret.split("=")[-1]}
    try:
        with DIRECT.open(urllib.request.Request(f"{page}api/{path}", headers=headers)) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, None


@pytest.mark.parametrize("command", ["audit", "operators list"])
def test_a_command_gets_the_newest_cluster_file_first_and_keeps_it(trio, maria, tmp_path, command):
    trio.run("operators add", "kofi", "--out", tmp_path / "kofi")
    assert "kofi" in harborline(*command.split(), "--dir", maria).stdout
    assert (maria / "cluster").read_bytes() == (trio.dir / "cluster").read_bytes()


def test_an_operator_follows_the_replacement_of_every_node(trio, maria):
    for name in trio.names:
        trio.run("nodes replace", name)
        trio.run("up")
        trio.settle()
        status = json.loads(harborline("status", "--dir", maria, "--json").stdout)
        assert "silent" not in {node["state"] for node in status["nodes"]}


def test_a_revoked_console_is_shut_while_a_node_is_paused_and_once_all_have_stopped(trio, maria):
    with console(maria) as address:
        assert ask(address, "audit")[0] == 200
        trio.signal("n2", signal.SIGSTOP)
        trio.run("revoke", "--operator", "maria")
        eventually(lambda: ask(address, "audit")[0] == 403, timeout=10)
        trio.run("down")
        with pytest.raises(AssertionError, match="never came true"):
            eventually(lambda: ask(address, "audit")[0] != 403, timeout=3)


def test_an_operator_finds_the_vehicles_that_fleet_enrolled(tmp_path):
    scenario, city = ROOT / "scenarios" / "crossroads.toml", tmp_path / "city.geojson"
    harborline("simulate", "--scenario", scenario, "--city", city)
    with Cluster(tmp_path, city, nodes=1) as cluster:
        cluster.run("operators add", "maria", "--out", tmp_path / "maria")
        cluster.run("fleet", "--scenario", scenario, "--duration", 1, check=False)
        with console(tmp_path / "maria") as address:
            assert json.loads(ask(address, "vehicles?search=v1")[1])


def test_an_enrolment_made_while_no_node_answers_reaches_the_audit_once(trio, tmp_path):
    trio.run("down")
    for name in ("bus", "tram"):
        trio.run("enrol", name, "--out", tmp_path)
    trio.run("up")
    for _ in range(2):
        trio.run("publish")
        acts = json.loads(trio.run("audit", "--json").stdout)["events"]
        enrolments = [(act["subject"], act["by"]) for act in acts if act["type"] == "enrol"]
        assert enrolments == [("bus", "admin"), ("tram", "admin")]
