"""`vehicles` and the console list those with no weight or a likely fault. An owner sees only their own."""

import json
import subprocess

import convoy
import liars
import pytest
from browser import console, open_page
from rig import PROGRAM, Cluster, eventually, harborline
from test_second_operator import ask


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("vehicles")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), nodes=1) as running:
        with liars.street_with_a_liar(running):
            yield running


def listed(directory, *options):
    said = harborline("vehicles", "--dir", directory, "--json", *options, check=False).stdout
    return said and {one["vehicle"]: (one["cause"], one["fault"]) for one in json.loads(said)["vehicles"]}


def test_a_viewer_sees_who_has_no_weight_and_a_reviewer_sees_faults_too(cluster, tmp_path):
    cluster.run("operators add", "vera", "--role", "viewer", "--out", tmp_path / "vera")
    eventually(lambda: listed(tmp_path / "vera") == {"liar": ("flagged", None)}, 60)
    eventually(lambda: listed(cluster.dir, "--without-weight") == {"liar": ("flagged", None)}, 60)
    frozen = {"icicle": (None, "frozen")}
    eventually(lambda: listed(cluster.dir, "--seconds", 5, "--group", "ice & co") == frozen, 60)


def test_the_console_lists_both_and_an_owner_gets_nothing_but_their_own(cluster):
    with console(cluster.dir) as address, console(cluster.dir, "--owner", "Ice & Co") as owners:
        for path in ("flags", "overview", "scenes?regions=0", "audit", "dossier?vehicle=icicle", "vehicles"):
            assert ask(owners, path)[0] == 403
        assert ask(owners, "standings")[0] == 200
        with open_page(address) as page:
            page.click("Vehicles")
            page.shows("panel", "It has an open flag")
            page.shows("panel", "Frozen")
            page.browser.get(owners)
            page.shows("panel", "Frozen")
            assert page.texts(".standing b") == ["icicle"]


@pytest.mark.parametrize("command, option", [("vehicles", "--group"), ("console", "--owner")])
def test_a_misspelt_group_is_refused(cluster, command, option):
    said = cluster.run(command, option, "Ice", check=False)
    assert said.returncode == 2 and "no group named 'Ice'" in said.stderr


def test_an_empty_owner_is_not_given_the_whole_console(cluster):
    command = [PROGRAM, "console", "--dir", cluster.dir, "--port", "0", "--owner", ""]
    said = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert said.returncode == 2 and "empty value" in said.stderr and not said.stdout
