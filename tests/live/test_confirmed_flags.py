"""A flag that was confirmed as a real lie is cleared only by an operator who names it."""

import json

import convoy
import pytest
from browser import console, open_page
from rig import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each liar has a confirmed flag, and a later one that is not."""
    folder = tmp_path_factory.mktemp("confirmed")
    with Cluster(folder, convoy.write_city(folder / "city.geojson"), 3) as running:
        convoy.catch_liars(running)
        running.run("flags confirm", "hider-1", "inventor-1", "--reason", "on camera")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(convoy, "LIES", (24.0, 30.0))
            patch.setattr(convoy, "PHANTOM", (640.0, -13.0))
            running.drive(convoy.write_reports(folder / "again.jsonl", (18, 30)), folder / "log").finish()
        yield running


def states(cluster, vehicle):
    flags = json.loads(cluster.run("flags list", "--vehicle", vehicle, "--json").stdout)["flags"]
    return {flag["id"]: flag["state"] for flag in flags}


def test_the_command_line_clears_a_confirmed_flag_only_by_its_id(cluster):
    before = states(cluster, "hider")
    assert before.keys() == {"hider-1", "hider-2"}
    later = cluster.run("flags clear", "hider-2", "--reason", "mud", check=False)
    assert later.returncode == 2 and "hider-1 was not chosen though it is confirmed" in later.stderr
    sweep = cluster.run("flags clear", "--vehicle", "hider", "--reason", "mud", "--json", check=False)
    assert sweep.returncode == 1 and json.loads(sweep.stdout)["failed"] == 2
    assert states(cluster, "hider") == before

    cluster.run("flags clear", "hider-1", "hider-2", "--reason", "a new sensor")
    assert set(states(cluster, "hider").values()) == {"cleared"}


def test_the_browser_asks_before_it_clears_a_confirmed_flag_with_a_later_one(cluster):
    with console(cluster.dir) as address, open_page(address) as page:
        page.find(".row")
        page.browser.get(address.split("#")[0] + "#/flag?id=inventor-2")
        page.shows("panel", "confirmed as a real lie: inventor-1")
        page.find("textarea").send_keys("a new sensor")
        assert page.find("[name=confirmed]").is_enabled() and not page.find("[name=cleared]").is_enabled()
        page.find("[name=consent]").click()
        page.click("Clear 2")
        page.shows("panel", "Cleared 2 flags")
    assert set(states(cluster, "inventor").values()) == {"cleared"}
